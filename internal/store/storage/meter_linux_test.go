package storage

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// meter counts what an engine with one copy writes, by its purpose. It leaves out the zeros in the log's first files.
type meter struct {
	vfs.FS
	mu sync.Mutex
	// bytes has a draft's under its path, until it is named.
	bytes   map[string]int
	flushed cell.Position
}

const logPages = "log's pages"

var purposes = []string{"log", "hot", "compacted", "sealed", "merged", "indexed", "cold"}

func (m *meter) add(purpose string, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.bytes == nil {
		m.bytes = map[string]int{}
	}
	m.bytes[purpose] += bytes
}

func (m *meter) total() (bytes int) {
	for _, purpose := range purposes {
		bytes += m.bytes[purpose]
	}
	return bytes
}

func (m *meter) report(b *testing.B, logged uint64) {
	m.add("log", int(logged))
	for _, purpose := range purposes {
		b.ReportMetric(float64(m.bytes[purpose])/float64(b.N), purpose+"-B")
	}
	b.ReportMetric(float64(m.total())/float64(b.N), "written-B")
	b.ReportMetric(float64(m.bytes[logPages]-int(logged))/float64(b.N), "padding-B")
}

func (m *meter) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	purpose := "compacted"
	if name := m.PathBase(path); strings.HasPrefix(name, "incoming-draft") || strings.HasSuffix(name, ".spare") {
		purpose = path
	} else if strings.HasPrefix(name, "incoming-") {
		purpose = "hot"
	}
	file, err := m.FS.Create(path, category)
	return countedFile{file, m, purpose}, err
}

func (m *meter) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(path, category, opts...)
	return countedFile{file, m, logPages}, err
}

func (m *meter) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch name, ok := segment.ParseName(m.PathBase(to)); {
	case ok && name.To > m.flushed:
		m.bytes["sealed"], m.flushed = m.bytes["sealed"]+m.bytes[from], name.To
	case ok:
		m.bytes["merged"] += m.bytes[from]
	case m.PathBase(to) == segment.IndexFile:
		m.bytes["indexed"] += m.bytes[from]
	case isColdFile(m.PathBase(to)):
		m.bytes["cold"] += m.bytes[from]
	}
	return m.FS.Rename(from, to)
}

type countedFile struct {
	vfs.File
	meter   *meter
	purpose string
}

func (f countedFile) Write(data []byte) (int, error) {
	f.meter.add(f.purpose, len(data))
	return f.File.Write(data)
}

func (f countedFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) >= 8 && [8]byte(data) != [8]byte{} {
		const page = 4096
		f.meter.add(f.purpose, (int(offset%page)+len(data)+page-1)/page*page)
	}
	return f.File.WriteAt(data, offset)
}

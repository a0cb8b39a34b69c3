package wal

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// maxFreeBytes bounds a buffer that is kept for a later batch. One batch fills
// while another is written, so maxFree are kept.
const maxFreeBytes, maxFree = 4 << 20, 2

// write makes batches durable until the log stops. It never retries: after a
// failed sync the kernel may have dropped the pages and forgotten the error.
func (l *Log) write() {
	for b := l.take(); b != nil; b = l.take() {
		err := l.store(b)
		if err == nil {
			err = l.checkPlace(b.segment)
		}
		if err == nil && b.closes && !b.segment.staysOpen {
			err = b.segment.closeFile()
		}
		if err != nil {
			l.Stop()
			l.Failed(fmt.Errorf("write %s: %w", b.segment.path, err))
			return
		}
		l.finish(b)
		l.Synced(b.last)
	}
}

// take waits for a batch. It returns nil once the log has stopped.
func (l *Log) take() *batch {
	for {
		var b *batch
		l.mu.Lock()
		stopped := l.mu.stopped
		if l.mu.synced < l.mu.submitted && !stopped {
			b = l.mu.queue[0]
			b.taken = true
		}
		l.mu.Unlock()
		if b != nil || stopped {
			return b
		}
		<-l.wake
	}
}

// store makes a batch durable. A segment gets its
// name only once its first batch is synced, so a bad header is always damage.
func (l *Log) store(b *batch) error {
	if file := b.segment.file; file != nil {
		return l.writeBatch(b, file)
	}
	spare := b.segment.path + spareSuffix
	select {
	case spare = <-l.spares:
		b.segment.filled = math.MaxInt
	default:
	}
	file, err := l.FS.OpenReadWrite(spare, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	b.segment.id, err = files.Identify(file.Stat())
	if err == nil {
		err = l.writeBatch(b, file)
	}
	if err == nil {
		err = l.rename(spare, b.segment.path)
	}
	if err != nil {
		_ = file.Close() // The first error is the one that matters.
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	b.segment.file, b.segment.exists = file, true
	return nil
}

// writeBatch writes a batch and syncs it. A sync that lengthens the file also commits
// the file system's journal, so such a one lengthens it for many.
func (l *Log) writeBatch(b *batch, file vfs.File) error {
	// Linux reads a page that is not in memory before it writes a part of it, and that read may wait behind many others.
	data := append(b.buf, zeros[:min(-(b.offset+len(b.buf))&(pageBytes-1), max(0, l.SegmentBytes-b.offset-len(b.buf)))]...) //nolint:gocritic // The padding is no part of the batch.
	if s, end := b.segment, b.offset+len(data); end > s.filled {
		s.filled = max(end, min(end+aheadBytes, l.SegmentBytes))
		if err := writeZeros(file, end, s.filled); err != nil {
			return err
		}
	}
	return writeSynced(file, data, b.offset)
}

func (l *Log) finish(b *batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if b.newest != (Addr{}) {
		l.mu.newest = b.newest
	}
	b.segment.durable = b.offset + len(b.buf)
	if b.closes {
		b.segment.closed = time.Now()
	}
	l.mu.queue = slices.Delete(l.mu.queue, 0, 1)
	l.mu.queuedBytes -= len(b.buf)
	if cap(b.buf) <= maxFreeBytes && len(l.mu.free) < maxFree {
		l.mu.free = append(l.mu.free, b.buf)
	}
	l.mu.synced = b.last
	l.mu.syncs++
	l.mu.written += uint64(len(b.buf))
	l.mu.progress.Broadcast()
}

func writeSynced(file vfs.File, data []byte, offset int) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}

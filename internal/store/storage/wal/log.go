// Package wal is a store's write-ahead log: opaque records in numbered segment
// files, made durable in order by one goroutine that syncs them in groups.
//
// A record's address is fixed when it is appended, before it is written, so the
// caller can index it at once. Only one batch is ever unsynced, which is what
// lets recovery tell a torn tail from damage.
package wal

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// OtherFiles stay open on top of Config.OpenFiles: the folder, the last segment, and the last that Open found.
const OtherFiles = 3

// ErrStopped means that the log has failed or been closed.
var ErrStopped = errors.New("log has stopped")

// Config says where a log is and whom it tells of progress.
type Config struct {
	FS  vfs.FS
	Dir string
	// AsideDir gets the last damaged segment that has been dropped.
	AsideDir string
	// SegmentBytes is the size past which a new segment is started.
	SegmentBytes int
	// QueuedBytes bounds the records that wait for the disk. Append waits beyond it.
	QueuedBytes int
	// OpenFiles is how many segments stay open. Each read of any other opens it afresh.
	OpenFiles int
	// Skipped is called by Open, between its visits, wherever records may be missing.
	Skipped func()
	// BadSectors has Open take a page that cannot be read for a damaged one.
	BadSectors bool
	// Synced is told that every record through a ticket is durable, and Failed
	// that none ever will be again. Both run on the writer and must not wait.
	Synced func(ticket uint64)
	Failed func(error)
}

// Addr is where a record lies. Segments are numbered from 1.
type Addr struct{ Segment, Offset uint32 }

type segment struct {
	number uint32
	path   string
	salt   salt
	// size counts the bytes appended, written or not.
	size int
	// durable counts those that have been synced.
	durable int
	// fault is set once the disk has failed to give them back. The segment is then due at once.
	fault error
	// ended says that Open found its kindEnd.
	ended bool
	// closed is when the last of them was synced; zero until then.
	closed time.Time
	// exists is false until the segment's first batch is durable, and if a start has found it missing.
	exists bool
	// Unless staysOpen, file is only the writer's, and is nil once that has done with it.
	file      vfs.File
	staysOpen bool
	// id is the file's, and is set before exists.
	id files.ID
	// filled is how much of the file has been written, if only with zeros. It is the writer's.
	filled int
	// readers counts the reads of file that began before the segment was dropped.
	readers sync.WaitGroup
	// scrubbers counts those who read it through a file of their own. Nothing waits for them.
	scrubbers atomic.Int32
}

// batch is one write and one sync.
type batch struct {
	segment *segment
	offset  int
	buf     []byte
	last    uint64
	newest  Addr
	since   time.Time
	// taken says that the writer has it, so it may not grow.
	taken bool
	// closes says that it ends with its segment's kindEnd.
	closes bool
}

// Log is safe for concurrent use.
type Log struct {
	Config
	dir vfs.File
	// spares names files whose blocks are allocated and written, so that a
	// sync there has no metadata to commit.
	spares      chan string
	preparation preparation
	// purged is the last segment that Purge has named.
	purged uint32
	// wake holds at most one signal for the writer.
	wake   chan struct{}
	writer sync.WaitGroup

	mu struct {
		sync.Mutex
		// progress is signalled when synced or stopped changes.
		progress sync.Cond
		// segments have consecutive numbers, and the last takes appends.
		segments []*segment
		// stayOpen counts those whose files do.
		stayOpen int
		// oldest is the first of them that Drop has not begun on.
		oldest      uint32
		queue       []*batch
		queuedBytes int
		free        [][]byte
		// The writer takes batches until synced reaches submitted.
		issued, submitted, synced uint64
		// newest is the last durable record.
		newest         Addr
		stopped        bool
		syncs, written uint64
	}
}

// Append queues a record and returns its address and its ticket. It waits only
// if the disk is QueuedBytes behind. Submit or Sync starts the writing.
func (l *Log) Append(record []byte) (Addr, uint64) {
	invariant.Check(len(record) <= maxPayloadBytes, "a log record fits in a frame")
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.mu.queuedBytes > l.QueuedBytes && !l.mu.stopped {
		l.submitLocked()
		l.mu.progress.Wait()
	}
	if l.mu.stopped {
		l.mu.issued++
		return Addr{Segment: l.tailLocked().number}, l.mu.issued
	}
	if tail := l.tailLocked(); tail.size > 0 && tail.size+len(record) > l.SegmentBytes {
		l.rollLocked()
	}
	l.mu.issued++
	return l.addFrameLocked(kindRecord, record), l.mu.issued
}

// rollLocked ends the last segment and starts another.
func (l *Log) rollLocked() {
	l.addFrameLocked(kindEnd, nil)
	l.startSegmentLocked(l.tailLocked().number + 1)
}

func (l *Log) tailLocked() *segment { return l.mu.segments[len(l.mu.segments)-1] }

func (l *Log) startSegmentLocked(number uint32) {
	s := &segment{number: number, path: l.path(number)}
	_, _ = rand.Read(s.salt[:]) // It never fails.
	l.addSegmentLocked(s)
}

func (l *Log) addSegmentLocked(s *segment) {
	s.staysOpen = l.mu.stayOpen < l.OpenFiles
	if s.staysOpen {
		l.mu.stayOpen++
	}
	l.mu.segments = append(l.mu.segments, s)
}

func (l *Log) addFrameLocked(k kind, payload []byte) Addr {
	s := l.tailLocked()
	b := l.openBatchLocked(s)
	at := Addr{Segment: s.number, Offset: uint32(b.offset + len(b.buf))}
	b.buf = s.salt.appendFrame(b.buf, k, payload)
	b.last, b.closes = l.mu.issued, k == kindEnd
	if k == kindRecord {
		b.newest = at
	}
	l.mu.queuedBytes += b.offset + len(b.buf) - s.size
	s.size = b.offset + len(b.buf)
	return at
}

func (l *Log) openBatchLocked(s *segment) *batch {
	if n := len(l.mu.queue); n > 0 && !l.mu.queue[n-1].taken && l.mu.queue[n-1].segment == s {
		return l.mu.queue[n-1]
	}
	b := &batch{segment: s, offset: s.size, since: time.Now()}
	if n := len(l.mu.free); n > 0 {
		b.buf, l.mu.free = l.mu.free[n-1][:0], l.mu.free[:n-1]
	}
	if s.size == 0 {
		b.buf = s.salt.appendHeader(b.buf)
	}
	b.buf = s.salt.appendFrame(b.buf, kindBatch, s.salt[:])
	if s.size == 0 && l.SegmentBytes >= minPaddedBytes {
		b.buf = s.salt.appendSecondPage(b.buf)
	}
	if s.size == 0 {
		b.buf = s.salt.appendFrame(b.buf, kindOldest, l.oldestLocked())
	}
	l.mu.queue = append(l.mu.queue, b)
	return b
}

func (l *Log) oldestLocked() []byte { return binary.LittleEndian.AppendUint32(nil, l.mu.oldest) }

// Submit has every record appended so far made durable, and does not wait. A sync
// costs from 0.1 to 1 ms of CPU, so the caller chooses how many records share one.
// It reports whether any had not been submitted before.
func (l *Log) Submit() (fresh bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fresh = l.mu.submitted < l.mu.issued
	l.submitLocked()
	return fresh
}

func (l *Log) submitLocked() {
	if l.mu.submitted < l.mu.issued {
		l.mu.submitted = l.mu.issued
		signal(l.wake)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Sync waits until every record appended so far is durable.
func (l *Log) Sync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.submitLocked()
	for ticket := l.mu.issued; l.mu.synced < ticket; l.mu.progress.Wait() {
		if l.mu.stopped {
			return ErrStopped
		}
	}
	return nil
}

// Stall is the age of the oldest record that is not yet durable.
func (l *Log) Stall() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.mu.queue) == 0 {
		return 0
	}
	return time.Since(l.mu.queue[0].since)
}

// Stats returns the bytes held, and the bytes and syncs made since Open.
func (l *Log) Stats() (held, written, syncs uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.mu.segments {
		held += uint64(s.size)
	}
	return held, l.mu.written, l.mu.syncs
}

// BytesFrom returns the size of the segments from number on.
func (l *Log) BytesFrom(number uint32) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.mu.segments {
		if s.number >= number {
			bytes += int64(s.size)
		}
	}
	return bytes
}

// Written returns the second of Stats' results, and costs less.
func (l *Log) Written() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mu.written
}

// Close syncs what is queued and releases the files.
func (l *Log) Close() error {
	err := l.Sync()
	l.Stop()
	signal(l.wake)
	l.writer.Wait()
	return errors.Join(err, l.closeFiles())
}

// Stop ends writing: no record appended from now on becomes durable.
func (l *Log) Stop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mu.stopped = true
	l.mu.progress.Broadcast()
}

func (l *Log) closeFiles() error { return errors.Join(l.dir.Close(), l.closeSegments()) }

func (l *Log) closeSegments() (err error) {
	for _, s := range l.mu.segments {
		err = errors.Join(err, s.closeFile())
	}
	return err
}

func (s *segment) closeFile() error {
	file := s.file
	if file == nil {
		return nil
	}
	s.file = nil
	return file.Close()
}

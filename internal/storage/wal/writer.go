package wal

import (
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// syncInterval spaces syncs. Each costs about 100 µs of CPU, so this keeps a
	// busy log near a twentieth of a core. A record that finds it idle does not wait.
	syncInterval = 2 * time.Millisecond
	// A batch of fullBytes has shared its sync widely, so the next waits half as long.
	fullBytes = 12 << 10
	// maxFreeBytes bounds the buffer that is kept for the next batch.
	maxFreeBytes = 4 << 20
)

// write makes batches durable until the log stops. It never retries: after a
// failed sync the kernel may have dropped the pages and forgotten the error.
func (l *Log) write() {
	for b := l.take(); b != nil; b = l.take() {
		began := time.Now()
		file, err := l.store(b)
		if err != nil {
			l.Stop()
			l.Failed(fmt.Errorf("write %s: %w", l.path(b.segment.number), err))
			return
		}
		l.finish(b, file)
		l.Synced(b.last)
		switch {
		case b.closes:
		case len(b.buf) >= fullBytes:
			time.Sleep(syncInterval/2 - time.Since(began))
		default:
			time.Sleep(syncInterval - time.Since(began))
		}
	}
}

// take waits for a batch. It returns nil once the log has stopped.
func (l *Log) take() *batch {
	for {
		var b *batch
		l.mu.Lock()
		stopped := l.mu.stopped
		if len(l.mu.queue) > 0 && !stopped {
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

// store makes a batch durable and returns its segment's file. A segment gets its
// name only once its first batch is synced, so a bad header is always damage.
func (l *Log) store(b *batch) (vfs.File, error) {
	if file := b.segment.file; file != nil {
		return file, writeSynced(file, b.buf, b.offset)
	}
	spare := l.path(b.segment.number) + spareSuffix
	select {
	case spare = <-l.spares:
	default:
	}
	file, err := l.FS.OpenReadWrite(spare, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err = writeSynced(file, b.buf, 0); err == nil {
		err = l.rename(spare, l.path(b.segment.number))
	}
	if err != nil {
		_ = file.Close() // The first error is the one that matters.
		return nil, err
	}
	return file, nil
}

func (l *Log) finish(b *batch, file vfs.File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b.segment.file = file
	if b.closes {
		b.segment.closed = time.Now()
	}
	l.mu.queue = slices.Delete(l.mu.queue, 0, 1)
	l.mu.queuedBytes -= len(b.buf)
	if cap(b.buf) <= maxFreeBytes {
		l.mu.free = b.buf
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

package controller

import (
	"errors"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
)

// watchInterval is how soon an idle member finds its folder gone. It must not learn that at a failover.
const watchInterval = time.Second

// logWriter is a consensus.Disk that keeps a fileDisk's syncs out of the member's loop.
// All the records that arrive during one sync share the next.
type logWriter struct {
	// news has a token once Pending has something new to say, and work once records have been queued.
	news, work chan struct{}
	running    sync.WaitGroup

	// fileMu is held while the file is in use. It is taken before mu.
	fileMu sync.Mutex
	file   *fileDisk

	mu sync.Mutex
	// queued has yet to be written. If replaces is set, it takes the place of all that the file has.
	queued   [][]byte
	replaces bool
	// Of the writes given, the first done are durable.
	given, done int
	// failed is final: a failed sync is never tried again.
	failed error
}

// newLogWriter returns a writer that must be closed.
func newLogWriter(file *fileDisk) *logWriter {
	w := &logWriter{file: file, news: make(chan struct{}, 1), work: make(chan struct{}, 1)}
	w.running.Go(w.run)
	return w
}

// Load implements consensus.Disk.
func (w *logWriter) Load() ([][]byte, error) {
	w.fileMu.Lock()
	defer w.fileMu.Unlock()
	if err := w.writeLocked(); err != nil {
		return nil, err
	}
	return w.file.Load()
}

// Append implements consensus.Disk.
func (w *logWriter) Append(record []byte) error { return w.queue(record, false) }

// Replace implements consensus.Disk.
func (w *logWriter) Replace(record []byte) error { return w.queue(record, true) }

// Pending implements consensus.Disk.
func (w *logWriter) Pending() (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.given - w.done, w.failed
}

// Close finishes the writes that it has been given, unless one fails.
func (w *logWriter) Close() error {
	close(w.work)
	w.running.Wait()
	w.fileMu.Lock()
	defer w.fileMu.Unlock()
	return w.file.Close()
}

func (w *logWriter) queue(record []byte, replaces bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if replaces {
		w.queued, w.replaces = nil, true
	}
	w.queued, w.given = append(w.queued, record), w.given+1
	leaveToken(w.work)
	return w.failed
}

func (w *logWriter) run() {
	watch, mend := time.NewTicker(watchInterval), time.NewTicker(node.MendInterval)
	defer watch.Stop()
	defer mend.Stop()
	for open := true; open; {
		select {
		case _, open = <-w.work:
		case <-watch.C:
		case <-mend.C:
			_ = w.mend() // A fault has been logged, and Pending reports a failure.
		}
		w.fileMu.Lock()
		_ = w.writeLocked() // Pending reports it.
		w.fileMu.Unlock()
		leaveToken(w.news)
	}
}

// mend reads the log from the disk, and writes it again if it is damaged. It returns what was wrong.
func (w *logWriter) mend() error {
	w.fileMu.Lock()
	defer w.fileMu.Unlock()
	if _, failed := w.Pending(); failed != nil {
		return failed
	}
	fault, err := w.file.mend()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failed = err
	return errors.Join(fault, err)
}

// writeLocked writes what is queued, or else checks that the file is still in its place. The caller holds fileMu.
func (w *logWriter) writeLocked() error {
	w.mu.Lock()
	records, replaces, given, err := w.queued, w.replaces, w.given, w.failed
	w.queued, w.replaces = nil, false
	w.mu.Unlock()
	switch {
	case err != nil:
	case replaces:
		err = w.file.Replace(records...)
	case records != nil:
		err = w.file.Append(records...)
	default:
		err = w.file.checkPlace()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failed = err
	if err == nil {
		w.done = given
	}
	return err
}

func leaveToken(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

package store

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/clock"
)

// canary measures how long a message waits before the store reads it. On one
// core with many connections that is where the queue builds: in sockets, the
// poller and the scheduler, while the inbox stays empty. A byte sent through a
// pipe stands in the same line.
type canary struct {
	reader, writer *os.File
	// sent is when the byte under way was sent, or zero. last is the previous one's wait.
	sent, last atomic.Int64
}

func newCanary() (*canary, error) {
	reader, writer, err := os.Pipe()
	return &canary{reader: reader, writer: writer}, err
}

// run reads until the canary is closed.
func (c *canary) run() {
	for b := make([]byte, 1); ; {
		if _, err := c.reader.Read(b); err != nil {
			return
		}
		c.last.Store(int64(clock.Now()) - c.sent.Load())
		c.sent.Store(0)
	}
}

func (c *canary) close() error { return errors.Join(c.writer.Close(), c.reader.Close()) }

// send starts a measurement, unless one is under way.
func (c *canary) send() {
	if c.sent.CompareAndSwap(0, int64(clock.Now())) {
		_, _ = c.writer.Write([]byte{0}) // The pipe is empty, so this fails only once it is closed.
	}
}

// wait is the latest measurement, or the one under way if that is longer already.
func (c *canary) wait(now time.Duration) time.Duration {
	wait := time.Duration(c.last.Load())
	if sent := c.sent.Load(); sent != 0 {
		wait = max(wait, now-time.Duration(sent))
	}
	return wait
}

package node

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLogBytes holds the lines of several failovers.
	maxQueuedLogBytes = 1 << 20
	// logPatience is how long a process that is ending waits for its last lines.
	logPatience = time.Second
)

// LogQueue is a writer that never waits. Whatever reads a log may stall, and lines
// are written under locks that requests need. It drops whole lines when it is full.
type LogQueue struct {
	out     io.Writer
	dropped atomic.Uint64

	mu    sync.Mutex
	lines [][]byte
	bytes int // Counts the line that is being written too.
	// idle is nil unless the goroutine that writes is running, and is closed at its end.
	idle chan struct{}
}

// NewLogQueue returns a queue in front of out.
func NewLogQueue(out io.Writer) *LogQueue { return &LogQueue{out: out} }

// Write queues one line, or drops it.
func (q *LogQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes+len(line) > maxQueuedLogBytes {
		q.dropped.Add(1)
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, append([]byte(nil), line...)), q.bytes+len(line)
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

// drain writes line by line, so that lines stay whole in a pipe that processes share.
func (q *LogQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines[0], q.lines = nil, q.lines[1:]
		q.mu.Unlock()
		if _, err := q.out.Write(line); err != nil {
			q.dropped.Add(1)
		}
		q.mu.Lock()
		q.bytes -= len(line)
	}
	close(q.idle)
	q.idle = nil
}

// Flush waits for the queue to empty, for up to logPatience.
func (q *LogQueue) Flush() {
	q.mu.Lock()
	idle := q.idle
	q.mu.Unlock()
	if idle == nil {
		return
	}
	select {
	case <-idle:
	case <-time.After(logPatience):
	}
}

// FlushLog must come before os.Exit, or the last lines may be lost.
func (n *Node) FlushLog() { n.logQueue.Flush() }

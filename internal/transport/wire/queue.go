package wire

import (
	"slices"
	"sync"
	"sync/atomic"
)

// buffer is borrowed for one write, so an idle connection holds none.
type buffer struct{ bytes []byte }

const maxPooledBytes = 2 << 20

var buffers = sync.Pool{New: func() any { return new(buffer) }}

func getBuffer() *buffer { return buffers.Get().(*buffer) } // The pool holds nothing else.

func (b *buffer) release() {
	if cap(b.bytes) <= maxPooledBytes {
		b.bytes = b.bytes[:0]
		buffers.Put(b)
	}
}

// extend is append for a buffer that will be used again. It doubles, where append would grow by a quarter
// at a time, and leave four times the final size as garbage.
func extend(buf, more []byte) []byte {
	if len(buf)+len(more) > cap(buf) && len(buf) < maxPooledBytes/2 {
		buf = append(make([]byte, 0, 2*len(buf)+len(more)), buf...)
	}
	return append(buf, more...)
}

// budget is memory that many queues share.
type budget struct{ free atomic.Int64 }

func (b *budget) borrow(bytes int) bool {
	if b.free.Add(-int64(bytes)) >= 0 {
		return true
	}
	b.repay(bytes)
	return false
}

func (b *budget) repay(bytes int) {
	if bytes > 0 {
		b.free.Add(int64(bytes))
	}
}

// queue holds encoded frames that wait to be written. Its owner guards it.
type queue struct {
	net    *Net
	budget *budget
	buf    *buffer // Nil while the queue is empty.
	// borrowed is what the queue owes the budget.
	borrowed int
}

func (q *queue) size() int {
	if q.buf == nil {
		return 0
	}
	return len(q.buf.bytes)
}

// add appends a frame, or drops and counts it.
func (q *queue) add(f frame) bool {
	if q.buf == nil {
		q.buf = getBuffer()
	}
	before := q.size()
	var fits bool
	q.buf.bytes, fits = f.appendTo(q.buf.bytes, maxMessageBytes(q.net.node.Self.Role))
	owed := q.size() - ownQueueBytes - q.borrowed
	switch {
	case !fits:
		q.net.stats.drop(dropTooLarge, 1)
	case owed <= 0:
		return true
	case q.size() <= maxQueueBytes && q.budget.borrow(owed):
		q.borrowed += owed
		return true
	default:
		q.net.stats.drop(dropQueueFull, f.count())
	}
	q.buf.bytes = q.buf.bytes[:before]
	if before == 0 {
		q.discard()
	}
	return false
}

// take empties the queue. The caller must release buf and repay borrowed.
func (q *queue) take() (buf *buffer, borrowed int) {
	buf, borrowed = q.buf, q.borrowed
	q.buf, q.borrowed = nil, 0
	return buf, borrowed
}

// discard drops all that waits: by the next connection it would be stale.
func (q *queue) discard() {
	if buf, borrowed := q.take(); buf != nil {
		q.net.stats.drop(dropLinkDown, countFrames(buf.bytes))
		q.budget.repay(borrowed)
		buf.release()
	}
}

// discardFirst drops the oldest frames, which must make up just these bytes.
func (q *queue) discardFirst(bytes int) {
	if bytes == q.size() {
		q.discard()
		return
	}
	q.net.stats.drop(dropLinkDown, countFrames(q.buf.bytes[:bytes]))
	q.buf.bytes = slices.Delete(q.buf.bytes, 0, bytes)
}

package wire

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// delayedAck is how long Linux waits for data to carry an acknowledgement.
const delayedAck = 40 * time.Millisecond

// age is the clock by which writes are spaced. It is cheaper to read than clock.Now.
func (w *Net) age() time.Duration { return time.Since(w.born) }

// deferLocked reports whether the queue can wait, and if so sees that it is written later.
func (c *conn) deferLocked(gap time.Duration) bool {
	if gap == 0 || c.lastWrite == 0 || c.polled == nil || c.queue.size() > maxInlineBytes {
		return false
	}
	due := c.lastWrite + gap
	if present := time.Duration(c.due.Load()); present != 0 && present <= due {
		return true
	}
	if due <= c.net.age() {
		return false
	}
	c.due.Store(int64(due))
	p := c.net.pump
	p.mu.Lock()
	if !c.listed {
		c.listed, p.later = true, append(p.later, c)
	}
	p.mu.Unlock()
	p.Wake()
	return true
}

// answerEarly is called after a read. TCP is about to spend a packet on acknowledging
// that, so a write that is due only afterwards goes now, unless the last was as recent.
// Two nodes that have little for each other then fall into step, and save a packet in four.
func (c *conn) answerEarly() {
	now := c.net.age()
	left := time.Duration(c.due.Load()) - now
	if left <= delayedAck {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if now-c.lastWrite > left {
		c.scheduleLocked(false)
	}
}

// untilDueLocked is the time until the first deferred write.
func (p *Pump) untilDueLocked() time.Duration {
	var first int64
	for _, c := range p.later {
		if due := c.due.Load(); due != 0 && (first == 0 || due < first) {
			first = due
		}
	}
	if first == 0 {
		return poll.Forever
	}
	return max(time.Duration(first)-p.net.age(), 0)
}

// takeDue returns the connections that have waited long enough, and forgets those
// that have been written meanwhile.
func (p *Pump) takeDue() (due []*conn) {
	now := int64(p.net.age())
	p.mu.Lock()
	defer p.mu.Unlock()
	p.later = slices.DeleteFunc(p.later, func(c *conn) bool {
		at := c.due.Load()
		c.listed = at > now
		if !c.listed && at != 0 {
			due = append(due, c)
		}
		return !c.listed
	})
	return due
}

package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A read of a row that has gone cold fails with a HistoryMiss, since no loop may wait for a place. The call that
// met it is undone, and its message waits here for the rows. It then passes the fence again, as after a read of the disk.
// The call may read on, and all that it misses is fetched together. So it runs once more for each row that names another, not for each row.
//
// These waits are kept apart from those for the disk. A place that is slow or down says nothing about this
// store: it must not use up other messages' room, be taken for overload, or make the copy stand down.

const (
	// maxHistoryFetches ends a request whose rows do not stay in memory for long enough. A statement takes about 7.
	maxHistoryFetches = 128
	// A request gives up a quarter of its time early, or at most answerMargin, so that its caller hears that it was not applied.
	answerMargin = 500 * time.Millisecond
	// maxHistoryWait is for a caller with no such limit.
	maxHistoryWait = 30 * time.Second
	// answerMemory is how long rows that have come in time show that the places answer. It outlasts the next fetch.
	answerMemory = 3 * time.Second
	// Timers keep their order for timerPatience while one waits for its rows. It is then passed over, like one that fails.
	timerPatience = time.Second
)

// HistoryMiss is the error of a read whose rows may be in cold history, and are not in memory. It says nothing against the copy.
type HistoryMiss interface {
	error
	// Matched says that the read was of one key, and that the local index has its fingerprint.
	Matched() bool
	// Join has the rows of another miss of the same copy fetched with its own, unless it has too many already.
	Join(other error)
}

// historyMissIn returns the one that an error wraps, or nil.
func historyMissIn(err error) HistoryMiss {
	miss, _ := errors.AsType[HistoryMiss](err)
	return miss
}

// gatherMisses is like historyMissIn, for the errors of one call. It joins the other miss, if there are two, to the first.
func gatherMisses(first, second error) HistoryMiss {
	miss, other := historyMissIn(first), historyMissIn(second)
	if miss == nil {
		return other
	} else if other != nil {
		miss.Join(other)
	}
	return miss
}

// HistoryRead is a HistoryMiss whose rows are to be fetched, so that the same read then works for a while.
type HistoryRead struct {
	Miss HistoryMiss
	// Ahead says that nothing waits for it yet, so that it must delay no other.
	Ahead bool
	// Either a message waits for it, or some work.
	message *historyWaiter
	work    *historyWork
}

// historyWaiter is a message that waits for one HistoryRead.
type historyWaiter struct {
	envelope
	done, failed bool
}

// historyWaiters has them in the order of their coming.
type historyWaiters struct {
	all   []*historyWaiter
	bytes int
	// ready says that one's read has ended.
	ready bool
	// The places count as answering before answeringUntil.
	answeringUntil time.Duration
}

// awaitHistory has a message wait, or refuses it if too much does.
func (c *Copy) awaitHistory(l envelope, miss HistoryMiss) {
	r, isRequest := l.m.(*msg.Request)
	if l.fetches == 0 {
		l.historyUntil = l.until
		if isRequest {
			l.historyUntil += min(r.Timeout-min(r.Timeout/4, answerMargin), maxHistoryWait) - patience(r)
		}
	}
	l.fetches++
	w := &historyWaiter{envelope: l}
	if l.fetches > maxHistoryFetches {
		c.turnAway(l, msg.Unavailable)
		return
	} else if c.history.bytes > maxParkedBytes || !c.host.StartHistoryRead(c.id, HistoryRead{Miss: miss, message: w}) {
		c.turnAway(l, msg.NoHistory)
		return
	}
	c.history.all, c.history.bytes = append(c.history.all, w), c.history.bytes+l.size()
	if isRequest { // Or its gateway would send it again, and be in doubt of each attempt.
		c.host.Send(l.from, &msg.Reply{ID: r.ID, Cell: c.id, Status: msg.Queued})
	}
}

// retryHistory runs the messages whose rows have come, and refuses those that will not get theirs in time.
func (c *Copy) retryHistory() {
	var ended []*historyWaiter
	c.history.ready = false
	c.history.all = slices.DeleteFunc(c.history.all, func(w *historyWaiter) bool {
		if !w.done && c.now < w.historyUntil {
			return false
		}
		ended, c.history.bytes = append(ended, w), c.history.bytes-w.size()
		return true
	})
	for _, w := range ended {
		switch late := c.now >= w.historyUntil; {
		case w.failed, late && c.now >= c.history.answeringUntil:
			c.turnAway(w.envelope, msg.NoHistory)
		case late: // It has only run out of time. Its next attempt goes on from the rows that are now in memory.
			c.turnAway(w.envelope, msg.Unavailable)
		default:
			c.history.answeringUntil = c.now + answerMemory
			w.until, w.tries = c.now+patience(w.m), min(w.tries, 1)
			c.fence(w.envelope) // [fence-after-fetch]
		}
	}
}

// historyWork is the wait for cold rows of work that no message brings, and that each flush or pulse takes up again.
type historyWork struct {
	// reads counts those under way. It has had no rows since the time since, if missing is true.
	reads   int
	missing bool
	since   time.Duration
	// After a failure it starts no other before restUntil.
	restUntil time.Duration
	// fetched says that rows have come. Its owner may clear it.
	fetched bool
}

// fetchFor has rows fetched, unless most reads are under way already.
func (c *Copy) fetchFor(w *historyWork, miss HistoryMiss, most int) {
	if !w.missing {
		w.missing, w.since = true, c.now
	}
	if w.reads < most && c.now >= w.restUntil && c.host.StartHistoryRead(c.id, HistoryRead{Miss: miss, work: w}) {
		w.reads++
	}
}

// historyReadDone takes the end of a read.
func (c *Copy) historyReadDone(r HistoryRead, err error) {
	if r.message != nil {
		r.message.done, r.message.failed, c.history.ready = true, err != nil, true
		return
	}
	r.work.reads--
	if err == nil {
		r.work.missing, r.work.fetched = false, true
	} else {
		r.work.restUntil = c.now + batchTimeout
	}
}

// undoIfMissed undoes a call on h.tx that has met a HistoryMiss, and returns that. The term may then be over.
func (h *home) undoIfMissed(returned error) HistoryMiss {
	miss := gatherMisses(returned, h.tx.err)
	if miss != nil {
		h.tx.err = nil
		h.undoEntry()
	}
	return miss
}

// dryRunMiss returns the HistoryMiss that the last dry run met, if any.
func (h *home) dryRunMiss() HistoryMiss {
	if h.dry == nil {
		return nil
	}
	return historyMissIn(errors.Join(h.dry.readErr, h.dry.err))
}

// withoutHistory is an overlay whose cold rows are all absent. It serves to find the rows that an entry replaces, which are never cold.
type withoutHistory struct{ *loader }

func (w withoutHistory) Get(key []byte) ([]byte, error) {
	value, err := w.loader.Get(key)
	if historyMissIn(err) != nil {
		return nil, nil
	}
	return value, err
}

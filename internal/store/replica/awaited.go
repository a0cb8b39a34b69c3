package replica

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// A read may await a result: see msg.Request.Await. While it has none, the home keeps it with the keys that it
// read, and runs it again only after an applied entry has changed one. It needs no further lease then. It had one
// after it arrived, and the applied state only moves on through committed entries.

// maxAwaitedBytes bounds the reads that one home keeps: some ten thousand. One more is refused.
const maxAwaitedBytes = 4 << 20

// promptRuns is how often a read is run before a change of its keys leaves it for the next pulse. So a thousand
// waits on a busy key do not run a thousand times for each write.
const promptRuns = 8

// awaitedRead is a read that had no result when it was last run.
type awaitedRead struct {
	from    msg.Addr
	request *msg.Request
	// until is when it is dropped.
	until time.Duration
	// keys are those that it read.
	keys  []string
	bytes int
	// miss is what that run lacked of cold history, if anything.
	miss HistoryMiss
	// changed says that one of them has changed since.
	changed bool
	runs    int
}

// envelope is for its last run, whose rows hasResult has just read.
func (r *awaitedRead) envelope(now time.Duration) envelope {
	return envelope{from: r.from, m: r.request, until: now + patience(r.request), tries: maxTries}
}

// awaitedReads are those that a home keeps.
type awaitedReads struct {
	all   []*awaitedRead
	byKey map[string]map[*awaitedRead]struct{}
	bytes int
	// due says that one has changed which is not to wait for the pulse.
	due bool
}

func (a *awaitedReads) add(r *awaitedRead) {
	if a.byKey == nil {
		a.byKey = map[string]map[*awaitedRead]struct{}{}
	}
	for _, key := range r.keys {
		if a.byKey[key] == nil {
			a.byKey[key] = map[*awaitedRead]struct{}{}
		}
		a.byKey[key][r] = struct{}{}
	}
	a.all, a.bytes = append(a.all, r), a.bytes+r.bytes
}

// take removes and returns the reads whose keys have changed, and that have had fewer than maxRuns. It drops those whose time is up.
func (a *awaitedReads) take(now time.Duration, maxRuns int) (changed []*awaitedRead) {
	a.due = false
	a.all = slices.DeleteFunc(a.all, func(r *awaitedRead) bool {
		if r.changed && r.runs < maxRuns {
			changed = append(changed, r)
		} else if now < r.until {
			return false
		}
		for _, key := range r.keys {
			delete(a.byKey[key], r)
			if len(a.byKey[key]) == 0 {
				delete(a.byKey, key)
			}
		}
		a.bytes -= r.bytes
		return true
	})
	if len(a.all) == 0 {
		*a = awaitedReads{}
	}
	return changed
}

// noteApplied marks the reads whose keys some entries have changed.
func (a *awaitedReads) noteApplied(entries []cell.Entry) {
	if len(a.all) == 0 {
		return
	}
	for _, e := range entries {
		_ = kv.Changes(e.Changes).Each(func(key, _ []byte) { // They have been applied, and so can be read.
			for r := range a.byKey[string(key)] {
				r.changed = true
				a.due = a.due || r.runs < promptRuns
			}
			delete(a.byKey, string(key))
		})
	}
}

// keyNoter is a state that lists the keys which are read with Get.
type keyNoter struct {
	kv.Reader
	read *awaitedRead
}

func (n keyNoter) Get(key []byte) ([]byte, error) {
	n.read.keys, n.read.bytes = append(n.read.keys, string(key)), n.read.bytes+len(key)+itemOverheadBytes
	return n.Reader.Get(key)
}

// hasResult runs a read, and notes its keys afresh. An error counts as a result.
func (h *home) hasResult(read *awaitedRead) bool {
	read.keys, read.bytes, read.changed = read.keys[:0], len(read.request.Body)+itemOverheadBytes, false
	read.runs++
	result, err := h.machine.Query(keyNoter{h.disk, read}, read.request.Body)
	read.miss = historyMissIn(err)
	return err != nil || len(result) > 0
}

// await answers a read that awaits a result, or keeps it until it has one. The answer comes from running
// it as an ordinary read, so that it is checked like any other.
func (h *home) await(l envelope, r msg.Request) {
	from := l.from
	r.Await = false
	read := &awaitedRead{from: from, request: &r, until: h.now + msg.AwaitTime}
	switch has := h.hasResult(read); {
	case read.miss != nil:
		h.awaitHistory(l, read.miss)
	case has:
		h.query(read.envelope(h.now), &r)
	case h.awaited.bytes+read.bytes > maxAwaitedBytes:
		h.fail(from, r.ID, msg.Overloaded)
	default:
		h.awaited.add(read)
		h.deferrable, h.arrivals.due = 0, len(h.arrivals.envelopes) > 0 // It may wait for a settlement that has been put off.
		h.host.Send(from, &msg.Reply{ID: r.ID, Cell: h.id, Status: msg.Awaiting})
	}
}

// isAwaited reports whether a caller may be waiting for a settlement, which is then not put off.
func (h *home) isAwaited() bool { return len(h.awaited.all) > 0 }

// answerAwaited is the pulse's part.
func (h *home) answerAwaited() { h.rerunAwaited(math.MaxInt) }

// rerunAwaited runs again the reads whose keys have changed, and that have had fewer than maxRuns.
func (h *home) rerunAwaited(maxRuns int) {
	for _, read := range h.awaited.take(h.now, maxRuns) {
		switch r := read.request; {
		case h.deposed():
			h.fail(read.from, r.ID, msg.Unavailable)
		case r.Epoch < h.record.Epoch:
			h.fail(read.from, r.ID, msg.Stale)
		case !h.hasResult(read):
			h.awaited.add(read)
		case read.miss != nil:
			r.Await = true // It may have no result yet.
			h.awaitHistory(read.envelope(h.now), read.miss)
		default:
			h.query(read.envelope(h.now), r)
		}
	}
}

// turnAwayAwaited refuses all the reads that are kept, so that their gateways ask the next home.
func (h *home) turnAwayAwaited() {
	for _, read := range h.awaited.all {
		h.fail(read.from, read.request.ID, msg.Unavailable)
	}
	h.awaited = awaitedReads{}
}

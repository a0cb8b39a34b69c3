package gateway

import (
	"maps"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// repeatTallies is how long a tally stays in the gateway's reports. No report is acknowledged, so this is
// what carries it over a lost message or a controller without a leader.
const repeatTallies = time.Hour

// lingerForTally is how long after such a write a stopping gateway goes on reporting. A report ends with its
// connection, and one that went to a member which has just failed must lapse before the others use theirs.
const lingerForTally = 2 * node.ReportLife

// adminWrites counts the writes that take the admin token, for the controller's record of operators' actions.
type adminWrites struct {
	started time.Time

	mu sync.Mutex
	// byMinute is keyed by Tally.From.
	byMinute map[int64]*adminMinute
	latest   time.Time
}

type adminMinute struct {
	began   time.Time
	tallies []msg.Tally
}

// noteAdminWrite is called before the write is passed on, so that one whose outcome is never learnt counts too.
func (g *gateway) noteAdminWrite(now time.Time, e *endpoint, amount uint64) {
	t := msg.Tally{Endpoint: e.Method + " " + e.Path, From: g.adminWrites.from(now), Requests: 1, Amount: amount}
	if g.adminWrites.add(now, t) {
		g.log.Info("the admin token is used for a write; any more in this minute are only counted", "endpoint", t.Endpoint, "amount", amount)
	}
}

// from returns the Tally.From of a write.
func (w *adminWrites) from(now time.Time) int64 {
	minute := now.Truncate(time.Minute)
	if w.started.Truncate(time.Minute).Equal(minute) {
		return w.started.Unix()
	}
	return minute.Unix()
}

// add reports whether t is the first of its endpoint and minute.
func (w *adminWrites) add(now time.Time, t msg.Tally) (first bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byMinute == nil {
		w.byMinute = map[int64]*adminMinute{}
	}
	if w.byMinute[t.From] == nil {
		w.byMinute[t.From] = &adminMinute{began: now}
	}
	minute := w.byMinute[t.From]
	w.latest = now
	before := len(minute.tallies)
	minute.tallies = msg.AddTally(minute.tallies, t)
	return len(minute.tallies) > before
}

func (w *adminWrites) recent(now time.Time) (tallies []msg.Tally) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.byMinute, func(_ int64, m *adminMinute) bool { return now.Sub(m.began) > repeatTallies })
	for _, minute := range w.byMinute {
		for _, t := range minute.tallies {
			tallies = msg.AddTally(tallies, t)
		}
	}
	return tallies
}

// linger returns once the latest write has had time to reach the controller's record.
func (w *adminWrites) linger() {
	w.mu.Lock()
	latest := w.latest
	w.mu.Unlock()
	time.Sleep(time.Until(latest.Add(lingerForTally)))
}

package judge

import (
	"fmt"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

const always, never = time.Duration(math.MinInt64), time.Duration(math.MaxInt64)

// moment is what is known of when something happened to an account.
type moment struct {
	from, until time.Duration
	// place, if not zero, orders it among the account's entries. Those have the odd places.
	place uint64
}

func between(from, until time.Duration) moment { return moment{from: from, until: until} }

func during(c *commerce.Call) moment { return between(c.Sent, c.Received) }

// placeOf is the place of an entry, and placeAfter that of anything else while it is the newest.
func placeOf(version uint64) uint64    { return 2*version + 1 }
func placeAfter(version uint64) uint64 { return 2*version + 2 }

// before reports whether m was certainly earlier than another moment of the same account.
func (m moment) before(o moment) bool {
	return m.until < o.from || m.place != 0 && m.place < o.place
}

func (m *moment) notBefore(t time.Duration) { m.from = max(m.from, t) }
func (m *moment) notAfter(t time.Duration)  { m.until = min(m.until, t) }

// impossible reports whether the answers contradict each other about it.
func (m moment) impossible() bool { return m.from > m.until }

func (m moment) String() string { return "from " + clockTime(m.from) + " to " + clockTime(m.until) }

func clockTime(t time.Duration) string {
	switch {
	case t == always:
		return "the start"
	case t == never:
		return "never"
	case t >= commerce.AfterRun:
		return "the inspection"
	}
	return fmt.Sprintf("%.6f s", t.Seconds())
}

// span is something that begins and ends, such as a hold or a pending transfer.
type span struct{ began, ended moment }

func (s span) surelyCovers(m moment) bool { return s.began.before(m) && m.before(s.ended) }
func (s span) mayCover(m moment) bool     { return !m.before(s.began) && !s.ended.before(m) }

package replica

import "time"

// maxSpareWait is the longest that a spare's next entry waits for the pace. The controller
// replaces a spare that has got no further for a minute.
const maxSpareWait = 20 * time.Second

// debt is the bytes that a spare was sent beyond its budgets, since entries go whole. It is forgiven at until.
type debt struct {
	bytes int
	until time.Duration
}

// feedSpare sends the spare what this pulse allows.
func (h *home) feedSpare() {
	s := h.spare
	if h.now >= s.debt.until {
		s.debt.bytes = 0
	}
	next := s.next
	s.debt.bytes = max(0, -s.send(h.spareBudget()-s.debt.bytes))
	if s.next > s.end() {
		s.debt = debt{} // One that has caught up is kept so.
	} else if s.next > next {
		s.debt.until = h.now + maxSpareWait
	}
}

// spareBudget is how many bytes the spare is sent at this pulse: twice what the cell has just written, so
// that it catches up. One that is far behind also gets what the store's load allows, since a returning
// site has many such spares at once.
func (h *home) spareBudget() int {
	budget := 2 * h.freshBytes
	if h.spare.flowing() && h.spare.next <= h.fed {
		budget += h.host.CatchUpBytes()
	}
	return budget
}

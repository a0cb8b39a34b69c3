package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// These are the outages that let nodes be restarted, since their cure is usually a new program.
const codeMessagesStalled, codeTimersFailing = "messages_stalled", "timers_failing"

// Stall is a cell that serves, and has taken none of another's messages for a time.
type Stall struct {
	From    cell.ID `json:"from"`
	To      cell.ID `json:"to"`
	Seconds int64   `json:"seconds"`
}

func (s Stall) String() string {
	return fmt.Sprintf("cell %d has taken no message from cell %d for %d s", s.To, s.From, s.Seconds)
}

// Stalls lists those that the stores have reported, the longest first.
func (s *Status) Stalls() []Stall {
	stalls := []Stall{}
	for _, n := range s.Nodes {
		stalls = append(stalls, n.Stalls...)
	}
	slices.SortStableFunc(stalls, func(a, b Stall) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return stalls
}

func messagesStalled(s *Status) string {
	stalls := s.Stalls()
	if len(stalls) == 0 {
		return ""
	}
	detail := stalls[0].String()
	if len(stalls) > 1 {
		detail += ", and other cells' messages wait too"
	}
	return detail + "; the log of the receiving cell's home may say why"
}

func timersFailing(s *Status) string {
	var cells []int
	for _, n := range s.Nodes {
		cells = append(cells, n.FailingTimers...)
	}
	if len(cells) == 0 {
		return ""
	}
	detail := fmt.Sprintf("a timer of cell %d fails each time that it is fired", slices.Min(cells))
	if slices.Max(cells) != slices.Min(cells) {
		detail += ", as do other cells'"
	}
	return detail + "; the log of the cell's home may say why"
}

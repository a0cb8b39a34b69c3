package meta

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

// byWatchdog stands for an operator's name where a store has quarantined a call.
const byWatchdog = "watchdog"

// Ruling is an operator's on some entries of the quarantine.
type Ruling struct {
	Entries []uint64
	State   quarantine.State
}

// Quarantine returns the calls that no store may make.
func (s *State) Quarantine() quarantine.List { return s.quarantine }

func (s *State) applyVerdict(at time.Time, v quarantine.Verdict) {
	if e, news := s.quarantine.Add(v, at.Unix()); news {
		s.logAction(Event{Time: at, By: byWatchdog, Note: fmt.Sprintf("quarantine call %d, which %s: %s", e.ID, e.Cause, e.Call)}, nil)
	}
}

func codeRuling(c *codec.Coder, r *Ruling) {
	codec.Slice(c, &r.Entries, quarantine.MaxEntries, codec.Uint[uint64])
	codec.Uint(c, &r.State)
}

package meta

import (
	"github.com/ferrowise/cellgate/codec"
)

// Roster is a revision of the cluster's configuration. The state only orders those, and never reads one.
// Names in brackets are those of spec/founding/roster.go.
type Roster struct {
	Revision uint64
	// ID tells two revisions of one number apart.
	ID      string
	Encoded []byte
}

// RosterChange replaces the roster, if that is still the one whose ID is From.
type RosterChange struct {
	From string
	To   Roster
}

// Roster returns the last that was committed in this history, or the zero one.
func (s *State) Roster() Roster { return s.roster }

func (s *State) applyRoster(cmd *Command) error {
	if cmd.Roster.From != s.roster.ID { // [compareAndSet]
		return ErrOvertaken
	}
	s.roster = cmd.Roster.To
	if cmd.Note != "" {
		s.logAction(Event{Time: cmd.Time, By: cmd.By, Note: cmd.Note}, nil)
		s.trimEvents()
	}
	return nil
}

func codeRoster(c *codec.Coder, r *Roster) {
	codec.Uint(c, &r.Revision)
	codec.String(c, &r.ID)
	codec.Bytes(c, &r.Encoded)
	if c.Reading() {
		r.Encoded = append([]byte(nil), r.Encoded...) // It outlives the entry or the snapshot.
	}
}

func codeRosterChange(c *codec.Coder, r *RosterChange) {
	codec.String(c, &r.From)
	codec.Struct(c, &r.To, codeRoster)
}

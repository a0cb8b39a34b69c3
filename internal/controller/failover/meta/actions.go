package meta

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// MaxActions is how many operators' events a State keeps, however many moves follow them.
// With the longest names and reasons, they and the other events still fit in one message.
const MaxActions = 2048

// byAdminToken stands for an operator's name where gateways tell of a write.
const byAdminToken = "admin token"

// action is an event that is no move. tally is set if gateways told of it.
type action struct {
	Event
	tally *msg.Tally
}

// keepsActions is false while a member may run a program that has no such list, and whose state would differ.
func (s *State) keepsActions() bool { return s.Version() >= version.V2 }

// advance raises the cluster's version. The list of actions begins with those that the events still have.
func (s *State) advance(to version.Version) {
	kept := s.keepsActions()
	s.version = max(s.version, to)
	if !kept && s.keepsActions() {
		s.actions = s.actionsInEvents()
		s.recallMoves()
	}
}

func (s *State) actionsInEvents() (actions []action) {
	for _, e := range s.events {
		if e.Epoch == 0 {
			actions = append(actions, action{Event: e})
		}
	}
	return actions[max(0, len(actions)-MaxActions):]
}

func (s *State) logAction(e Event, tally *msg.Tally) {
	e.Cause = CauseOperator
	s.log(e)
	if s.keepsActions() {
		s.actions = append(s.actions[max(0, len(s.actions)+1-MaxActions):], action{s.events[len(s.events)-1], tally})
	}
}

// tallied returns the action of a tally's endpoint and minute, or nil.
func (s *State) tallied(t msg.Tally) *action {
	for i := len(s.actions) - 1; i >= 0; i-- {
		if a := &s.actions[i]; a.tally != nil && a.tally.Continues(t) {
			return a
		}
	}
	return nil
}

// Lacks reports whether a command with this tally would add to the record.
func (s *State) Lacks(t msg.Tally) bool {
	a := s.tallied(t)
	return s.keepsActions() && (a == nil || a.tally.Requests < t.Requests || a.tally.Amount < t.Amount)
}

// applyTally keeps the highest figures heard. Gateways repeat theirs, and a sum falls when one of them stops.
func (s *State) applyTally(at time.Time, t msg.Tally) {
	if a := s.tallied(t); a != nil {
		t.Requests, t.Amount = max(t.Requests, a.tally.Requests), max(t.Amount, a.tally.Amount)
		a.tally, a.Note = &t, describeTally(t)
	} else {
		s.logAction(Event{Time: at, By: byAdminToken, Note: describeTally(t)}, &t)
	}
}

func describeTally(t msg.Tally) string {
	note := fmt.Sprintf("%s from %s UTC to that minute's end; requests: at least %d", t.Endpoint, time.Unix(t.From, 0).UTC().Format(time.DateTime), t.Requests)
	if t.Amount > 0 {
		note += fmt.Sprintf(", for an amount of %d", t.Amount)
	}
	return note
}

// Actions returns the kept events of operators whose Seq is above after, oldest first.
func (s *State) Actions(after uint64) (events []Event) {
	actions := s.actions
	if !s.keepsActions() {
		actions = s.actionsInEvents()
	}
	for _, a := range actions {
		events = append(events, a.Event)
	}
	return slices.DeleteFunc(events, func(e Event) bool { return e.Seq <= after })
}

func codeAction(c *codec.Coder, a *action) {
	codec.Struct(c, &a.Event, codeEvent)
	codec.Optional(c, &a.tally, msg.CodeTally)
}

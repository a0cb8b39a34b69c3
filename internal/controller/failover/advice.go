package failover

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// forceAdvice ends a remedy with the dry run of a force, if there is one that would be
// accepted. It tries the command's own checks, so that the two cannot disagree.
func (d *round) forceAdvice(r cell.Record) string {
	accepted := func(confirmStopped bool) bool {
		trial := draft{round: d, Request: Request{Op: OpForce, Cell: &r.Cell, ConfirmStopped: confirmStopped}}
		return trial.force() == nil
	}
	const advice = ". If that cannot be done, `cellgate cell force %d --dry-run%s` shows what going on without would lose"
	switch {
	case accepted(false):
		return fmt.Sprintf(advice, r.Cell, "")
	case accepted(true):
		return fmt.Sprintf(advice, r.Cell, " --confirm-stopped") + "; a real force needs both stopped, and not only out of reach"
	}
	return ""
}

// absenceAdvice says what to do about a store that is not up. It offers to retire only
// one that is dead, and whose data no cell may need in order to reopen.
func (d *round) absenceAdvice(s *store) string {
	needing := 0
	for i := range d.state.records {
		r := &d.state.records[i]
		if r.Home.Store == s.ID || r.Standby.Store == s.ID || !r.State.Active() && r.Names(s.ID) {
			needing++
		}
	}
	switch {
	case s == d.nobody:
		return ""
	case needing > 0:
		return fmt.Sprintf("bring back %s with its data folder, which %d cells may need", s.Name, needing)
	case s.health != HealthDead:
		return "bring back " + s.Name
	}
	return fmt.Sprintf("bring back %s, or if it is gone for good run `cellgate store retire %[1]s`", s.Name)
}

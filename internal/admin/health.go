package admin

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/failover"
)

// Check returns nil if callers are being served: there is a leader, and every
// cell takes writes at two sites. Planned moves do not count against that.
func (s *Status) Check() error {
	switch {
	case !s.FromLeader():
		return errors.New("the controller has no leader")
	case s.Lost > 0:
		return fmt.Errorf("the controller has lost the records of %d cells", s.Lost)
	}
	return s.demand("take no writes", func(c Cell) bool { return !c.Closed })
}

// SafeToRestart returns nil if any one store or member can be stopped without a
// failed request. Cells need not be back where they belong.
func (s *Status) SafeToRestart() error {
	if err := s.Check(); err != nil {
		return err
	}
	for _, site := range s.Sites {
		if !site.MemberAlive {
			return fmt.Errorf("the controller member at %s is down or still starting", site.Name)
		}
	}
	for _, store := range s.Stores {
		switch {
		case store.Mode == failover.ModeRetired:
		case !store.Alive:
			return fmt.Errorf("%s is %s", store.Name, store.Health)
		case store.Leaving:
			return fmt.Errorf("%s is shutting down", store.Name)
		}
	}
	return s.demand("lack a third copy that is ready", Cell.redundant)
}

// redundant reports whether the cell has a sound pair and a spare to hand over
// to. A home cannot speak for its spare during a move, so a whole copy must do.
func (c Cell) redundant() bool {
	has := func(store string, verified bool) bool {
		return slices.ContainsFunc(c.Copies, func(held Copy) bool {
			return held.Store == store && held.Complete && held.Last.Position > 0 && (held.Verified || !verified)
		})
	}
	return has(c.HomeStore, true) && has(c.StandbyStore, true) && (c.Protected || c.Moving && has(c.SpareStore, false))
}

// demand returns an error that counts the cells which fail a test, and explains the first.
func (s *Status) demand(failure string, test func(Cell) bool) error {
	failing := slices.DeleteFunc(slices.Clone(s.Cells), test)
	if len(failing) == 0 {
		return nil
	}
	err := fmt.Errorf("%d cells %s, such as cell %d, which is %s", len(failing), failure, failing[0].Cell, failing[0].State)
	if reason := failing[0].Reason; reason != "" {
		return fmt.Errorf("%w: %s", err, reason)
	}
	return err
}

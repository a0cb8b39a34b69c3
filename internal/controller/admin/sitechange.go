package admin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// ErrTooSoon marks a change of sites or members for which the running cluster is not ready.
var ErrTooSoon = errors.New("nothing was written")

// errUnheard marks a refusal that rests only on members' silence, and so yields to the operator's word.
var errUnheard = errors.New("--unchecked is your word that each member which is not heard has had it, or will never run again")

// checkStep refuses a change of sites or members for which the running cluster is not ready. folder is the
// configuration before it. Names in brackets are those of spec/founding/sites.go.
func checkStep(plan *config.Plan, folder *config.Cluster, s *Status) error {
	if err := checkSiteChange(plan, folder, s); err != nil || !plan.MovesMember() {
		return err
	}
	return checkLastMoveEnded(folder, s)
}

func checkSiteChange(plan *config.Plan, folder *config.Cluster, s *Status) error {
	added, removed := plan.SiteChanges()
	if len(added)+len(removed) == 0 {
		return nil
	}
	if !s.FromLeader() {
		return errors.New("sites can change only while the controller has a leader")
	}
	behind := sitesWith(s, func(store Store) bool { return s.Rollout.Revisions[store.Name] < folder.Revision })
	if len(behind) > 1 { // [oneAtATime]
		return fmt.Errorf("sites change one at a time, and the stores of %s are not known to have revision %d yet: copy it to them, or retire those that are gone",
			strings.Join(behind, " and "), folder.Revision)
	}
	if len(removed) == 0 {
		return nil
	}
	return checkSiteMayLeave(removed[0], s)
}

// checkLastMoveEnded demands that three members shut the last moved one's old machine out. Two old machines and
// one more member would be a second quorum.
func checkLastMoveEnded(folder *config.Cluster, s *Status) error {
	informed := slices.DeleteFunc(folder.Members(), func(n config.Node) bool {
		return n.Name == folder.LastMoved || s.Rollout.Revisions[n.Name] < folder.LastMovedIn
	})
	// Those three may be gone by now. But the new machine takes part only once three have answered it, and so have
	// taken its list of revocations.
	joined := slices.ContainsFunc(s.Nodes, func(n Node) bool {
		return n.Name == folder.LastMoved && n.TakesPart && s.Rollout.Revisions[n.Name] >= folder.LastMovedIn
	})
	lags := slices.ContainsFunc(folder.Members(), func(n config.Node) bool {
		revision, heard := s.Rollout.Revisions[n.Name]
		return heard && revision < folder.LastMovedIn
	})
	const tooFew = "members move one at a time, and fewer than three others are known to have revision %d, which moved %s: copy it to them first"
	switch {
	case len(informed) >= cell.Quorum || joined:
		return nil
	case lags:
		return fmt.Errorf(tooFew, folder.LastMovedIn, folder.LastMoved)
	}
	return fmt.Errorf(tooFew+". %w", folder.LastMovedIn, folder.LastMoved, errUnheard)
}

// checkStoresMayLeave refuses to drop a store that cells use, or would go back to once it is up, since a node that
// restarted could not reach it. One that is revoked is shut out everywhere at once, and its cells fail over.
func checkStoresMayLeave(changes config.Changes, s *Status) error {
	const orRevoke = ", or pass --revoke %[1]s if you distrust its machine"
	for _, store := range s.Stores {
		switch copies := store.Homes + store.Standbys + store.Spares; {
		case !slices.Contains(leavingUnrevoked(changes), store.Name):
		case store.Alive && copies > 0:
			return fmt.Errorf("%s is up, and holds %d copies: run `cellgate store drain %[1]s` first"+orRevoke, store.Name, copies)
		case store.Mode == failover.ModeActive && !store.Unused, store.Mode != failover.ModeRetired && copies > 0:
			return fmt.Errorf("%s is given cells whenever it is up: run `cellgate store retire %[1]s` first"+orRevoke, store.Name)
		}
	}
	return nil
}

func leavingUnrevoked(changes config.Changes) []string {
	return slices.DeleteFunc(slices.Clone(changes.RemoveStores), func(name string) bool { return slices.Contains(changes.Revoke, name) })
}

func checkSiteMayLeave(site string, s *Status) error {
	for _, store := range s.Stores {
		if copies := store.Homes + store.Standbys + store.Spares; store.Site == site && copies > 0 {
			return fmt.Errorf("%s still holds %d copies: run `cellgate site drain %s`, or `cellgate site retire %[3]s` if the site is lost, and wait for its cells to move", store.Name, copies, site)
		}
	}
	if s.Lost > 0 || slices.ContainsFunc(s.Cells, func(c Cell) bool { return c.Unconfirmed }) {
		return fmt.Errorf("the controller's records are in doubt, and site %s may know better ones: see `cellgate status`", site)
	}
	if unsaved := sitesWith(s, func(store Store) bool { return store.Site != site && !store.Witness }); len(unsaved) > 1 { // [saveFirst]
		return fmt.Errorf("the stores of %s have yet to save the controller's present epochs: start them, or retire those that are gone", strings.Join(unsaved, " and "))
	}
	return nil
}

// sitesWith names the sites that have such a store, other than a retired one.
func sitesWith(s *Status, such func(Store) bool) (sites []string) {
	for _, store := range s.Stores {
		if store.Mode != failover.ModeRetired && such(store) && !slices.Contains(sites, store.Site) {
			sites = append(sites, store.Site)
		}
	}
	return sites
}

// CheckNewSite refuses to give a site its first cells while a node that runs has an older configuration, and so may be unable to reach it.
func (s *Status) CheckNewSite(req failover.Request) error {
	named := sitesWith(s, func(store Store) bool { return store.Name == req.Store || store.Site == req.Site })
	if named == nil || slices.Contains(sitesWith(s, func(store Store) bool { return !store.Unused }), named[0]) {
		return nil
	}
	old := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Rollout.Revisions)), func(name string) bool { return s.Rollout.Revisions[name] >= s.Rollout.Revision })
	if len(old) == 0 {
		return nil
	}
	return &failover.Refusal{Code: failover.CodeNotNow, Detail: fmt.Sprintf("site %s is new, and revision %d of cluster.yaml must first reach %s", named[0], s.Rollout.Revision, some(old))}
}

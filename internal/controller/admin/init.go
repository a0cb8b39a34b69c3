package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// PlanInit is config.NewPlan, but takes `cellgate store retire` for the word that a
// store may go, and refuses a folder that is older than what a member runs on, or a step that comes too soon. With no status
// to go by it refuses such steps, and leaves it to the nodes to refuse a file from an old folder.
func PlanInit(ctx context.Context, spec *config.Spec, dir string, changes config.Changes) (*config.Plan, error) {
	return ask(ctx, dir).plan(spec, dir, changes)
}

// answer is what the members have told the holder of a folder.
type answer struct {
	// folder is nil if there is no configuration to ask by, and status if failure is set.
	folder  *config.Cluster
	status  *Status
	failure error
}

func ask(ctx context.Context, dir string) answer {
	folder, status, err := statusOf(ctx, filepath.Join(dir, config.FileName))
	return answer{folder, status, err}
}

// ErrOldFolder marks the refusal of a folder that lacks a change which the cluster has had.
var ErrOldFolder = errors.New("an old copy of the cluster's folder")

func (a answer) checkFolder(dir string) error {
	if err := checkFolderIsNewest(a.folder, a.status, a.failure); err != nil {
		return fmt.Errorf("%s is %w, and nothing was written: %w", dir, ErrOldFolder, err)
	}
	return nil
}

func (a answer) plan(spec *config.Spec, dir string, changes config.Changes) (*config.Plan, error) {
	plan, err := a.planNodes(spec, dir, changes)
	if err != nil || a.folder == nil || changes.AcceptLoss {
		return plan, err
	}
	if err := a.status.CheckPlaces(a.folder, plan.Cluster); err != nil {
		return nil, fmt.Errorf("%w; %w", err, ErrTooSoon)
	}
	return plan, nil
}

// planNodes checks all but the places of history.
func (a answer) planNodes(spec *config.Spec, dir string, changes config.Changes) (*config.Plan, error) {
	// An old folder can make a right file of sites look wrong.
	if err := a.checkFolder(dir); err != nil {
		return nil, err
	}
	plan, refusal := config.NewPlan(spec, dir, changes)
	missing, ok := errors.AsType[*config.MissingStores](refusal)
	if !ok && refusal != nil {
		return nil, refusal
	}
	folder, status, err := a.folder, a.status, a.failure
	switch {
	case err != nil && ok:
		return nil, fmt.Errorf("%w\n(no member of the controller answered to say which stores are retired)", refusal)
	case err != nil:
		if err := checkWithoutStatus(plan, changes, err); err != nil {
			return nil, fmt.Errorf("%w; %w", err, ErrTooSoon)
		}
		return plan, nil
	case ok:
		changes.RemoveStores = append(changes.RemoveStores, retiredAmong(missing.Stores, status)...)
		plan, err = config.NewPlan(spec, dir, changes)
		if err != nil {
			return nil, err
		}
	}
	if key := plan.NewKey(); key != "" && status.Version < version.V2 {
		return nil, fmt.Errorf("a node on b12e7723 would refuse the key %q: run `cellgate upgrade finalize` first; %w", key, ErrTooSoon)
	}
	err = checkStep(plan, folder, status)
	if changes.Unchecked && errors.Is(err, errUnheard) {
		err = nil
	}
	if err := cmp.Or(err, checkStoresMayLeave(changes, status)); err != nil {
		return nil, fmt.Errorf("%w; %w", err, ErrTooSoon)
	}
	return plan, nil
}

// checkWithoutStatus refuses a step that only the members could have shown to be safe.
func checkWithoutStatus(plan *config.Plan, changes config.Changes, failure error) error {
	cannot, unless := "the members must say whether sites, members or stores may change now, and ",
		"If none runs, every machine has had the last change, and no store that leaves holds a copy"
	if added, removed := plan.SiteChanges(); len(added)+len(removed) == 0 && !plan.MovesMember() && len(leavingUnrevoked(changes)) == 0 {
		if plan.NewKey() == "" {
			return nil
		}
		cannot = fmt.Sprintf("the members must say whether a node may still run b12e7723, which would refuse the key %q, and ", plan.NewKey())
		unless = "If none will"
	}
	switch {
	case HasCode(failure, CodeUnauthorized):
		return errors.New(cannot + "they do not take this folder's admin token: copy its " + config.FileName + " to one of them first")
	case changes.Unchecked:
		return nil
	}
	return fmt.Errorf("%sthey cannot be asked: %w\n%s, pass --unchecked", cannot, failure, unless)
}

func retiredAmong(stores []config.Node, status *Status) (names []string) {
	for _, n := range stores {
		if slices.ContainsFunc(status.Stores, func(s Store) bool { return s.Name == n.Name && s.Mode == failover.ModeRetired }) {
			names = append(names, n.Name)
		}
	}
	return names
}

func statusOf(ctx context.Context, path string) (*config.Cluster, *Status, error) {
	cfg, err := config.Load(path)
	if err != nil {
		return nil, nil, err
	}
	client, err := NewClient(cfg)
	if err != nil {
		return nil, nil, err
	}
	defer client.Close()
	status, err := client.Status(ctx)
	return cfg, status, err
}

package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"github.com/ferrowise/cellgate/internal/controller/failover"
)

// ErrSomeLeft comes with the Outcome of a change to several cells that has not been made to all.
var ErrSomeLeft = errors.New("some cells are left as they were")

// ForceAll forces every stuck cell that a force is accepted for. Its Keeps stands for each one's epoch and last entry,
// and nothing is forced unless the change has that of a dry run.
func (c *Client) ForceAll(ctx context.Context, change Change) (*Outcome, error) {
	status, err := c.LeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	var tries []Change
	for _, stuck := range status.Cells {
		if stuck.Stuck {
			try := change
			try.Cell, try.IfEpoch, try.Keeps, try.DryRun = &stuck.Cell, stuck.Epoch, "", true
			tries = append(tries, try)
		}
	}
	var plans []Change
	digest := sha256.New()
	shown, err := c.changeEach(ctx, "force", tries, func(try Change, o *Outcome) {
		try.Keeps, try.DryRun = o.Keeps, false
		plans = append(plans, try)
		fmt.Fprintln(digest, *try.Cell, try.IfEpoch, try.Keeps)
	})
	switch {
	case err != nil && !errors.Is(err, ErrSomeLeft):
		return nil, err
	case plans[0].Keeps == "":
		return nil, refusal(failover.CodeNotNow, "the leader runs an earlier release, so force the cells one by one")
	}
	shown.Keeps, shown.DryRun = fmt.Sprintf("%.6x", digest.Sum(nil)), true
	switch {
	case change.Keeps != "" && change.Keeps != shown.Keeps:
		return nil, refusal(failover.CodeUnsafe, "the stuck cells, or what they would keep, are not as in that dry run; make a new one")
	case change.DryRun:
		return shown, nil
	case change.Keeps == "":
		return nil, refusal(failover.CodeInvalid, "a force needs the keeps of its dry run")
	}
	made, madeErr := c.changeEach(ctx, "force", plans, nil)
	if made != nil && err != nil {
		made.Warnings = append(made.Warnings, fmt.Sprintf("%d stuck cells were refused in the dry run, and stay closed", len(tries)-len(plans)))
	}
	return made, cmp.Or(madeErr, err)
}

// SignOffAll signs off every cell that awaits that.
func (c *Client) SignOffAll(ctx context.Context, change Change) (*Outcome, error) {
	status, err := c.LeaderStatus(ctx)
	if err != nil {
		return nil, err
	}
	var changes []Change
	for _, forced := range status.Cells {
		if forced.Force != nil {
			change.Cell = &forced.Cell
			changes = append(changes, change)
		}
	}
	return c.changeEach(ctx, "sign off", changes, nil)
}

// changeEach makes a change to each of some cells, and tells of those that are accepted as one. If there are none it
// returns only an error. It goes on past a refusal, and stops at any other failure.
func (c *Client) changeEach(ctx context.Context, verb string, changes []Change, accepted func(Change, *Outcome)) (*Outcome, error) {
	all := &Outcome{Change: failover.Change{Cells: []int{}, Warnings: []string{}}}
	var refused, failure error
	done := 0
	for i, change := range changes {
		o, err := c.Change(ctx, change)
		if p, ok := errors.AsType[*Problem](err); ok && p.Status == http.StatusConflict {
			refused = err
			all.Warnings = append(all.Warnings, fmt.Sprintf("cell %d is left out: %v", *change.Cell, err))
			continue
		}
		if err != nil {
			failure = fmt.Errorf("stopped at cell %d, with %d more not tried: %w", *change.Cell, len(changes)-i-1, err)
			break
		}
		done++
		all.Summary, all.Cells, all.DryRun, all.Applied = all.Summary+"\n  "+o.Summary, append(all.Cells, o.Cells...), o.DryRun, o.Applied
		for _, warning := range o.Warnings {
			all.Warnings = append(all.Warnings, fmt.Sprintf("cell %d: %s", *change.Cell, warning))
		}
		if accepted != nil {
			accepted(change, o)
		}
	}
	all.Summary = fmt.Sprintf("%s %d of %d cells%s", verb, done, len(changes), all.Summary)
	switch {
	case len(changes) == 0:
		return nil, refusal(failover.CodeNotNow, "there is no cell to "+verb)
	case done == 0:
		return nil, cmp.Or(failure, refused)
	case refused != nil:
		return all, cmp.Or(failure, ErrSomeLeft)
	}
	return all, failure
}

func refusal(code failover.Code, detail string) *Problem {
	return &Problem{Status: http.StatusConflict, Code: string(code), Detail: detail}
}

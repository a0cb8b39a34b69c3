package drill

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

// reloadTime is how long nodes get to notice new files.
const reloadTime = 4 * time.Second

func (r *run) change(request failover.Request) (*admin.Outcome, error) {
	request.By = "drill"
	change := r.admin.Change
	if request.Op == failover.OpForce {
		if request.Cell == nil {
			change = r.admin.ForceAll
		}
		shown, err := change(r.ctx, admin.Change{Request: request, DryRun: true})
		if err != nil {
			return nil, err
		}
		request.Keeps = shown.Keeps
	}
	outcome, err := change(r.ctx, admin.Change{Request: request})
	if errors.Is(err, admin.ErrSomeLeft) {
		err = &admin.Problem{Code: string(failover.CodeNotNow), Detail: err.Error()} // Some store has yet to seal.
	}
	return outcome, err
}

// begin makes an operator's change, asking again while it is told "not now".
func (r *run) begin(request failover.Request) (outcome *admin.Outcome) {
	r.await(check.Bound, "a change to be accepted", func() (err error) {
		outcome, err = r.change(request)
		if !admin.HasCode(err, string(failover.CodeNotNow)) && !admin.HasCode(err, admin.CodeNotLeader) {
			r.must(err)
		}
		return err
	})
	r.changedAt = r.now()
	r.say("operator: %s", outcome.Summary)
	return outcome
}

// operate makes an operator's change, and waits for its cells.
func (r *run) operate(request failover.Request) { r.complete(request.Op, r.begin(request)) }

func (r *run) complete(op failover.Op, outcome *admin.Outcome) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	var last admin.Progress
	err := r.admin.Await(ctx, failover.Request{Op: op}, outcome, func(p admin.Progress) { last = p })
	r.demand(err == nil, "%s moved %d of %d cells (%s): %v", op, last.Done, len(outcome.Cells), last.Waiting, err)
	r.changedAt = 0 // The work has no promised time, and the record shows any outage in it.
}

// refused demands that the cluster turns a change down.
func (r *run) refused(code failover.Code, request failover.Request) {
	_, err := r.change(request)
	r.demand(admin.HasCode(err, string(code)), "%s should be refused as %s, but the answer is %v", request.Op, code, err)
	r.say("operator: %s is refused: %v", request.Op, err)
}

// rekey makes one step of a replacement of keys, and then takes up the newest
// tokens. The load keeps the one that it started with.
func (r *run) rekey(changes config.Changes, account string) {
	r.step(func() error { return r.lab.UpdateKeys(changes) }, "operator: %s", account)
	r.sleep(reloadTime)
	r.connect()
}

package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// statusInterval is how often a wait for the cells asks the controller.
	statusInterval = 200 * time.Millisecond
	// restFor is longer than the pauses in a failback, and than the probation of a
	// store that has failed once or twice, which comes before it.
	restFor = 7 * time.Second
	// explainEvery is how often a wait says what it is waiting for, if that has changed.
	explainEvery = 10 * time.Second
	// disputePatience is how long a dispute that only an operator can settle is watched before that is believed.
	disputePatience = 5 * time.Second
)

// Admin returns a client for the controller's admin API. Close it after use.
func (l *Lab) Admin() (*admin.Client, error) {
	cluster, err := l.Config()
	if err != nil {
		return nil, err
	}
	return admin.NewClient(cluster)
}

// Status asks the controller for the state of the cluster.
func (l *Lab) Status(ctx context.Context) (*admin.Status, error) {
	client, err := l.Admin()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.Status(ctx)
}

// awaitStatus returns when the controller's status passes a test. It gives up at
// once if a member or a store exits.
func (l *Lab) awaitStatus(ctx context.Context, options Options, test func(*admin.Status) error) error {
	client, err := l.Admin()
	if err != nil {
		return err
	}
	defer client.Close()
	needed := l.group(slices.DeleteFunc(l.nodes(), func(n Node) bool { return !n.Role.KeepsData() }))
	said, saidAt := "", time.Now()
	return retry(ctx, statusInterval, func() error {
		if i := slices.IndexFunc(needed, func(p process) bool { return !p.running() }); i >= 0 {
			return fatalError{needed[i].failure()}
		}
		status, err := client.Status(ctx)
		if err == nil {
			err = test(status)
		}
		if err != nil && err.Error() != said && time.Since(saidAt) >= explainEvery {
			said, saidAt = err.Error(), time.Now()
			options.report("still waiting: %s", said)
		}
		return err
	})
}

// service tells when callers are served, and when no wait will bring that about.
type service struct{ disputedSince time.Time }

// check says why callers are not served, or returns nil if they are.
func (s *service) check(now time.Time, status *admin.Status) error {
	// A store that has yet to be heard may settle a dispute.
	unheard := slices.ContainsFunc(status.Stores, func(s admin.Store) bool { return !s.Alive && s.Homes+s.Standbys > 0 })
	i := slices.IndexFunc(status.Cells, func(c admin.Cell) bool { return c.Closed && c.Wait == wait.Disputed && c.Remedy != "" })
	switch {
	case i < 0 || unheard:
		s.disputedSince = time.Time{}
	case s.disputedSince.IsZero():
		s.disputedSince = now
	case now.Sub(s.disputedSince) >= disputePatience:
		c := status.Cells[i]
		return fatalError{fmt.Errorf("cell %d is disputed: %s\nto settle that, %s", c.Cell, c.Reason, c.Remedy)}
	}
	return status.Check()
}

// rest tells when every cell serves and none is about to move. Cells that are held,
// or that wait out a long probation, may be away from where they belong.
type rest struct {
	// lastEvent has been the latest event at each look from since on.
	lastEvent uint64
	since     time.Time
}

// check says why the cells are not at rest, or returns nil if they are.
func (r *rest) check(now time.Time, status *admin.Status) error {
	if err := status.CheckCells(); err != nil {
		r.since = time.Time{}
		return err
	}
	if r.since.IsZero() || status.LastEvent != r.lastEvent {
		r.lastEvent, r.since = status.LastEvent, now
	}
	for _, c := range status.Cells {
		if c.State != cell.Serving || !c.Settled && now.Sub(r.since) < restFor {
			return fmt.Errorf("cell %d is %s, and not yet where it belongs: %s", c.Cell, c.State, c.Reason)
		}
	}
	return nil
}

// waitAtRest returns when the cells are at rest.
func (l *Lab) waitAtRest(ctx context.Context, options Options) error {
	ctx, cancel := context.WithTimeoutCause(ctx, restPatience, errTimedOut)
	defer cancel()
	var cells rest
	explain := sync.OnceFunc(func() { options.report("waiting for cells that are moving back; requests are served meanwhile") })
	return l.awaitStatus(ctx, options, func(status *admin.Status) error {
		if slices.ContainsFunc(status.Cells, func(c admin.Cell) bool { return c.Moving }) {
			explain()
		}
		return cells.check(time.Now(), status)
	})
}

// waitReady returns when the whole lab takes requests. The controller's word is
// not enough: after a restart its records say `serving` until it has heard the
// stores' new boot ids. So every cell must answer a read as well. The status is
// watched meanwhile, since it may only then show that one never will.
func (l *Lab) waitReady(ctx context.Context, options Options) error {
	client, err := l.Admin()
	if err != nil {
		return err
	}
	defer client.Close()
	var callers service
	serves := func(s *admin.Status) error { return cmp.Or(client.FoundIfEmpty(ctx, s), callers.check(time.Now(), s)) }
	watch := func(ctx context.Context, test func(*admin.Status) error) error {
		return l.awaitStatus(ctx, options, test)
	}
	return probeWhileWatching(ctx, watch, serves, l.probe)
}

var errUnanswered = errors.New("not every gateway and cell has answered a request")

// statusWatch is like Lab.awaitStatus.
type statusWatch func(ctx context.Context, test func(*admin.Status) error) error

// probeWhileWatching begins a probe once the status passes a test, and returns when both have passed, or either gives up.
func probeWhileWatching(ctx context.Context, watch statusWatch, test func(*admin.Status) error, probe func(context.Context) error) error {
	if err := watch(ctx, test); err != nil {
		return err
	}
	both, probing := errgroup.WithContext(ctx)
	watching, probed := context.WithCancel(probing)
	both.Go(func() error {
		defer probed()
		return probe(probing)
	})
	both.Go(func() error {
		err := watch(watching, func(s *admin.Status) error { return cmp.Or(test(s), errUnanswered) })
		if watching.Err() != nil {
			return nil // The probe has the result.
		}
		return err
	})
	return both.Wait()
}

// probe returns when every gateway is ready, and every cell has answered.
func (l *Lab) probe(ctx context.Context) error {
	info, err := l.Info()
	if err != nil {
		return err
	}
	gateways := info.Gateways()
	err = each(ctx, gateways, func(ctx context.Context, n Node) error {
		return l.process(n.Name).poll(ctx, func() error { return call(ctx, info.trust, http.MethodGet, n.URL+"/readyz", "") })
	})
	if err != nil {
		return err
	}
	// The accounts need not exist, since it takes the cell's home to say that one does not.
	accounts := info.Regions.Accounts("lab-ready-")
	return each(ctx, accounts[:], func(ctx context.Context, account string) error {
		return l.process(gateways[0].Name).poll(ctx, func() error {
			return call(ctx, info.trust, http.MethodGet, gateways[0].URL+"/v1/accounts/"+account, info.Token, http.StatusNotFound)
		})
	})
}

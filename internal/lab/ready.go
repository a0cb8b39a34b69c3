package lab

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/admin"
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/failover"
)

const (
	// statusInterval is how often a wait for the cells asks the controller.
	statusInterval = 100 * time.Millisecond
	// shortQueue is about five seconds' worth of cells on their way back.
	shortQueue = 20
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

// WaitServing returns when the controller's leader says that every cell serves,
// but for those in the middle of a long run of planned moves.
func (l *Lab) WaitServing(ctx context.Context) error { return l.waitServing(ctx, nil) }

// waitServing gives up at once if one of the needed processes exits.
func (l *Lab) waitServing(ctx context.Context, needed group) error {
	client, err := l.Admin()
	if err != nil {
		return err
	}
	defer client.Close()
	return retry(ctx, statusInterval, func() error {
		if i := slices.IndexFunc(needed, func(p process) bool { return !p.running() }); i >= 0 {
			return fatalError{needed[i].failure()}
		}
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		return explainWait(status)
	})
}

// explainWait says why a cluster does not serve yet, or returns nil if it does.
// Moves back after a fault overlap, so there is no moment in which every record
// says serving until the last has ended. Only a short queue of them is waited for.
func explainWait(status *admin.Status) error {
	if err := status.Check(); err != nil {
		return err
	}
	queued := 0
	for _, c := range status.Cells {
		if c.Wait == failover.WaitTurn {
			queued++
		}
	}
	for _, c := range status.Cells {
		if c.State != cell.Serving && (!c.Moving || queued <= shortQueue) {
			return fmt.Errorf("%d of %d cells serve; cell %d is %s: %s",
				status.Count(cell.Serving), cell.Count, c.Cell, c.State, c.Reason)
		}
	}
	return nil
}

// waitReady returns when the whole lab takes requests. The controller's word is
// not enough: after a restart its records say `serving` until it has heard the
// stores' new boot ids. So every cell must answer a read as well.
func (l *Lab) waitReady(ctx context.Context) error {
	info, err := l.Info()
	if err != nil {
		return err
	}
	gateways := info.Gateways()
	lasting := l.group(info.Nodes[:len(info.Nodes)-len(gateways)])
	if err := l.waitServing(ctx, lasting); err != nil {
		return err
	}
	err = each(ctx, gateways, func(ctx context.Context, n Node) error {
		return l.process(n.Name).poll(ctx, func() error { return call(ctx, http.MethodGet, n.URL+"/readyz", "") })
	})
	if err != nil {
		return err
	}
	err = each(ctx, accountInEachCell(), func(ctx context.Context, account string) error {
		return l.process(gateways[0].Name).poll(ctx, func() error {
			return call(ctx, http.MethodGet, gateways[0].URL+"/v1/accounts/"+account, info.Token, http.StatusNotFound)
		})
	})
	if err != nil {
		return err
	}
	return l.waitServing(ctx, lasting)
}

// accountInEachCell returns an account id for each cell. The accounts need not
// exist, since it takes the cell's home to say that one does not.
func accountInEachCell() []string {
	accounts := make([]string, cell.Count)
	for i, missing := 0, cell.Count; missing > 0; i++ {
		if id := fmt.Sprint("lab-ready-", i); accounts[cell.Of(id)] == "" {
			accounts[cell.Of(id)] = id
			missing--
		}
	}
	return accounts
}

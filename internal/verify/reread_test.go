package verify

import (
	"context"
	"encoding/json"
	"testing"
	"testing/synctest"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
	"github.com/ferrowise/cellgate/outbox"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

// laggingCluster has a transfer that cell 1 has settled, and that cell 2 lacks when it is first read.
type laggingCluster struct {
	fillingCluster
	// credited says that cell 2 has it at the second reading, and then is in state.
	credited, verified bool
	state              cell.State
}

func (l *laggingCluster) Status(ctx context.Context) (*admin.Status, error) {
	s, err := l.fillingCluster.Status(ctx)
	s.Cells[2].State, s.Cells[2].Copies[0].Verified = l.state, l.verified
	return s, err
}

func (l *laggingCluster) AskStore(ctx context.Context, member, store string, order, report any) error {
	err := l.fillingCluster.AskStore(ctx, member, store, order, report)
	o, found := order.(audit.Order), report.(*audit.Report).Findings
	message, sum := outbox.ID{Epoch: 5, Position: 9}, wallet.Tally{Count: 1, Sum: wallet.MoneyOf(5)}
	for i := range found {
		totals := wallet.Totals{Cell: cell.ID(o.Cells[o.Have+i])}
		if totals.Cell == 1 {
			totals.Sent = map[cell.ID]*wallet.Outflow{2: {Debited: sum, Queue: wallet.Queue{Last: message, LastSettled: message}}}
		} else if len(o.Cells) == 1 && l.credited {
			totals.Received = map[cell.ID]*wallet.Inflow{1: {Credited: sum, Last: message}}
		}
		if found[i].Summary != nil {
			found[i].Summary, err = json.Marshal(totals)
		}
	}
	return err
}

func TestASecondReadingTellsALostCreditFromALateOne(t *testing.T) {
	for name, c := range map[string]struct {
		cluster laggingCluster
		want    Verdict
	}{
		"it was lost":                      {laggingCluster{verified: true, state: cell.Serving}, Faulty},
		"it came after the first":          {laggingCluster{verified: true, state: cell.Serving, credited: true}, Partial},
		"the home may not have applied it": {laggingCluster{verified: true, state: cell.Open}, Partial},
		"the home may be on an old disk":   {laggingCluster{state: cell.Serving}, Partial},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.cluster.digest = "same"
			if r, err := Run(t.Context(), &c.cluster, service.App, Options{Share: 1}); err != nil || r.Verdict != c.want {
				t.Errorf("%s: %+v, %v", name, r, err)
			}
		})
	}
}

package verify

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/verify/audit"
	"github.com/ferrowise/cellgate/wallet/service"
)

// fillingCluster has every cell on a, b and c. A move is filling the spare of cell 7.
type fillingCluster struct {
	began time.Time
	// Its snapshot arrives for fetching, and it is whole after filled. Then it has this digest.
	fetching, filled time.Duration
	digest           string
	// forced gives that cell a force that is not signed off.
	forced bool
}

func (*fillingCluster) MemberAt(string) string { return "" }

func (*fillingCluster) CheckFolder(context.Context, string) (admin.FolderCheck, error) {
	return admin.FolderCheck{}, nil
}

func (f *fillingCluster) Status(context.Context) (*admin.Status, error) {
	s := &admin.Status{Stores: []admin.Store{{Name: "a", Alive: true}, {Name: "b", Alive: true}, {Name: "c", Alive: true}}}
	for id := range cell.Count {
		s.Cells = append(s.Cells, admin.Cell{
			Cell: cell.ID(id), Epoch: 5, HomeStore: "a", StandbyStore: "b", SpareStore: "c",
			Copies: []admin.Copy{{Store: "a", Verified: true}, {Store: "c"}},
		})
	}
	s.Cells[7].FillingSpare = time.Since(f.began) < f.filled
	s.Cells[7].Copies[1].Fetched = uint64(min(time.Since(f.began), f.fetching))
	if f.forced {
		s.Cells[7].Force = &cell.Force{Epoch: 3}
	}
	return s, nil
}

func (f *fillingCluster) AskStore(_ context.Context, _, store string, order, report any) error {
	o, r := order.(audit.Order), report.(*audit.Report)
	r.Pinned, r.Marks = len(o.Cells), make([]cell.Mark, len(o.Cells))
	for i := o.Have; i < len(o.Targets); i++ {
		found := audit.Finding{Digest: "same"}
		if o.Cells[i] == 7 && store == "c" {
			found.Digest = f.digest
		}
		if o.Targets[i].Summarize {
			found.Summary = fmt.Appendf(nil, `{"cell":%d}`, o.Cells[i])
		}
		r.Findings = append(r.Findings, found)
	}
	return nil
}

func TestASpareThatAMoveIsFillingIsReadOnceItIsWhole(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		cluster fillingCluster
		want    Verdict
		within  time.Duration
	}{
		"it is equal":                 {fillingCluster{fetching: time.Minute, filled: time.Minute, digest: "same"}, Sound, 2 * time.Minute},
		"it differs":                  {fillingCluster{filled: 3 * time.Second, digest: "other"}, Faulty, 10 * time.Second},
		"beside a force, it is equal": {fillingCluster{filled: 3 * time.Second, digest: "same", forced: true}, Forced, 10 * time.Second},
		"beside a force, it differs":  {fillingCluster{filled: 3 * time.Second, digest: "other", forced: true}, Faulty, 10 * time.Second},
		"it makes no headway":         {fillingCluster{filled: time.Hour}, Partial, 20 * time.Second},
		"it never ends":               {fillingCluster{fetching: time.Hour, filled: time.Hour}, Partial, 11 * time.Minute},
	} {
		for _, only := range []*cell.ID{nil, new(cell.ID(7))} {
			synctest.Test(t, func(t *testing.T) {
				c.cluster.began = time.Now()
				r, err := Run(t.Context(), &c.cluster, service.App, Options{Share: 1, Only: only})
				if took := time.Since(c.cluster.began); err != nil || r.Verdict != c.want || len(r.Forces) > 1 || took > c.within {
					t.Errorf("%s, of one cell %t: %+v, %v after %v", name, only != nil, r, err, took)
				}
			})
		}
	}
}

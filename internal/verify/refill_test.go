package verify

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
	"github.com/ferrowise/cellgate/wallet/service"
)

// refillingCluster has a store whose every copy is filled by a snapshot after it was pinned.
type refillingCluster struct {
	fillingCluster
	refilled string
}

func (c *refillingCluster) AskStore(ctx context.Context, member, store string, order, report any) error {
	err := c.fillingCluster.AskStore(ctx, member, store, order, report)
	if r := report.(*audit.Report); store == c.refilled {
		r.Unable = order.(audit.Order).Cells
		for i := range r.Findings {
			r.Findings[i] = audit.Finding{Skipped: "log entries have been trimmed"}
		}
	}
	return err
}

func TestEveryCellIsCountedThoughOneOfItsCopiesIsFilledMeanwhile(t *testing.T) {
	for _, store := range []string{"a", "b", "c"} {
		synctest.Test(t, func(t *testing.T) {
			r, err := Run(t.Context(), &refillingCluster{fillingCluster{digest: "same"}, store}, service.App, Options{Share: 1})
			if err != nil || r.Counted != cell.Count || r.Verdict != Partial {
				t.Errorf("with %s filled, %d cells are counted, and the verdict is %s: %v", store, r.Counted, r.Verdict, err)
			}
		})
	}
}

package backup

import (
	"context"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// TakeStep lets a test leave a cell as an interrupted restore would.
func TakeStep(ctx context.Context, cluster *admin.Client, step *msg.Restore) (replica.Restored, error) {
	r := &Restore{Cluster: cluster, source: step.Source}
	err := r.step(ctx, step)
	return r.cells[step.Cell], err
}

// Survey returns how every cell stands.
func Survey(ctx context.Context, cluster *admin.Client) ([]replica.Restored, error) {
	r := &Restore{Cluster: cluster}
	return r.cells[:], eachCell(ctx, cell.Count, func(ctx context.Context, id cell.ID) error { return r.step(ctx, &msg.Restore{Cell: id}) })
}

package command

import (
	"context"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
)

// Note adds a line to what `events --operators` lists, in the name of whoever runs this program.
func Note(ctx context.Context, cfg *config.Cluster, text string) error {
	client, err := admin.NewClient(cfg)
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.Change(ctx, admin.Change{Request: failover.Request{Op: failover.OpNote, By: whoAsks(), Reason: text}})
	return err
}

package controller

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// maxRestoreBytes bounds one step of a restore.
const maxRestoreBytes = 4 << 20

func (c *controller) runBackup(ctx context.Context) {
	c.backup.Run(ctx, func() (backup.Cluster, error) { return inLoop(ctx, c, c.describeForBackup) })
}

func (c *controller) describeForBackup(time.Duration) backup.Cluster {
	state, self := c.member.State(), c.node.Self.ID
	cluster := backup.Cluster{Backup: state.Backup(), Leading: c.member.Raft().Leader == self}
	if cluster.Archive == "" {
		return cluster
	}
	for id := range cluster.Homes {
		cluster.Homes[id] = state.Record(cell.ID(id)).Home.Store
	}
	for _, n := range c.member.Topology().Nodes {
		if n.ID.Role() == cell.RoleStore {
			cluster.Stores = append(cluster.Stores, n.ID)
		} else if n.ID != self {
			cluster.Members = append(cluster.Members, n.ID)
		}
	}
	return cluster
}

func (c *controller) describeBackup(v view) *admin.Backup {
	return c.backup.Status(v.member.State().Backup(), func(id cell.NodeID) string { return v.node(cmp.Or(id, c.node.Self.ID)) })
}

func (c *controller) postRestore(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRestoreBytes))
	m, _ := msg.Decode(body)
	step, ok := m.(*msg.Restore)
	if err != nil || !ok {
		return problem(http.StatusBadRequest, admin.CodeInvalid, "the body is not a step of a restore")
	}
	reply, err := c.askStore(r, admin.RestoreTimeout, func(id uint64) msg.Message { step.ID = id; return step })
	if err == nil {
		writeJSON(w, admin.RestoreAnswer{Reply: reply})
	}
	return err
}

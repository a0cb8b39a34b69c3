package controller

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// maxRestoreBytes bounds one step of a restore.
const maxRestoreBytes = 4 << 20

func (c *controller) runBackup(ctx context.Context) {
	c.backup.Run(ctx, func() (backup.Cluster, error) { return inLoop(ctx, c, c.describeForBackup) }, c.confirmBackup)
}

// confirmBackup returns the backup's setting, once a majority has confirmed that this member led after the call began.
func (c *controller) confirmBackup(ctx context.Context) (failover.Backup, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.CommitTimeout)
	defer cancel()
	ticket, err := inLoop(ctx, c, func(time.Duration) uint64 { return c.member.Confirm() })
	for err == nil && clock.Sleep(ctx, member.TickEvery) {
		var setting *failover.Backup
		setting, err = inLoop(ctx, c, func(time.Duration) *failover.Backup {
			if !c.member.Confirmed(ticket) {
				return nil
			}
			return new(c.member.State().Backup())
		})
		if setting != nil {
			return *setting, nil
		}
	}
	return failover.Backup{}, member.ErrNotLeader
}

func (c *controller) describeForBackup(time.Duration) backup.Cluster {
	state, self := c.member.State(), c.node.Self.ID
	cluster := backup.Cluster{Backup: state.Backup(), Leader: c.member.Raft().Leader}
	cluster.Leading = cluster.Leader == self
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

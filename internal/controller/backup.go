package controller

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

func (c *controller) runBackup(ctx context.Context) {
	look := func() (backup.Cluster, error) {
		shutOut := c.backup.ShutOut()
		return inLoop(ctx, c, func(now time.Duration) backup.Cluster {
			c.member.SetHampered(shutOut && c.member.Version() < version.V2) // From then on the leader is not the keeper.
			return c.describeForBackup(now)
		})
	}
	c.backup.Run(ctx, look, c.confirmBackup)
}

// confirmBackup is a backup.Confirm.
func (c *controller) confirmBackup(ctx context.Context) (backup.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.CommitTimeout)
	defer cancel()
	ticket, err := inLoop(ctx, c, func(time.Duration) uint64 { return c.member.Confirm() })
	for err == nil && clock.Sleep(ctx, member.TickEvery) {
		var cluster *backup.Cluster
		cluster, err = inLoop(ctx, c, func(now time.Duration) *backup.Cluster {
			if !c.member.Confirmed(ticket) {
				return nil
			}
			return new(c.describeForBackup(now))
		})
		if cluster != nil {
			return *cluster, nil
		}
	}
	return backup.Cluster{}, member.ErrNotLeader
}

func (c *controller) describeForBackup(time.Duration) backup.Cluster {
	state, raft, self := c.member.State(), c.member.Raft(), c.node.Self.ID
	cluster := backup.Cluster{Backup: state.Backup(), Version: c.member.Version(), History: raft.History, Self: self, Leader: raft.Leader}
	cluster.Leading = cluster.Leader == self
	if cluster.Archive == "" {
		return cluster
	}
	for id := range cluster.Homes {
		r := state.Record(cell.ID(id))
		cluster.Homes[id], cluster.Standbys[id] = r.Home.Store, r.Standby.Store
		if !c.member.Doubts(r.Cell) && c.member.Lost() == 0 {
			cluster.Terms[id] = r.Marker.Epoch
		}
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

// noteBackupStart takes a change that has just been committed. A setting that is put back keeps its time, and is no new start.
func (c *controller) noteBackupStart(change admin.Change) {
	if b := change.Backup; b != nil && b.On && b.Since.IsZero() && !change.DryRun {
		c.backup.NoteStart(*b, c.member.Raft().History)
	}
}

func (c *controller) describeBackup(v view) *admin.Backup {
	return c.backup.Status(v.member.State().Backup(), func(id cell.NodeID) string { return v.node(cmp.Or(id, c.node.Self.ID)) })
}

func (c *controller) postRestore(w http.ResponseWriter, r *http.Request) error {
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), msg.MaxBytes)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, msg.MaxBytes))
	m, _ := msg.Decode(body.Bytes())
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

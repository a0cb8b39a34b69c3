package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// A keeper's knowledge may be old. So before it removes anything, or takes a standstill for a mark, it asks the leader.
// That answers only the keeper that it has named, and only once a majority has confirmed that it led after the question came.

const (
	// confirmTimeout covers two round trips between any sites. A question that is lost holds up the next cut for as long.
	confirmTimeout = 2 * time.Second
	// A keeper has two questions open at most, and the rest are for one that has been replaced.
	maxQuestions = 4
)

var errUnconfirmed = errors.New("the leader, the keeper or the setting has changed")

// Confirm returns what a member knows, once a majority has confirmed that it led after the call began.
type Confirm func(context.Context) (Cluster, error)

type askedBy struct {
	member cell.NodeID
	id     uint64
}

// confirm is a Confirm for the keeper, leader or not. Of the Cluster, only the History, the Terms, and the setting less its date are sure to be set.
func (c *Coordinator) confirm(ctx context.Context, asLeader Confirm) (Cluster, error) {
	_, cluster := c.current()
	if cluster.Leading || cluster.Leader == 0 || cluster.Version < version.V2 {
		return asLeader(ctx)
	}
	id, answers := rand.Uint64(), make(chan *msg.BackupConfirm, 1)
	c.awaited.Store(id, answers)
	defer c.awaited.Delete(id)
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	c.send(msg.To(cluster.Leader), &msg.BackupConfirm{ID: id})
	select {
	case a := <-answers:
		if len(a.Terms) == cell.Count {
			setting := failover.Backup{On: a.On, Archive: a.Archive, URL: a.URL, Retain: a.Retain}
			return Cluster{Backup: setting, History: a.History, Terms: [cell.Count]cell.Epoch(a.Terms)}, nil
		}
	case <-ctx.Done():
	}
	return Cluster{}, errUnconfirmed
}

// HearConfirm takes a keeper's question or the leader's answer, without waiting.
func (c *Coordinator) HearConfirm(from cell.NodeID, m *msg.BackupConfirm) {
	if !m.Answers {
		select {
		case c.questions <- askedBy{from, m.ID}:
		default:
		}
	} else if answers, ok := c.awaited.LoadAndDelete(m.ID); ok {
		answers.(chan *msg.BackupConfirm) <- m
	}
}

func (c *Coordinator) answerKeepers(ctx context.Context, asLeader Confirm) {
	for {
		select {
		case <-ctx.Done():
			return
		case q := <-c.questions:
			a := &msg.BackupConfirm{ID: q.id, Answers: true}
			if s, err := asLeader(ctx); err == nil && c.hasNamed(q.member) {
				a.On, a.Archive, a.URL, a.Retain, a.History, a.Terms = s.On, s.Archive, s.URL, s.Retain, s.History, s.Terms[:]
			}
			c.send(msg.To(q.member), a)
		}
	}
}

func (c *Coordinator) hasNamed(keeper cell.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress != nil && c.progress.keeper == keeper
}

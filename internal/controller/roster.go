package controller

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// The log puts rosters in one order. A member gives each that is committed to its node, which saves it and passes it on.
// Names in brackets are those of spec/founding/roster.go.

// rosters carries them out of the loop, which must not wait for one to be parsed.
type rosters struct {
	// handed is the ID of the last that the loop has put in committed.
	handed    string
	committed chan []byte
}

// exchangeRosters brings the node up to the log, or the log up to the node.
func (c *controller) exchangeRosters() {
	logged := c.member.Roster()
	if logged.ID != "" && logged.ID != c.rosters.handed {
		select {
		case c.rosters.committed <- logged.Encoded:
			c.rosters.handed = logged.ID
		default: // The next look will try again.
		}
	}
	if own := c.node.Roster(); own != nil && own.Revision > logged.Revision && own.ComesFrom(logged.Revision, logged.ID) {
		c.member.AdoptRoster(entryOf(own))
	}
}

func entryOf(r *config.Roster) failover.Roster {
	return failover.Roster{Revision: r.Revision, ID: r.RevisionID(), Encoded: r.Bytes()}
}

func (c *controller) learnRosters(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case encoded := <-c.rosters.committed:
			if err := c.node.LearnRoster(encoded); err != nil {
				c.node.Log.Error("cannot follow the roster that the members have committed", "error", err)
			}
		}
	}
}

func (c *controller) getRoster(w http.ResponseWriter, _ *http.Request) error {
	roster := c.node.Roster()
	if roster == nil {
		return &failover.Refusal{Code: failover.CodeNotNow, Detail: "this member's cluster.yaml was edited, or is from before the upgrade: copy it from there"}
	}
	writeJSON(w, admin.Roster{Encoded: roster.Bytes()})
	return nil
}

func (c *controller) postRoster(w http.ResponseWriter, r *http.Request) error {
	var change admin.RosterChange
	if err := readChange(w, r, 2*config.MaxRosterBytes, &change); err != nil {
		return err
	}
	roster, err := c.node.ParseRoster(change.Encoded)
	switch {
	case err != nil:
		return problem(http.StatusBadRequest, admin.CodeInvalid, err.Error())
	case !failover.PlainText(change.By) || !failover.PlainText(change.Summary):
		return problem(http.StatusBadRequest, admin.CodeInvalid, "a name or a summary is a short text on one line")
	case c.node.ClusterVersion() < version.V2:
		return &failover.Refusal{Code: failover.CodeNotNow, Detail: admin.NoRosterYet}
	}
	err = c.changeRoster(r.Context(), roster, change)
	c.node.Log.Info("an operator gave a roster", "revision", roster.Revision, "by", change.By, "from", r.RemoteAddr, "uncommitted", change.Uncommitted, "error", err)
	if err == nil {
		writeJSON(w, struct{}{})
	}
	return err
}

func (c *controller) changeRoster(ctx context.Context, roster *config.Roster, change admin.RosterChange) error {
	newest := c.node.Newest()
	if newest.Follows(roster.Cluster) && newest.Revision > roster.Revision {
		return nil // It was in force, and others have built on it.
	}
	if err := newest.CheckSuccessor(roster.Cluster); err != nil {
		return wrongRevision(newest.Revision, err)
	}
	if change.Uncommitted {
		if err := c.node.LearnRoster(roster.Bytes()); err != nil {
			return wrongRevision(c.node.Newest().Revision, err)
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, admin.CommitTimeout)
	defer cancel()
	status, err := c.status(ctx)
	if err == nil && !status.FromLeader() {
		err = member.ErrNotLeader
	} else if err == nil && !change.Unchecked {
		err = status.CheckRoster(roster.Cluster)
	}
	if err == nil && !change.AcceptLoss {
		err = status.CheckPlaces(newest, roster.Cluster)
	}
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	_, err = inLoop(ctx, c, func(time.Duration) struct{} {
		switch logged := c.member.Roster(); {
		case logged.ID == roster.RevisionID():
			result <- nil
		case !roster.ComesFrom(logged.Revision, logged.ID):
			result <- wrongRevision(logged.Revision, config.ErrForked)
		default:
			note := fmt.Sprintf("apply revision %d: %s", roster.Revision, cmp.Or(change.Summary, "as the folder had it"))
			c.member.ChangeRoster(entryOf(roster), cmp.Or(change.By, "operator"), note, func(err error) { result <- err })
		}
		return struct{}{}
	})
	if err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return member.ErrUnknown
	}
}

func wrongRevision(present uint64, why error) error {
	return problem(http.StatusConflict, admin.CodeWrongRevision, fmt.Sprintf("the cluster has a revision %d that this change cannot follow: %v", present, why))
}

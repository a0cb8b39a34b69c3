package rollout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file is for a program that stops after its wave has passed. A trial would take that for a fault elsewhere, and wait for ever.

// collapsed fails once a collapse has lasted for the Timeout. The status is nil if no member has answered.
func (r *rollout) collapsed(s *admin.Status) error {
	f := r.collapse(s)
	if f == nil {
		r.collapsedAt = time.Time{}
		return nil
	}
	if r.collapsedAt.IsZero() {
		r.collapsedAt = time.Now()
	}
	if time.Since(r.collapsedAt) < r.Timeout {
		return nil
	}
	return f
}

// collapse finds no leader while most members are on the new program, or its nodes alone down, at two sites that are up.
// It names one suspect, since suspects restart together.
func (r *rollout) collapse(s *admin.Status) *failure {
	if s == nil || !s.FromLeader() {
		if members := r.touchedMembers(); len(members) > cell.Members/2 {
			return &failure{fmt.Sprintf("for %v, the controller has had no leader on the new program", r.Timeout), members[:1]}
		}
		return nil
	}
	down := wave(r.Nodes).without(func(n config.Node) bool {
		return !n.Role.KeepsData() || isUp(s, n) || slices.Contains(r.Skip, n.Name)
	})
	excused := func(n config.Node) bool {
		return r.Steps[n.Name] == "" || slices.ContainsFunc(s.Sites, func(site admin.Site) bool { return site.Name == n.SiteName && !site.Alive })
	}
	if r.Failure != "" || len(groupBy(down, siteOf)) < 2 || slices.ContainsFunc(down, excused) {
		return nil
	}
	return &failure{fmt.Sprintf("for %v, %s have been down on the new program", r.Timeout, down), down[:1]}
}

func (r *rollout) touchedMembers() wave {
	return r.touched().without(func(n config.Node) bool { return n.Role != cell.RoleController })
}

// undoMembers takes them back all at once, since without a leader nothing can say when a restart is safe.
func (r *rollout) undoMembers(ctx context.Context) error {
	members := r.touchedMembers()
	r.say("Undoing, as the controller has no leader: %s", members)
	done, err := r.execute(ctx, r.Undo, members)
	for _, n := range done {
		delete(r.Steps, n.Name)
	}
	return cmp.Or(err, r.save(), ctx.Err())
}

package node

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// refusalLife is well above the longest pause between a node's dials.
const refusalLife = 30 * time.Second

// refusals remembers the machines that have left the configuration, or run too old a program, and still knock.
type refusals struct {
	mu   sync.Mutex
	last map[string]time.Time
}

// OldProgramError refuses a peer whose program does not support the cluster's version.
type OldProgramError struct {
	Name              string
	Supports, Cluster version.Version
}

func (e *OldProgramError) Error() string {
	return fmt.Sprintf("the cluster has been finalized at version %d, and the program of %s supports up to %d", e.Cluster, e.Name, e.Supports)
}

// NoteRefusal takes the error that ended a peer's handshake. It remembers only
// holders of the cluster's own certificates, so strangers cannot crowd them out.
func (n *Node) NoteRefusal(from net.Addr, err error) {
	var name, why string
	if refusal, ok := errors.AsType[*pki.Refusal](err); ok {
		name = refusal.Holder.Name
	} else if old, ok := errors.AsType[*OldProgramError](err); ok {
		name, why = old.Name, " (its program is too old)"
	} else {
		return
	}
	host, _, _ := net.SplitHostPort(from.String()) // A TCP address has both parts.
	machine := name + " from " + host + why
	if slices.Contains(n.Config().Sites, name) {
		machine = "a gateway of site " + machine
	}
	r := &n.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expireLocked()
	if r.last == nil {
		r.last = make(map[string]time.Time)
	}
	if _, known := r.last[machine]; known || len(r.last) < msg.MaxRolloutNames {
		r.last[machine] = time.Now()
	}
}

// rollout describes the node's configuration for `cellgate status`.
func (n *Node) rollout() msg.Rollout {
	n.sources.mu.Lock()
	cfg, outdated := n.Config(), n.sources.outdated
	n.sources.mu.Unlock()
	own := msg.ProcessRevision{Name: n.Self.Name, Revision: cfg.Revision, ID: cfg.RevisionID()}
	if outdated != nil { // A revision has not arrived until its keys have.
		own.Revision, own.ID = own.Revision-1, ""
	}
	r := msg.Rollout{Newest: cfg.Revision, Oldest: []msg.ProcessRevision{own}, Refused: n.refusals.list()}
	if why := n.ReloadFailure(); why != "" {
		r.Failure = fmt.Sprintf("%s: %.*s", n.Self.Name, msg.MaxRolloutText, why)
	}
	return r
}

// list names the machines, like "c-controller from 10.0.3.1".
func (r *refusals) list() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expireLocked()
	return slices.Sorted(maps.Keys(r.last))
}

// forget is for a new configuration, which may let the machines in. The rest will knock again.
func (r *refusals) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.last)
}

func (r *refusals) expireLocked() {
	maps.DeleteFunc(r.last, func(_ string, at time.Time) bool { return time.Since(at) > refusalLife })
}

package node

import (
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/pki"
)

const (
	// refusalLife is longer than the longest pause between a node's dials.
	refusalLife = 30 * time.Second
	maxRefusals = 16
)

// refusals remembers the machines that have left the configuration and still knock.
type refusals struct {
	mu   sync.Mutex
	last map[string]time.Time
}

// NoteRefusal takes the error that ended a peer's handshake. It remembers only
// holders of the cluster's own certificates, so strangers cannot crowd them out.
func (n *Node) NoteRefusal(from net.Addr, err error) {
	refusal, ok := errors.AsType[*pki.Refusal](err)
	if !ok {
		return
	}
	host, _, _ := net.SplitHostPort(from.String()) // A TCP address has both parts.
	machine := refusal.Holder.Name + " from " + host
	if slices.Contains(n.Config().Sites, refusal.Holder.Name) {
		machine = "a gateway of site " + machine
	}
	r := &n.refusals
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expireLocked()
	if r.last == nil {
		r.last = make(map[string]time.Time)
	}
	if _, known := r.last[machine]; known || len(r.last) < maxRefusals {
		r.last[machine] = time.Now()
	}
}

// Refused names the machines that were lately refused, like "c-controller from 10.0.3.1".
func (n *Node) Refused() []string {
	n.refusals.mu.Lock()
	defer n.refusals.mu.Unlock()
	n.refusals.expireLocked()
	return slices.Sorted(maps.Keys(n.refusals.last))
}

func (r *refusals) expireLocked() {
	maps.DeleteFunc(r.last, func(_ string, at time.Time) bool { return time.Since(at) > refusalLife })
}

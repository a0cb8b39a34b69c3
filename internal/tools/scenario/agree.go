package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// decisionLead is how long before a run's start it is decided whether that goes ahead.
const decisionLead = 2 * time.Second

var errNotJoined = fmt.Errorf("`run` must reach every host, and be ready there, over %v before its start", decisionLead)

// agree prepares this host for a run, and returns nil if that goes ahead. The first load host decides for all, once.
// If each went by its own clock, some could refuse a start as late while others froze their nodes, perhaps in the next run.
func (h *Host) agree(ctx context.Context, prepare func() error) error {
	joining := publish(h, phaseJoin, func() (any, error) { return nil, prepare() })
	deadline := time.Unix(h.Start, 0).Add(-decisionLead)
	if h.client == 0 {
		return wrap("the run is called off", publish(h, phaseGo, func() (any, error) { return nil, h.rollCall(ctx, deadline) }))
	}
	if joining != nil {
		return joining
	}
	// A host that has lost its power asks again long after the start.
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), 0)+askPatience)
	defer cancel()
	_, err := fetchPublished[any](ctx, h, h.Loaders[0], phaseGo)
	return wrap("did nothing, as "+h.Loaders[0]+" gave no go-ahead", err)
}

// rollCall returns nil once every host that sends load or makes a fault has joined.
func (h *Host) rollCall(ctx context.Context, deadline time.Time) error {
	hosts := slices.Clone(h.Loaders)
	for _, step := range h.Plan.Steps {
		hosts = append(hosts, each(step.targets(h.Nodes), func(n Node) string { return n.Host })...)
	}
	_, err := gather(ctx, distinct(hosts), time.Until(deadline), func(ctx context.Context, host string) (any, error) {
		_, err := fetchPublished[any](ctx, h, host, phaseJoin)
		if err != nil && !errors.Is(err, errFailed) {
			err = errNotJoined
		}
		return nil, err
	})
	return wrap("hosts have not joined", err)
}

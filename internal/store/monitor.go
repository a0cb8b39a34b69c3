package store

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/watchdog"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

const (
	// briefEvery is how often a store briefs its monitor.
	briefEvery = 500 * time.Millisecond
	// testifyFor is how long a monitor outlives its store, for the peers to which it had no connection.
	testifyFor = time.Second
)

// witness is a store as the author of verdicts.
type witness struct {
	Store      cell.NodeID
	Name, Site string
	// Confined has the cells of the regions that are confined to some sites.
	Confined [cell.Count]bool
}

func witnessOf(n *node.Node) *witness {
	w, topology := &witness{Store: n.Self.ID, Name: n.Self.Name, Site: n.Self.SiteName}, n.Config().Topology()
	for id := range w.Confined {
		w.Confined[id] = topology.Locality(cell.ID(id)).Sites != 0
	}
	return w
}

// forOthers completes a verdict. Every member hears it, so it names nobody of a confined region.
func (w *witness) forOthers(v quarantine.Verdict) quarantine.Verdict {
	v.Store = w.Store
	switch v.Kind { //nolint:exhaustive // The others are alike.
	case quarantine.Receive, quarantine.Settle:
	case quarantine.Credit:
		if w.Confined[v.Cell] || w.Confined[cell.ID(v.Tag)] {
			v.Subject = fmt.Sprint("from cell ", v.Tag)
		}
	default:
		if w.Confined[v.Cell] {
			v.Subject = ""
		}
	}
	return v
}

// briefing is what a store tells its monitor, as JSON. An empty one says that the store runs, and that the last still holds.
type briefing struct {
	Witness *witness      `json:",omitzero"`
	Deputy  wire.Briefing `json:",omitzero"`
}

// briefMonitor writes briefings until ctx ends or the monitor has.
func (s *store) briefMonitor(ctx context.Context, to io.Writer) {
	type basis struct {
		changed <-chan struct{}
		claim   incarnation.Claim
		version version.Version
	}
	var briefed basis
	for more := true; more; more = clock.Sleep(ctx, briefEvery-clock.Now()%briefEvery) {
		now := basis{s.node.Changed(), s.node.Incarnation(), s.node.ClusterVersion()}
		var b briefing
		if now != briefed {
			deputy, err := wire.Brief(s.node)
			if err != nil {
				s.node.Log.Error("the crash monitor cannot be briefed, so a call that crashes this store may hit another", "error", err)
				return
			}
			if now.version < version.V2 {
				deputy.Peers = nil
			}
			b = briefing{witnessOf(s.node), deputy}
		}
		if json.NewEncoder(to).Encode(b) != nil {
			return
		}
		briefed = now
	}
}

// Monitor is the life of a store's crash monitor. If a call crashes the store, it gives every other store and member
// the verdict, since nothing may restart the store before its cells have failed over, or at all.
func Monitor(describe quarantine.Describer) error {
	briefings, deputy := json.NewDecoder(watchdog.Briefings()), wire.NewDeputy()
	var first briefing // A store's name and its regions never change.
	if briefings.Decode(&first) != nil {
		return nil // The store has ended as it started.
	}
	var following errgroup.Group
	following.Go(func() error {
		for b := first; ; {
			if b.Witness == nil {
				deputy.Redial()
			} else if err := deputy.Take(b.Deputy); err != nil {
				return err
			}
			b = briefing{}
			if briefings.Decode(&b) != nil {
				return nil // The store has ended.
			}
		}
	})
	var verdict *quarantine.Verdict
	err := watchdog.AwaitCrash(describe, func(v quarantine.Verdict) {
		verdict = &v
		deputy.Say(&msg.Runaways{Verdicts: []quarantine.Verdict{first.Witness.forOthers(v)}})
	})
	if err != nil {
		return err
	}
	if verdict != nil { // The store's report has ended, so this line stands by itself.
		slog.New(slog.NewJSONHandler(os.Stderr, nil)).Error("a call of the application has crashed the store, and is quarantined",
			"node", first.Witness.Name, "site", first.Witness.Site, "call", verdict.String(), "cause", verdict.Cause.String())
		time.Sleep(testifyFor)
	}
	defer deputy.Close()
	return following.Wait()
}

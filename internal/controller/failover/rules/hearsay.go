package rules

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// If stores at two sites and the members all go back to old folders, they see only a power cut. Gateways and
// routers that kept running still have the later routes. Every route stems from a committed record, so members
// that kept their disks are never contradicted. Names in brackets are those of spec/founding/hearsay.go.

// gatewaysReportIn lets a gateway dial again (1.5 s) and subscribe (1 s), and its source pass that on (1 s).
const gatewaysReportIn = 4 * time.Second

// hearsay is what the gateways' routes mean for a leap.
type hearsay struct{ objects, awaited bool }

// GatewaysKnowMore reports whether a gateway or a router has shown epochs that neither the state
// nor any store has, and that a pair may have forgotten [gatewaysObject].
func (l *Leap) GatewaysKnowMore() bool { return l.gatewaysWord().objects }

// AwaitsGateways reports whether it is too soon to rely on GatewaysKnowMore's being false.
func (l *Leap) AwaitsGateways() bool { return l.gatewaysWord().awaited }

func (l *Leap) gatewaysWord() hearsay {
	if l.hearsay == nil {
		l.hearsay = new(hearsay)
		// Once a cell has leapt, its epoch outweighs the others in a sum.
		if l.State.ConfirmsNone(l.Topology) && l.pairMayBeOld() {
			*l.hearsay = hearsay{objects: l.GatewaysAbove(l.knownEpoch), awaited: l.twoSitesJustHeard()}
		}
	}
	return *l.hearsay
}

func (l *Leap) knownEpoch(id cell.ID) cell.Epoch {
	return max(l.News(id).Epoch, l.State.Record(id).Epoch)
}

// twoSitesJustHeard reports whether gateways at more than one site may have yet to report [gatewaysAwaited].
// A leap does without one site's stores, so it waits no longer for that site's gateways.
func (l *Leap) twoSitesJustHeard() bool {
	return l.atTwoSites(func(s *facts.Store) bool { return s.KnownFor(l.Now) < gatewaysReportIn }) != nil
}

package gateway

import (
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// A gateway accepts a request by the roster and the version that it knows. Either may be old: it may have just
// started, or been paused or cut off, and so may the rest of its site. So each attempt is vetted as it is
// sent, and names the roster that it has passed. A store that knows better refuses it.

var (
	errUnheard       = refusals[route.Unavailable].because("this gateway has yet to hear from enough of its cluster, and the request was not applied")
	errTokenUnheard  = errUnheard.because("the token does not allow this request as far as this gateway knows, but it is not ready and may have missed a change; try another site")
	codeNotFinalized = errNoTenants.Code
)

// vet is for route.Config.
func (d *dispatcher) vet(caller route.Caller, untried bool) (c route.Clearance) {
	v := d.gateway.version()
	var roster *config.Cluster
	switch x, isExchange := caller.(*exchange); {
	case !isExchange: // It asks for permits, or for events, whose readers are checked once the page has come.
		roster = d.gateway.config()
	case x.place == 0: // It was answered after a panic.
		return route.Clearance{Denied: true}
	default:
		_, denial := x.reauthorize()
		c.Denied, roster = denial != nil, x.who.roster
		if x.namedBody != nil && untried && x.wait == nil && v >= cellgate.V2 {
			c.Body, x.request.Body, x.namedBody = x.namedBody, x.namedBody, nil
		}
	}
	if v >= version.V3 {
		c.Roster = d.tag.of(roster)
	}
	return c
}

// rosterTag remembers the tag of the last roster that it was asked about.
type rosterTag struct {
	roster *config.Cluster
	tag    cell.RosterTag
}

func (t *rosterTag) of(roster *config.Cluster) cell.RosterTag {
	if roster != t.roster {
		t.roster, t.tag = roster, roster.Tag()
	}
	return t.tag
}

// refuse answers with a refusal as it is, unless that rests on a version or a roster that may have changed unheard. Callers
// take those as final, and only a gateway that is ready has heard from enough sites to give them. It may take a step.
func (x *exchange) refuse(p *problem) {
	g, byVersion := x.gateway, p.Code == codeNotFinalized
	if !byVersion && !x.who.mayYetPass(p) {
		x.respond(p)
		return
	}
	respond := func() {
		// Both travel ahead of what makes a gateway ready, so they are read second.
		switch ready := x.driver.Ready(); {
		case byVersion && (!ready || g.version() != x.version):
			p = errUnheard
		case !byVersion && (!ready || g.config() != x.who.roster):
			p = errTokenUnheard
		}
		x.respond(p)
	}
	if !g.unsure() {
		respond()
		return
	}
	x.socket.Go(func() { // It may have just woken from a pause.
		g.surelyReady()
		respond()
	})
}

// mayYetPass reports whether a later roster could undo a refusal, by adding the token or giving it a right.
func (who *identity) mayYetPass(p *problem) bool {
	if p.Code != errUnauthorized.Code && p.Code != errForbidden.Code || who.roster == nil {
		return false
	}
	return who.named != nil || who.kind == "" && !slices.Contains(who.roster.Withdrawn, who.hash)
}

// bodyFor returns the body that the request has for a caller, and leaves it to be parsed again.
func (r *request) bodyFor(caller cellgate.Caller, e *endpoint, regions cellgate.Regions) []byte {
	headers, text, own := r.headers, r.text, r.caller
	r.caller = caller
	parsed, _, _ := r.parse(e, regions)
	r.headers, r.text, r.caller, r.query = headers, text, own, r.query[:0]
	return parsed.Body
}

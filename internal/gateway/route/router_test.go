package route

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	hostRouter = cell.FirstRouter + iota
	siteRouter1
	siteRouter2
	concentrator
	theGateway = cell.FirstGuest
)

type core interface {
	Receive(time.Duration, msg.Addr, msg.Message)
	Disconnected(time.Duration, cell.NodeID)
	Tick(time.Duration)
	Due() time.Duration
}

// site is a gateway, its host's router and the site's two, in front of the world's stores.
// Messages take no time, and requests wait at the stores until the test answers them.
type site struct {
	*world
	gateway   *Dispatcher
	cores     map[cell.NodeID]core
	inTransit []envelope
	// arrived has the requests that have reached a store.
	arrived []envelope
	// membersTable, if set, is what members answer with: they have lost touch with the leader.
	membersTable []cell.Route
	// deaf is a router that can send nothing to the site's routers.
	deaf cell.NodeID
}

type envelope struct {
	from, to cell.NodeID
	m        msg.Message
}

func newSite() *site { return newSiteWith(0) }

// newSiteWith puts a concentrator after the host's router, unless its id is zero.
func newSiteWith(between cell.NodeID) *site {
	s := &site{world: newWorld(1, DefaultLimits), cores: map[cell.NodeID]core{}}
	network := func(id cell.NodeID) Network {
		return Network{Seed: uint64(id), Send: func(to msg.Addr, m msg.Message) { s.inTransit = append(s.inTransit, envelope{id, to.Node, m}) }}
	}
	layout := Layout{Topology: s.topology, Site: ownSite, Callers: 2}
	s.cores[siteRouter1], s.cores[siteRouter2] = NewRouter(0, layout, network(siteRouter1)), NewRouter(0, layout, network(siteRouter2))
	layout.SiteRouters = []cell.NodeID{siteRouter1, siteRouter2}
	cfg := s.cfg
	cfg.Layout, cfg.Network = layout, network(theGateway)
	if between != 0 {
		s.cores[between] = NewRouter(0, layout, network(between))
	}
	layout.Concentrator = between
	s.cores[hostRouter] = NewRouter(0, layout, network(hostRouter))
	cfg.HostRouter = hostRouter
	s.gateway = NewDispatcher(0, cfg)
	s.cores[theGateway] = s.gateway
	s.pass(3 * time.Second)
	return s
}

func (s *site) pass(d time.Duration) {
	for end := s.now + d; ; s.now += time.Millisecond {
		for _, id := range []cell.NodeID{siteRouter1, siteRouter2, concentrator, hostRouter, theGateway} {
			if c := s.cores[id]; c != nil && !s.dead[id] && c.Due() <= s.now {
				c.Tick(s.now)
			}
		}
		for ; len(s.inTransit) > 0; s.inTransit = s.inTransit[1:] {
			s.deliver(s.inTransit[0])
		}
		if s.now >= end {
			return
		}
	}
}

func (s *site) deliver(l envelope) {
	_, isRequest := l.m.(*msg.Request)
	switch c := s.cores[l.to]; {
	case s.dead[l.to], l.from == s.deaf && (l.to == siteRouter1 || l.to == siteRouter2):
	case c != nil:
		c.Receive(s.now, msg.To(l.from), l.m)
	case isRequest:
		s.arrived = append(s.arrived, l)
	default:
		s.inTransit = append(s.inTransit, envelope{l.to, l.from, &msg.Routes{Routes: s.routesFor(l)}})
	}
}

// routesFor returns a member's answer to a subscription, or a store's to a query.
func (s *site) routesFor(l envelope) (routes []cell.Route) {
	if l.to.Role() == cell.RoleController && s.membersTable != nil {
		return s.membersTable
	}
	query, ok := l.m.(*msg.RouteQuery)
	if !ok || len(query.Cells) == 0 {
		return s.truth[:]
	}
	for _, id := range query.Cells {
		routes = append(routes, s.truth[id])
	}
	return routes
}

// write submits a write, and returns where its answer will be.
func (s *site) write(req Request) *[]Answer {
	var answers []Answer
	req.Cell, req.Write, req.Keyed, req.Timeout = testCell, true, true, 5*time.Second
	s.gateway.Submit(s.now, req, &testCaller{answer: func(a Answer) { answers = append(answers, a) }})
	s.pass(0)
	return &answers
}

func (s *site) answer(i int, status msg.Status) {
	l := s.arrived[i]
	s.inTransit = append(s.inTransit, envelope{l.to, l.from, &msg.Reply{ID: l.m.(*msg.Request).ID, Cell: testCell, Status: status}})
	s.pass(0)
}

func outcomes(answers *[]Answer) (all []Outcome) {
	for _, a := range *answers {
		all = append(all, a.Outcome)
	}
	return all
}

func TestEachStoreHearsFromOneRouterOfASite(t *testing.T) {
	s := newSite()
	for id := range cell.Count {
		s.gateway.Submit(s.now, Request{Cell: cell.ID(id), Timeout: time.Second}, &testCaller{answer: func(Answer) {}})
	}
	s.pass(0)
	senders, used := map[cell.NodeID]cell.NodeID{}, map[cell.NodeID]bool{}
	for _, l := range s.arrived {
		if was, ok := senders[l.to]; ok && was != l.from || l.to != s.truth[l.m.(*msg.Request).Cell].Home {
			t.Fatalf("%+v, after requests from %d", l, was)
		}
		senders[l.to], used[l.from] = l.from, true
	}
	if len(s.arrived) != cell.Count || len(used) != 2 {
		t.Errorf("%d requests came through %v", len(s.arrived), used)
	}
}

func TestALostRouterCostsOneSlowAnswerAndLeavesDoubt(t *testing.T) {
	for _, level := range []string{"host", "site", "concentrator"} {
		for _, closes := range []bool{false, true} {
			s, lost, sender := newSite(), hostRouter, theGateway
			if level == "concentrator" {
				s, lost, sender = newSiteWith(concentrator), concentrator, hostRouter
			}
			answers := s.write(Request{})
			if level == "site" {
				lost, sender = s.arrived[0].from, hostRouter
			}
			s.dead[lost] = true
			patience := 550 * time.Millisecond
			if closes {
				s.cores[sender].Disconnected(s.now, lost)
				patience = 100 * time.Millisecond
			}
			if s.pass(patience); len(s.arrived) != 2 || !s.gateway.Ready() {
				t.Fatalf("%s router, closing %v: %d attempts after %v, and ready is %v", level, closes, len(s.arrived), patience, s.gateway.Ready())
			}
			// The first attempt may have been applied, so the second one's refusal is not the caller's.
			s.answer(1, msg.Overloaded)
			if s.pass(6 * time.Second); !slices.Equal(outcomes(answers), []Outcome{Unknown}) {
				t.Errorf("%s router, closing %v: the caller got %v", level, closes, outcomes(answers))
			}
		}
	}
}

func TestAHostUsesItsConcentratorUnlessThatHasLostItsWay(t *testing.T) {
	s := newSiteWith(concentrator)
	for i, want := range []struct {
		deaf    cell.NodeID
		carried uint64
	}{{0, 1}, {concentrator, 1}, {0, 2}} {
		s.deaf = want.deaf
		s.pass(3 * pulsePeriod)
		answers := s.write(Request{Body: []byte{byte(i)}})
		if len(s.arrived) != i+1 {
			t.Fatalf("with %d deaf, %d of %d writes reached a store", want.deaf, len(s.arrived), i+1)
		}
		s.answer(i, msg.Done)
		carried := s.cores[concentrator].(*Router).Stats().Attempts
		if carried != want.carried || !slices.Equal(outcomes(answers), []Outcome{Served}) {
			t.Errorf("with %d deaf, the concentrator has carried %d, and the caller got %v", want.deaf, carried, outcomes(answers))
		}
	}
}

// A reload can do this, and the senders may get the new file later.
func TestASitesRouterCanBecomeAConcentrator(t *testing.T) {
	s := newSite()
	s.write(Request{Body: []byte{0}})
	s.answer(0, msg.Done)
	first := s.arrived[0]
	r, other := s.cores[first.from].(*Router), siteRouter1+siteRouter2-first.from
	layout := r.layout
	layout.SiteRouters = []cell.NodeID{other}
	r.SetLayout(layout)
	s.pass(3 * pulsePeriod)

	answers := s.write(Request{Body: []byte{1}})
	if len(s.arrived) != 2 || s.arrived[1].from != other {
		t.Fatalf("the stores got %v", s.arrived)
	}
	if s.answer(1, msg.Done); !slices.Equal(outcomes(answers), []Outcome{Served}) {
		t.Errorf("the caller got %v", outcomes(answers))
	}
}

// No later attempt gets through, so only the host router's word keeps the caller in doubt.
func TestAWriteBeyondALostRouterIsNeverRefused(t *testing.T) {
	s := newSite()
	answers := s.write(Request{})
	for _, id := range []cell.NodeID{siteRouter1, siteRouter2} {
		s.dead[id] = true
		s.cores[hostRouter].Disconnected(s.now, id)
	}
	if s.pass(6 * time.Second); len(s.arrived) != 1 || !slices.Equal(outcomes(answers), []Outcome{Unknown}) {
		t.Errorf("%d attempts reached a store, and the caller got %v", len(s.arrived), outcomes(answers))
	}
}

func TestARouterRedirectsAndNeverRestamps(t *testing.T) {
	s := newSite()
	s.truth[testCell].Epoch++
	s.cores[hostRouter].Receive(s.now, msg.To(siteRouter1), &msg.Routes{Routes: s.truth[:], Reach: msg.Ready})
	s.inTransit = nil // The push to the gateway is lost.
	if answers := s.write(Request{Stamped: true, Stamp: firstEpoch}); !slices.Equal(outcomes(answers), []Outcome{StaleEpoch}) || len(s.arrived) > 0 {
		t.Errorf("a stale stamp got %v, and %d attempts reached a store", outcomes(answers), len(s.arrived))
	}
}

func TestRoutersCarryAnEarlyWriteToTheStoreNamed(t *testing.T) {
	s := newSite()
	next := s.truth[testCell]
	next.Epoch, next.State, next.NextHome = firstEpoch+2, cell.CatchingUp, storeOf(1)
	s.gateway.Receive(s.now, msg.To(hostRouter), &msg.Routes{Routes: []cell.Route{next}, Reach: msg.Ready})
	if s.write(Request{}); len(s.arrived) != 1 || s.arrived[0].to != storeOf(1) || s.arrived[0].m.(*msg.Request).Epoch != firstEpoch+4 {
		t.Errorf("the stores got %+v", s.arrived)
	}
}

func TestAGatewayWithNoRouterInReachIsUnreadyAndGoesNoFurther(t *testing.T) {
	s := newSite()
	s.dead[siteRouter1], s.dead[siteRouter2], s.dead[hostRouter] = true, true, true
	s.pass(2 * time.Second)
	answers := s.write(Request{})
	if s.pass(time.Second); s.gateway.Ready() || len(s.arrived) > 0 {
		t.Fatalf("ready is %v, and %d attempts reached a store", s.gateway.Ready(), len(s.arrived))
	}
	clear(s.dead)
	s.pass(pulsePeriod + 100*time.Millisecond)
	if s.answer(len(s.arrived)-1, msg.Done); !slices.Equal(outcomes(answers), []Outcome{Served}) {
		t.Errorf("once routers were back, the caller got %v", outcomes(answers))
	}
}

func TestACutOffSiteLetsItsCallersGo(t *testing.T) {
	s := newSite()
	for other := range ownSite {
		s.dead[storeOf(other)] = true
	}
	held := s.write(Request{})
	s.pass(660 * time.Millisecond)
	if fresh := s.write(Request{}); s.gateway.Ready() || !slices.Equal(append(outcomes(held), outcomes(fresh)...), []Outcome{Unknown, CutOff}) {
		t.Errorf("ready is %v; a write that was sent got %v, and a new one %v", s.gateway.Ready(), outcomes(held), outcomes(fresh))
	}
}

// The router that told the gateway of the move has restarted, and the site's member has not heard
// of it. So no router knows that there is anything to ask about, and the gateway sends nothing.
func TestAGatewayLearnsOfAMovesEndThatNoRouterSawBegin(t *testing.T) {
	s := newSite()
	s.membersTable = slices.Clone(s.truth[:])
	isolated := s.truth[testCell]
	isolated.Epoch, isolated.State = firstEpoch+1, cell.Isolated
	s.cores[hostRouter].Receive(s.now, msg.To(siteRouter1), &msg.Routes{Routes: []cell.Route{isolated}, Reach: msg.Ready})
	s.pass(0)
	s.truth[testCell].Epoch, s.truth[testCell].Home = firstEpoch+5, storeOf(1)
	s.write(Request{})
	s.pass(2 * pulsePeriod)
	if len(s.arrived) == 0 || s.arrived[0].to != storeOf(1) {
		t.Errorf("the gateway has %+v, and the stores got %+v", s.gateway.Route(testCell), s.arrived)
	}
}

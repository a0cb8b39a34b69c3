package member

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/fanout"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// machine is the Member as a consensus.Machine. Every change of the state comes
// through it, so nothing is published that is not committed.
type machine struct{ *Member }

func (m machine) Apply(commands [][]byte) {
	var changed [cell.Count]bool
	for _, command := range commands {
		records, err := m.state.Apply(command)
		for _, r := range records {
			changed[r.Cell] = true
		}
		m.finishChange(command, err)
	}
	var newest []cell.Record
	for id, is := range changed {
		if is {
			newest = append(newest, m.state.Record(cell.ID(id)))
		}
	}
	m.publish(newest)
}

func (m machine) Snapshot() []byte { return m.state.Snapshot() }

func (m machine) Restore(snapshot []byte) error {
	if err := m.state.Restore(snapshot); err != nil {
		return err
	}
	m.publish(m.table())
	return nil
}

// publish tells the stores first: a gateway's request is of no use to a store
// that has yet to hear.
func (m *Member) publish(records []cell.Record) {
	m.due = true
	if len(records) == 0 {
		return
	}
	sum := m.state.EpochSum()
	if to := m.stores.Push(m.now, sum); len(to) > 0 {
		m.cfg.Send(m.nearFirst(to), recordsMessage(records))
	}
	if to := m.gateways.Push(m.now, sum); len(to) > 0 {
		m.cfg.Send(to, routesMessage(records))
	}
}

// nearFirst puts this site's stores before the others, which hear sooner from their
// own members. What this one sends them is in case theirs is slow or cut off.
func (m *Member) nearFirst(stores []msg.Addr) []msg.Addr {
	var near, far []msg.Addr
	for _, addr := range stores {
		if n, _ := m.cfg.Topology.Node(addr.Node); n.Site == m.cfg.Site {
			near = append(near, addr)
		} else {
			far = append(far, addr)
		}
	}
	return append(near, far...)
}

// answer replies to the next batch of Subscribes.
func (m *Member) answer(s *fanout.Set, message func([]cell.Record) msg.Message) {
	level, differing := s.Due()
	if len(differing) > 0 {
		m.cfg.Send(differing, message(m.table()))
	}
	// A store waits for no answer, and those behind aggregators are too many to be sent one.
	level = slices.DeleteFunc(level, func(to msg.Addr) bool { return m.cfg.Topology.Aggregated(to.Node) })
	if len(level) > 0 {
		m.cfg.Send(level, message(nil))
	}
}

// table returns a record for every cell, of epoch zero if it has none. That shows
// a store what a member has lost, and the store then sends its own.
func (m *Member) table() []cell.Record {
	records := make([]cell.Record, cell.Count)
	for id := range records {
		records[id] = m.state.Record(cell.ID(id))
	}
	return records
}

func recordsMessage(records []cell.Record) msg.Message { return &msg.Records{Records: records} }

func routesMessage(records []cell.Record) msg.Message {
	routes := make([]cell.Route, len(records))
	for i, r := range records {
		routes[i] = r.Route()
	}
	return &msg.Routes{Routes: routes}
}

const (
	censusEvery = 100 * time.Millisecond
	// censusLife is how long a silent member's gateways are still counted.
	censusLife = time.Second
)

// census has each member's count of its own gateways. The counts ride on gossip,
// so that any member can speak for all the gateways.
type census [cell.Sites]struct {
	msg.RouteCoverage
	at time.Duration
}

func (m *Member) countSubscribers(now time.Duration) {
	if own := &m.census[m.cfg.Site]; now-own.at >= censusEvery {
		m.stores.Expire(now, nil)
		m.gateways.Expire(now, m.cfg.Connected)
		own.RouteCoverage, own.at = m.gateways.RouteCoverage(), now
	}
}

// Gateways says how current the gateways of all members and stores in reach are.
func (m *Member) Gateways(now time.Duration) msg.RouteCoverage {
	all := m.stores.Below()
	for _, c := range m.census {
		if now-c.at <= censusLife {
			all = all.Plus(c.RouteCoverage)
		}
	}
	return all
}

// codeGossip gives the layout of a Gossip's View: the count, then the coordinator's view.
func codeGossip(c *codec.Coder, count *msg.RouteCoverage, view *[]byte) {
	codec.Struct(c, count, msg.CodeRouteCoverage)
	codec.Bytes(c, view)
}

func (m *Member) sendGossip(g *msg.Gossip) {
	c := codec.WireWriter(nil)
	codeGossip(&c, &m.census[m.cfg.Site].RouteCoverage, &g.View)
	m.cfg.Send(m.peers, &msg.Gossip{View: c.Buffer()})
}

func (m *Member) hearGossip(now time.Duration, from cell.NodeID, g *msg.Gossip) (urgent bool) {
	var (
		count msg.RouteCoverage
		inner msg.Gossip
	)
	c := codec.WireReader(g.View)
	codeGossip(&c, &count, &inner.View)
	peer, known := m.cfg.Topology.Node(from)
	if c.Done() != nil || !known || from.Role() != cell.RoleController || peer.Site == m.cfg.Site {
		return false
	}
	m.census[peer.Site].RouteCoverage, m.census[peer.Site].at = count, now
	return m.coordinator.HearGossip(now, from, &inner)
}

package member

import (
	"errors"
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

func (m machine) Apply(entries [][]byte) error {
	for _, entry := range entries {
		command, err := m.commandOf(entry)
		if err != nil {
			return err
		} else if command == nil {
			continue
		}
		_, err = m.state.Apply(command)
		if errors.Is(err, codec.ErrMalformed) {
			return err // Were it skipped, this member's state would part from the others'.
		}
		m.finishChange(command, err)
	}
	if err := m.cfg.Folder.Advance(m.state.Version()); err != nil {
		return err
	}
	m.due = true
	m.publish()
	return nil
}

func (m machine) Doubt() {
	m.state.Doubt()
	m.due = true
}

func (m machine) Snapshot() []byte { return m.state.Snapshot() }

func (m machine) Restore(snapshot []byte) error {
	if err := m.state.Restore(snapshot); err != nil {
		return err
	}
	m.due = true
	m.publish()
	return nil
}

// Doubts reports whether a cell's record may be a backup's proposal, whose epoch belongs to another record.
func (m *Member) Doubts(id cell.ID) bool { return !m.raft.PastSeed() || m.state.Unconfirmed(id) }

// Published returns the record that stores are told of. One in doubt is kept from them until
// a store shows that it has it already. The epoch is zero meanwhile, as it is for a cell with
// no record: that shows a store what a member lacks, and the store then sends its own.
func (m *Member) Published(id cell.ID) cell.Record {
	r := m.state.Record(id)
	if m.Doubts(id) && r != m.coordinator.Held(id) {
		return cell.Record{Cell: id}
	}
	return r
}

// routed returns the record that gateways are told of. In doubt they get the stores' own,
// which is not passed on to other stores: a lost promotion could then race with the leap.
//
// They keep a route that may still work until a store has reported a later record. Stores pass records on to each
// other, and gateways cannot: were the members lost, those that alone had heard would ask in an epoch that nobody serves.
func (m *Member) routed(id cell.ID) cell.Record {
	if m.Doubts(id) {
		return m.coordinator.Held(id)
	}
	r, told := m.state.Record(id), m.gateways.told[id]
	if r.Epoch > told.Epoch && m.coordinator.MayStillServe(told) {
		m.gateways.withheld = true
		return told
	}
	return r
}

// audience is the stores or the gateways, and the records that they were last told of.
type audience struct {
	fanout.Set
	told [cell.Count]cell.Record
	// withheld says that a later one is being kept from them.
	withheld bool
}

// update returns the records that have changed since the last call, and who is to be told.
func (a *audience) update(now time.Duration, record func(cell.ID) cell.Record) (news []cell.Record, to []msg.Addr) {
	var sum uint64
	a.withheld = false
	for id := range a.told {
		r := record(cell.ID(id))
		if r.Epoch != a.told[id].Epoch && r.Epoch != 0 {
			news = append(news, r)
		}
		a.told[id], sum = r, sum+uint64(r.Epoch)
	}
	if news == nil {
		if sum != a.Sum() {
			a.Push(now, sum)
		}
		return nil, nil
	}
	return news, a.Push(now, sum)
}

// publish tells the stores first: a gateway's request is of no use to a store
// that has yet to hear.
func (m *Member) publish() {
	m.noteMoves()
	m.heardRecords, m.publishedPastSeed = false, m.raft.PastSeed()
	if news, to := m.stores.update(m.now, m.Published); len(to) > 0 {
		m.cfg.Send(m.nearFirst(to), m.recordsMessage(news))
	}
	m.publishRoutes()
}

func (m *Member) publishRoutes() {
	if news, to := m.gateways.update(m.now, m.routed); len(to) > 0 {
		m.cfg.Send(to, m.routesMessage(news))
	}
}

// askEvery paces askForRecords.
const askEvery = 100 * time.Millisecond

// askForRecords sends the table to the stores that hold an unseen record of a cell in doubt.
// Their next Subscribe would lead to the same, but the leap is waiting.
func (m *Member) askForRecords(now time.Duration) {
	if now < m.askAt {
		return
	}
	m.askAt = now + askEvery
	var to []msg.Addr
	for id := range cell.Count {
		if !m.Doubts(cell.ID(id)) {
			continue
		}
		for _, store := range m.coordinator.Unseen(m.state, cell.ID(id)) {
			if addr := msg.To(store); !slices.Contains(to, addr) {
				to = append(to, addr)
			}
		}
	}
	if to != nil {
		m.cfg.Send(to, m.recordsMessage(table(m.Published)))
	}
}

// nearFirst puts this site's stores before the others, which hear sooner from their
// own members. What this one sends them is in case theirs is slow or cut off.
func (m *Member) nearFirst(stores []msg.Addr) []msg.Addr {
	var near, far []msg.Addr
	self, _ := m.cfg.Topology.Node(m.cfg.ID)
	for _, addr := range stores {
		if n, _ := m.cfg.Topology.Node(addr.Node); n.Site == self.Site {
			near = append(near, addr)
		} else {
			far = append(far, addr)
		}
	}
	return append(near, far...)
}

// answer replies to the next batch of Subscribes.
func (m *Member) answer(s *audience, record func(cell.ID) cell.Record, message func([]cell.Record) msg.Message) {
	level, differing := s.Due()
	if len(differing) > 0 {
		m.cfg.Send(differing, message(table(record)))
	}
	// A store waits for no answer, and those behind aggregators are too many to be sent one.
	level = slices.DeleteFunc(level, func(to msg.Addr) bool { return m.cfg.Topology.Aggregated(to.Node) })
	if len(level) > 0 {
		m.cfg.Send(level, message(nil))
	}
}

func table(record func(cell.ID) cell.Record) []cell.Record {
	records := make([]cell.Record, cell.Count)
	for id := range records {
		records[id] = record(cell.ID(id))
	}
	return records
}

// vouchesForTable reports whether gateways may give up later routes for this member's. Without a leader, or before
// a leap, the table may be that of an old disk, and their routes the only sign of it [doubtKeepsRoutes].
func (m *Member) vouchesForTable() bool {
	return m.raft.Status().Leader != 0 && m.raft.PastSeed() && !m.state.ConfirmsNone(m.cfg.Topology)
}

func (m *Member) recordsMessage(records []cell.Record) msg.Message {
	return &msg.Records{Records: records, Led: m.vouchesForTable(), Origin: m.coordinator.Origin()}
}

func (m *Member) routesMessage(records []cell.Record) msg.Message {
	routes := make([]cell.Route, len(records))
	for i, r := range records {
		routes[i] = r.Route()
	}
	message := &msg.Routes{Routes: routes}
	if m.vouchesForTable() {
		// Routers hand out a lost history's routes for as long as the doubt lasts, so the table begins after it.
		message.Age = min(m.gateways.Age(m.now), m.now-m.doubtedAt)
	}
	return message
}

const (
	censusEvery = 100 * time.Millisecond
	// censusLife is how long a silent member's gateways are still counted.
	censusLife = time.Second
)

// census has each member's count of its own gateways, by id. The counts ride on gossip,
// so that any member can speak for all the gateways.
type census [cell.Members + 1]struct {
	msg.RouteCoverage
	at time.Duration
}

func (m *Member) countSubscribers(now time.Duration) {
	if own := &m.census[m.cfg.ID]; now-own.at >= censusEvery {
		m.stores.Expire(now, nil)
		m.gateways.Expire(now, m.cfg.Connected)
		own.RouteCoverage, own.at = m.gateways.RouteCoverage(), now
		atStores := m.stores.Below() // The leader may not hear those stores.
		own.Ahead = max(own.Ahead, atStores.Ahead)
		own.Later = own.Later.Max(atStores.Later).Above(func(id cell.ID) cell.Epoch { return m.state.Record(id).Epoch })
		m.coordinator.HearGateways(m.Gateways(now))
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
	codeGossip(&c, &m.census[m.cfg.ID].RouteCoverage, &g.View)
	m.cfg.Send(m.peers, &msg.Gossip{View: c.Buffer()})
}

func (m *Member) hearGossip(now time.Duration, from cell.NodeID, g *msg.Gossip) (urgent bool) {
	var (
		count msg.RouteCoverage
		inner msg.Gossip
	)
	c := codec.WireReader(g.View)
	codeGossip(&c, &count, &inner.View)
	if c.Done() != nil || from == 0 || from > cell.Members || from == m.cfg.ID {
		return false
	}
	m.census[from].RouteCoverage, m.census[from].at = count, now
	return m.coordinator.HearGossip(now, from, &inner)
}

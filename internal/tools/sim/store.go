package sim

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// storeHost drives a store as package store does, and is its replica.Host.
type storeHost struct {
	*node
	drive
	containment
	group       *replica.Group
	heartbeater *replica.Heartbeater
	publisher   *replica.RoutePublisher
	// usage is nil unless a script has given the store a size.
	usage *msg.Usage
	// copies is by cell, and nil while the process is down.
	copies        []*copyDisk
	leaving, full bool
	// swapped says that a fault has replaced its disk.
	swapped bool
	// vouched says that a controller has vouched for its present process.
	vouched bool
	bootID  cell.BootID
	// starved counts the faults that take its processor away.
	starved int
	// asleep says that no loop runs its copies, though it goes on beating.
	asleep bool
	// readHungAt is when a read began that never ends, or zero.
	readHungAt time.Duration
	// awayAt is when the store was last seen out of the leader's reach, in runs that watch for that.
	awayAt time.Duration
	// reached is when the process last had a link to each node that it has asked about.
	reached map[cell.NodeID]time.Duration
	// grid was made of the topology gridOf.
	grid   replica.Grid
	gridOf *cell.Topology
}

func (w *world) addStore(id cell.Node) {
	s := &storeHost{drive: drive{disk: &memdisk.Disk{}}}
	s.node, w.stores = w.addNode(id, s), append(w.stores, s)
	w.repeat(w.trimGap, s.tidy)
}

func (w *world) store(id cell.NodeID) *storeHost { return w.stores[id-cell.FirstStore] }

// verified reports whether a copy is running under this boot id.
func (w *world) verified(id cell.ID, p cell.Proc) bool {
	copies := w.store(p.Store).copies
	return copies != nil && copies[id].self == p
}

func (w *world) newBoot() cell.BootID {
	w.lastBoot++
	return w.lastBoot
}

func (s *storeHost) boot() {
	self := cell.Proc{Store: s.ID, Boot: s.w.newBoot()}
	s.bootID, s.vouched = self.Boot, false
	s.engine.start()
	s.disk.Schema = wallet.Schema
	var stored []replica.Stored
	for _, h := range s.w.histories {
		found := s.disk.Stored(h.id)
		found.Guesser = wallet.AccessHints.Keys
		c := &copyDisk{Copy: s.disk.Copy(h.id), store: s, history: h, self: self, span: found.Saved.Log.Clone()}
		found.Disk = s.engine.beneath(c)
		s.copies, stored = append(s.copies, c), append(stored, found)
		c.scrub()
		c.loadLater()
		c.drawMisses()
		c.auditLater()
	}
	s.recall(s.savedRecords)
	s.heartbeater = replica.NewHeartbeater(self, s.file, s.record, s.send)
	s.heartbeater.Reserved(s.disk.Reserved)
	s.publisher = replica.NewRoutePublisher(s.w.topology, s.Route, s.send)
	s.reached = map[cell.NodeID]time.Duration{}
	s.group = replica.NewGroup(s.clock(), self, s, stored)
	s.startContainment()
	s.every(replica.TickInterval, s.beat)
	s.startHistory()
}

func (s *storeHost) die() {
	s.loseUnsynced()
	s.endHang()
	s.group, s.heartbeater, s.publisher, s.copies, s.leaving = nil, nil, nil, nil, false
}

func (s *storeHost) beat() {
	s.warden.Tick(s.clock(), s.hung)
	s.heartbeater.SetTopology(s.file)
	s.heartbeater.Tick(s.clock(), replica.Vitals{
		SyncStall: s.stall(), Stall: s.w.now - cmp.Or(s.hungAt, s.w.now), Full: s.full, Leaving: s.leaving, Load: s.load(), Usage: s.usage,
		ReadStall: s.w.now - cmp.Or(s.readHungAt, s.w.now),
		Fetched:   func(id cell.ID) uint64 { return s.copies[id].fetched() },
		Connected: func(id cell.NodeID) bool { return s.connected(s.w.node(id)) },
	})
	if m := s.publisher.Tick(s.clock(), nil); m != nil {
		s.heartbeater.Tell(s.clock(), m)
	}
}

// connected stands in for the transport, which takes a while to notice a fault.
func (s *storeHost) connected(to *node) bool {
	if s.w.reach(s.node, to) {
		s.reached[to.ID] = s.w.now
	}
	at, ever := s.reached[to.ID]
	return ever && s.w.now-at < redialAfter
}

// load is made up, as work takes no time here.
func (s *storeHost) load() msg.Load {
	if s.starved > 0 {
		return msg.Load{At: s.clock(), Wait: starvedFor, Shedding: true, Work: 300, CPU: 50 * time.Millisecond}
	}
	return msg.Load{At: s.clock(), Work: 1000, CPU: 200 * time.Millisecond}
}

// postponement is made up too. It jumps about, since none may be unsafe.
func (s *storeHost) postponement() replica.Postponement {
	if s.starved == 0 {
		return replica.Postponement{}
	}
	return replica.Postponement{Age: s.w.now % (700 * time.Millisecond), All: s.w.now%time.Second < 400*time.Millisecond}
}

func (s *storeHost) receive(from msg.Addr, m msg.Message) {
	switch v := m.(type) {
	case *msg.Runaways, *msg.Quarantine:
		s.warden.Step(s.clock(), from.Node, m)
	case *msg.Request:
		if int(v.Cell) < s.w.cells && !s.w.runaways.passesUntagged(from.Node, v) {
			m = s.w.histories[v.Cell].arrive(s.ID, from.Node, v)
		}
	case *msg.EpochQuery:
		if int(v.Cell) < s.w.cells {
			s.w.histories[v.Cell].arrive(s.ID, from.Node, &msg.Request{ID: v.ID, Cell: v.Cell, Store: v.Store})
		}
	case *msg.Records:
		s.heartbeater.HearRecords(from, v)
		if v.Led {
			s.publisher.HearLed(s.clock())
		}
	case *msg.Subscribe:
		s.publisher.HearSubscribe(s.clock(), from, v)
	case *msg.Bundle:
		s.heartbeater.HearBundle(s.clock(), from.Node, v)
	case *msg.Reserve:
		s.reserve(v)
	case *msg.BeatRequest:
		s.heartbeater.HearBeatRequest(s.clock())
	case *msg.Ping:
		s.send(from, v.Pong())
	case *msg.RouteQuery:
		s.send(from, replica.AnswerQuery(v, s.Route))
	}
	if !s.asleep {
		s.group.Step(s.clock(), from, m)
	}
}

// reserve saves a reservation, which takes a while, and is dropped by a stalled disk.
func (s *storeHost) reserve(m *msg.Reserve) {
	s.later(s.w.upTo(2*s.w.syncTime), func() {
		s.vouched = s.vouched || m.Vouch == s.bootID
		if r, news := s.heartbeater.Accept(m); news && s.stalls == 0 {
			s.disk.Reserved = r
			s.effect()
			s.heartbeater.Reserved(r)
		}
	})
}

func (s *storeHost) flush() {
	if s.asleep {
		return
	}
	now := s.clock()
	s.group.Postpone(s.postponement())
	s.group.Tick(now)
	for s.hung == nil && s.group.Flush(now) {
		continue
	}
	if s.heartbeater.HasNews() {
		s.beat()
	}
	s.maybeSync()
}

func (s *storeHost) Send(to msg.Addr, m msg.Message) {
	if s.hung != nil {
		return
	}
	switch v := m.(type) {
	case *msg.Reply:
		if !s.w.runaways.untagged[attemptName{to.Node, v.ID}] {
			s.w.histories[v.Cell].reply(to.Node, v)
		}
		if to.Node == spy {
			return
		}
	case *msg.Append:
		s.copies[v.Cell].replicates(v.Epoch, to.Node, v.Lease != 0 || v.Joint)
		if s.w.noBridges {
			v.First = 0
		}
	case *msg.Ack:
		s.copies[v.Cell].replicates(v.Epoch, to.Node, v.Lease != 0 || v.Joint || v.Opened)
	}
	s.send(to, m)
}

func (s *storeHost) Learned(r cell.Record) {
	s.w.logf("%s learns cell %d epoch %d", s.Name, r.Cell, r.Epoch)
	s.copies[r.Cell].record = r
}

func (s *storeHost) Report(r msg.Report) {
	s.copies[r.Cell].acts(r.Epoch)
	r.Inherited = msg.Inheritance{Told: true, Volumes: 1, Indexed: 1}
	if s.copies[r.Cell].Unindexed {
		r.Inherited.Indexed = 0
	}
	s.heartbeater.Report(r)
}

func (s *storeHost) record(id cell.ID) *cell.Record {
	if int(id) >= len(s.copies) {
		return &unusedCell // Runs have fewer cells than a real cluster.
	}
	return &s.copies[id].record
}

func (s *storeHost) Route(id cell.ID) cell.Route { return s.record(id).Route() }

var unusedCell cell.Record

func (s *storeHost) UnixMicro(time.Duration) (int64, bool) { return s.wall().UnixMicro(), false }

func (s *storeHost) OpenMachine(id cell.ID, state kv.Reader) (replica.Machine, error) {
	m, err := wallet.OpenIn(s.w.regions, id, state)
	return watchedMachine{m, s.copies[id], new([]byte), new(func())}, err
}

// Panicked passes the panic on: the wallet has none, and the checks that run within it end a run so.
func (s *storeHost) Panicked(_ cell.ID, cause any) { panic(cause) }

// Failed ends the run, unless a wrong row can explain the failure.
func (s *storeHost) Failed(id cell.ID, cause error) {
	if !s.falsified && s.hung == nil {
		s.w.fail("diverged", "%s cannot use cell %d, which is not damaged: %v", s.Name, id, cause)
	}
}

func (s *storeHost) Damaged(id cell.ID, cause error) {
	c := s.copies[id]
	s.w.logf("%s discards cell %d: %v", s.Name, id, cause)
	switch {
	case errors.Is(cause, memdisk.ErrDamaged):
		s.w.expose(s, c.history)
		c.history.exposure.stoodDown = c.history.latest.Epoch
	case s.engine.explains(cause), s.falsified && (errors.Is(cause, integrity.ErrWrong) || errors.Is(cause, replica.ErrMachine)):
	case !errors.Is(cause, replica.ErrDiverged) || c.history.tried == 0:
		s.w.fail("diverged", "%s discards cell %d, which is neither damaged nor forced: %v", s.Name, id, cause)
	}
	s.w.count("copies discarded")
}

func (s *storeHost) NewBoot(id cell.ID) cell.BootID {
	c := s.copies[id]
	c.self.Boot = s.w.newBoot()
	return c.self.Boot
}

// Fetch stands in for package backfill. A snapshot takes a random time, in
// which anything may happen to the copy that asked for it.
func (s *storeHost) Fetch(id cell.ID, from cell.NodeID, least cell.Position, _ bool) {
	w, c, source := s.w, s.copies[id], s.w.store(from)
	if c.fetching == from {
		return
	}
	c.fetching = from
	s.later(w.oneWay[s.Site][source.Site]+w.upTo(w.copyTime/4), func() {
		theirs := source.disk.Copy(id)
		stopped := w.link(s.node, source.node).path.stopsSnapshots() || w.link(source.node, s.node).path.stopsSnapshots()
		if stopped || !w.reach(s.node, source.node) || theirs.Damaged || theirs.State().Mark.Position < least {
			c.fetching = 0
			return
		}
		snapshot, ok := s.engine.fetch(source.engine, id, theirs.Snapshot())
		if !ok {
			c.fetching = 0
			return
		}
		takes := w.upTo(w.copyTime)
		c.flowsUntil = max(c.flowsUntil, w.now+takes)
		s.later(takes, func() {
			c.fetching = 0
			s.group.Install(s.clock(), id, snapshot)
		})
	})
}

// SendParcel holds a parcel back for a while, so that probes overtake it.
func (s *storeHost) SendParcel(p replica.Parcel) {
	if p.Urgent && s.w.gapsStay {
		return
	}
	wait := s.w.upTo(s.w.copyTime / 16)
	if p.Urgent { // It waits for no pace, but still for its link.
		wait = min(wait, 500*time.Millisecond)
	}
	s.later(wait, func() {
		for _, m := range p.Appends {
			s.Send(msg.To(p.To), m)
		}
	})
}

// Relay uses the grid in a cluster of any size, and whether or not the relay can be reached.
func (s *storeHost) Relay(to cell.NodeID) cell.NodeID {
	if s.gridOf != s.file {
		s.grid, s.gridOf = replica.NewGrid(s.file, s.ID), s.file
	}
	return s.grid.Relays[to]
}

// CarriesParcel never knows, so that a slow parcel may come twice.
func (s *storeHost) CarriesParcel(cell.ID, bool) bool { return false }

// ClusterVersion implements replica.Host.
func (s *storeHost) ClusterVersion() version.Version {
	if s.w.now < s.w.consumers.finalizedAt {
		return version.V1
	}
	return s.folder.ClusterVersion()
}

func (c *copyDisk) fetched() uint64 {
	return uint64(min(c.store.w.now, c.flowsUntil) / time.Millisecond)
}

// watchedMachine shows a cell's history each use of the wallet.
type watchedMachine struct {
	*wallet.Machine
	at *copyDisk
	// lent is what the last call returned.
	lent *[]byte
	// unwatch, unless it is nil, takes back what has been noted of the last write.
	unwatch *func()
}

// lend wipes what the last call returned, as a machine that reuses its buffer would.
func (m watchedMachine) lend(result []byte, err error) ([]byte, error) {
	clear(*m.lent)
	*m.lent = result
	return result, err
}

func (m watchedMachine) Execute(tx kv.Tx, at replica.Stamp, tagged []byte) ([]byte, error) {
	if m.at.store.hangs() {
		return nil, replica.ErrMachine
	} else if m.at.store.w.runaways.isUntagged(tagged) {
		return m.lend(m.Machine.Execute(tx, at, tagged))
	}
	a, body := m.at.history.untag(tagged)
	m.at.history.write(m.at, at.Mark, a.Epoch)
	result, err := m.Machine.Execute(tx, at, body)
	if err == nil {
		entry, ranAt := a.entry, a.ranAt
		*m.unwatch = func() { a.entry, a.ranAt = entry, ranAt }
		a.entry, a.ranAt = at.Mark, m.at.store.w.now
	}
	return m.lend(result, err)
}

func (m watchedMachine) QueryAt(state kv.Reader, age time.Duration, tagged []byte) ([]byte, error) {
	if m.at.store.hangs() {
		return nil, replica.ErrMachine
	} else if m.at.store.w.runaways.isUntagged(tagged) {
		return m.lend(m.Machine.QueryAt(state, age, tagged))
	}
	a, body := m.at.history.untag(tagged)
	result, err := m.Machine.QueryAt(state, age, body)
	if err == nil {
		m.at.history.read(m.at, a)
	}
	return m.lend(result, err)
}

func (m watchedMachine) QueryAtStandby(state kv.Reader, tagged []byte) ([]byte, error) {
	if m.at.store.hangs() {
		return nil, replica.ErrMachine
	} else if m.at.store.w.runaways.isUntagged(tagged) {
		return m.lend(m.Machine.QueryAtStandby(state, tagged))
	}
	a, body := m.at.history.untag(tagged)
	a.atStandby = &standbyRead{by: m.at, query: body}
	result, err := m.Machine.QueryAtStandby(state, body)
	a.atStandby.result = bytes.Clone(result)
	return m.lend(result, err)
}

func (m watchedMachine) Receive(tx kv.Tx, at replica.Stamp, from cell.ID, batch []byte) ([]byte, error) {
	if m.at.store.hangs() {
		return nil, replica.ErrMachine
	}
	m.at.history.write(m.at, at.Mark, 0)
	return m.lend(m.Machine.Receive(tx, at, from, batch))
}

func (m watchedMachine) OutboxBatch(state kv.Reader, to cell.ID, applied cell.Position, maxRead int) ([]byte, int, error) {
	batch, read, err := m.Machine.OutboxBatch(state, to, applied, maxRead)
	batch, err = m.lend(batch, err)
	return batch, read, err
}

func (m watchedMachine) NextBatch(to cell.ID, after, applied cell.Position) []byte {
	batch, _ := m.lend(m.Machine.NextBatch(to, after, applied), nil)
	return batch
}

func (m watchedMachine) LaneBatch(state kv.Reader, to cell.ID, lane cellgate.Lane, applied cell.Position, maxRead int) ([]byte, int, error) {
	batch, read, err := m.Machine.LaneBatch(state, to, lane, applied, maxRead)
	if batch != nil {
		m.at.store.w.count(LaneBatches)
	}
	batch, err = m.lend(batch, err)
	return batch, read, err
}

func (m watchedMachine) Settle(tx kv.Tx, at replica.Stamp, from cell.ID, ack []byte) error {
	m.at.history.write(m.at, at.Mark, 0)
	return m.Machine.Settle(tx, at, from, ack)
}

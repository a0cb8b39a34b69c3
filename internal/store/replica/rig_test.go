package replica_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

const (
	theCell    cell.ID = 7
	storeNames         = "abcd"
	oneWay             = 10 * time.Millisecond
)

// rig is four stores with one cell, on a network with a fixed delay.
type rig struct {
	now    time.Duration
	stores []*store
	flying []flight
	// requests describes each request sent, by id.
	requests []string
	// standbyReads makes the machine a StandbyReader.
	standbyReads bool
	out          strings.Builder
}

type flight struct {
	at       time.Duration
	from, to *store
	m        msg.Message
}

type store struct {
	*rig
	name  string
	self  cell.Proc
	disk  *memdisk.Disk
	group *replica.Group
	// report is the latest, and source the store that a snapshot is wanted from.
	report       msg.Report
	source       cell.NodeID
	cut, stalled bool
	// lag is added to the way of all that it sends.
	lag time.Duration
	// detained has messages from this store that were taken out of the network.
	detained []flight
	// reads has those of the disk that are under way.
	reads        []replica.DiskRead
	historyReads []replica.HistoryRead
}

func newRig() *rig {
	r := &rig{}
	for i, name := range storeNames {
		s := &store{rig: r, name: string(name), self: cell.Proc{Store: cell.FirstStore + cell.NodeID(i)}}
		s.boot(&memdisk.Disk{})
		r.stores = append(r.stores, s)
	}
	r.run(replica.MaxLease)
	return r
}

func (r *rig) named(name string) *store { return r.stores[strings.Index(storeNames, name)] }

func (s *store) boot(disk *memdisk.Disk) {
	s.self.Boot++
	s.disk = disk
	s.group = replica.NewGroup(s.now, s.self, s, []replica.Stored{disk.Stored(theCell)})
}

// run advances by milliseconds. A write is durable a millisecond after it is made.
func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.now += time.Millisecond
		for _, s := range r.stores {
			if !s.stalled {
				s.group.Synced(r.now, s.disk.Sync(s.disk.Pending()))
			}
		}
		for len(r.flying) > 0 && r.flying[0].at <= r.now {
			f := r.flying[0]
			if r.flying = r.flying[1:]; !f.from.cut && !f.to.cut {
				f.to.group.Step(r.now, msg.To(f.from.self.Store), f.m)
			}
		}
		for _, s := range r.stores {
			s.group.Tick(r.now)
			for s.group.Flush(r.now) {
				continue
			}
		}
	}
}

func (s *store) detain() {
	s.flying = slices.DeleteFunc(s.flying, func(f flight) bool {
		if f.from == s {
			s.detained = append(s.detained, f)
		}
		return f.from == s
	})
}

func (s *store) release() {
	for _, f := range s.detained {
		f.to.group.Step(s.now, msg.To(s.self.Store), f.m)
	}
}

func (s *store) Send(to msg.Addr, m msg.Message) {
	if a, ok := m.(*msg.Append); ok && a.Granted > 0 && a.Commit > s.disk.Copy(theCell).State().Mark.Position {
		fmt.Fprintln(&s.out, s.name, "tells a standby that reads of a commit that it has not applied")
	}
	reply, ok := m.(*msg.Reply)
	if !ok {
		s.flying = append(s.flying, flight{s.now + oneWay + s.lag, s, s.stores[to.Node-cell.FirstStore], m})
		slices.SortStableFunc(s.flying, func(a, b flight) int { return cmp.Compare(a.at, b.at) })
		return
	}
	status := [...]string{"done", "stale", "behind", "unavailable", "overloaded", "unknown", "queued", msg.AskHome: "ask the home", msg.NoHistory: "no history"}[reply.Status]
	if reply.Status == msg.Done && reply.Route != nil {
		status += fmt.Sprint(" in epoch ", reply.Route.Epoch)
	}
	fmt.Fprintf(&s.out, "%s: %s\n", s.requests[reply.ID], strings.TrimSpace(status+" "+string(reply.Body)))
}

func (s *store) ClusterVersion() version.Version  { return version.Newest }
func (s *store) Learned(cell.Record)              {}
func (s *store) Report(r msg.Report)              { s.report = r }
func (s *store) Route(cell.ID) cell.Route         { return cell.Route{} }
func (s *store) CarriesParcel(cell.ID, bool) bool { return false }
func (s *store) Relay(cell.NodeID) cell.NodeID    { return 0 }

func (s *store) UnixMicro(now time.Duration) (int64, bool) {
	return now.Microseconds(), false
}

func (s *store) SendParcel(p replica.Parcel) {
	for _, m := range p.Appends {
		s.Send(msg.To(p.To), m)
	}
}

func (s *store) SetAside(lost replica.Lost) {
	if lost.Last == lost.Kept && !lost.Paired {
		fmt.Fprintf(&s.out, "%s notes that the force of epoch %d replaces the pair of epoch %d\n", s.name, lost.Epoch, lost.Pair)
		return
	} else if lost.Last == lost.Kept {
		fmt.Fprintf(&s.out, "%s notes that the force of epoch %d cost it nothing\n", s.name, lost.Epoch)
		return
	}
	format := "%s sets aside what the force of epoch %d lost:"
	if _, sure := cell.LineageOf(lost.Kept, lost.Log).Parting(lost.Log); !sure {
		format = "%s sets aside what the force of epoch %d may have lost:"
	}
	fmt.Fprintf(&s.out, format, s.name, lost.Epoch)
	for mark := range lost.Entries {
		fmt.Fprint(&s.out, " ", mark)
	}
	fmt.Fprintln(&s.out)
}

func (s *store) Fetch(_ cell.ID, from cell.NodeID, _ cell.Position, _ bool) { s.source = from }

func (s *store) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) {
	if s.standbyReads {
		return standbyAppender{}, nil
	}
	return appender{}, nil
}

// allowStandbyReads begins afresh with a standbyAppender, whose table N is append-only.
func (r *rig) allowStandbyReads() {
	r.standbyReads = true
	for _, s := range r.stores {
		s.boot(&memdisk.Disk{Schema: kv.Schema{AppendOnly: "N"}})
	}
	r.run(replica.MaxLease)
}

// standbyAppender is an appender whose queries a standby may answer.
type standbyAppender struct{ appender }

func (a standbyAppender) QueryAtStandby(state kv.Reader, query []byte) ([]byte, error) {
	return a.Query(state, query)
}

func (s *store) Damaged(_ cell.ID, cause error) {
	verb := "discards"
	if errors.Is(cause, replica.ErrMachine) || errors.Is(cause, memdisk.ErrDamaged) || errors.Is(cause, integrity.ErrWrong) && !errors.Is(cause, replica.ErrOverruled) {
		verb = "stands down, and keeps"
	}
	fmt.Fprintf(&s.out, "%s %s its copy: %v\n", s.name, verb, cause)
}

func (s *store) Failed(_ cell.ID, cause error) {
	fmt.Fprintf(&s.out, "%s undoes a call: %v\n", s.name, cause)
}

func (s *store) NewBoot(cell.ID) cell.BootID {
	s.self.Boot++
	return s.self.Boot
}

// appender is a machine with one value, to which each write adds its text. So
// every answer shows the whole history that it rests on. It fails on "poison".
// The write KEY:VALUE puts a row unread, and KEY! only reads one.
type appender struct{ replica.Machine }

func (appender) Execute(tx kv.Tx, _ replica.Stamp, command []byte) ([]byte, error) {
	if key, value, ok := bytes.Cut(command, []byte(":")); ok {
		tx.Put(key, value)
		return nil, nil
	} else if key, ok := bytes.CutSuffix(command, []byte("!")); ok {
		value, err := tx.Get(key)
		return bytes.Clone(value), err
	}
	value, err := tx.Get([]byte("k"))
	value = []byte(string(value) + string(command))
	tx.Put([]byte("k"), value)
	if string(command) == "poison" {
		return nil, replica.ErrMachine
	}
	return value, err
}

func (appender) Query(state kv.Reader, query []byte) ([]byte, error) {
	if string(query) == "poison" {
		return nil, replica.ErrMachine
	}
	if i := bytes.IndexAny(query, "+~"); i >= 0 { // So many rows from a key on: a page as the wallet reads it, or else a plain scan.
		scan, values := state.Scan, []byte(nil)
		if layers, ok := state.(kv.Layered); ok && query[i] == '+' {
			scan = layers.ScanOlder
		}
		err := scan(query[:i], []byte{query[0] + 1}, func(_, value []byte) bool {
			values = append(values, value...)
			return fmt.Sprint(len(values)) != string(query[i+1:])
		})
		return values, err
	}
	if key, ok := bytes.CutSuffix(query, []byte("?")); ok {
		return state.Get(key)
	}
	if key, ok := bytes.CutSuffix(query, []byte("!")); ok { // A row that must exist.
		if value, err := state.Get(key); value != nil || err != nil {
			return value, err
		}
		return nil, errors.Join(replica.ErrMachine, kv.ErrMissing)
	}
	return state.Get([]byte("k"))
}

func (a appender) Receive(tx kv.Tx, at replica.Stamp, _ cell.ID, batch []byte) ([]byte, error) {
	_, err := a.Execute(tx, at, batch)
	return nil, err
}

func (appender) Destinations(cell.Position, func(cell.ID)) {}

func (appender) Pending() int { return 0 }

package replica_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

// answered is a store that keeps its answers to members and other cells.
type answered struct {
	*store
	last *msg.Message
}

func (a answered) Send(to msg.Addr, m msg.Message) {
	if to.Node.Role() == cell.RoleController {
		*a.last = m
	} else {
		a.store.Send(to, m)
	}
}

func (answered) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return stamper{}, nil }

// stamper stores the mark of the last message from another cell.
type stamper struct{ appender }

func (m stamper) Receive(tx kv.Tx, at replica.Stamp, from cell.ID, _ []byte) ([]byte, error) {
	return nil, m.Settle(tx, at, from, nil)
}

func (stamper) Settle(tx kv.Tx, at replica.Stamp, _ cell.ID, _ []byte) error {
	tx.Put([]byte("at"), []byte(at.Mark.String()))
	return nil
}

// backedUp is a cell that serves on a and b.
type backedUp struct {
	*script
	t    *testing.T
	last msg.Message
}

func newBackedUp(t *testing.T) *backedUp {
	b := &backedUp{script: &script{rig: newRig(), record: cell.Record{Cell: theCell}}, t: t}
	for _, st := range b.stores {
		st.disk = &memdisk.Disk{}
		st.group = replica.NewGroup(b.now, st.self, answered{st, &b.last}, []replica.Stored{st.disk.Stored(theCell)})
	}
	b.play(t, "run 400ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 200ms")
	return b
}

func (b *backedUp) home() *store { return b.stores[b.record.Home.Store-cell.FirstStore] }

func (b *backedUp) send(m msg.Message) msg.Message {
	b.last = nil
	b.home().group.Step(b.now, msg.To(cell.Member(0)), m)
	b.run(200 * time.Millisecond)
	return b.last
}

func (b *backedUp) step(r msg.Restore) (now replica.Restored) {
	r.Cell, r.Epoch = theCell, b.record.Epoch
	if err := now.Decode(b.send(&r).(*msg.Reply).Body); err != nil {
		b.t.Fatal(err)
	}
	return now
}

// machineMark makes an entry, and returns its mark as the machine saw it.
func (b *backedUp) machineMark() (at cell.Mark) {
	b.send(&msg.OutboxAck{Cell: theCell, From: 1})
	if _, err := fmt.Sscanf(string(b.home().disk.Copy(theCell).State().Memory["at"]), "%d/%d", &at.Epoch, &at.Position); err != nil {
		b.t.Fatal(err)
	}
	return at
}

func (b *backedUp) keys() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.home().disk.Copy(theCell).State().Memory)), func(key string) bool { return !replica.IsAppKey([]byte(key)) })
}

func TestCutIsMarkedBeforeTheMessageThatBringsIt(t *testing.T) {
	b := newBackedUp(t)
	if ack := b.send(&msg.OutboxBatch{Cell: theCell, Epoch: b.record.Epoch, From: 1, Cut: 7}).(*msg.OutboxAck); ack.Cut != 7 {
		t.Errorf("the answer carries cut %d", ack.Cut)
	}
	b.send(&msg.OutboxAck{Cell: theCell, From: 1, Cut: 9})
	b.send(&msg.OutboxAck{Cell: theCell, From: 1, Cut: 8})
	b.home().group.Cut(10)
	b.run(time.Second)
	var cuts []uint64
	for _, e := range b.home().disk.Copy(theCell).Log[1:] {
		cuts = append(cuts, replica.MetaIn(e.Changes).Cut)
	}
	if want := []uint64{7, 0, 9, 0, 0, 10}; !slices.Equal(cuts, want) {
		t.Errorf("the entries mark %v, not %v", cuts, want)
	}
}

func TestRestoredRowsInAnyOrderAddUpToTheDigests(t *testing.T) {
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	var loaded uint64
	for _, keys := range [][]string{{"z1", "z2", "a1", "z3", "a3"}, {"a4", "a3", "z1", "a2", "m1", "m1"}} {
		var changes kv.Changes
		for _, key := range keys {
			changes = changes.Add([]byte(key), fmt.Append(nil, len(changes), loaded))
		}
		loaded = b.step(msg.Restore{Step: msg.RestoreLoad, Source: "s", Loaded: loaded, Changes: changes}).Loaded
	}
	var sum uint64
	c := b.home().disk.Copy(theCell)
	for key, value := range c.State().Memory {
		sum += integrity.Hash([]byte(key), value)
	}
	if digests := c.Digests(); digests.Total() != sum || len(b.keys()) != 8 {
		t.Errorf("the rows %v add up to %x, and the digests to %x", b.keys(), sum, digests.Total())
	}
}

func TestRestoreKeepsTheCellClosedThroughAFailoverAndGoesOnAboveTheArchive(t *testing.T) {
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	first := msg.Restore{Step: msg.RestoreLoad, Source: "s", Changes: kv.Changes{}.Add([]byte("k"), []byte("old"))}
	b.step(first)
	b.play(t, "isolate\nplan b b c\ntell a b c\nrun 500ms\nopen\ntell a b c\nrun 200ms")
	if got := b.play(t, "read b\nwrite b x\nrun 50ms"); got != "read b: unavailable\nwrite b x: unavailable\n" {
		t.Errorf("a closed cell answers:\n%s", got)
	}
	b.step(msg.Restore{Step: msg.RestoreLoad, Source: "s", Loaded: 1, Changes: kv.Changes{}.Add([]byte("k"), []byte("new"))})
	for _, late := range []msg.Restore{
		first,
		{Step: msg.RestoreLoad, Source: "other", Loaded: 2, Changes: first.Changes},
		{Step: msg.RestoreLoad, Source: "s", Loaded: 2, Changes: kv.Changes{}.Add([]byte{0}, []byte("the disk's"))},
		{Step: msg.RestoreOpen, Source: "s", Loaded: 1},
	} {
		if now := b.step(late); !now.Closed || now.Loaded != 2 {
			t.Errorf("after %+v the cell is %+v", late, now)
		}
	}
	b.step(msg.Restore{Step: msg.RestoreOpen, Source: "s", Loaded: 2, Origin: cell.Mark{Epoch: 100, Position: 5000}})
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "other"})
	if got := b.play(t, "write b x\nrun 50ms"); got != "write b x: done newx\n" {
		t.Errorf("the restored cell answers:\n%s", got)
	}
	b.send(&msg.OutboxAck{Cell: theCell, From: 1})
	state := b.home().disk.Copy(theCell).State()
	if got, want := string(state.Memory["at"]), fmt.Sprint(100+state.Mark.Epoch, "/", 5000+state.Mark.Position); got != want {
		t.Errorf("the machine sees mark %s, not %s", got, want)
	}
}

func TestMarksGoOnRisingThroughForcesToBeforeARestoreAndBack(t *testing.T) {
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	b.step(msg.Restore{Step: msg.RestoreOpen, Source: "s", Origin: cell.Mark{Epoch: 3*msg.LeapSpan + 40, Position: 5000}})
	var last cell.Mark
	mustRise := func(when string) {
		at := b.machineMark()
		if !last.Less(at) {
			t.Fatalf("%s, the machine sees mark %v after %v", when, at, last)
		}
		last = at
	}
	mustRise("after the restore")
	// Another cell's origin is all that the members know, and it may be a little lower.
	heard := b.home().report.Origin - 30
	for _, st := range b.stores {
		st.group.Step(b.now, msg.To(cell.Member(0)), &msg.Records{Origin: heard})
	}
	b.play(t, "cut a b\nisolate\nplan c c d forced\ntell c d\nrun 500ms\nopen\ntell c d\nrun 200ms")
	mustRise("on an empty copy")
	b.play(t, "isolate\nplan c c d\ntell c d\nrun 500ms\nopen\ntell c d\nrun 200ms")
	mustRise("in the next term")
	b.play(t, "cut c d\nheal a b\nisolate\nplan a a b forced\ntell a b\nrun 500ms\nopen\ntell a b\nrun 200ms")
	mustRise("back on the restored copy")
}

// toldByARestartedMember lets a member hear the home, and starts it again. It then hears no store.
func (b *backedUp) toldByARestartedMember() *msg.Records {
	home := b.home()
	cfg := member.Config{
		ID:       cell.Member(0),
		Topology: &cell.Topology{Nodes: append(make([]cell.Node, celltest.Sites), cell.Node{ID: home.self.Store})},
		Rand:     rand.New(rand.NewPCG(1, 1)), Disk: &consensus.MemoryDisk{}, Wall: time.Now, Send: func([]msg.Addr, msg.Message) {},
	}
	cfg.SaveOrigin = func(origin cell.Epoch) error { cfg.Origin = origin; return nil }
	m, err := member.New(b.now, cfg)
	if err == nil {
		m.Step(b.now, msg.To(home.self.Store), &msg.Beat{Boot: home.self.Boot, Reports: []msg.Report{home.report}})
		err = m.Flush(b.now)
	}
	if err == nil {
		m, err = member.New(b.now, cfg)
	}
	if err != nil {
		b.t.Fatal(err)
	}
	return &msg.Records{Origin: m.Coordinator().Origin()}
}

func TestMarksGoOnRisingThroughAForceWhenNoStoreThatIsUpWasRestored(t *testing.T) {
	b := newBackedUp(t)
	origin := cell.Mark{Epoch: 100, Position: 5000}
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	b.step(msg.Restore{Step: msg.RestoreOpen, Source: "s", Origin: origin})
	told := b.toldByARestartedMember()
	b.play(t, "cut a b\nisolate")
	for _, name := range []string{"c", "d"} {
		b.named(name).group.Step(b.now, msg.To(cell.Member(0)), told)
	}
	b.play(t, "plan c c d forced\ntell c d\nrun 500ms\nopen\ntell c d\nrun 200ms")
	if at := b.machineMark(); !origin.Less(at) {
		t.Errorf("mark %v is not above the origin", at)
	}
}

func TestACopyOfAStuckCellTellsItsOrigin(t *testing.T) {
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	b.step(msg.Restore{Step: msg.RestoreOpen, Source: "s", Origin: cell.Mark{Epoch: 100, Position: 5000}})
	b.play(t, "run 500ms\ntrim b\ncut a\ncrash b\nisolate")
	b.record.Stuck = true
	b.play(t, "tell b\nrun 100ms")
	if got := b.named("b").report.Origin; got != 100 {
		t.Errorf("it reports origin %d", got)
	}
}

func TestAnotherRestoreFirstWipesAnAbandonedOne(t *testing.T) {
	b := newBackedUp(t)
	var changes kv.Changes
	for i := range 10_000 {
		changes = changes.Add(fmt.Append(nil, "key", i), []byte("v"))
	}
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "first"})
	b.step(msg.Restore{Step: msg.RestoreLoad, Source: "first", Changes: changes})
	// Even the first one must start again, once some of its work has gone.
	for _, source := range []string{"second", "first"} {
		if now := b.step(msg.Restore{Step: msg.RestoreClose, Source: source}); now.Source != "" || len(b.keys()) == 0 {
			t.Fatalf("with %d keys left, the cell is %+v", len(b.keys()), now)
		}
	}
	if now := b.step(msg.Restore{Step: msg.RestoreClose, Source: "second"}); now.Source != "second" || now.Loaded != 0 || len(b.keys()) > 0 {
		t.Errorf("with %d keys left, the cell is %+v", len(b.keys()), now)
	}
}

func TestACellThatHasDeletedRowsInheritsNone(t *testing.T) {
	b := newBackedUp(t)
	inherited := kv.Changes{}.Add(period.Keying{}.Row()).Add((&period.Period{Number: 1, Volume: []byte("v")}).Row())
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "idle"})
	if now := b.step(msg.Restore{Step: msg.RestoreClose, Source: "first"}); !now.MayInherit() {
		t.Errorf("with nothing deleted, the cell is %+v", now)
	}
	b.step(msg.Restore{Step: msg.RestoreLoad, Source: "first", Changes: kv.Changes{}.Add([]byte("k1"), []byte("1"))})
	for _, source := range []string{"second", "third"} {
		b.step(msg.Restore{Step: msg.RestoreClose, Source: source})
		if now := b.step(msg.Restore{Step: msg.RestoreLoad, Source: source, Changes: inherited}); now.Source != source || now.Loaded > 0 || now.MayInherit() {
			t.Errorf("the %s restore leaves %+v", source, now)
		}
	}
}

func TestReadThatWaitsForALeaseIsRefusedWhenARestoreClosesTheCell(t *testing.T) {
	b := newBackedUp(t)
	b.play(t, "cut b\nrun 450ms\nheal b\nread a")
	b.home().group.Step(b.now, msg.To(cell.Member(0)), &msg.Restore{Cell: theCell, Epoch: b.record.Epoch, Step: msg.RestoreClose, Source: "s"})
	b.run(500 * time.Millisecond)
	if got := b.out.String(); got != "read a: unavailable\n" {
		t.Errorf("the read is answered:\n%s", got)
	}
}

func TestInheritedPeriodsComeLastAndAddTheirRowsToTheDigests(t *testing.T) {
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	load := func(loaded uint64, changes kv.Changes) replica.Restored {
		return b.step(msg.Restore{Step: msg.RestoreLoad, Source: "s", Loaded: loaded, Changes: changes})
	}
	inherited := func(number uint32, sum uint64) kv.Changes {
		p := &period.Period{Number: number, Volume: []byte("v")}
		p.Digests.Add('k', sum)
		return kv.Changes{}.Add(p.Row())
	}
	keying, row := kv.Changes{}.Add(period.Keying{}.Row()), kv.Changes{}.Add([]byte("k1"), []byte("1"))
	load(0, row)
	unnamed := kv.Changes{}.Add((&period.Period{Number: 1}).Row())
	for i, unfit := range []kv.Changes{keying, inherited(1, 5), slices.Concat(keying, inherited(2, 5)), slices.Concat(keying, unnamed), slices.Concat(keying, inherited(1, 5), row)} {
		if now := load(1, unfit); now.Loaded != 1 {
			t.Errorf("changes %d were taken", i)
		}
	}
	load(1, slices.Concat(keying, inherited(1, 5)))
	load(3, slices.Concat(inherited(2, 7), inherited(3, 12)))
	if now := load(5, row); now.Loaded != 5 || !now.Bound {
		t.Errorf("after a further row it is %+v", now)
	}
	if now := b.step(msg.Restore{Step: msg.RestoreClose, Source: "another"}); now.Source != "s" || len(b.keys()) != 1 {
		t.Errorf("another restore leaves %+v and %q", now, b.keys())
	}
	if digests := b.home().disk.Copy(theCell).Digests(); digests.Table('k') != integrity.Hash([]byte("k1"), []byte("1"))+12 {
		t.Errorf("the table's digest is %x", digests.Table('k'))
	}
}

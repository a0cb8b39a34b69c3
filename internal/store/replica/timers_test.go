package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

// alarms is a cell whose write "NAME DURATION" sets a timer, or with "cancel" cancels it. A timer adds
// a bang to the key NAME, which is what the query "NAME" reads. The query "age" gives the cell's, and "await NAME", as a query
// or a write, asks for that timer. So does the query "prefer NAME", whose result without it is "unfired".
type alarms struct {
	*testing.T
	script  *script
	replies []*msg.Reply
	// These count the machine's calls.
	queries, fires int
	// cold has the timers whose rows are not in memory.
	cold []string
	// idle says that its stores have time to spare.
	idle bool
	// mended lets the timers fire whose names begin with "poison".
	mended bool
}

// alarmStore is one of its stores, and that store's machine.
type alarmStore struct {
	*store
	appender
	cell *alarms
}

func newAlarms(t *testing.T) *alarms {
	a := &alarms{T: t, script: &script{rig: newRig(), record: cell.Record{Cell: theCell}}}
	for _, s := range a.script.stores {
		a.boot(s, &memdisk.Disk{})
	}
	a.play("run 500ms")
	a.move("a", "b")
	return a
}

func (a *alarms) boot(s *store, disk *memdisk.Disk) {
	s.self.Boot++
	s.disk, s.group = disk, replica.NewGroup(s.now, s.self, alarmStore{store: s, cell: a}, []replica.Stored{disk.Stored(theCell)})
}

func (a *alarms) play(steps string) { a.script.play(a.T, steps) }

// moveTime is how long move takes, and so the most that it keeps the cell closed.
const moveTime = 700 * time.Millisecond

func (a *alarms) move(home, standby string) {
	a.play(fmt.Sprintf("isolate\nplan %s %[1]s %s\ntell a b\nrun 500ms\nopen\nserve\ntell a b\nrun 200ms", home, standby))
}

func (a *alarms) home() *store { return a.script.stores[a.script.record.Home.Store-cell.FirstStore] }

func (a *alarms) state() kv.Memory { return a.home().disk.Copy(theCell).State().Memory }

func (a *alarms) entries() cell.Position { return a.home().report.Last.Position }

func (a *alarms) send(r msg.Request) {
	r.Cell, r.Epoch, r.Timeout = theCell, a.script.record.Epoch, time.Second
	a.home().group.Step(a.script.now, msg.To(cell.FirstGuest), &r)
}

func (a *alarms) write(command string) { a.send(msg.Request{Write: true, Body: []byte(command)}) }

// expectFires runs until a timer has fired, which must be between two times, and then a while longer.
func (a *alarms) expectFires(name string, earliest, latest time.Duration) {
	a.Helper()
	for a.state()[name] == nil && a.script.now <= latest {
		a.play("run 10ms")
	}
	if now := a.script.now; now < earliest || now > latest {
		a.Errorf("at %v, %s has %q; it should fire between %v and %v", now, name, a.state()[name], earliest, latest)
	}
	if a.play("run 1s"); string(a.state()[name]) != "!" {
		a.Errorf("%s has %q", name, a.state()[name])
	}
}

func (s alarmStore) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return s, nil }

func (s alarmStore) Send(to msg.Addr, m msg.Message) {
	if reply, ok := m.(*msg.Reply); ok {
		s.cell.replies = append(s.cell.replies, reply)
	} else {
		s.store.Send(to, m)
	}
}

func (alarmStore) Execute(tx kv.Tx, at replica.Stamp, command []byte) ([]byte, error) {
	name, after, _ := strings.Cut(string(command), " ")
	if name == "await" {
		return awaitAlarm(tx, after, nil)
	}
	if after == "cancel" {
		text, _ := tx.Get([]byte("due " + name))
		due, _ := time.ParseDuration(string(text))
		return nil, cellgate.CancelTimer(tx, at, due, []byte(name))
	}
	d, _ := time.ParseDuration(after)
	tx.Put([]byte("due "+name), []byte((at.Age + d).String()))
	return nil, cellgate.SetTimer(tx, at, at.Age+d, []byte(name))
}

// Fire runs what follows "then:" in a name as a write, with a space for each colon.
func (s alarmStore) Fire(tx kv.Tx, at replica.Stamp, _ time.Duration, name []byte) error {
	s.cell.fires++
	if key, ok := strings.CutPrefix(string(name), "read:"); ok {
		_, _ = tx.Get([]byte(key))
	}
	value, err := tx.Get(name)
	tx.Put(name, []byte(string(value)+"!"))
	if string(name) == "panic" {
		panic("a bug")
	}
	if strings.HasPrefix(string(name), "poison") && !s.cell.mended {
		return replica.ErrMachine
	}
	if string(name) == "vast" {
		tx.Put(name, make([]byte, cellgate.MaxEntryBytes))
	}
	if command, ok := strings.CutPrefix(string(name), "then:"); ok && err == nil {
		_, err = s.Execute(tx, at, []byte(strings.ReplaceAll(command, ":", " ")))
	}
	return err
}

func (s alarmStore) QueryAt(state kv.Reader, age time.Duration, query []byte) ([]byte, error) {
	if s.cell.queries++; string(query) == "age" {
		return []byte(age.Truncate(time.Second).String()), nil
	}
	if string(query) == "keys" {
		var keys []byte
		err := state.Scan(nil, []byte("z"), func(key, _ []byte) bool { keys = append(keys, key...); return true })
		return keys, err
	}
	switch verb, name, _ := strings.Cut(string(query), " "); verb {
	case "await":
		return awaitAlarm(state, name, nil)
	case "prefer":
		return awaitAlarm(state, name, []byte("unfired"))
	}
	return state.Get(query)
}

func awaitAlarm(state timer.Getter, name string, meanwhile []byte) ([]byte, error) {
	text, _ := state.Get([]byte("due " + name))
	due, _ := time.ParseDuration(string(text))
	if value, err := state.Get([]byte(name)); value != nil || err != nil {
		return value, err
	}
	return meanwhile, cellgate.Unfired{{Due: due, Name: []byte(name)}}
}

// calmDelay covers the wait for the next look, and a commit.
const calmDelay = 400 * time.Millisecond

func TestATimerFiresOnceAndOnTime(t *testing.T) {
	a := newAlarms(t)
	set := a.script.now
	for _, command := range []string{"late 12s", "soon 1s", "soon 1s", "never 3s", "never cancel", "then:chained:-1h 7s", "then:victim:cancel 8s", "victim 8s"} {
		a.write(command)
	}
	a.expectFires("soon", set+time.Second, set+time.Second+calmDelay)
	a.expectFires("chained", set+7*time.Second, set+7*time.Second+2*calmDelay)
	a.expectFires("late", set+12*time.Second, set+12*time.Second+calmDelay)
	if a.state()["never"] != nil || a.state()["victim"] != nil {
		t.Error("a cancelled timer has fired")
	}
	a.replies = nil
	if a.send(msg.Request{Body: []byte("age")}); a.answers("run 100ms") != "13s" {
		t.Error("a read is not given the cell's age")
	}
}

func TestOnlyACellWithTimersWritesWhileIdle(t *testing.T) {
	a := newAlarms(t)
	for _, c := range []struct {
		command string
		entries cell.Position
	}{{"x cancel", 0}, {"x 1h", cell.Position(20 * time.Second / timer.RecordEvery)}, {"x cancel", 0}, {"y 1ms", 0}} {
		a.write(c.command)
		a.play("run 2s")
		before := a.entries()
		if a.play("run 20s"); a.entries()-before != c.entries {
			t.Errorf("after %q the cell wrote %d entries, want %d", c.command, a.entries()-before, c.entries)
		}
	}
}

func TestAMoveOrARestartDelaysATimerLittle(t *testing.T) {
	a := newAlarms(t)
	a.play("run 30s") // The age that this adds is in no entry.
	due := a.script.now + 40*time.Second
	a.write("x 40s")
	a.play("run 14s")
	a.move("b", "a")
	a.play("run 14s")
	for _, s := range a.script.stores {
		a.boot(s, s.disk.Image())
	}
	a.play("run 10s")
	a.move("a", "b")
	a.expectFires("x", due+10*time.Second, due+10*time.Second+2*(moveTime+timer.RecordEvery+calmDelay))
}

func TestATimerWhoseFiringWasLostFiresAtTheNextHome(t *testing.T) {
	a := newAlarms(t)
	a.write("x 1s")
	a.play("run 900ms\ncut a\nrun 1s")
	if a.fires != 1 || a.state()["x"] != nil {
		t.Fatal("the timer should have fired in the home's log alone")
	}
	a.play("isolate\ntell a b\nheal a")
	a.move("b", "a")
	a.expectFires("x", 0, a.script.now+time.Second+calmDelay)
}

func TestManyTimersThatFallDueTogetherArePaced(t *testing.T) {
	a := newAlarms(t)
	const n = 1000
	for i := range n {
		a.write(fmt.Sprintf("x%03d 1s", i))
	}
	due := a.script.now + time.Second
	a.expectFires("x999", due+time.Second, due+2*time.Second)
	for i := range n {
		if got := a.state()[fmt.Sprintf("x%03d", i)]; string(got) != "!" {
			t.Fatalf("timer %d has %q", i, got)
		}
	}
}

func TestATimerThatIsTooLargeHoldsUpNoOther(t *testing.T) {
	a := newAlarms(t)
	a.write("vast 1s")
	a.write("x 1s")
	a.expectFires("x", 0, a.script.now+time.Second+calmDelay)
	if clock, err := timer.ReadClock(a.state()); err != nil || clock.Count != 1 || a.state()["vast"] != nil {
		t.Errorf("the clock is %+v, %v", clock, err)
	}
}

func TestRetriesOfManyFailingTimersHoldUpNoOther(t *testing.T) {
	a := newAlarms(t)
	for i := range 4000 {
		a.write(fmt.Sprintf("poison%04d 1s", i))
	}
	a.play("run 8s")
	for _, name := range []string{"v", "w", "x", "y"} {
		a.write(name + " 1s")
		a.expectFires(name, a.script.now+time.Second, a.script.now+time.Second+calmDelay)
		if len(a.home().group.FailingTimers()) != 1 {
			t.Errorf("at %v the failures are not reported", a.script.now)
		}
	}
	a.mended = true
	a.play("run 14s")
	if clock, _ := timer.ReadClock(a.state()); clock.Count != 0 || len(a.home().group.FailingTimers()) != 0 {
		t.Errorf("%d timers are left, or still reported", clock.Count)
	}
}

func TestManyFailingTimersHoldUpNoOtherAfterAMove(t *testing.T) {
	if knownbug.Shows(t, `it should fire between`) {
		return
	}
	a := newAlarms(t)
	for i := range 6000 {
		a.write(fmt.Sprintf("poison%04d 1s", i))
	}
	a.play("run 12s")
	a.move("b", "a")
	a.write("x 1s")
	a.expectFires("x", a.script.now+time.Second, a.script.now+time.Second+timer.RecordEvery)
}

func TestARestoredTimerGoesOnFromTheArchivesAge(t *testing.T) {
	old := newAlarms(t)
	old.write("x 20s")
	old.play("run 11s")
	var archive kv.Changes
	var rows uint64
	if err := replica.ScanApp(old.state(), func(key, value []byte) bool { archive, rows = archive.Add(key, value), rows+1; return true }); err != nil {
		t.Fatal(err)
	}

	a := newAlarms(t)
	a.play("run 30s") // It is older than the timer, until it is restored.
	for _, r := range []msg.Restore{{Step: msg.RestoreClose}, {Step: msg.RestoreLoad, Changes: archive}, {Step: msg.RestoreOpen, Loaded: rows}} {
		a.play("run 1s")
		r.Cell, r.Epoch, r.Source = theCell, a.script.record.Epoch, "s"
		a.home().group.Step(a.script.now, msg.To(cell.Member(0)), &r)
	}
	a.expectFires("x", a.script.now+9*time.Second, a.script.now+9*time.Second+timer.RecordEvery)
}

func TestACellThatKeepsMovingStillAges(t *testing.T) {
	const wait = 10 * time.Second
	for _, stay := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second} {
		a := newAlarms(t)
		set, pair := a.script.now, []string{"a", "b"}
		a.write("x " + wait.String())
		for moves := 0; a.state()["x"] == nil; moves++ {
			if time.Duration(moves)*stay > 2*wait+stay {
				t.Fatalf("with a move every %v, a timer of %v has not fired after %v", stay+moveTime, wait, a.script.now-set)
			}
			a.play("run " + stay.String())
			a.move(pair[1-moves%2], pair[moves%2])
		}
		if a.script.now < set+wait {
			t.Errorf("the timer fired after only %v", a.script.now-set)
		}
	}
}

func TestAScanFromTheStartShowsOnlyTheApplicationsRows(t *testing.T) {
	a := newAlarms(t)
	a.write("x 1h")
	a.play("run 100ms")
	a.replies = nil
	a.send(msg.Request{Body: []byte("keys")})
	got := a.answers("run 100ms")
	if got != "due x" {
		t.Errorf("the keys are %q", got)
	}
}

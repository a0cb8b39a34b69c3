package event

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/kv"
)

// rig is a cell whose table 'l' is append-only, and 'r' hot. A row whose value is "no" is no event.
type rig struct {
	t *testing.T
	kv.Memory
	schema kv.Schema
	term   Term
	second int64
}

func newRig(t *testing.T, newestFirst bool) *rig {
	e := &kv.Events{Index: 'z', Progress: '{', Tables: "lr", NewestFirst: newestFirst, Has: func(_, value []byte) bool { return string(value) != "no" }}
	return &rig{t: t, Memory: kv.Memory{}, schema: kv.Schema{AppendOnly: "l", Events: e}}
}

func (r *rig) Set(key, value []byte) { r.Put(key, value) }

func (r *rig) Add(key, value []byte) {
	if r.Memory[string(key)] != nil {
		r.t.Fatalf("row %q is added twice", key)
	}
	r.Put(key, value)
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// write makes one entry of rows like "key=value".
func (r *rig) write(rows ...string) {
	b := Batch{Schema: r.schema}
	for _, row := range rows {
		key, value, _ := strings.Cut(row, "=")
		r.Put([]byte(key), []byte(value))
		r.must(b.Note([]byte(key), []byte(value)))
	}
	if r.second++; b.Bytes() > 0 {
		r.must(b.Write(r, r.term, r.second*1e6))
	}
}

// flaky fails a scan after some rows, and a Get now and then.
type flaky struct {
	kv.Memory
	rand *rand.Rand
}

func (f flaky) Get(key []byte) ([]byte, error) {
	if f.rand.IntN(20) == 0 {
		return nil, ErrLater
	}
	return f.Memory.Get(key)
}

func (f flaky) Scan(from, to []byte, visit func(key, value []byte) bool) (err error) {
	_ = f.Memory.Scan(from, to, func(key, value []byte) bool {
		if f.rand.IntN(40) == 0 {
			err = ErrLater
		}
		return err == nil && visit(key, value)
	})
	return err
}

func (r *rig) sweep(state kv.Reader, rows int) (finished bool) {
	step, err := Sweep(state, r.schema, rows)
	if !errors.Is(err, ErrLater) {
		r.must(err)
	}
	if step.Changes() {
		r.must(step.Write(r))
	}
	r.term.WasEmpty = step.FoundEmpty()
	return step.Finished
}

// read goes on until there is no more. Each page takes the way that it would to a gateway.
func (r *rig) read(state Getter, at Position, limit int) (rows []string, page Page) {
	for page.Verdict = More; page.Verdict == More; at = page.Next {
		made, err := Read(state, r.schema, r.term, Query{at, limit})
		if errors.Is(err, ErrLater) && len(made.Events) == 0 {
			page.Next = at
			continue
		} else if !errors.Is(err, ErrLater) {
			r.must(err)
		}
		page, err = DecodePage(made.Encode())
		r.must(err)
		if len(page.Events) > limit {
			r.t.Fatalf("%d events, with a limit of %d", len(page.Events), limit)
		}
		for _, e := range page.Events {
			rows = append(rows, string(e.Key)+"="+string(e.Value))
		}
	}
	return rows, page
}

func (r *rig) expect(at Position, want ...string) Position {
	r.t.Helper()
	rows, page := r.read(r, at, 2)
	if page.Verdict != End || !slices.Equal(rows, want) {
		r.t.Fatalf("got %q and the verdict %d, want %q", rows, page.Verdict, want)
	}
	return page.Next
}

func TestEachRowComesOnceWhileWritesRaceTheSweep(t *testing.T) {
	for seed := range uint64(300) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, seed%2 == 0)
		state, made := flaky{r.Memory, random}, 0
		draw := func() string {
			made++
			value := []string{fmt.Sprint(made), fmt.Sprint(made), "no"}[random.IntN(3)]
			if random.IntN(2) == 0 {
				return fmt.Sprintf("l%d.%d=%s", random.IntN(50), made, value)
			} else if value == "no" {
				value = "" // A delete.
			}
			return fmt.Sprintf("r%d=%s", random.IntN(50), value)
		}
		for range 1 + random.IntN(700) {
			r.write(draw())
		}
		r.write("l=first")
		before := maps.Clone(r.Memory)
		if _, page := r.read(r, Position{Stage: Start}, 5); page.Verdict != Sweeping {
			t.Fatalf("before the sweep, the verdict is %d", page.Verdict)
		}
		r.term.MayBegin = true
		_, now := r.read(r, Position{Stage: Now}, 5)
		var newer []string
		changed := map[string]bool{}
		for finished := false; !finished || random.IntN(5) > 0; finished = r.sweep(state, 1+random.IntN(400)) {
			rows := []string{draw(), draw(), draw()}[:random.IntN(4)]
			r.write(rows...)
			for _, row := range slices.DeleteFunc(rows, func(row string) bool { return strings.HasSuffix(row, "=no") }) {
				newer, changed[strings.Split(row, "=")[0]] = append(newer, row), true
			}
		}
		r.expect(now.Next, newer...)
		all, _ := r.read(state, Position{Stage: Start}, 1+random.IntN(300))
		earlier := all[:len(all)-len(newer)]
		if !slices.Equal(all[len(earlier):], newer) {
			t.Fatalf("seed %d: from the start, the newer rows differ", seed)
		}
		// A hot row that changed ahead of the sweep comes only as it was changed.
		var want []string
		for _, key := range slices.Sorted(maps.Keys(before)) {
			if row := key + "=" + string(before[key]); string(before[key]) != "no" && (!changed[key] || slices.Contains(earlier, row)) {
				want = append(want, row)
			}
		}
		if r.schema.Events.NewestFirst {
			hot := slices.IndexFunc(append(slices.Clip(want), "r"), func(row string) bool { return row[0] == 'r' })
			slices.Reverse(want[:hot])
			slices.Reverse(want[hot:])
		}
		if !slices.Equal(earlier, want) {
			t.Fatalf("seed %d: the earlier rows are\n%q, want\n%q", seed, earlier, want)
		}
		_ = r.Scan([]byte("{n"), []byte("{o"), func(key, _ []byte) bool { t.Fatalf("seed %d: the note %q is left", seed, key); return false })
	}
}

func begun(t *testing.T) *rig {
	r := newRig(t, false)
	r.term.MayBegin = true
	if !r.sweep(r, 10) || len(r.Memory) > 0 {
		t.Fatal("the sweep of an empty cell has not finished, or has written")
	}
	return r
}

func TestAWithdrawnPositionGoesBackToWhereTheHistoriesPart(t *testing.T) {
	r, start := begun(t), Position{Stage: Start}
	withdrawn := func(at Position, verdict Verdict, to Position) {
		t.Helper()
		if rows, page := r.read(r, at, 5); rows != nil || page.Verdict != verdict || page.Next != to {
			t.Fatalf("got %q and %+v, want the verdict %d and %+v", rows, page, verdict, to)
		}
	}
	r.write("la=1")
	first, early := r.expect(r.expect(start, "la=1")), maps.Clone(r.Memory)
	r.write("lb=2")
	kept, cut := r.expect(first, "lb=2"), maps.Clone(r.Memory)
	r.write("lc=3")
	lost := r.expect(kept, "lc=3")

	r.Memory, r.term.Branch = maps.Clone(cut), 7
	withdrawn(lost, Ahead, kept)
	r.write("lc=other")
	withdrawn(lost, Withdrawn, kept)
	r.write("ld=4")
	withdrawn(lost, Withdrawn, kept)
	second := r.expect(kept, "lc=other", "ld=4")

	// A later force that loses nothing moves neither.
	r.term.Branch = 8
	r.write("le=5")
	withdrawn(lost, Withdrawn, kept)
	r.expect(second, "le=5")

	// One that goes back past the first has no word of its branch.
	r.Memory, r.term.Branch = early, 9
	r.write("lx=1")
	r.write("ly=1")
	r.write("lz=1")
	withdrawn(second, Withdrawn, start)
	withdrawn(lost, Withdrawn, first)

	// Folders that went back unseen make no branch.
	r.Memory, r.term.Branch = cut, 0
	withdrawn(lost, Ahead, start)
}

// Both restores are from one cut, and so have one term.
func TestAPositionFromAnotherLifeOfTheSameTermGoesBackToTheStart(t *testing.T) {
	r, start := begun(t), Position{Stage: Start}
	r.write("la=1")
	cut := maps.Clone(r.Memory)
	r.term.Branch = 7
	r.write("lb=first")
	r.write("lc=first")
	lost := r.expect(start, "la=1", "lb=first", "lc=first")
	r.Memory = cut
	r.write("lb=second")
	r.term.Branch = 8
	r.write("lc=second")
	_, page := r.read(r, lost, 5)
	if rows, _ := r.read(r, page.Next, 5); page.Verdict != Withdrawn || !slices.Contains(rows, "lb=second") {
		t.Fatalf("the verdict is %d, and then come only %q", page.Verdict, rows)
	}
}

// The copy that is forced had an entry in its log which the pair went on to drop.
func TestAForceThatRevivesAnEntryWithdrawsToBeforeIt(t *testing.T) { reviveEntry(t, true) }

func TestARestoreOfAForcedCellWithNoEventSinceWithdrawsToBeforeWhatWasRevived(t *testing.T) {
	reviveEntry(t, false)
}

func TestARestoreToBeforeAForceWithdrawsWhatThatRevivedToTheStart(t *testing.T) {
	r := begun(t)
	r.write("la=1")
	standby := maps.Clone(r.Memory)
	r.write("lb=committed")
	cut := r.Memory
	r.Memory = standby
	r.write("lb=dropped")
	r.write("lc=dropped")
	r.term.Branch, r.term.Forced = 6, true
	lost := r.expect(Position{Stage: Start}, "la=1", "lb=dropped", "lc=dropped")
	r.Memory, r.term.Branch, r.term.Forced = cut, 7, false
	_, page := r.read(r, lost, 5)
	r.expect(page.Next, "la=1", "lb=committed")
}

func TestARestoreOfACellWithEventsSinceItsForceWithdrawsOnlyToTheCut(t *testing.T) {
	r := begun(t)
	r.write("la=1")
	r.term.Branch, r.term.Forced = 6, true
	r.write("lb=2")
	kept, cut := r.expect(Position{Stage: Start}, "la=1", "lb=2"), maps.Clone(r.Memory)
	r.write("lc=3")
	lost := r.expect(kept, "lc=3")
	r.Memory, r.term.Branch, r.term.Forced = cut, 7, false
	r.must(NoteForce(r, r.schema.Events, 6, 1))
	if _, page := r.read(r, lost, 5); page.Next != kept {
		t.Errorf("it goes back to %+v, and not to %+v", page.Next, kept)
	}
}

// reviveEntry goes on in a term that knows of the force, or in one of a later restore.
func reviveEntry(t *testing.T, forced bool) {
	r := begun(t)
	r.write("la=1")
	standby := maps.Clone(r.Memory)
	r.write("lb=committed")
	r.write("lc=committed")
	lost := r.expect(Position{Stage: Start}, "la=1", "lb=committed", "lc=committed")
	r.Memory = standby
	r.write("lb=dropped")
	r.term.Branch, r.term.Forced = 7, forced
	if !forced {
		r.must(NoteForce(r, r.schema.Events, 6, 1))
	}
	for range 2 { // The second time, the branch has been written.
		_, page := r.read(r, lost, 5)
		if rows, _ := r.read(r, page.Next, 5); !slices.Contains(rows, "lb=dropped") {
			t.Fatalf("after the withdrawal come only %q", rows)
		}
		r.write("lc=new")
	}
}

func TestARestoreThatLosesEarlierRowsWithdrawsThem(t *testing.T) {
	for _, newer := range [][]string{nil, {"lc=3"}} {
		r, start := newRig(t, false), Position{Stage: Start}
		r.write("la=1")
		cut := maps.Clone(r.Memory)
		r.write("lb=2")
		r.term.MayBegin = true
		r.sweep(r, 10)
		r.write(newer...)
		lost := r.expect(start, append([]string{"la=1", "lb=2"}, newer...)...)
		r.Memory, r.term.Branch = cut, 7
		r.write("lx=1")
		r.sweep(r, 10)
		if _, page := r.read(r, lost, 5); page.Verdict != Withdrawn || page.Next != start {
			t.Errorf("with the newer rows %q: %+v", newer, page)
		}
	}
}

func TestSinceMissesNothingAndRepeatsLittle(t *testing.T) {
	r := begun(t)
	for i := range 200 {
		r.write(fmt.Sprintf("l%03d=x", i))
	}
	for second := range 210 {
		rows, _ := r.read(r, Position{Stage: Since, Row: uint64(second)}, 50)
		if least := min(max(201-second, 0), 200); len(rows) < least || len(rows) > least+datedEvery {
			t.Fatalf("since second %d there are %d events, and %d came", second, least, len(rows))
		}
	}
}

func TestAMissingRowIsAnErrorAndNoGap(t *testing.T) {
	for _, key := range []string{"lb", "zn\x01\x02"} {
		r := begun(t)
		r.write("la=1")
		r.write("lb=2")
		r.write("lc=3")
		delete(r.Memory, key)
		if _, err := Read(r, r.schema, r.term, Query{Position{Stage: Start}, 9}); !errors.Is(err, kv.ErrMissing) {
			t.Errorf("without %q: %v", key, err)
		}
	}
}

func (r *rig) accept() {
	rows, err := Accept(r, r.schema.Events)
	r.must(err)
	for key, value := range rows {
		r.Put([]byte(key), value)
	}
}

func TestAnAcceptedStateGivesTheRowsThatItHas(t *testing.T) {
	all := []string{"la=1", "lb=2", "lc=3", "ld=4", "le=5"}
	for _, fault := range []string{"la", "lb", "lc", "ld", "{", "{e", "{b", "stale", "altered"} {
		r := newRig(t, false)
		r.write(all[0])
		if r.accept(); len(r.Memory) != 1 {
			t.Fatalf("a state with no index has become %q", r.Memory)
		}
		r.term = Term{MayBegin: true, Branch: 7}
		r.write(all[1], all[2])
		stale := r.Memory["{"]
		r.sweep(r, 10)
		r.write(all[3])
		end := r.expect(Position{Stage: Start}, all[:4]...)
		if delete(r.Memory, fault); fault == "stale" {
			r.Memory["{"] = stale
		} else if fault == "altered" {
			r.Memory["{"], r.Memory["{b"] = []byte{0xff}, []byte{0xff}
		}
		r.accept()
		r.expect(end)
		r.write(all[4])
		r.expect(end, all[4])
		r.expect(Position{Stage: Start}, slices.DeleteFunc(slices.Clone(all), func(row string) bool { return strings.HasPrefix(row, fault) })...)
	}
}

func TestACursorPassesARowOfTheIndexThatAnAcceptedStateLacks(t *testing.T) {
	if knownbug.Shows(t, `index row .* is missing`) {
		return
	}
	r := begun(t)
	r.write("la=1")
	r.write("lb=2")
	delete(r.Memory, "zn\x01\x01")
	r.accept()
	r.expect(Position{Stage: Start}, "la=1", "lb=2")
}

func TestAPanicOfTheApplicationIsItsError(t *testing.T) {
	r := newRig(t, false)
	r.write("la=1")
	r.schema.Events.Has = func(_, _ []byte) bool { panic("a bug") }
	step, err := Sweep(r, r.schema, 10)
	if !errors.Is(err, cellgate.ErrMachine) || step.Finished || step.Changes() {
		t.Errorf("the sweep gives %+v, %v", step, err)
	}
	if err := (&Batch{Schema: r.schema}).Note([]byte("lb"), []byte("2")); !errors.Is(err, cellgate.ErrMachine) {
		t.Errorf("a write gives %v", err)
	}
}

// FuzzCursor also signs its input, since hardly any other would pass the CRC, and reads from whatever position that gives.
func FuzzCursor(f *testing.F) {
	c := Cursor{First: 3}
	c.Cells[0], c.Cells[7], c.Cells[255] = Position{Stage: Start}, Position{Earlier, 1, 1, 5, 0}, Position{Newer, 2, 1, 1 << 31, 9}
	raw, _ := base64.RawURLEncoding.DecodeString(c.String())
	f.Add(raw[:len(raw)-crc32.Size])
	f.Add([]byte(c.String()))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := newRig(t, len(input)%2 == 0)
		r.write("la=1", "lb=2")
		r.term.MayBegin = true
		r.write("lc=3", "rd=4")
		r.sweep(r, 10)
		signed := binary.BigEndian.AppendUint32(bytes.Clone(input), crc32.ChecksumIEEE(input))
		for _, text := range []string{string(input), base64.RawURLEncoding.EncodeToString(signed)} {
			c, err := ParseCursor(text)
			if err != nil {
				continue
			}
			if again, err := ParseCursor(c.String()); err != nil || *again != *c {
				t.Fatalf("it does not survive being written: %v", err)
			}
			for _, at := range c.Cells {
				r.read(r, at, 2)
			}
		}
		_, _ = ParseCells(string(input))
		_, _ = DecodePage(input)
		if q, err := DecodeQuery(input); err == nil {
			r.read(r, q.After, q.Limit)
		}
	})
}

func TestAChangedCursorIsRefused(t *testing.T) {
	var c Cursor
	c.Cells[9] = Position{Newer, 300, 0, 12345, 0}
	text := c.String()
	for i := range text {
		for _, bad := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, err := ParseCursor(bad); err == nil {
				t.Errorf("%q passes for %q", bad, text)
			}
		}
	}
}

func TestParseCells(t *testing.T) {
	if cells, err := ParseCells("255,3-5,4,0"); err != nil || !slices.Equal(cells, []cell.ID{0, 3, 4, 5, 255}) {
		t.Errorf("got %v, %v", cells, err)
	}
	for _, bad := range []string{"", "256", "5-3", "-1", "1-", "1,,2", "1-2-3", "a", " 1", "+1", "0-256"} {
		if _, err := ParseCells(bad); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}

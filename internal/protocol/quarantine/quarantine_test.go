package quarantine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// byWords takes a body's first word for its operation.
func byWords(body []byte) (operation, subject string) {
	operation, subject, _ = strings.Cut(string(body), " ")
	return operation, subject
}

func verdictOn(nonce int, id cell.ID, body string) Verdict {
	return Verdict{Nonce: uint64(nonce), Call: Describe(Identify(id, Write, 0, []byte(body)), []byte(body), byWords)}
}

func wantRuling(t *testing.T, b *Bars, id cell.ID, body string, want Ruling) {
	t.Helper()
	if got := b.Rule(id, Write, 0, []byte(body), byWords); got != want {
		t.Errorf("%q in cell %d is ruled %d, want %d", body, id, got, want)
	}
}

func TestABugThatManyRequestsMeetClosesOnlyItsOperation(t *testing.T) {
	var l List
	for i := range closeCellAfter {
		wantRuling(t, NewBars(l, nil), 7, "pay new", Run)
		l.Add(verdictOn(i, 7, fmt.Sprint("pay ", i)), 0)
	}
	wantRuling(t, NewBars(l, nil), 7, "pay new", Refuse)
	for i := closeCellAfter; i < closeAllAfter; i++ {
		wantRuling(t, NewBars(l, nil), 200, "pay new", Run)
		l.Add(verdictOn(i, cell.ID(10+i), "pay x"), 0)
	}
	wantRuling(t, NewBars(l, nil), 200, "pay new", Refuse)
	wantRuling(t, NewBars(l, nil), 7, "cancel 0", Run)

	l.Set([]uint64{1}, Dropped)
	wantRuling(t, NewBars(l, nil), 7, "pay new", Run)
	wantRuling(t, NewBars(l, nil), 7, "pay 0", Refuse)
}

func TestUnnamedRequestsCloseNothing(t *testing.T) {
	var l List
	for i := range closeAllAfter {
		l.Add(verdictOn(i, 7, fmt.Sprint(" ", i)), 0)
	}
	wantRuling(t, NewBars(l, nil), 7, " new", Run)
}

func TestAFullListKeepsItsLatestBarsAndCanBeSent(t *testing.T) {
	var l, read List
	for i := range MaxEntries + maxLifted {
		l.Add(verdictOn(i, 7, fmt.Sprint(" ", i)), 0)
		if i%10 == 0 {
			l.Set([]uint64{l.Revision}, Lifted)
		}
	}
	w := codec.WireWriter(nil)
	CodeList(&w, &l)
	r := codec.WireReader(w.Buffer())
	CodeList(&r, &read)
	if err := r.Done(); err != nil || len(read.Entries) != MaxEntries {
		t.Fatalf("read %d entries: %v", len(read.Entries), err)
	}
	wantRuling(t, NewBars(read, nil), 7, " 1", Run)
	wantRuling(t, NewBars(read, nil), 7, fmt.Sprint(" ", MaxEntries+maxLifted-1), Refuse)
}

func TestALateVerdictDoesNotUndoARetry(t *testing.T) {
	var l List
	var k Keeper
	first, twin := verdictOn(1, 7, "pay x"), verdictOn(2, 7, "pay x")
	k.HearStore(0, 9, nil, []Verdict{first, twin})
	k.Tick(time.Hour)
	wantRuling(t, k.Bars(), 7, "pay x", Refuse)

	e, _ := l.Add(first, 0)
	l.Add(twin, 0)
	stale := l
	l.Set([]uint64{e.ID}, Lifted)
	k.HearList(time.Hour, l)
	k.HearStore(time.Hour, 9, nil, []Verdict{first, twin})
	k.HearList(time.Hour, stale)
	if _, news := l.Add(first, 0); news || k.Bars() != nil || len(k.Unlisted()) > 0 {
		t.Errorf("news: %v; unlisted: %v", news, k.Unlisted())
	}
	if _, news := l.Add(verdictOn(3, 7, "pay x"), 0); !news {
		t.Error("a call that has run away again is not barred")
	}
}

func TestTheListOfMembersThatLostTheirLogsIsTakenInTime(t *testing.T) {
	var k Keeper
	k.HearList(0, List{Revision: 9})
	var l List
	l.Add(verdictOn(1, 7, "pay x"), 0)
	k.HearList(listLife, l)
	wantRuling(t, k.Bars(), 7, "pay x", Refuse)
}

func TestMembersThatLostTheirLogsAreToldOfEveryBarAgain(t *testing.T) {
	var k Keeper
	var before, after List
	barred := verdictOn(1, 7, "pay x")
	before.Add(barred, 0)
	lifted, _ := before.Add(verdictOn(2, 7, "pay y"), 0)
	before.Set([]uint64{lifted.ID}, Lifted)
	k.HearList(0, before)
	k.HearList(listLife, after)
	wantRuling(t, k.Bars(), 7, "pay x", Refuse)
	if got := k.Unlisted(); len(got) != 1 || got[0] != barred {
		t.Fatalf("the members are told of %+v", got)
	}
	e, _ := after.Add(barred, 0)
	after.Set([]uint64{e.ID}, Lifted)
	k.HearList(listLife, after)
	wantRuling(t, k.Bars(), 7, "pay x", Run)
}

func TestASuspectOnlyWaits(t *testing.T) {
	var k Keeper
	suspects := []Identity{verdictOn(0, 7, "pay x").Identity}
	k.HearStore(0, 9, suspects, nil)
	k.HearStore(0, 10, nil, nil)
	wantRuling(t, k.Bars(), 7, "pay x", Wait)
	wantRuling(t, k.Bars(), 7, "pay y", Run)
	k.Tick(SuspectLife)
	wantRuling(t, k.Bars(), 7, "pay x", Run)
	k.HearStore(SuspectLife, 9, suspects, nil)
	k.HearStore(SuspectLife, 9, nil, nil)
	wantRuling(t, k.Bars(), 7, "pay x", Run)
}

// A verdict that its receivers refused would contain nothing.
func FuzzAnyCallCanBeSentAndShown(f *testing.F) {
	f.Add([]byte("pay \x1b[2J\n\xff" + strings.Repeat("é", maxTextBytes)))
	f.Fuzz(func(t *testing.T, body []byte) {
		for kind := range kinds {
			v, read := Verdict{Call: Describe(Identify(1, kind, 2, body), body, byWords)}, Verdict{}
			w := codec.WireWriter(nil)
			CodeVerdict(&w, &v)
			r := codec.WireReader(w.Buffer())
			CodeVerdict(&r, &read)
			if r.Done() != nil || read != v || strings.ContainsAny(v.String(), "\n\t\x1b") {
				t.Errorf("%q was read as %q: %v", v.Call, read.Call, r.Done())
			}
		}
	})
}

// BenchmarkNote is all that a call with ten reads and writes pays while nothing is barred.
func BenchmarkNote(b *testing.B) {
	n, body := &Note{Body: make([]byte, 1<<10)}, make([]byte, 100)
	var bars *Bars
	for b.Loop() {
		if bars.Rule(7, Write, 0, body, nil) == Run {
			n.Begin(7, Write, 0, body)
			for range 20 {
				n.Cross()
			}
			n.End()
		}
	}
}

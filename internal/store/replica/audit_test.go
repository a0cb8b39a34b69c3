package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

// wrongRows are the ways in which a row can be wrong. Only the first breaks its checksum.
var wrongRows = []struct {
	kind  string
	key   []byte
	spoil func(c *memdisk.Copy, key []byte)
}{
	{"altered", row(7), func(c *memdisk.Copy, key []byte) { c.Alter(key, []byte("w")) }},
	{"stale", row(7), func(c *memdisk.Copy, key []byte) { c.State().Put(key, []byte("w")) }},
	{"stale in memory", row(7), func(c *memdisk.Copy, key []byte) { c.Misread(key, []byte("w")) }},
	{"missing", row(7), func(c *memdisk.Copy, key []byte) { c.State().Delete(key) }},
	{"missing in memory", row(7), func(c *memdisk.Copy, key []byte) { c.Misread(key, nil) }},
	{"surplus", row(70), func(c *memdisk.Copy, key []byte) { c.State().Put(key, []byte("w")) }},
}

func TestOnlyTheCopyWithAWrongRowStandsDown(t *testing.T) {
	for _, fault := range wrongRows {
		for _, table := range []string{"loaded", "unloaded", "append-only"} {
			for _, place := range []string{"a", "b", "a while d fills"} {
				for _, request := range []string{"write a %s!", "read a %s?", "write a %s:v"} {
					isRead, forged := request[0] == 'r', strings.HasPrefix(fault.kind, "s")
					switch {
					case isRead && place == "b":
					case table == "append-only" && (isRead && forged || len(place) > 1 && (forged || fault.kind == "missing")): // docs/guarantees.md has these.
					default:
						s := seeded(map[bool]kv.Schema{true: appendOnly}[table == "append-only"], false)
						wrong := s.named(place[:1]).copy()
						wrong.Unloaded, wrong.AuditPolls = table == "unloaded", 3
						s.do(t, openOnAB+map[bool]string{true: "; " + fillD}[len(place) > 1])
						fault.spoil(wrong, fault.key)
						out := s.do(t, fmt.Sprintf(request, fault.key)+"; run 1s")
						if strings.Contains(out, ": done") || max(strings.Count(out, "its copy"), 1) != strings.Count(out, place[:1]+" stands down, and keeps") {
							t.Errorf("%q, with a row of a %s table %s at %s:\n%s", request, table, fault.kind, place, out)
						}
					}
				}
			}
		}
	}
}

func TestNoScanTakesARowThatTheHomeHasLostForAbsent(t *testing.T) {
	for _, read := range []string{"a00006~3", "a00007~1", "a00006~0"} {
		for _, schema := range []kv.Schema{hot, appendOnly} {
			s := seeded(schema, false)
			s.do(t, openOnAB)
			s.named("a").copy().State().Delete(row(7))
			if out := s.do(t, "read a "+read+"; run 1s"); strings.Contains(out, ": done") || !strings.Contains(out, "a stands down") {
				t.Errorf("%s with %+v:\n%s", read, schema, out)
			}
		}
	}
}

// A scan reads no row from memory. A forged row of history is left out too: docs/guarantees.md has that.
func TestAPageWithAWrongRowIsNotAnsweredHoweverOftenItIsRead(t *testing.T) {
	for _, fault := range wrongRows {
		for table, schema := range map[string]kv.Schema{"hot": hot, "append-only": appendOnly, "numbered": numbered} {
			if fault.kind != "altered" && (table != "hot" || fault.kind != "stale" && fault.kind != "missing") {
				continue
			}
			for _, page := range []string{"a00007+3", "a00006+3", "a00005+3", "a00006~3"} {
				s := seeded(schema, false)
				s.do(t, openOnAB+"; read a "+page+"; run 25ms")
				fault.spoil(s.named("a").copy(), fault.key)
				if out := s.do(t, strings.Repeat("read a "+page+"; run 2ms; ", 30)+"run 1s"); strings.Contains(out, ": done") || !strings.Contains(out, "a stands down") {
					t.Errorf("%s, with a row of a %s table %s:\n%.300s", page, table, fault.kind, out)
				}
			}
		}
	}
}

func TestALongRowThatIsReplacedUnreadIsChecked(t *testing.T) {
	s, long := seeded(hot, false), strings.Repeat("v", 100)
	if out := s.do(t, "unload a; "+openOnAB+strings.Repeat("; write a m:"+long+"; run 200ms", 2)); strings.Count(out, ": done") != 2 {
		t.Fatal(out)
	}
	s.named("a").copy().State().Put([]byte("m"), []byte(long+"w"))
	if out := s.do(t, "write a m:new; run 1s"); strings.Contains(out, ": done") || !strings.Contains(out, "a stands down") {
		t.Error(out)
	}
}

func TestAGapThatTheMachineNoticesLeadsToAnAudit(t *testing.T) {
	for key, want := range map[string]bool{"a00007": true, "a00070": false} {
		s := seeded(numbered, false)
		s.do(t, openOnAB)
		s.named("a").copy().State().Delete([]byte(key))
		if out := s.do(t, "read a "+key+"!; run 1s; read a"); strings.Contains(out, "a stands down") != want || strings.Contains(out, "done") == want {
			t.Errorf("without %s:\n%s", key, out)
		}
	}
}

func TestAnAppendOnlyRowIsNeverChanged(t *testing.T) {
	for _, test := range []struct {
		schema kv.Schema
		steps  string
	}{
		{appendOnly, "write a a00007:w"}, {appendOnly, "write a a00007:"}, {numbered, "write a a00007:"}, {numbered, "write a a1:v; write a a1:w"},
	} {
		s := seeded(test.schema, false)
		change := test.steps[strings.LastIndex(test.steps, "write"):]
		out := s.do(t, openOnAB+"; "+test.steps+"; run 1s")
		if strings.Contains(out, change+": done") || !strings.Contains(out, change+": unavailable") || !strings.Contains(out, "append-only") || s.named("b").copy().Spoilt() {
			t.Errorf("%+v:\n%s", test, out)
		}
	}
}

func TestADisputeIsSettledThoughTheEpochChanges(t *testing.T) {
	s := seeded(appendOnly, false)
	s.do(t, openOnAB)
	s.named("a").copy().AuditPolls, s.named("b").copy().AuditPolls = 10, 1<<30
	s.named("b").copy().State().Delete(row(7))
	if out := s.do(t, "write a a00007!; run 100ms; serve spare=d; tell a b; run 2s"); !strings.HasPrefix(out, "b stands down") {
		t.Errorf("got %q", out)
	}
}

// The standby that showed the key to be missing is then lost, and its successor can check nothing.
func TestASuspectServesNobodyUntilItsAuditEnds(t *testing.T) {
	for _, meanwhile := range []string{"", "crash a; "} {
		s := seeded(appendOnly, false)
		s.do(t, openOnAB+"; write a y; run 300ms")
		s.named("a").copy().State().Delete(row(7))
		s.named("a").copy().AuditPolls = 100
		out := s.do(t, "trim a; write a a00007!; run 100ms; cut b c; "+meanwhile+"isolate base=3; plan a a d; tell a d; run 600ms; write a a00007! epoch=9; "+
			"open; tell a d; run 100ms; write a a00007!; read a a00007?; run 10s")
		if strings.Contains(out, ": done") || !strings.Contains(out, "a stands down") {
			t.Errorf("with %q:\n%s", meanwhile, out)
		}
	}
}

// The home sends an early write before it has heard that its spare, c, cannot check. It expects that of d, which has no copy.
func TestAStandbyThatCannotCheckWaitsForTheHomesOwnCheck(t *testing.T) {
	for _, next := range []string{"c", "d"} {
		for key, want := range map[string]string{"a00007": "a stands down", "a00008": "epoch=9: done v"} {
			s := seeded(appendOnly, false)
			s.do(t, openOnAB+"; write a y; run 300ms; trim a; cut b; run 100ms; wipe c")
			s.named("a").copy().Misread(row(7), nil)
			out := s.do(t, fmt.Sprintf("isolate base=3; plan a a %s; tell a %[1]s; run 5ms; write a %s! epoch=9; run 600ms; open; tell a %[1]s; run 100ms", next, key))
			if taken := s.named(next).copy().Span.Last().Position > 4; !strings.Contains(out, want) || taken != strings.Contains(out, "done") {
				t.Errorf("with %s, the log of %s is %v:\n%s", key, next, s.named(next).copy().Span, out)
			}
		}
	}
}

func TestAStandbyWithNoCopyTakesAnEarlyWriteBeforeItsHomeHasHeardFromIt(t *testing.T) {
	s := seeded(appendOnly, false)
	s.do(t, openOnAB+"; write a y; run 300ms; trim a; cut b c; run 100ms; starve d")
	out := s.do(t, "isolate base=3; plan a a d; tell a d; run 5ms; write a a00008! epoch=9; run 300ms")
	if span := s.named("d").copy().Span; span.Last().Position != 5 {
		t.Errorf("the standby's log is %v:\n%s", span, out)
	}
}

// Such a table is audited for the first write, and a compaction then spoils it.
func TestNoWriteRestsOnAWrongRowOfATableThatIsTooLargeToLoad(t *testing.T) {
	for name, value := range map[string][]byte{"lost": nil, "stale": []byte("w"), "right": []byte("v")} {
		s := seeded(hot, false)
		home := s.named("a").copy()
		home.Unloaded, home.AuditPolls = true, 3
		if out := s.do(t, openOnAB+"; "+fillD+"; write a a00008!; run 1s"); !strings.HasSuffix(out, "a00008!: done v\n") {
			t.Fatal(out)
		}
		home.Miscompact(row(7), value)
		out := s.do(t, "write a a00007!; run 1s")
		if right := name == "right"; strings.Contains(out, ": done") != right || strings.Contains(out, "a stands down") == right {
			t.Errorf("with a row that is %s:\n%s", name, out)
		}
	}
}

// This is all that docs/guarantees.md allows a forger. With a standby that can check, TestOnlyTheCopyWithAWrongRowStandsDown has the writes.
func TestAForgedRowOfHistoryCountsOnlyUntilAnAudit(t *testing.T) {
	for _, test := range []struct {
		key, value, before, request, answer string
	}{
		{"a00070", "w", "", "read a a00070?", ": done w\n"},
		{"a00070", "w", fillD, "write a a00070!", ": done w\n"},
		{"a00007", "", fillD, "read a a00007?", ": done\n"},
		{"a00007", "", fillD, "write a a00007!", ": done\n"},
	} {
		s := seeded(appendOnly, false)
		s.do(t, strings.TrimSuffix(openOnAB+"; "+test.before, "; "))
		home := s.named("a")
		home.copy().Miscompact([]byte(test.key), []byte(test.value))
		if out := s.do(t, test.request+"; run 1s"); out != test.request+test.answer {
			t.Errorf("%+v: got %q, so the guarantees are out of date", test, out)
		}
		home.group.Discard(s.now, theCell, home.copy().Scrub())
		if out := s.do(t, test.request+"; run 1s"); strings.Contains(out, ": done") || !home.report.Unsound {
			t.Errorf("%+v, after the audit:\n%s", test, out)
		}
	}
}

// The home's own check cannot see this row's loss, but its disk has kept the entry from committing.
func TestAWriteInDoubtThatOnlyTheHomeHasCheckedIsNotCommitted(t *testing.T) {
	s := seeded(appendOnly, false)
	s.do(t, openOnAB+"; "+fillD)
	s.named("a").copy().State().Delete(row(7))
	s.do(t, "stall a; write a a00007:w; run 100ms; isolate; tell a; unstall a; cut d; heal c; run 10ms; plan a a c; tell a c; run 600ms; open; tell a c; run 500ms")
	if c := s.named("c").copy(); c.State().Mark.Epoch != 11 || c.Spoilt() {
		t.Errorf("at %v the next standby has %q", c.State().Mark, c.State().Memory["a00007"])
	}
}

func TestASnapshotThatFailsItsAuditHasItsSourceAudited(t *testing.T) {
	for fetcher, steps := range map[string]string{"d": fillD, "c": "write a y; run 300ms; trim a; run 100ms; wipe c; run 500ms"} {
		s := seeded(appendOnly, false)
		s.do(t, openOnAB+"; "+steps)
		s.named("a").copy().State().Delete(row(7))
		if out := s.do(t, "fetch "+fetcher+"; run 1s"); !strings.HasPrefix(out, "a stands down") || s.named(fetcher).report.Complete {
			t.Errorf("fetched by %s:\n%s", fetcher, out)
		}
	}
}

func TestAnEntryThatIsAlteredIsNotTaken(t *testing.T) {
	for where, want := range map[string]string{"on its way": "write a y: done xy\n", "in the home's memory": "write a y: unknown\na stands down"} {
		s := seeded(hot, false)
		s.do(t, openOnAB+"; write a y; run 2ms")
		for i, f := range s.flying {
			if m, ok := f.m.(*msg.Append); ok && len(m.Entries) > 0 {
				sent := *m
				if where == "on its way" {
					sent.Entries = append(m.Entries[:0:0], m.Entries...)
					sent.Entries[0].Changes = append([]byte(nil), m.Entries[0].Changes...)
				}
				sent.Entries[0].Changes[3] ^= 1
				s.flying[i].m = &sent
			}
		}
		if out := s.do(t, "run 1s"); !strings.HasPrefix(out, want) || s.named("b").copy().Spoilt() {
			t.Errorf("%s:\n%s", where, out)
		}
	}
}

func TestAnEntryThatIsAlteredOnlyInMemoryIsHandedOverFromDisk(t *testing.T) {
	s := seeded(hot, false)
	s.do(t, openOnAB+"; cut c; stall a; write a y; run 2ms")
	var sent []cell.Entry
	for _, f := range s.flying {
		if m, ok := f.m.(*msg.Append); ok {
			sent = append(sent, m.Entries...)
		}
	}
	s.do(t, "run 50ms; cut a; heal c")
	sent[0].Changes[3] ^= 1
	if out := s.do(t, "isolate base=2; plan b c b; tell b c; run 600ms; open; tell b c; run 20ms; read c; run 50ms"); !strings.Contains(out, "read c: done xy\n") {
		t.Error(out)
	}
}

// migrated has digests that each copy has worked out from its own rows, or only the one that is wrong.
func migrated(all bool, wrong string) *script {
	s := seeded(hot, all)
	if wrong != "" {
		rows := s.named(wrong).copy().State().Memory
		rows.Put(row(7), []byte("w"))
		s.named(wrong).seed(rows, true)
	}
	return s
}

const useOnce = openOnAB + "; read a; write a y; run 2s"

func TestEqualProvisionalDigestsAreConfirmed(t *testing.T) {
	s := migrated(true, "")
	before := s.named("b").report
	out := s.do(t, useOnce)
	if !before.Unconfirmed || out != "read a: done x\nwrite a y: done xy\n" {
		t.Errorf("%+v:\n%s", before, out)
	}
	for _, store := range s.stores {
		if store.report.Unconfirmed {
			t.Errorf("%s is still unconfirmed", store.name)
		}
	}
}

func TestAPairWhoseProvisionalDigestsDifferWaitsForAnOperator(t *testing.T) {
	for wrong, right := range map[string]string{"a": "b", "b": "a"} {
		s := migrated(true, wrong)
		out := s.do(t, useOnce+"; crash a b; isolate; plan a a b; tell a b; run 600ms; open; tell a b; read a; write a y; run 5s")
		a, b := s.named("a").report, s.named("b").report
		if strings.Contains(out, "done") || strings.Contains(out, "its copy") || !a.Home.Disputed || !a.Unconfirmed || !b.Unconfirmed {
			t.Fatalf("with %s wrong, %+v and %+v:\n%s", wrong, a, b, out)
		}
		choice := strings.NewReplacer("W", wrong, "R", right).Replace("wipe W; isolate base=2; plan R R W; tell a b; run 600ms; open; tell a b; run 300ms; fetch W; run 500ms; read R a00007?; run 50ms")
		if out := s.do(t, choice); !strings.HasSuffix(out, ": done v\n") {
			t.Errorf("once %s is emptied:\n%s", wrong, out)
		}
	}
}

// A clone would agree with the home, and so mislead the operator who must choose.
func TestASpareIsRefilledOnlyFromAHomeWhoseDigestsAreConfirmed(t *testing.T) {
	for _, wrong := range []string{"", "a"} {
		for _, fault := range []string{"wipe c", "falsify c"} {
			s := migrated(true, wrong)
			s.do(t, fault)
			c := s.named("c")
			if err := c.copy().Scrub(); err != nil {
				c.group.Discard(s.now, theCell, err)
			}
			s.do(t, "run 400ms; isolate; plan a a b; tell a b; run 50ms; open spare=c; tell a b c; run 2s")
			if asked := c.source != 0; asked != (wrong == "") {
				t.Errorf("with %q wrong, and after %q, the spare has asked for a snapshot: %t", wrong, fault, asked)
			}
		}
	}
}

func TestDigestsFromTheLogOverruleProvisionalOnes(t *testing.T) {
	for _, test := range []struct {
		all   bool
		wrong string
	}{{false, "a"}, {false, "b"}, {false, "c"}, {true, "c"}} {
		out := migrated(test.all, test.wrong).do(t, openOnAB+"; read a a00007?; write a y; run 2s")
		if strings.Contains(out, "done w") || strings.Count(out, "its copy") != 1 || !strings.Contains(out, "\n"+test.wrong+" ") && !strings.HasPrefix(out, test.wrong+" ") {
			t.Errorf("%+v:\n%s", test, out)
		}
	}
}

// The accepted copy has yet to apply an entry whose digest its rows do not lead to.
func TestACellWhoseCopiesAreAllWrongKeepsThemUntilOneIsAccepted(t *testing.T) {
	s := seeded(hot, false)
	s.do(t, openOnAB)
	for _, store := range s.stores[:3] {
		store.copy().State().Delete(row(7))
		store.copy().Flush()
	}
	if out := s.do(t, "unload b; write a y; run 300ms"); out != "write a y: done xy\n" {
		t.Fatal(out)
	}
	s.named("b").copy().Unloaded = false
	s.do(t, "crash a b c")
	out := s.do(t, "isolate base=3; plan a a b; tell a b; run 600ms; isolate; plan a b c; tell a b c; run 600ms; isolate; plan b c a; tell a b c; run 600ms")
	for _, store := range s.stores[:3] {
		if !store.report.Unsound || len(store.copy().State().Memory) != 20 {
			t.Fatalf("%s reports %+v:\n%s", store.name, store.report, out)
		}
	}
	c := s.named("c")
	c.boot(c.disk.Image())
	_ = c.copy().Install(memdisk.NewState(c.copy().State().Memory, c.copy().State().Mark, true))
	out = s.do(t, "crash c; isolate; plan c c a; tell a b c; run 600ms; open; tell a c; run 300ms; fetch a; run 500ms; write c z; run 300ms")
	if out != "write c z: done xyz\n" || s.named("a").copy().Spoilt() {
		t.Error(out)
	}
}

package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

func row(i int) []byte { return fmt.Appendf(nil, "a%05d", i) }

// The three ways in which table a may be declared.
var hot, appendOnly, numbered = kv.Schema{}, kv.Schema{AppendOnly: "a"}, kv.Schema{Numbered: "a"}

// seeded has the same 20 rows in table a, and k, at stores a, b and c. No cell is open yet.
func seeded(schema kv.Schema, provisional bool) *script {
	rows := kv.Memory{"k": []byte("x")}
	for i := range 20 {
		rows.Put(row(i), []byte("v"))
	}
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	for _, store := range s.stores {
		store.disk.Schema = schema
		store.boot(store.disk)
		if store.name != "d" {
			store.seed(rows, provisional)
		}
	}
	return s
}

func (s *store) seed(rows kv.Memory, provisional bool) {
	_ = s.copy().Install(memdisk.NewState(rows, cell.Seeded, provisional)) // It passes its audit.
	s.boot(s.disk)
}

func (s *store) copy() *memdisk.Copy { return s.disk.Copy(theCell) }

// do plays steps that have semicolons between them.
func (s *script) do(t *testing.T, steps string) string {
	return s.play(t, strings.ReplaceAll(steps, "; ", "\n"))
}

const (
	openOnAB = "run 400ms; isolate; plan a a b base=1; tell a b; run 50ms; open; serve spare=c; tell a b c d; run 100ms"
	// fillD replaces the standby with a store that has no state.
	fillD = "write a y; run 300ms; trim a; cut b c; run 100ms; isolate base=3; plan a a d; tell a d; run 600ms; open; tell a d; run 100ms"
)

func TestWhichReadsWaitForTheStandby(t *testing.T) {
	const found, absent, scan, page = "a00003?", "a99999?", "a00003~2", "a00003+2"
	for _, test := range []struct {
		schema       kv.Schema
		unloaded     bool
		atOnce, wait []string
	}{
		{hot, false, []string{"k?", found, absent}, []string{scan, page}},
		{hot, true, nil, []string{"k?", found, absent, scan, page}},
		{appendOnly, true, []string{found, page}, []string{absent, scan}},
		{numbered, true, []string{found, absent, scan, page}, nil},
	} {
		s := seeded(test.schema, false)
		s.named("a").copy().Unloaded = test.unloaded
		s.named("a").copy().AuditPolls = 1 << 30 // No read may need one.
		s.do(t, openOnAB)
		for i, read := range append(test.atOnce, test.wait...) {
			atOnce, later := s.do(t, "read a "+read), s.do(t, "run 25ms")
			if strings.Contains(atOnce, ": done") != (i < len(test.atOnce)) || !strings.Contains(atOnce+later, ": done") {
				t.Errorf("with %+v, %s gets %q at once, and %q a round trip later", test, read, atOnce, later)
			}
		}
	}
}

func TestProvenReadsAddNothingToTheLog(t *testing.T) {
	s := seeded(numbered, false)
	s.do(t, openOnAB)
	const writes = 100
	out := s.do(t, strings.Repeat("write a y; read a; read a a00000+9; run 7ms; ", writes)+"run 10s")
	if last := s.named("a").report.Last.Position; last != writes+2 || strings.Count(out, ": done") != 3*writes {
		t.Errorf("the log ends at %d, and %d requests are done", last, strings.Count(out, ": done"))
	}
}

func TestAReadThatAwaitsTheStandbyIsRefusedAtASeal(t *testing.T) {
	if out := seeded(hot, false).do(t, "unload a; "+openOnAB+"; cut b; read a; run 50ms; isolate; tell a; run 5ms"); out != "read a: unavailable\n" {
		t.Errorf("got %q", out)
	}
}

func TestAReadThatAwaitsTheStandbyShowsNoWriteThatIsLost(t *testing.T) {
	out := seeded(hot, false).do(t, "unload a; "+openOnAB+"; stall b; write a y; read a; run 200ms; isolate; tell a; run 5ms")
	if out != "write a y: unknown\nread a: unavailable\n" {
		t.Errorf("got %q", out)
	}
}

func TestAStandbyThatMissesANumberedRowAuditsItself(t *testing.T) {
	s := seeded(numbered, false)
	s.standbyReads = true
	s.do(t, openOnAB+"; run 300ms")
	s.named("b").copy().State().Delete(row(7))
	if out := s.do(t, "read b a00007! as=standby; run 1s"); strings.Contains(out, ": done") || !strings.Contains(out, "b stands down") {
		t.Errorf("got:\n%s", out)
	}
}

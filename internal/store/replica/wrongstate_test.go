package replica_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// afterFalsifying has store a, the home, take one write and then go wrong under a good checksum. It plays the steps of a trace,
// with and without the hot state in memory, and fails if an answer or another copy shows the wrong value, or the standby stands down.
func afterFalsifying(t *testing.T, steps string) {
	t.Helper()
	for _, first := range []string{"", "unload a b c d; "} {
		for _, auditPolls := range []int{0, 1000} {
			s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
			s.named("a").copy().AuditPolls = auditPolls
			s.do(t, first+"isolate; plan a a b; tell a b; run 50ms; open; serve spare=c; tell a b c d; run 200ms; write a x; run 300ms; falsify a")
			out := s.do(t, steps)
			if strings.Contains(out, "done A") || strings.Contains(out, `state "A`) || strings.Contains(out, "b discards") || strings.Contains(out, "b stands down") {
				t.Fatalf("after %q, the wrong state has won:\n%s", first, out)
			}
			if !strings.Contains(out, ": ") {
				t.Fatal("the steps show nothing")
			}
		}
	}
}

func TestAWriteInDoubtAtASealIsNotCommittedUnchecked(t *testing.T) {
	const inDoubt = "cut b; write a y; run 100ms; isolate base=2; "
	afterFalsifying(t, inDoubt+"plan a a c; tell a c; run 500ms; open; tell a c; run 500ms; report c")
	afterFalsifying(t, inDoubt+"plan a c d; tell a c d; run 500ms; open; tell c d; run 500ms; read c; run 200ms")
}

const clonedSpare = "trim a; run 100ms; wipe c; run 500ms; fetch c; run 500ms; "

func TestASpareCopiedFromTheHomeDoesNotHelpItWin(t *testing.T) {
	afterFalsifying(t, clonedSpare+"write a y; run 2s; report b")
}

const dispute = "cut c; write a y; run 500ms; "

func TestARestartDoesNotEndADispute(t *testing.T) {
	afterFalsifying(t, dispute+"crash b; isolate base=2; plan a a b; tell a b; run 600ms; open spare=c; tell a b; run 200ms; read a; run 2s")
}

func TestADisputeOutlastsARestartOfBoth(t *testing.T) {
	afterFalsifying(t, dispute+"crash a b; isolate base=2; plan a a b; tell a b; run 600ms; open spare=c; tell a b; run 200ms; read a; run 2s")
}

func TestARestartedCloneDoesNotHelpTheHomeWin(t *testing.T) {
	afterFalsifying(t, clonedSpare+"crash c; run 500ms; write a y; run 2s; report b")
}

// The refused entry is in the spare's log too, which is the latest once the home has stood down.
func TestARefusedEntryIsNotCommittedFromTheSparesLog(t *testing.T) {
	afterFalsifying(t, "write a y; run 500ms; crash b c; isolate base=2; plan c c b; tell b c; run 600ms; open; tell b c; run 500ms; report b c")
}

// A planned move copies the home's state, and may leave the original as the spare.
func TestAHomeThatWasCopiedFromAWrongOneDoesNotWin(t *testing.T) {
	afterFalsifying(t, cloneLeads+"open spare=a; tell a b c; run 500ms; write c y; run 2s; report b")
}

// cloneLeads has c copy the home's state, and be the next home. The standby is away meanwhile.
const cloneLeads = "cut b; " + clonedSpare + "heal b; isolate base=2; plan a c b; tell a b c; run 600ms; "

func TestACopyOfACopyDoesNotHelpTheOriginalWin(t *testing.T) {
	const second = "cut b; open spare=d; tell a b c d; run 500ms; fetch d; run 500ms; heal b; "
	const back = "isolate base=2; plan c a b; tell a b c d; run 600ms; open spare=d; tell a b c d; run 500ms; "
	afterFalsifying(t, cloneLeads+second+back+"write a y; run 2s; report b")
}

// The home's state was sound when the spare copied it, and the standby's is a later copy of the same.
func TestAWrongHomeStandsDownAmongItsClones(t *testing.T) {
	const laterStandby = "write a y; run 300ms; isolate base=3; plan a a d; tell a b c d; run 600ms; open spare=c; tell a b c d; run 300ms; fetch d; run 500ms; "
	out := idleCell(t).play(t, strings.ReplaceAll(clonedSpare+laterStandby+"falsify a; write a z; run 1s", "; ", "\n"))
	if !strings.Contains(out, "a stands down") {
		t.Fatalf("the home did not stand down:\n%s", out)
	}
}

// The standby never saw the entry, so nobody has heard of a dispute.
func TestAWriteInDoubtWhenBothRestartIsNotCommittedUnchecked(t *testing.T) {
	afterFalsifying(t, "cut b; write a y; run 100ms; crash a b; heal b; isolate base=2; plan a a b; tell a b; run 600ms; open spare=c; tell a b; run 500ms; report b")
}

// No copy has heard of a refusal in any of these, and the log source has restarted.
func TestNoLogHoldsAWriteThatTheStandbyHasNotChecked(t *testing.T) {
	const inDoubt, samePair = "cut b; write a y; run 300ms; ", "plan a a b; tell a b; run 600ms; open spare=c; tell a b; run 500ms; report b"
	for name, steps := range map[string]string{
		"the home's, once sealed":      inDoubt + "isolate base=2; tell a; run 10ms; crash a b; heal b; " + samePair,
		"the home's, in a later epoch": inDoubt + "serve spare=d; tell a; run 10ms; crash a b; heal b; isolate base=2; " + samePair,
		"the spare's":                  inDoubt + "crash a b; heal b; isolate base=2; plan c c b; tell b c; run 600ms; open; tell b c; run 500ms; report b c",
		"a next home's":                "cut b; isolate base=2; plan a a b; tell a; run 500ms; write a y epoch=9; run 100ms; crash a b; heal b; isolate; " + samePair,
	} {
		t.Run(name, func(t *testing.T) { afterFalsifying(t, steps) })
	}
}

func TestAWrongStateIsNotRead(t *testing.T) {
	afterFalsifying(t, "run 1m; read a; run 200ms")
}

// A state that has just come from the disk, or from another store, is not read before it has been checked.
func TestAWrongStateIsNotReadAfterALoad(t *testing.T) {
	const reads = "read S; run 10ms; read S; run 10ms; write S y; read S; run 10ms; read S; run 1s"
	afterFalsifying(t, "trim a; crash a; isolate base=2; plan b a b; tell a b; run 600ms; open spare=c; tell a b c; "+strings.ReplaceAll(reads, "S", "a"))
	afterFalsifying(t, cloneLeads+"open; tell b c; "+strings.ReplaceAll(reads, "S", "c"))
}

func TestAStateThatGoesWrongInServiceIsNotRead(t *testing.T) {
	afterFalsifying(t, "read a; run 200ms")
}

// writeBesideNewStandby loses the standby, and puts a store in its place.
func writeBesideNewStandby(t *testing.T, standby, meanwhile string) {
	const replace = "cut b; trim a; run 100ms; isolate base=2; plan a a S; tell a c d; run 600ms; open; tell a c d; run 100ms; "
	afterFalsifying(t, strings.ReplaceAll(replace+meanwhile+"write a y; run 1s; report S", "S", standby))
}

func TestANewStandbyWithItsOwnStateRefusesAWrongWrite(t *testing.T) {
	writeBesideNewStandby(t, "c", "")
}

func TestANewStandbyWithNoStateOfItsOwnRefusesAWrongWrite(t *testing.T) {
	for name, meanwhile := range map[string]string{"filling": "", "copied from the home": "fetch d; run 500ms; "} {
		t.Run(name, func(t *testing.T) {
			writeBesideNewStandby(t, "d", meanwhile)
		})
	}
}

// A standby that is filling takes an entry unchecked. If the home's disk has kept it from committing, the next standby can still check it.
func TestAWriteInDoubtThatAFillingStandbyTookIsNotCommittedUnchecked(t *testing.T) {
	afterFalsifying(t, "cut b c; trim a; run 100ms; isolate base=2; plan a a d; tell a d; run 600ms; open; tell a d; run 100ms; "+
		"stall a; write a y; run 100ms; isolate base=2; tell a; unstall a; cut d; heal c; run 10ms; plan a a c; tell a c; run 600ms; open; tell a c; run 500ms; report c")
}

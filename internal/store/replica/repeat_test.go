package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// repeater drives a home whose machine answers each command with the number of times that any has been run.
type repeater struct {
	*testing.T
	script *script
	home   *scripted
	lastID uint64
}

func newRepeater(t *testing.T) *repeater {
	runs := 0
	s, a, _ := newScripted(t, func(tx kv.Tx, _ string) []byte {
		runs++
		tx.Put([]byte("k"), []byte{byte(runs)})
		return fmt.Append(nil, "run ", runs)
	})
	return &repeater{T: t, script: s, home: a}
}

func (r *repeater) write(command string, mayShare bool) {
	r.lastID++
	r.home.group.Step(r.script.now, msg.To(cell.FirstGuest), &msg.Request{
		ID: r.lastID, Cell: theCell, Epoch: r.script.record.Epoch, Write: true, MayShare: mayShare, Timeout: time.Second, Body: []byte(command),
	})
}

// expect plays some steps, and compares the replies since it was last called.
func (r *repeater) expect(steps, want string) {
	r.Helper()
	r.script.play(r.T, steps)
	var got []string
	for _, m := range r.home.replies {
		text := map[msg.Status]string{msg.Done: string(m.Body), msg.Unknown: "unknown", msg.Unavailable: "unavailable"}[m.Status]
		if m.Shared {
			text += " shared"
		}
		got = append(got, fmt.Sprint(m.ID, ": ", text))
	}
	if r.home.replies = nil; strings.Join(got, ", ") != want {
		r.Errorf("after %q the replies are %q, want %q", steps, got, want)
	}
}

func TestARepeatOfACommittedWriteWaitsForNoDisk(t *testing.T) {
	r := newRepeater(t)
	r.write("x", true)
	r.expect("run 100ms\nstall a b", "1: run 1")
	r.write("y", true)
	r.write("x", true)
	r.write("x", false)
	r.expect("run 10ms", "3: run 1 shared")
	r.expect("unstall a b\nrun 100ms", "2: run 2, 4: run 3")
}

func TestARepeatOfAWriteUnderWayIsAnsweredWithIt(t *testing.T) {
	r := newRepeater(t)
	r.expect("stall b", "")
	r.write("x", true)
	r.write("y", true)
	r.write("x", true)
	r.expect("run 200ms", "")
	r.expect("unstall b\nrun 100ms", "1: run 1, 3: run 1 shared, 2: run 2")
}

func TestARepeatIsInDoubtIfItsWriteIs(t *testing.T) {
	r := newRepeater(t)
	r.expect("stall b", "")
	r.write("x", true)
	r.write("x", true)
	r.expect("run 50ms\nisolate\ntell a\nrun 50ms", "1: unknown, 2: unknown")
}

func TestAHomeThatMayHaveBeenReplacedAnswersNoRepeat(t *testing.T) {
	r := newRepeater(t)
	r.write("x", true)
	r.expect("run 100ms\ncut b\nrun 500ms", "1: run 1")
	r.write("x", true)
	r.expect("run 2s", "2: unavailable")
}

func TestResultsForRepeatsAreKeptBrieflyAndOnlyOnRequest(t *testing.T) {
	r := newRepeater(t)
	r.write("x", false)
	r.write("x", true)
	r.expect("run 11s", "1: run 1, 2: run 2")
	r.write("x", true)
	for _, filler := range "abcd" {
		r.write(strings.Repeat(string(filler), 160<<10), true)
	}
	r.write("x", true)
	r.expect("run 200ms", "3: run 3, 4: run 4, 5: run 5, 6: run 6, 7: run 7, 8: run 8")
}

// The machine acts as the wallet does after a restore: a repeat changes nothing until a rejection puts its transfer in doubt.
func TestARepeatResendsATransferThatHasJustFallenIntoDoubt(t *testing.T) {
	inDoubt := false
	s, home, _ := newScripted(t, func(tx kv.Tx, command string) []byte {
		if !inDoubt {
			return []byte("pending")
		}
		tx.Put([]byte("k"), []byte(command))
		return []byte(command)
	})
	acknowledge := func(rejected bool) {
		inDoubt, home.repeatsMustRun = rejected, rejected
		home.group.Step(s.now, msg.To(home.self.Store), &msg.OutboxAck{Cell: theCell, From: otherCell, Body: []byte("ack")})
	}
	r := &repeater{T: t, script: s, home: home}
	r.write("sent", true)
	acknowledge(false)
	r.expect("run 100ms", "1: pending")
	r.write("sent", true)
	r.expect("run 100ms", "2: pending shared")
	acknowledge(true)
	r.expect("run 3s", "")
	r.write("sent", true)
	r.write("sent", true)
	r.expect("run 100ms", "3: sent, 4: sent shared")
}

func (p *scripted) RepeatsMustRun() bool { return p.repeatsMustRun }

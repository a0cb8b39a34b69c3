package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func (a *alarms) await(name string) { a.send(msg.Request{Await: true, Body: []byte(name)}) }

// answers plays some steps, and describes the replies since it was last called. A write's is left out.
func (a *alarms) answers(steps string) string {
	a.play(steps)
	var got []string
	for _, m := range a.replies {
		got = append(got, map[msg.Status]string{
			msg.Done: string(m.Body), msg.Awaiting: "awaiting", msg.Stale: "stale", msg.Unavailable: "unavailable", msg.Overloaded: "overloaded",
		}[m.Status])
	}
	a.replies = nil
	return strings.Join(strings.Fields(strings.Join(got, " ")), " ")
}

func (a *alarms) expect(steps, want string) {
	a.Helper()
	if got := a.answers(steps); got != want {
		a.Errorf("after %q the replies are %q, want %q", steps, got, want)
	}
}

func TestAnAwaitedReadRunsAgainOnlyWhenItsKeyChanges(t *testing.T) {
	a := newAlarms(t)
	a.await("x")
	a.write("other 1ms")
	a.write("x 2s")
	if a.expect("run 1900ms", "awaiting"); a.queries != 1 {
		t.Errorf("the read has run %d times", a.queries)
	}
	a.expect("stall b\nrun 500ms", "")
	a.expect("unstall b\nrun 200ms", "!")
	a.await("x")
	a.expect("run 100ms", "!")
}

func TestAnAwaitedReadEndsWithItsTimeItsEpochOrItsHome(t *testing.T) {
	a := newAlarms(t)
	a.await("x")
	a.write("x 4s")
	a.expect("run 5s", "awaiting")

	a.await("y")
	a.write("y 1s")
	a.expect("run 100ms\nserve\ntell a b\nrun 2s", "awaiting stale")
	if left := a.home().group.Leftovers(); left != "" {
		t.Error(left)
	}

	a.await("z")
	a.expect("run 100ms\nisolate\ntell a", "awaiting unavailable")
}

func TestAHomeKeepsOnlySoManyAwaitedReads(t *testing.T) {
	a := newAlarms(t)
	for i := range 3 {
		a.await(fmt.Sprint(i, strings.Repeat("x", 1e6)))
	}
	a.expect("run 100ms", "awaiting awaiting overloaded")
}

func TestAnAwaitedReadIsAnsweredAsSoonAsItsKeyIsApplied(t *testing.T) {
	for offset := range 5 { // A pulse comes at most one of these times.
		a := newAlarms(t)
		a.await("due x")
		a.expect(fmt.Sprintf("run %dms", 100+10*offset), "awaiting")
		a.write("x 1h")
		for a.state()["due x"] == nil {
			a.play("run 1ms")
		}
		if got := a.answers("run 1ms"); !strings.HasPrefix(got, "1h") {
			t.Errorf("with the offset %d, the replies are %q", offset, got)
		}
	}
}

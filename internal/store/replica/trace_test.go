package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// TestTraces plays the controller and the gateways by hand. A directive is
// `do`, with one step on each line:
//
//	isolate | open | serve [spare=S]     the next record (open passes promoted)
//	plan SOURCE HOME STANDBY [base=N] [holder=S] [forced]
//	tell STORE...                        hand the newest record to stores
//	write STORE TEXT [epoch=N] | read STORE [TEXT] [epoch=N] [as=standby]
//	run DURATION | report STORE...
//	cut | heal | stall | unstall | crash | wipe | damage | recover | falsify | unload | trickle | trim | fetch STORE
//	starve STORE                         delay all that it sends by half a second
//	detain | release STORE               hold back what it has in flight, and deliver that
//
// In files that are named for standby-reads, the machine allows those.
// Regenerate with -rewrite, and read the diff.
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
		if strings.Contains(path, "standby-reads") {
			s.allowStandbyReads()
		}
		// Each trace starts in epoch 5, serving on a and b with c as spare.
		s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve spare=c\ntell a b c d\nrun 200ms")
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string { return s.play(t, d.Input) })
	})
}

type script struct {
	*rig
	record cell.Record
}

// step is one line of a script.
type step struct {
	words   []string
	options map[string]string
}

func (st step) number(name string, otherwise uint64) uint64 {
	_, _ = fmt.Sscan(st.options[name], &otherwise)
	return otherwise
}

func (s *script) play(t *testing.T, lines string) string {
	s.out.Reset()
	for line := range strings.Lines(lines) {
		st := step{options: map[string]string{}}
		for _, word := range strings.Fields(line) {
			if name, value, ok := strings.Cut(word, "="); ok {
				st.options[name] = value
			} else {
				st.words = append(st.words, word)
			}
		}
		switch st.words[0] {
		case "isolate", "plan", "open", "serve":
			s.move(st)
		case "write", "read":
			s.request(st, strings.TrimSpace(line))
		case "run":
			d, err := time.ParseDuration(st.words[1])
			if err != nil {
				t.Fatal(err)
			}
			s.run(d)
		default:
			for _, name := range st.words[1:] {
				s.act(t, st.words[0], s.named(name))
			}
		}
	}
	return s.out.String()
}

func (s *script) move(st step) {
	r := &s.record
	if st.words[0] == "open" && !s.stores[r.Plan.Home.Store-cell.FirstStore].report.Marked {
		fmt.Fprintln(&s.out, "open: the next home has no marker")
		return
	}
	r.Epoch++
	r.Base = cell.Position(st.number("base", uint64(r.Base)))
	switch st.words[0] {
	case "isolate":
		r.State, r.Plan = cell.Isolated, cell.Plan{}
	case "plan":
		r.State = cell.CatchingUp
		r.Plan = cell.Plan{Source: s.named(st.words[1]).self, Home: s.named(st.words[2]).self, Standby: s.named(st.words[3]).self}
		if len(st.words) > 4 {
			r.Earlier = r.LastForce()
			r.Forced, r.Kept = r.Epoch, s.named(st.words[1]).report.Last
		}
	case "open":
		r.Marker = s.stores[r.Plan.Home.Store-cell.FirstStore].report.Last
		r.Epoch++
		r.Holders = r.Holders.With(r.Home.Store).With(r.Standby.Store)
		r.State, r.Home, r.Standby, r.Spare, r.Plan = cell.Open, r.Plan.Home, r.Plan.Standby, 0, cell.Plan{}
	case "serve":
		r.State, r.Base, r.Holders = cell.Serving, 0, 0
	}
	if holder, ok := st.options["holder"]; ok {
		r.Holders = r.Holders.With(s.named(holder).self.Store)
	}
	if spare, ok := st.options["spare"]; ok {
		r.Spare = s.named(spare).self.Store
	}
}

func (s *script) request(st step, line string) {
	s.requests = append(s.requests, line)
	s.named(st.words[1]).group.Step(s.now, msg.To(cell.FirstGuest), &msg.Request{
		ID: uint64(len(s.requests) - 1), Cell: theCell, Epoch: cell.Epoch(st.number("epoch", uint64(s.record.Epoch))),
		Write: st.words[0] == "write", Timeout: time.Second, Body: []byte(st.words[len(st.words)-1]),
		Opened: st.number("opened", 0) == 1, AtStandby: st.options["as"] == "standby",
	})
}

func (s *script) act(t *testing.T, verb string, st *store) {
	switch disk := st.disk.Copy(theCell); verb {
	case "tell":
		st.group.Step(s.now, msg.To(cell.Member(0)), &msg.Records{Records: []cell.Record{s.record}})
	case "cut", "heal":
		st.cut = verb == "cut"
	case "stall", "unstall":
		st.stalled = verb == "stall"
	case "starve":
		st.lag = 500 * time.Millisecond
	case "detain":
		st.detain()
	case "release":
		st.release()
	case "crash":
		image := st.disk.Image()
		image.Copy(theCell).Unloaded, image.Copy(theCell).AuditPolls = disk.Unloaded, disk.AuditPolls
		st.boot(image)
	case "wipe":
		st.boot(&memdisk.Disk{})
	case "damage", "recover":
		disk.Damaged = verb == "damage"
	case "falsify":
		disk.State().Put([]byte("k"), []byte(strings.ToUpper(st.name)))
	case "unload":
		disk.Unloaded = true
	case "trickle":
		disk.Trickle = true
	case "trim":
		disk.Flush()
		disk.Compact()
	case "fetch":
		if st.source != 0 {
			st.group.Install(s.now, theCell, s.stores[st.source-cell.FirstStore].disk.Copy(theCell).Snapshot())
		}
	case "report":
		s.describe(st)
	default:
		t.Fatalf("unknown step %q", verb)
	}
}

func (s *script) describe(st *store) {
	r := st.report
	fmt.Fprintf(&s.out, "%s: epoch %d, log (%v, %v], state %q", st.name, r.Epoch, r.Beneath, r.Last, st.disk.Copy(theCell).State().Memory["k"])
	for _, flag := range []struct {
		name string
		set  bool
	}{
		{"incomplete", !r.Complete}, {"marked", r.Marked}, {"lease over", r.LeaseOver}, {"unreached", r.Unreached},
		{"home", r.Home != nil}, {"ready", r.Home != nil && r.Home.Ready}, {"disputed", r.Home != nil && r.Home.Disputed},
	} {
		if flag.set {
			s.out.WriteString(", " + flag.name)
		}
	}
	s.out.WriteString("\n")
}

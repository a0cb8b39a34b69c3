package route

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// TestTraces runs the scripts in testdata, which all concern testCell. Rewrite
// their output with -rewrite. The input of "run" has one step on each line:
//
//	write|read CALLER [stamp=N] [timeout=D] [about=N]      all writes are equal; a read about something may go to the standby
//	reply ATTEMPT STATUS [result=TEXT] [route] [predates]    "route" adds the true route
//	move EPOCH STATE [home=S standby=S next=S] [stuck] [unpushed]
//	kill|cut|heal NODE...
//	gone CALLER
//	wait D
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s := newScript(t)
			for line := range strings.Lines(d.Input) {
				s.out.WriteString(strings.TrimSpace(line) + "\n")
				s.step(strings.Fields(line))
				s.settle()
			}
			if left := s.leftovers(); left != "" {
				s.print("left over: %s", left)
			}
			return s.out.String()
		})
	})
}

type script struct {
	*world
	t        *testing.T
	out      strings.Builder
	start    time.Duration
	requests []packet
	callers  map[string]*testCaller
	// asked is when a question about testCell was last printed.
	asked time.Duration
}

func newScript(t *testing.T) *script {
	s := &script{world: newWorld(1, DefaultLimits), t: t, callers: map[string]*testCaller{}}
	s.wait(3 * time.Second)
	s.start = s.now
	s.sent = func(p packet) {
		switch m := p.m.(type) {
		case *msg.EpochQuery:
			s.noteQuestion()
		case *msg.Request:
			s.requests = append(s.requests, p)
			kind := map[bool]string{false: "attempt", true: "inquiry"}[string(m.Body) == inquiry+"body"]
			s.print("%s %d to %s, epoch %d", kind, len(s.requests), s.name(p.addr), m.Epoch)
		case *msg.RouteQuery:
			if slices.Contains(m.Cells, testCell) {
				s.noteQuestion()
			}
		}
	}
	return s
}

func (s *script) noteQuestion() {
	if s.asked != s.now {
		s.asked = s.now
		s.print("asks a store")
	}
}

func (s *script) print(format string, args ...any) {
	fmt.Fprintf(&s.out, "  %4d ms: %s\n", (s.now - s.start).Milliseconds(), fmt.Sprintf(format, args...))
}

func (s *script) step(words []string) {
	options := map[string]string{}
	for _, word := range words[1:] {
		name, value, _ := strings.Cut(word, "=")
		options[name] = value
	}
	switch words[0] {
	case "write", "read":
		s.submit(words[1], words[0] == "write", options)
	case "reply":
		s.reply(s.requests[s.number(words[1])-1], words[2], options)
	case "move":
		s.move(cell.Epoch(s.number(words[1])), words[2], options)
	case "kill", "cut", "heal":
		for _, name := range words[1:] {
			s.dead[s.node(name)], s.cut[s.node(name)] = words[0] == "kill", words[0] == "cut"
		}
	case "gone":
		s.callers[words[1]].gone = true
	case "wait":
		s.wait(s.duration(words[1]))
	default:
		s.t.Fatalf("unknown step %q", words[0])
	}
}

func (s *script) submit(name string, write bool, options map[string]string) {
	req := Request{Cell: testCell, Write: write, Keyed: write, Timeout: 5 * time.Second, Body: []byte("body")}
	if stamp, ok := options["stamp"]; ok {
		req.Stamped, req.Stamp = true, cell.Epoch(s.number(stamp))
	}
	if subject, ok := options["about"]; ok {
		req.AtStandby, req.Subject = !write, uint32(s.number(subject))
	}
	if timeout, ok := options["timeout"]; ok {
		req.Timeout = s.duration(timeout)
	}
	s.callers[name] = &testCaller{answer: func(a Answer) {
		text := fmt.Sprintf("%s gets %s, epoch %d", name, a.Outcome, a.Epoch)
		if a.Outcome == Served {
			text += fmt.Sprintf(": %s from %s", a.Body, s.name(msg.To(a.Store)))
		}
		if a.Standby != 0 {
			text += ", by " + s.name(msg.To(a.Standby))
		}
		if a.Shared {
			text += ", shared"
		}
		s.print("%s", text)
	}}
	s.Submit(s.now, req, s.callers[name])
}

func (s *script) reply(to packet, status string, options map[string]string) {
	i := slices.Index([]string{"done", "stale", "behind", "unavailable", "overloaded", "unknown", msg.AskHome: "ask-home"}, status)
	if i < 0 {
		s.t.Fatalf("unknown status %q", status)
	}
	m := &msg.Reply{ID: to.m.(*msg.Request).ID, Status: msg.Status(i), Body: []byte("ok")}
	if result, ok := options["result"]; ok {
		m.Body = []byte(result)
	}
	if _, ok := options["route"]; ok {
		m.Route = new(s.truth[testCell])
	}
	_, m.Predates = options["predates"]
	s.Receive(s.now, to.addr, m)
}

func (s *script) move(epoch cell.Epoch, state string, options map[string]string) {
	route := &s.truth[testCell]
	route.Epoch, route.NextHome = epoch, 0
	if err := route.State.UnmarshalText([]byte(state)); err != nil {
		s.t.Fatal(err)
	}
	for name, field := range map[string]*cell.NodeID{"home": &route.Home, "standby": &route.Standby, "next": &route.NextHome} {
		if store, ok := options[name]; ok {
			*field = s.node(store)
		}
	}
	_, route.Stuck = options["stuck"]
	if _, unpushed := options["unpushed"]; !unpushed {
		s.Receive(s.now, msg.To(cell.Member(ownSite)), &msg.Routes{Routes: []cell.Route{*route}})
	}
}

func (s *script) node(name string) cell.NodeID {
	n, ok := s.topology.Named(name)
	if !ok {
		s.t.Fatalf("unknown node %q", name)
	}
	return n.ID
}

func (s *script) number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return n
}

func (s *script) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		s.t.Fatal(err)
	}
	return d
}

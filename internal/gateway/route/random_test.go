package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// TestRefusedWritesAreNeverApplied runs writes against a cell that keeps
// switching, over a network that loses, delays and reorders.
func TestRefusedWritesAreNeverApplied(t *testing.T) {
	seen := runChaos(t, false)
	for o := range Unavailable + 1 {
		if seen[o] == 0 {
			t.Errorf("no run ended a write with %v", o)
		}
	}
}

// TestDeniedWritesAreNeverApplied adds tokens that lapse, and writes that may only be repeats.
func TestDeniedWritesAreNeverApplied(t *testing.T) {
	seen := runChaos(t, true)
	for _, o := range []Outcome{Served, Unknown, Denied, NoRepeat} {
		if seen[o] == 0 {
			t.Errorf("no run ended a write with %v", o)
		}
	}
}

func runChaos(t *testing.T, vetted bool) map[Outcome]int {
	seen := map[Outcome]int{}
	for seed := range uint64(300) {
		c := &chaos{
			world: newWorld(seed, DefaultLimits), t: t, seed: seed, dice: rand.New(rand.NewPCG(seed, 1)), seen: seen, vetted: vetted,
			applied: map[string]bool{}, waiting: map[string]int{}, refused: map[string]bool{}, exists: map[string]bool{}, lapsed: map[string]bool{},
		}
		c.run()
	}
	return seen
}

type chaos struct {
	*world
	t    *testing.T
	seed uint64
	dice *rand.Rand
	seen map[Outcome]int
	// network holds requests and replies on their way.
	network []packet
	// These are by key. refused says that every caller so far was told "never".
	applied, refused, exists map[string]bool
	waiting                  map[string]int
	// vetted says that a key's token may lapse, and that some keys may only be repeats.
	vetted bool
	lapsed map[string]bool
}

func (c *chaos) onlyRepeats(key string) bool { return c.vetted && strings.HasSuffix(key, "7") }

// keyCaller is the caller of a write under a key.
type keyCaller struct {
	testCaller
	key string
}

func (c *chaos) run() {
	c.sent = func(p packet) {
		if m, ok := p.m.(*msg.Request); ok && m.Epoch != 0 {
			if key := string(m.Body); c.lapsed[strings.TrimPrefix(key, inquiry)] || !strings.HasPrefix(key, inquiry) && c.onlyRepeats(key) {
				c.t.Fatalf("seed %d: %q was sent", c.seed, key)
			}
			c.network = append(c.network, p)
		}
	}
	c.cfg.Vet = func(caller Caller, _ bool) Clearance { return Clearance{Denied: c.lapsed[caller.(*keyCaller).key]} }
	for step := range 600 {
		key := fmt.Sprint(step/20 + c.dice.IntN(3))
		switch roll := c.dice.IntN(100); {
		case roll < 15:
			c.write(key)
		case roll < 17:
			c.exists[key] = true
		case roll < 25:
			c.advance()
		case roll < 27:
			c.cut[storeOf(cell.Site(c.dice.IntN(celltest.Sites)))] = c.dice.IntN(3) == 0
		case roll < 29 && c.vetted:
			c.lapsed[key] = true
		case roll < 50:
			c.wait(time.Duration(c.dice.IntN(300)) * time.Millisecond)
		default:
			c.deliver()
		}
	}
	c.wait(6 * time.Second)
	for len(c.network) > 0 {
		c.deliver()
	}
	if left := c.leftovers(); left != "" {
		c.t.Fatalf("seed %d: left over: %s", c.seed, left)
	}
}

func (c *chaos) write(key string) {
	req := Request{Cell: testCell, Write: true, Keyed: true, OnlyRepeat: c.onlyRepeats(key), Body: []byte(key), Timeout: time.Duration(1+c.dice.IntN(5000)) * time.Millisecond}
	if c.dice.IntN(4) == 0 {
		req.Stamped, req.Stamp = true, c.truth[testCell].Epoch+cell.Epoch(c.dice.IntN(4))-1
	}
	if _, used := c.refused[key]; !used {
		c.refused[key] = true
	}
	c.waiting[key]++
	existed, deadline, answered := c.exists[key], c.now+req.Timeout, false
	c.Submit(c.now, req, &keyCaller{key: key, testCaller: testCaller{answer: func(a Answer) {
		absent := string(a.Body) == missing
		switch {
		case answered || c.now > deadline+sweepGap:
			c.t.Fatalf("seed %d: key %s was answered late or twice", c.seed, key)
		case a.Outcome == Served && req.Stamped && a.Epoch != req.Stamp:
			c.t.Fatalf("seed %d: stamp %d was served in epoch %d", c.seed, req.Stamp, a.Epoch)
		case absent && existed:
			c.t.Fatalf("seed %d: key %s was told that its account is missing", c.seed, key)
		}
		answered = true
		c.seen[a.Outcome]++
		c.waiting[key]--
		c.refused[key] = c.refused[key] && (absent || a.Outcome != Served && a.Outcome != Unknown)
		c.check(key)
	}}})
}

func (c *chaos) check(key string) {
	if c.applied[key] && c.refused[key] && c.waiting[key] == 0 {
		c.t.Fatalf("seed %d: key %s was applied, and all its callers were refused", c.seed, key)
	}
}

// advance makes the cell's next record, and may push it.
func (c *chaos) advance() {
	route := &c.truth[testCell]
	route.Epoch++
	route.Stuck = false
	switch {
	case c.dice.IntN(5) == 0:
		route.State, route.NextHome, route.Stuck = cell.Isolated, 0, c.dice.IntN(3) == 0
	case route.State == cell.Isolated:
		route.State, route.NextHome = cell.CatchingUp, storeOf(cell.Site(c.dice.IntN(3)))
	case route.State == cell.CatchingUp:
		route.State, route.Home, route.Standby, route.NextHome = cell.Promoted, route.NextHome, route.NextHome+1, 0
	case route.State == cell.Promoted:
		route.State = cell.Open
	default:
		route.State = cell.Serving
	}
	if c.dice.IntN(2) == 0 {
		c.Receive(c.now, msg.To(cell.Member(ownSite)), &msg.Routes{Routes: []cell.Route{*route}})
	}
}

// deliver delivers or loses any one packet.
func (c *chaos) deliver() {
	if len(c.network) == 0 {
		return
	}
	i := c.dice.IntN(len(c.network))
	p := c.network[i]
	c.network = slices.Delete(c.network, i, i+1)
	if c.dice.IntN(8) == 0 {
		return
	}
	if req, ok := p.m.(*msg.Request); ok {
		c.network = append(c.network, packet{p.addr, c.store(p.addr.Node, req)})
		return
	}
	c.Receive(c.now, p.addr, p.m)
}

func (c *chaos) store(self cell.NodeID, req *msg.Request) *msg.Reply {
	route := c.truth[testCell]
	key, inquires := strings.CutPrefix(string(req.Body), inquiry)
	reply := &msg.Reply{ID: req.ID, Route: &route}
	switch {
	case req.Epoch < route.Epoch:
		reply.Status = msg.Stale
	case req.Epoch > route.Epoch:
		reply.Status = msg.Behind
	case !route.State.Active() || route.Home != self:
		reply.Status = msg.Unavailable
	case c.dice.IntN(8) == 0:
		reply.Status = msg.Overloaded
	case !c.exists[key], inquires && !c.applied[key]:
		reply.Route, reply.Body = nil, []byte(missing)
	default:
		c.applied[key] = true
		c.check(key)
		reply.Route = nil
		if c.dice.IntN(8) == 0 {
			reply.Status = msg.Unknown
		}
	}
	return reply
}

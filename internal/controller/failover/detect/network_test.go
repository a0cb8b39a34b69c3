package detect_test

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

const ms = time.Millisecond

// conditions describes a cluster's network and machines.
type conditions struct {
	// moreSites have no member.
	moreSites     int
	storesPerSite int
	delayScale    time.Duration
	loss          float64
	jitter        time.Duration
	// Each process stalls for up to stall, about once in each stallEvery.
	stall, stallEvery time.Duration
	// The whole cluster, as on one laptop, freezes for up to freeze about every
	// ten seconds, and its processes wake up to 60 ms apart. So does the network alone.
	freeze time.Duration
}

// network runs five detectors on streams that behave like TCP: a lost packet
// holds up all behind it until it has been sent again.
type network struct {
	conditions
	rand      *rand.Rand
	now       time.Duration
	queue     events
	processes []*process
	detectors [celltest.Sites]*detect.Detector
	// cut[a][b] drops what a sends to b.
	cut [cell.MaxSites][cell.MaxSites]bool
	// blockedUntil is the end of a stall of the network itself.
	blockedUntil time.Duration
	// suspicions counts each time that one member began to suspect a site.
	suspicions int
	// onTick is called after each member's Tick.
	onTick func(member cell.Site)
}

type process struct {
	cell.Node
	boot         cell.BootID
	stopped      bool
	stalledUntil time.Duration
	// arrives is when its latest packet to each member does.
	arrives [celltest.Sites]time.Duration
	// gathered has the stores whose beats an aggregator is about to pass on.
	gathered []cell.NodeID
	// unread has what has reached a member since it last looked.
	unread []func(to cell.Site, at time.Duration)
}

type event struct {
	at time.Duration
	do func()
}

type events []event

func (q events) Len() int           { return len(q) }
func (q events) Less(i, j int) bool { return q[i].at < q[j].at }
func (q events) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)        { *q = append(*q, e.(event)) }
func (q *events) Pop() any {
	e := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return e
}

func newNetwork(c conditions, seed uint64) *network {
	n := &network{conditions: c, rand: rand.New(rand.NewPCG(seed, 0)), onTick: func(cell.Site) {}}
	t := celltest.Topology(celltest.Sites+c.moreSites, c.storesPerSite)
	for _, node := range t.Nodes {
		p := &process{Node: node}
		n.processes = append(n.processes, p)
		if node.ID < cell.FirstStore {
			n.detectors[node.Site] = detect.New(node.ID, t, 0)
			n.startMember(p)
		} else {
			n.startStore(p, t)
		}
		if c.stall > 0 {
			n.atRandom(c.stallEvery, func() { p.stalledUntil = max(p.stalledUntil, n.now+n.upTo(c.stall)) })
		}
	}
	if c.freeze > 0 {
		n.atRandom(10*time.Second, n.freezeAll)
		n.atRandom(10*time.Second, func() { n.blockedUntil = n.now + n.upTo(c.freeze) })
	}
	return n
}

func (n *network) upTo(d time.Duration) time.Duration {
	return time.Duration(n.rand.Int64N(int64(d) + 1))
}

func (n *network) at(t time.Duration, do func()) { heap.Push(&n.queue, event{t, do}) }

func (n *network) atRandom(mean time.Duration, do func()) {
	n.at(n.now+n.upTo(2*mean), func() {
		do()
		n.atRandom(mean, do)
	})
}

func (n *network) freezeAll() {
	end := n.now + n.upTo(n.freeze)
	for _, p := range n.processes {
		p.stalledUntil = max(p.stalledUntil, end+n.upTo(60*ms))
	}
}

// as runs do in a process, at t or once the process is no longer stalled.
func (n *network) as(p *process, t time.Duration, do func()) {
	n.at(t, func() {
		if n.now < p.stalledUntil {
			n.as(p, p.stalledUntil+n.upTo(5*ms), do)
		} else if !p.stopped {
			do()
		}
	})
}

func (n *network) every(p *process, period time.Duration, do func()) {
	var loop func()
	loop = func() {
		do()
		n.as(p, n.now+period, loop)
	}
	n.as(p, n.upTo(period), loop)
}

// startStore leaves out the BeatRequest, so an aggregated store has no way round its aggregators.
func (n *network) startStore(p *process, t *cell.Topology) {
	if t.Aggregated(p.ID) {
		aggregators := t.Aggregators(p.Site)
		n.every(p, 200*ms, func() {
			for i := range 2 {
				to := n.processes[celltest.Sites+int(aggregators[(int(p.ID)+i)%len(aggregators)]-cell.FirstStore)]
				n.as(to, n.now+ms, func() { to.gathered = append(to.gathered, p.ID) })
			}
		})
		return
	}
	period := 50 * ms
	if n.storesPerSite == 1 && len(t.MembersAt(p.Site)) == 0 {
		period = 25 * ms
	}
	n.every(p, period, func() {
		stores := append(p.gathered, p.ID)
		p.gathered = nil
		n.broadcast(p, func(to cell.Site, at time.Duration) {
			for _, id := range stores {
				n.detectors[to].HearStore(at, id, n.processes[celltest.Sites+int(id-cell.FirstStore)].boot)
			}
		})
	})
}

// startMember reads and ticks as the controller's loop does.
func (n *network) startMember(p *process) {
	d, sent := n.detectors[p.Site], new(detect.View)
	var readAt, tickedAt time.Duration
	var look func()
	look = func() {
		for _, deliver := range p.unread {
			deliver(p.Site, detect.Arrival(readAt, n.now))
		}
		p.unread, readAt = nil, n.now
		if n.now-tickedAt >= 10*ms {
			tickedAt, sent = n.now, n.tick(p, sent)
		}
		if d.Calm() {
			n.as(p, n.now+detect.CalmTick, look)
		} else {
			n.as(p, n.now+2*ms, look)
		}
	}
	n.as(p, n.upTo(detect.CalmTick), look)
}

// tick returns the view that the member has last sent.
func (n *network) tick(p *process, sent *detect.View) *detect.View {
	v := n.detectors[p.Site].Tick(n.now)
	n.onTick(p.Site)
	if n.now-sent.Sent < 18*ms && v.SameOpinion(sent) {
		return sent
	}
	n.suspicions += (v.Sites &^ sent.Sites).Count()
	n.broadcast(p, func(to cell.Site, at time.Duration) { n.detectors[to].HearMember(at, p.ID, v) })
	return v
}

func (n *network) broadcast(from *process, deliver func(to cell.Site, at time.Duration)) {
	for to := range cell.Site(celltest.Sites) {
		if from.ID == cell.Member(to) || n.cut[from.Site][to] {
			continue
		}
		roundTrip := geography.RoundTrip(from.Site, to) * n.delayScale
		at := n.now + roundTrip/2 + n.upTo(n.jitter)
		if n.now < n.blockedUntil && to != from.Site {
			at += n.blockedUntil - n.now + n.upTo(30*ms)
		}
		// The first loss is repaired once later packets show it, and any
		// further one by the retransmission timer.
		for wait := roundTrip*5/4 + 50*ms; n.rand.Float64() < n.loss; wait = max(2*wait, roundTrip+200*ms) {
			at += wait
		}
		from.arrives[to] = max(from.arrives[to], at)
		n.at(from.arrives[to], func() { n.processes[to].unread = append(n.processes[to].unread, deliver) })
	}
}

func (n *network) run(d time.Duration) {
	end := n.now + d
	for n.queue[0].at <= end {
		e := heap.Pop(&n.queue).(event)
		n.now = e.at
		e.do()
	}
	n.now = end
}

// until runs until a condition holds, and returns how long that took, or limit.
func (n *network) until(limit time.Duration, done func() bool) time.Duration {
	start := n.now
	for n.now-start < limit && !done() {
		n.run(ms)
	}
	return n.now - start
}

func (n *network) cutSite(site cell.Site, cut bool) {
	for other := range cell.Site(cell.MaxSites) {
		if other != site {
			n.cut[site][other], n.cut[other][site] = cut, cut
		}
	}
}

// deadAt lists the stores that a member takes for dead.
func (n *network) deadAt(member cell.Site) (dead []cell.NodeID) {
	for _, p := range n.processes[celltest.Sites:] {
		if n.detectors[member].StoreDead(p.ID) {
			dead = append(dead, p.ID)
		}
	}
	return dead
}

package follow

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/kv"
)

// The world has the real Reader, Pages and index of events. Copies, the network and the dispatcher are models.

const (
	ms = time.Millisecond
	// worldCells is how many there are. The first is near every gateway, and busy.
	worldCells = 6
	// mostLag is how far a follower may be behind its home.
	mostLag = 500 * ms
	// firstUnixMicro is the cluster's time at the monotonic clock's zero.
	firstUnixMicro = 1_800_000_000_000_000
)

var schema = kv.Schema{Events: &kv.Events{Index: 'i', Progress: 'p', Tables: "r"}}

type world struct {
	*rand.Rand
	now      time.Duration
	queue    queue
	planned  int
	cells    [worldCells]modelCell
	gateways [2]modelGateway
	writes   []*write
	// undated leaves the time out of pages, as before version 3.
	undated bool
	// calmFrom is when the last fault ends.
	calmFrom time.Duration
	// reachedAt is when a cursor last came to each place.
	reachedAt map[place]time.Duration
	counts    map[string]int
}

// breach is the panic of a broken rule.
type breach string

func (w *world) fail(format string, args ...any) {
	panic(breach(fmt.Sprintf("at %v, ", w.now) + fmt.Sprintf(format, args...)))
}

type action struct {
	at    time.Duration
	order int
	do    func()
}

type queue []action

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q *queue) Push(a any) { *q = append(*q, a.(action)) }
func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.planned++
	heap.Push(&w.queue, action{w.now + max(d, 0), w.planned, do})
}

// repeat calls do at random gaps of up to most, until a time.
func (w *world) repeat(most, until time.Duration, do func()) {
	w.after(w.upTo(most), func() {
		if w.now < until {
			do()
			w.repeat(most, until, do)
		}
	})
}

func (w *world) runUntil(done func() bool) {
	for !done() {
		a := heap.Pop(&w.queue).(action)
		w.now = a.at
		a.do()
	}
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d) + 1)) }

func pick[T any](w *world, of ...T) T { return of[w.IntN(len(of))] }

// write is an event, and a row of its cell's index. Its JSON is its number.
type write struct {
	number  int
	cell    cell.ID
	row     uint64
	account string
	// lostAt is zero unless a restore has lost it.
	at, lostAt time.Duration
	term       event.Term
	unixMicro  int64
}

// modelCopy has applied the first writes of its cell's log.
type modelCopy struct {
	kv.Memory
	applied int
}

func (c *modelCopy) Set(key, value []byte) { c.Put(key, value) }
func (c *modelCopy) Add(key, value []byte) { c.Put(key, value) }

// catchUp applies the writes from before a time.
func (c *modelCopy) catchUp(log []*write, until time.Duration) {
	for ; c.applied < len(log) && log[c.applied].at <= until; c.applied++ {
		made, batch := log[c.applied], event.Batch{Schema: schema}
		if batch.Note([]byte("r"+made.account), []byte(strconv.Itoa(made.number))) != nil || batch.Write(c, made.term, made.unixMicro) != nil {
			panic("a write cannot be indexed")
		}
	}
}

type modelCell struct {
	log            []*write
	home, follower modelCopy
	term           event.Term
	epoch          cell.Epoch
	// skew is the error of its home's reading of the cluster's time.
	lag, skew time.Duration
}

func (w *world) unixMicro(c *modelCell) int64 {
	return firstUnixMicro + (w.now + c.skew).Microseconds()
}

func (w *world) write(id cell.ID) {
	c := &w.cells[id]
	made := &write{
		number: len(w.writes), cell: id, row: uint64(len(c.log) + 1), account: pick(w, "ann", "bob"),
		at: w.now, term: c.term, unixMicro: w.unixMicro(c),
	}
	c.log, w.writes = append(c.log, made), append(w.writes, made)
}

// restore loses some of a cell's last writes. Its epoch may come out the same.
func (w *world) restore(id cell.ID) {
	c := &w.cells[id]
	kept := max(len(c.log)-w.IntN(pick(w, 3, 40, 1000)), 0)
	for _, lost := range c.log[kept:] {
		lost.lostAt = w.now
	}
	c.log, c.home, c.follower = slices.Clip(c.log[:kept]), modelCopy{Memory: kv.Memory{}}, modelCopy{Memory: kv.Memory{}}
	c.term.Branch++
	if w.IntN(2) == 0 {
		w.failOver(id)
	}
}

func (w *world) failOver(id cell.ID) {
	c := &w.cells[id]
	c.epoch++
	c.lag, c.skew = pick(w, 0, 100*ms, mostLag), w.upTo(4*time.Second)-2*time.Second
	for i := range w.gateways {
		w.after(w.upTo(200*ms), func() { w.gateways[i].epochs[id] = c.epoch })
	}
}

// read answers as a store does.
func (w *world) read(r route.Request) route.Answer {
	c := &w.cells[r.Cell]
	query, _ := event.DecodeQuery(r.Body)
	from, until, answer := &c.home, w.now, route.Answer{}
	if !r.AtHome {
		from, until, answer.Standby = &c.follower, w.now-c.lag, 1
	}
	from.catchUp(c.log, until)
	page, err := event.Read(from, schema, c.term, query)
	switch {
	case err != nil:
		w.fail("cell %d cannot be read: %v", r.Cell, err)
	case !r.AtHome && page.Verdict == event.Withdrawn:
		r.AtHome = true
		return w.read(r)
	case r.AtHome && page.Verdict == event.Ahead:
		page.Verdict = event.Withdrawn
	case r.AtHome && query.After.Stage == event.Now && !w.undated:
		page.UnixMicro = w.unixMicro(c)
	}
	answer.Body = page.Encode()
	return answer
}

// trouble is what becomes of the asks on a path.
type trouble int

const (
	// held asks are answered if the trouble ends in time, and slow ones after a second or so.
	held trouble = iota
	slow
	refused
	// dropped asks are never answered.
	dropped
	troubles
)

// path leads from a gateway to a cell.
type path struct {
	trip, troubledUntil time.Duration
	trouble             trouble
}

type modelGateway struct {
	*Pages
	paths                    [worldCells]path
	epochs                   [cell.Count]cell.Epoch
	pausedUntil, cutOffUntil time.Duration
	// waiting has the requests that have stepped since the last page came.
	waiting []*request
}

// on runs something in a gateway's process, once that is not paused.
func (w *world) on(g *modelGateway, after time.Duration, do func()) {
	w.after(after, func() {
		if w.now < g.pausedUntil {
			w.on(g, g.pausedUntil-w.now, do)
		} else {
			do()
		}
	})
}

func (w *world) send(g *modelGateway, a *Ask) {
	request, pages := a.Request(), g.Pages
	path, delay := &g.paths[request.Cell], time.Duration(0)
	reply := func(after time.Duration, answer route.Answer) {
		w.on(g, after, func() { w.arrive(g, pages, a, answer) })
	}
	switch {
	case w.now < g.cutOffUntil:
		reply(0, route.Answer{Outcome: route.CutOff})
		return
	case w.now >= path.troubledUntil:
	case path.trouble == held:
		delay = path.troubledUntil - w.now
	case path.trouble == slow:
		delay = w.upTo(1500 * ms)
	case path.trouble == refused:
		reply(path.trip, route.Answer{Outcome: route.Overloaded})
		return
	case path.trouble == dropped:
		return
	}
	if delay+path.trip > request.Timeout {
		reply(request.Timeout, route.Answer{Outcome: route.Unavailable})
		return
	}
	w.after(delay+path.trip/2, func() { reply(path.trip/2, w.read(request)) })
}

func (w *world) arrive(g *modelGateway, pages *Pages, a *Ask, answer route.Answer) {
	page, events := Decode(answer)
	for _, e := range events {
		page.Events = append(page.Events, Event{ID: string(e.Key[1:]), JSON: e.Value, After: e.After})
	}
	pages.Arrive(w.now, a, page)
	for _, r := range g.waiting {
		r.stepAfter(2 * ms)
	}
	g.waiting = nil
}

func (w *world) anyGateway() *modelGateway { return &w.gateways[w.IntN(len(w.gateways))] }

// injectFault strikes a cell, or a gateway or its paths.
func (w *world) injectFault(g *modelGateway) {
	id := cell.ID(w.IntN(worldCells))
	until := w.now + pick(w, 300*ms, 1500*ms, 5*time.Second, 20*time.Second)
	switch w.IntN(8) {
	case 0:
		w.restore(id)
		return
	case 1:
		w.failOver(id)
		until = w.now
	case 2:
		g.pausedUntil = max(g.pausedUntil, until)
	case 3:
		g.cutOffUntil = until
	case 4: // The gateway restarts. Its requests are repeated, so they might as well go on.
		g.Pages, until = new(Pages), w.now
	default:
		for trouble, n := trouble(w.IntN(int(troubles))), 1+w.IntN(worldCells); n > 0; n-- {
			path := &g.paths[w.IntN(worldCells)]
			path.trouble, path.troubledUntil = trouble, until
		}
	}
	w.calmFrom = max(w.calmFrom, until)
}

func newWorld(seed uint64, counts map[string]int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), reachedAt: map[place]time.Duration{}, counts: counts}
	w.undated = w.IntN(8) == 0
	for i := range w.gateways {
		g := &w.gateways[i]
		g.Pages = new(Pages)
		for id := range g.paths {
			g.paths[id].trip = min(time.Duration(id), 1) * pick(w, ms, 30*ms, 100*ms)
		}
		var age func()
		age = func() {
			g.Age()
			w.on(g, AgeEvery, age)
		}
		w.on(g, w.upTo(AgeEvery), age)
	}
	for id := range cell.ID(worldCells) {
		w.cells[id].term = event.Term{MayBegin: true, WasEmpty: true}
		w.restore(id)
		w.failOver(id)
	}
	return w
}

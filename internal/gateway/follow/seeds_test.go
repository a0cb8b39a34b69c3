package follow

import (
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

var (
	seeds   = flag.Uint64("seeds", 300, "how many runs to simulate")
	oneSeed = flag.Uint64("seed", 0, "simulate only this run")
)

const (
	// Faults come for faultTime, and writes for longer.
	faultTime, writeTime = 30 * time.Second, 60 * time.Second
	// settleTime after a fault, no cell may be behind.
	settleTime = 2*askTime + trusted + time.Second
)

// consumer follows a cursor, and holds each answer to the rules.
type consumer struct {
	*world
	query Query
	// only is the one account that its token reaches, if it is set.
	only string
	// pause is the time that it takes over a page, and gateway is nil if it uses any.
	pause   time.Duration
	gateway *modelGateway
	// from is the time from which it must be given every write. It is unset until it has a cursor.
	from   time.Duration
	placed bool
	got    [worldCells][]*write
	ended  bool
}

// request is one of a consumer's, at a gateway.
type request struct {
	*consumer
	at     *modelGateway
	reader *Reader
	began  time.Duration
	// steps counts those taken, so that a step which was planned before the last is dropped.
	steps int
}

func (w *world) addConsumer() *consumer {
	c := &consumer{world: w, only: pick(w, "", "", "ann"), pause: pick(w, 5*ms, 300*ms, 3*time.Second, 12*time.Second)}
	c.gateway = pick(w, &w.gateways[0], &w.gateways[0], &w.gateways[1], nil)
	c.query = Query{Limit: pick(w, 1, 10, 100), Wait: pick(w, 0, time.Second, 30*time.Second), Patience: Patience}
	stage := pick(w, event.Start, event.Now)
	for id := range cell.ID(worldCells) {
		if id == 0 || w.IntN(6) > 0 {
			c.query.Cells, c.query.Cursor.Cells[id].Stage = append(c.query.Cells, id), stage
		}
	}
	c.placed = stage == event.Start
	w.after(w.upTo(faultTime), c.request)
	return c
}

func (c *consumer) request() {
	if c.now > writeTime { // It has to come to an end.
		c.query.Limit, c.query.Wait, c.pause = 1000, 0, 5*ms
	}
	r := &request{consumer: c, at: c.gateway}
	if r.at == nil {
		r.at = c.anyGateway()
	}
	if !c.placed && c.now < faultTime { // A consumer is placed only once, so faults would seldom meet that.
		for range c.IntN(4) {
			c.injectFault(r.at)
			c.after(c.upTo(Patience), func() { c.injectFault(r.at) })
		}
	}
	c.on(r.at, 0, func() {
		r.reader, r.began = NewReader(c.now, &c.query), c.now
		r.step()
	})
}

func (r *request) stepAfter(d time.Duration) {
	steps := r.steps
	r.on(r.at, d, func() {
		if r.reader != nil && r.steps == steps {
			r.step()
		}
	})
}

func (c *consumer) sees(account string) bool { return c.only == "" || account == c.only }

func (r *request) step() {
	r.steps++
	before := [worldCells]event.Position(r.reader.Cursor.Cells[:])
	out := r.reader.Step(r.at.Pages, &Input{Now: r.now, Epochs: &r.at.epochs, Sees: r.sees, Room: 250, Gap: 2 * ms, Stop: r.now < r.at.cutOffUntil})
	for _, a := range out.Asks {
		r.send(r.at, a)
	}
	for id, was := range before {
		if at := r.reader.Cursor.Cells[id]; at != was {
			r.reachedAt[place{cell.ID(id), at}] = r.now
		}
	}
	pause := r.pause
	switch out.Outcome {
	case Waiting:
		if out.WakeAt <= r.now || out.EndsAt > r.began+max(r.query.Wait, 2*Patience) {
			r.fail("a request of %v is to step at %v, and to end at %v", r.began, out.WakeAt, out.EndsAt)
		}
		r.at.waiting = append(r.at.waiting, r)
		r.stepAfter(out.WakeAt - r.now)
		return
	case Answered:
		r.take(&out)
	case Withdrawn:
		r.goBack(&out)
	case Stopped, Unplaced:
		if pause = 500 * ms; r.calm() {
			r.fail("a request is refused in a calm")
		}
		r.counts[map[Outcome]string{Stopped: "refusals for a cut", Unplaced: "refusals of now"}[out.Outcome]]++
	}
	if r.reader = nil; !r.ended {
		r.after(pause, r.request)
	}
}

func (r *request) calm() bool { return r.began > r.calmFrom+settleTime }

// adopt takes a cursor through its text, as a caller does.
func (r *request) adopt(cursor *event.Cursor) {
	parsed, err := event.ParseCursor(cursor.String())
	if err != nil {
		r.fail("it is given the cursor %+v", cursor.Cells[:worldCells])
	}
	if r.query.Cursor = *parsed; !r.placed {
		r.placed, r.from = true, r.began+Patience
	}
}

func (r *request) goBack(out *Output) {
	r.counts["withdrawals"]++
	r.adopt(out.Cursor)
	for _, id := range out.Cells {
		if !slices.ContainsFunc(r.writes, func(w *write) bool { return w.cell == id && w.lostAt != 0 }) {
			r.fail("cell %d is withdrawn, and has lost nothing", id)
		}
		r.got[id] = slices.DeleteFunc(r.got[id], func(w *write) bool { return w.row > out.Cursor.Cells[id].Row })
	}
}

func (r *request) take(out *Output) {
	first, onlyPlaces := r.query.Cursor.First, !r.placed && r.query.Wait == 0
	r.adopt(out.Cursor)
	var gave cell.Set
	for _, text := range out.Events {
		number, _ := strconv.Atoi(string(text))
		w := r.writes[number]
		if got := r.got[w.cell]; !r.sees(w.account) || len(got) > 0 && got[len(got)-1].row >= w.row {
			r.fail("it is given %+v, out of order or against its token", w)
		} else if w.lostAt != 0 && w.lostAt < r.now-pageLife {
			r.fail("it is given %+v, long after that was lost", w)
		}
		r.got[w.cell] = append(r.got[w.cell], w)
		gave.Put(w.cell, true)
	}
	if len(out.Events) > r.query.Limit || onlyPlaces && len(out.Events) > 0 {
		r.fail("it is given %d events", len(out.Events))
	}
	full, isEnd := len(out.Events) == r.query.Limit || out.Bytes >= 250, r.query.Wait == 0 && len(out.Events) == 0
	for _, id := range r.query.Cells {
		if out.Cursor.Cells[id].Stage == event.Since {
			r.counts["places by the cluster's time"]++
		}
		switch inTurn := !full || id-first <= out.Cursor.First-1-first; {
		case slices.Contains(out.Cells, id):
			r.checkNamed(id)
		case onlyPlaces: // The position is its progress.
		case isEnd:
			r.checkProgress(id, r.began)
		case inTurn && !gave.Has(id) && r.now-r.reachedAt[place{id, out.Cursor.Cells[id]}] >= gather:
			r.checkProgress(id, r.now-trusted-mostLag)
		}
	}
	r.ended = isEnd && len(out.Cells) == 0 && r.began > writeTime
}

// checkNamed keeps a reader from meeting the rule by naming every cell. One that has lost events is named between its last and the withdrawal.
func (r *request) checkNamed(id cell.ID) {
	r.counts["cells behind"]++
	if r.calm() && !slices.ContainsFunc(r.writes, func(w *write) bool { return w.cell == id && w.lostAt > r.now-pageLife }) {
		r.fail("cell %d is behind in a calm, for a request of %v", id, r.began)
	}
}

// checkProgress is the rule, for a cell that an answer neither names nor has events of: it had nothing to tell at a time.
func (r *request) checkProgress(id cell.ID, by time.Duration) {
	r.counts["cells with nothing to tell"]++
	got := r.got[id]
	for _, w := range got {
		if w.lostAt != 0 && w.lostAt < by {
			r.fail("cell %d is neither withdrawn nor behind, and has lost %+v", id, w)
		} else if w.lostAt != 0 {
			return
		}
	}
	for _, w := range r.cells[id].log {
		if len(got) > 0 && got[0] == w {
			got = got[1:]
		} else if begun := len(got) < len(r.got[id]); r.sees(w.account) && w.at < by && (begun || w.at > r.from) {
			r.fail("cell %d is not behind, and has not given %+v", id, w)
		}
	}
}

func simulate(seed uint64, counts map[string]int) (broken any) {
	defer func() {
		if broken = recover(); broken != nil {
			if _, isBreach := broken.(breach); !isBreach {
				panic(broken)
			}
		}
	}()
	w := newWorld(seed, counts)
	for id := range cell.ID(worldCells) {
		gap := pick(w, 100*ms, time.Second, 20*time.Second)
		if id == 0 {
			gap = pick(w, 40*ms, 200*ms)
		}
		w.repeat(gap, writeTime, func() { w.write(id) })
	}
	w.repeat(pick(w, time.Second, 5*time.Second, faultTime), faultTime, func() { w.injectFault(w.anyGateway()) })
	consumers := make([]*consumer, 1+w.IntN(3))
	for i := range consumers {
		consumers[i] = w.addConsumer()
	}
	w.runUntil(func() bool {
		if w.now > 2*writeTime {
			w.fail("a consumer has not come to the end")
		}
		return !slices.ContainsFunc(consumers, func(c *consumer) bool { return !c.ended })
	})
	return nil
}

// TestSeeds has consumers read through faults. Each answer must give each cell's progress or name it, and in the end
// every consumer has every write once.
func TestSeeds(t *testing.T) {
	first, last, counts := uint64(1), *seeds, map[string]int{}
	if *oneSeed != 0 {
		first, last = *oneSeed, *oneSeed
	}
	for seed := first; seed <= last; seed++ {
		if broken := simulate(seed, counts); broken != nil {
			t.Fatalf("replay with -seed=%d: %v", seed, broken)
		}
	}
	t.Log(counts)
	if kinds := 6; *oneSeed == 0 && len(counts) != kinds {
		t.Errorf("the runs have not met all of %d kinds of answer", kinds)
	}
}

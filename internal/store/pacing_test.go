package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/pace"
)

func TestNothingThatIsAwaitedWaitsWhileTheWindowIsShut(t *testing.T) {
	for _, m := range []msg.Message{&msg.Reply{}, &msg.Append{}, &msg.Ack{}, &msg.Notice{}} {
		if got := gap(m, msg.LaneMain, 0, true, 65); got != 0 {
			t.Errorf("%T waits %v", m, got)
		}
	}
}

func TestOutboxMessagesAreNotKeptLongerThanItsSenderAllows(t *testing.T) {
	for _, m := range []msg.Message{&msg.OutboxBatch{}, &msg.OutboxAck{}} {
		if got := gap(m, msg.LaneMain, 2*pace.Store, false, 200); got > replica.MaxOutboxDelay {
			t.Errorf("%T waits %v", m, got)
		}
	}
}

func TestATransferSettlesWithinASecondOnTheFullestStores(t *testing.T) {
	const roundTrip, window = 90 * time.Millisecond, 2 * pace.Store
	wait := func(m msg.Message) time.Duration { return gap(m, msg.LaneMain, window, false, 1000) + window }
	commit := roundTrip + 2*everyOtherRound(window) + window
	if took := wait(&msg.OutboxBatch{}) + wait(&msg.OutboxAck{}) + roundTrip + 2*commit; took >= time.Second {
		t.Errorf("between the farthest sites it may take %v", took)
	}
}

func TestAHurryIsForOneCellAndEnds(t *testing.T) {
	p := newPacer()
	p.hurry(clock.Now()+time.Hour, cell.Record{Cell: 1})
	p.hurry(clock.Now()-hurryTime, cell.Record{Cell: 2})
	if !p.isMoving(1) || p.isMoving(2) || p.isMoving(3) {
		t.Errorf("moving: %v, %v, %v; want only the first", p.isMoving(1), p.isMoving(2), p.isMoving(3))
	}
}

func TestAHurryEndsWithTheLastMove(t *testing.T) {
	p, now := newPacer(), time.Hour
	for step, r := range []cell.Record{
		{Cell: 1, State: cell.Isolated}, {Cell: 2, State: cell.CatchingUp}, {Cell: 1, State: cell.Serving}, {Cell: 2, State: cell.Serving},
	} {
		p.hurry(now, r)
		if p.round(now + servingTime); p.hurrying.Load() != (step < 3) {
			t.Errorf("after record %d, hurrying is %v", step, p.hurrying.Load())
		}
	}
}

func TestWithManyCoresOnlyAnUrgentSyncComesBeforeTheTick(t *testing.T) {
	p, tick := newPacer(), time.Hour
	p.manyCores = true
	for _, round := range []struct {
		after        time.Duration
		urgent, want bool
	}{{0, false, true}, {minRound, false, false}, {2 * minRound, true, true}, {3 * minRound, false, false}, {replica.TickInterval, false, true}} {
		p.syncUrgent.Store(round.urgent)
		if got := p.takeSync(tick + round.after); got != round.want || p.syncOwed.Load() {
			t.Errorf("%+v: synced %v, and owes a round %v", round, got, p.syncOwed.Load())
		}
	}
}

func TestAMoveShortensOnlyTheRoundsOfOneCore(t *testing.T) {
	for manyCores, want := range map[bool]time.Duration{false: minRound, true: maxRound} {
		p := newPacer()
		p.manyCores = manyCores
		p.noteWork(busyWork)
		p.hurry(time.Hour, cell.Record{State: cell.Isolated})
		if got := p.round(time.Hour); got != want || p.hasGaps() {
			t.Errorf("many cores %v: a round lasts %v, want %v, and chores may wait: %v", manyCores, got, want, p.hasGaps())
		}
	}
}

func TestOnlyALightStoreAtRestHasLongRounds(t *testing.T) {
	for name, tc := range map[string]struct {
		work   uint64
		moving bool
		want   time.Duration
	}{
		"idle":   {0, false, minRound},
		"light":  {busyWork, false, lightRound},
		"moving": {busyWork, true, maxRound},
		"busy":   {lightWork, false, maxRound},
	} {
		p := newPacer()
		p.manyCores = true
		p.noteWork(tc.work)
		if tc.moving {
			p.hurry(time.Hour, cell.Record{State: cell.Isolated})
		}
		for now := time.Hour; now < time.Hour+10*tc.want; now += tc.want {
			p.syncUrgent.Store(true)
			if got, synced := p.round(now), p.takeSync(now); got != tc.want || !synced {
				t.Errorf("%s: a round lasts %v, want %v, and has a sync: %v", name, got, tc.want, synced)
			}
		}
	}
}

package replica

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/kv"
)

// A home takes up the age that the log last recorded, and adds its own monotonic time since it opened the
// machine. That record was made before then, so the age never gains on real time, and no timer fires early.

const (
	// timerInterval is how often a home looks for timers that are due.
	timerInterval = 250 * time.Millisecond
	// maxFires is how many timers a home fires in a pulse of a busy store, so that many falling due together stall no store.
	maxFires = 32
	// timerRetry is how long a timer whose entry was undone is passed over.
	timerRetry = 5 * time.Second
)

// timers is a home's part in the timers of a TimedMachine. It is zero for any other machine.
type timers struct {
	machine cellgate.TimedMachine
	// born is the time, on the store's clock, at which the cell would have had an age of zero.
	born time.Duration
	// tookUp is the age that the home started from.
	tookUp time.Duration
	// all goes through every timer that is due. It begins again at the first with its first look from retryAt on that leaves none.
	// If many fail, it takes long to get past them once more. Meanwhile ahead goes on from where it had been.
	all, ahead search
	retryAt    time.Duration
	// failing says that a timer has been undone, and that no search since has fired all that were due.
	failing bool
	cold    coldWork
	history historyWork
}

// search is a way through the timers that are due, in their order.
type search struct {
	// lookAt is when to look next.
	lookAt time.Duration
	// undone, unless it is nil, is the last timer whose entry was undone. It stays set as it was, and so that it holds
	// up no other, each look begins after it.
	undone *dueTimer
}

// age returns the cell's age now.
func (h *home) age() time.Duration {
	if h.timers.machine == nil {
		return 0
	}
	return h.now - h.timers.born
}

// startTimers follows each opening of the machine.
func (h *home) startTimers() error {
	machine, open := h.machine.(*guard)
	if !open || machine.timed == nil {
		h.timers = timers{} // A restore passes through this, and so takes up the archive's age.
		return nil
	}
	if h.timers.machine == nil {
		clock, err := timer.ReadClock(&h.tx)
		if err != nil {
			return timerError(err)
		}
		h.timers.born = h.now - clock.Age
		h.timers.tookUp = clock.Age
	}
	h.timers.machine, h.machine = machine, agedMachine{machine, h}
	return nil
}

// agedMachine gives each query the cell's age.
type agedMachine struct {
	cellgate.TimedMachine
	home *home
}

func (m agedMachine) Query(state kv.Reader, query []byte) ([]byte, error) {
	return m.QueryAt(state, m.home.age(), query)
}

type dueTimer struct {
	due  time.Duration
	name []byte
}

// fireTimers fires some of the timers that are due, each in an entry of its own.
func (h *home) fireTimers() {
	all, ahead := &h.timers.all, &h.timers.ahead
	if h.timers.history.fetched { // A timer may have been passed over for want of those rows.
		h.timers.history.fetched, h.timers.retryAt, all.lookAt = false, 0, 0
	}
	for more := true; more; {
		more = h.fireSome(all)
		if !h.deposed() && ahead.undone != nil {
			more = h.fireSome(ahead) || more
		}
		more = more && !h.deposed() && h.turnTime() < lightTurn
	}
}

// fireSome fires up to maxFires, and reports whether more could follow at once.
func (h *home) fireSome(s *search) (more bool) {
	if h.now < s.lookAt || !h.mayFire() || h.timers.history.reads > 0 && h.timers.patient(h.now) {
		return false
	}
	most := h.preloadTimers(s)
	if most == 0 {
		return false
	}
	h.timers.cold.tries = 0
	due, err := h.findDueTimers(s, most)
	caughtUp := len(due) < most
	if caughtUp {
		s.lookAt = h.now + timerInterval
	}
	for end, inTime := h.turnTime()+maxStint, true; err == nil && len(due) > 0 && inTime && !h.deposed() && h.mayWrite(); due = due[1:] {
		var waits bool
		waits, err = h.fireInTurn(s, due[0])
		if waits {
			return false
		}
		inTime = h.turnTime() < end
	}
	if caughtUp && s == &h.timers.all {
		h.timers.reachEnd(h.now, len(due) == 0)
	}
	if err != nil {
		h.discard(timerError(err))
	}
	return !caughtUp && len(due) == 0 && !h.deposed()
}

// patient reports whether all wait for one that lacks its cold rows.
func (t *timers) patient(now time.Duration) bool {
	return t.history.missing && now-t.history.since < timerPatience
}

// reachEnd follows a look by all that has found the last of the timers that are due. tried says that it left none of them.
func (t *timers) reachEnd(now time.Duration, tried bool) {
	if tried {
		t.failing, t.ahead = t.all.undone != nil, search{}
	}
	if now >= t.retryAt {
		t.ahead, t.all.undone = t.all, nil
	}
}

// preloadTimers returns how many timers can fire without waiting for the disk. It has the rows of the next few fetched together.
func (h *home) preloadTimers(s *search) (most int) {
	w := &h.timers.cold
	var due []dueTimer
	list := func() {
		if clock, _ := timer.ReadClock(h.dryTx()); clock.Count > 0 && clock.Next <= h.age() {
			due, _, _ = s.scanDue((*loader)(&h.tx), clock, h.age(), maxFires)
		}
	}
	if h.disk.MayMiss() && (w.waits() || !h.warmWork(w, list)) {
		return 0
	}
	most = maxFires
	for i, t := range due {
		dryRun := func() {
			tx := h.dryTx()
			if set, _ := timer.Cancel(tx, h.age(), t.due, t.name); set && h.preloader != nil {
				h.preloader.PreloadTimer(tx, h.nextStamp(), t.due, t.name)
			}
		}
		if !h.warmWork(w, dryRun) {
			most = min(most, i)
		} else if miss := h.dryRunMiss(); miss != nil {
			h.fetchFor(&h.timers.history, miss, maxFires)
			if h.timers.patient(h.now) {
				most = min(most, i)
			}
		}
		// A panic must not put the firing off. By the next pulse the machine may have been opened again, and preload again.
		if h.dryRunPanicked() && h.deposed() {
			return 0
		}
	}
	return most
}

// scanDue also returns the age at which the next search is to start.
func (s *search) scanDue(state kv.Reader, clock timer.Clock, age time.Duration, most int) (due []dueTimer, next time.Duration, err error) {
	next = age + timer.RecordEvery
	from, to := clock.Next, next
	if s.undone != nil {
		from, next = max(from, s.undone.due), clock.Next
	}
	err = timer.Scan(state, from, to, func(at time.Duration, name []byte) bool {
		if s.undone != nil && at == s.undone.due && bytes.Compare(name, s.undone.name) <= 0 {
			return true
		}
		next = min(next, at)
		if at <= age {
			due = append(due, dueTimer{at, bytes.Clone(name)})
		}
		return at <= age && len(due) < most
	})
	return due, next, err
}

// findDueTimers lists the first timers that are due. If it had to search, it appends an entry with the age, and with
// where the next search is to start. That is at the first timer found, since the entry that fires it may yet be lost.
func (h *home) findDueTimers(s *search, most int) (due []dueTimer, _ error) {
	age := h.age()
	clock, err := timer.ReadClock(&h.tx)
	if err != nil || clock.Count == 0 {
		return nil, err
	} else if age < clock.Next {
		return nil, h.maybeRecordAge(clock)
	}
	h.begin() // The standby checks the scan, or a timer that this copy has lost would be passed over for good.
	due, next, err := s.scanDue(&h.tx, clock, age, most)
	if err != nil {
		return nil, err
	}
	if err := timer.Advance(&h.tx, age, next); err != nil {
		return nil, err
	}
	h.appendEntry()
	return due, nil
}

// maybeRecordAge writes the age whenever the time since it was last written is half of the home's term.
// A move forgets that time, so a cell that kept moving would otherwise never age.
func (h *home) maybeRecordAge(clock timer.Clock) error {
	if h.age()-clock.Age < max(clock.Age-h.timers.tookUp, timerInterval) {
		return nil
	}
	if err := timer.Advance(&h.tx, h.begin().Age, clock.Next); err != nil {
		return err
	}
	h.appendEntry()
	return nil
}

// fireInTurn has a search pass a timer that fails. That is sound only because all before it have been tried.
// It reports whether the search is to wait for this one's cold rows instead.
func (h *home) fireInTurn(s *search, t dueTimer) (waits bool, _ error) {
	undone, missed, err := h.fire(t, false)
	if !undone || missed && h.timers.patient(h.now) {
		return missed, err
	}
	if s.undone == nil {
		h.timers.retryAt = h.now + timerRetry
	}
	s.undone, h.timers.failing = &t, true
	return false, nil
}

func (h *home) fire(t dueTimer, evenIfUnset bool) (undone, missed bool, _ error) {
	if h.barred(quarantine.Timer, uint64(t.due), t.name) != nil {
		return true, false, nil
	}
	at := h.begin()
	set, err := timer.Cancel(&h.tx, at.Age, t.due, t.name)
	if err != nil {
		return false, false, err
	}
	if set || evenIfUnset { // An earlier timer may have cancelled it.
		err = h.timers.machine.Fire(&h.tx, at, t.due, t.name)
	}
	if miss := h.undoIfMissed(err); miss != nil {
		h.fetchFor(&h.timers.history, miss, maxFires)
		return true, true, nil
	}
	if h.callFailed(err) || h.dropIfTooLarge(nil) {
		return true, false, nil
	}
	h.appendEntry()
	return false, false, nil
}

func (h *home) mayFire() bool {
	return h.timers.machine != nil && h.open && !h.disputed() && h.mayWrite()
}

func timerError(err error) error {
	if errors.Is(err, timer.ErrMalformed) {
		return fmt.Errorf("%w: %w", ErrMachine, err)
	}
	return err
}

// FailingTimers lists the group's homes that have a timer which fails each time that it is fired.
func (g *Group) FailingTimers() (cells []cell.ID) {
	for _, c := range g.all {
		if c.home != nil && c.home.timers.failing {
			cells = append(cells, c.id)
		}
	}
	return cells
}

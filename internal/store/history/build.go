package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A build that fails leaves objects that nothing will ever remove. So no other is tried until every place has
// taken a probe, and the cell's next waits for firstRetry, which doubles up to maxRetry.
const firstRetry, maxRetry = time.Second, time.Hour

// Homes is a *replica.Group.
type Homes interface {
	TendHistory(now time.Duration, id cell.ID, local time.Duration, secret [16]byte) *period.Period
	NamedVolumes(now time.Duration, id cell.ID) (named int, epoch cell.Epoch, known bool)
	NameVolume(now time.Duration, id cell.ID, built *period.Period, volume []byte) bool
}

// build is a cell's next volume.
type build struct {
	// due is the period for which the cell's home has last asked, or nil.
	due *period.Period
	// done is the last that was built. It is kept if the home moves, which usually comes back.
	done *built
	// failure is that of the last attempt, or nil.
	failure error
	retry   time.Duration
	retryAt time.Time
}

// built is a volume that every place of a set has given back.
type built struct {
	*cold.Volume
	period *period.Period
	places *placeSet
}

func (b *build) isDone(places *placeSet) bool {
	return b.done != nil && b.done.period.Same(b.due) && b.done.places == places
}

// TendInterval is how often Tend is due for each of the store's cells.
func (s *Service) TendInterval() time.Duration {
	interval := time.Second
	for id := range cell.Count {
		if h := s.Places.config().HistoryOf(cell.ID(id)); h != nil {
			interval = min(interval, h.Local/4)
		}
	}
	return interval
}

// Tend is called by the loop that has a cell. It has the home take its next step, and does not wait.
func (s *Service) Tend(now time.Duration, homes Homes, id cell.ID) {
	var due *period.Period
	if _, isHome := s.Home(id); isHome {
		s.takeUp(now, homes, id)
		var local time.Duration
		if h := s.Places.config().HistoryOf(id); h != nil {
			local = h.Local
		}
		var secret [16]byte
		_, _ = rand.Read(secret[:]) // It cannot fail.
		due = homes.TendHistory(now, id, local, secret)
	}
	if done := s.noteDue(id, due); done != nil && homes.NameVolume(now, id, done.period, done.Encode()) {
		s.Log.Debug("a period has gone cold", "cell", id, "period", due.Number, "volume", done.Folder(), "bytes", done.Bytes)
	}
}

// noteDue returns the period's volume, if that is ready. Otherwise it has one built.
func (s *Service) noteDue(id cell.ID, due *period.Period) *built {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := &s.builds[id]
	b.due = due
	if due == nil {
		return nil
	}
	if b.isDone(s.Places.setOf(id)) {
		err := s.States.AcceptsVolume(id, int(due.Number)-1, b.done.Volume)
		if err == nil {
			return b.done
		}
		b.done = nil
		b.fail(err)
	}
	select {
	case s.buildDue <- struct{}{}:
	default:
	}
	return nil
}

func (b *build) fail(err error) {
	b.failure, b.retry = err, min(max(firstRetry, 2*b.retry), maxRetry)
	b.retryAt = time.Now().Add(b.retry)
}

// runBuilder builds one volume at a time, for the cells in turn.
func (s *Service) runBuilder(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.buildDue:
		}
		unwritable := map[*place]error{}
		for id := 0; id < cell.Count && ctx.Err() == nil; id++ {
			s.maybeBuild(ctx, cell.ID(id), unwritable)
		}
		if len(unwritable) > 0 {
			clock.Sleep(ctx, firstRetry)
		}
	}
}

// probeWrites returns nil if each place answers, and has taken an object. It passes over those that have failed in this round, and adds to them.
// Each probe has a new name, since a bucket may keep only so many versions of one.
func (s *placeSet) probeWrites(ctx context.Context, unwritable map[*place]error) error {
	for _, p := range s.all {
		if unwritable[p] == nil && !p.writable {
			if err := p.write(ctx, probeName+"-"+rand.Text(), nil); err != nil {
				unwritable[p] = err
			}
			p.writable = unwritable[p] == nil
		}
		if err := cmp.Or(unwritable[p], p.WhyDown()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) maybeBuild(ctx context.Context, id cell.ID, unwritable map[*place]error) {
	places, b := s.Places.setOf(id), &s.builds[id]
	s.mu.Lock()
	due := b.due
	wanted := due != nil && places != nil && !b.isDone(places) && !time.Now().Before(b.retryAt)
	s.mu.Unlock()
	if !wanted {
		return
	}
	if err := places.probeWrites(ctx, unwritable); err != nil {
		s.mu.Lock()
		b.failure = err
		s.mu.Unlock()
		return
	}
	began := time.Now()
	v, err := s.States.BuildVolume(ctx, id, int(due.Number)-1, due.End)
	if err == nil && s.Places.setOf(id) != places { // It may have gone into either list.
		err = state.ErrNotReady
	} else if err == nil {
		s.markBuilt(ctx, id, places, v)
	}
	s.mu.Lock()
	switch {
	case err == nil:
		*b = build{due: b.due, done: &built{v, due, places}}
		s.Built.Add(1)
	case errors.Is(err, state.ErrNotReady), errors.Is(err, state.ErrReplaced), ctx.Err() != nil:
		b.failure = nil
	default:
		s.Log.Warn("a period cannot go cold yet, and its rows stay on the stores", "cell", id, "period", due.Number, "error", err)
		for _, p := range places.all {
			p.writable = false
		}
		b.fail(err)
	}
	s.mu.Unlock()
	// A long build gives way by itself, and many short ones must too.
	clock.Sleep(ctx, min(time.Since(began), time.Second)*(s.Slowdown()-1))
}

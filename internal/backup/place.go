package backup

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/internal/backup/archive"
)

// labelEvery is how often a writer makes sure that the place still holds its archive.
const labelEvery = 30 * time.Second

// place is where an archive is, and the archive once it has been found there.
type place struct {
	id, url string
	keys    archive.Keys
	// leave ends all work in the place, so that one which hangs does not hold up the next.
	leave context.CancelFunc
	left  context.Context

	// opening guards the next two. It is held for as long as a call takes, so a wait for it can be given up.
	opening  *semaphore.Weighted
	archive  *archive.Archive
	openedAt time.Time
	// opened is archive, for those who must not wait while it is being checked.
	opened atomic.Pointer[archive.Archive]
}

func newPlace(id, url string, keys archive.Keys) *place {
	p := &place{id: id, url: url, keys: keys, opening: semaphore.NewWeighted(1)}
	p.left, p.leave = context.WithCancel(context.Background())
	return p
}

func (p *place) is(id, url string) bool { return p.id == id && p.url == url }

func (p *place) throttled() bool {
	a := p.opened.Load()
	return a != nil && a.Throttled()
}

// use runs work with a context that also ends when the place is left.
func (p *place) use(ctx context.Context, work func(context.Context)) {
	until(ctx, p.left, work)
}

// until runs work with a context that also ends with another.
func until(ctx, over context.Context, work func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(over, cancel)()
	work(ctx)
}

func (p *place) open(ctx context.Context) (*archive.Archive, error) {
	if err := p.opening.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.opening.Release(1)
	if p.archive == nil {
		a, err := archive.OpenOwn(ctx, p.url, p.id)
		if err != nil {
			return nil, err
		}
		a.Keys = p.keys
		p.archive, p.openedAt = a, time.Now()
		p.opened.Store(a)
	} else if time.Since(p.openedAt) > labelEvery {
		if err := p.archive.Check(ctx); err != nil {
			return nil, err
		}
		p.openedAt = time.Now()
	}
	return p.archive, nil
}

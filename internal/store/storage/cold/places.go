package cold

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A read also goes to the next place after hedgeAfter, and hedgeEachMiB more for each MiB.
	hedgeAfter, hedgeEachMiB = 100 * time.Millisecond, 200 * time.Millisecond
	// A place that has failed or been overtaken is asked last for avoidFor.
	avoidFor = 5 * time.Second
	// callTimeout bounds one call to a place, if the caller's context does not.
	callTimeout = 2 * time.Minute
)

var (
	// ErrUnavailable means that a place which may have the bytes did not answer, or that their key is not at hand. The same call may work later.
	ErrUnavailable = errors.New("cold history is unavailable")
	// ErrDamaged means that every place answered, and that none has an object as it was written.
	ErrDamaged = errors.New("cold history is damaged")

	errNoPlaces = fmt.Errorf("%w: the file of sites gives it no place", ErrUnavailable)
	errAltered  = errors.New("it is not as it was written")
)

// Place is a bucket or a folder. Its calls return soon after their context ends, and make any retries themselves. Its errors name it.
type Place interface {
	// Put stores an object durably and as one step. It does not keep data.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns as much of a range as the object has. Its error wraps fs.ErrNotExist only if the storage itself says that there is none.
	Get(ctx context.Context, name string, offset, length int) ([]byte, error)
}

// Watched is a Place that knows whether its storage answers. An audit passes over one that does not.
type Watched interface {
	// WhyDown returns nil unless it is.
	WhyDown() error
}

// Places each hold all the objects. All of a store's cells that use the same ones should share it. With a nil one, every object is unavailable.
type Places struct {
	// Hold reports whether each is proven to have a volume. If it is nil, none is.
	Hold func(context.Context, *Volume) bool

	all     []*place
	suspect func(object string, in Place)
}

type place struct {
	Place
	avoidUntil atomic.Pointer[time.Time]
}

// NewPlaces takes the nearest first. suspect, unless it is nil, is told of each object that a read finds missing or altered
// in any of them. It must be quick, and should have the volume audited.
func NewPlaces(suspect func(object string, in Place), nearest Place, others ...Place) *Places {
	p := &Places{suspect: suspect}
	for _, each := range slices.Concat([]Place{nearest}, others) {
		p.all = append(p.all, &place{Place: each})
	}
	return p
}

func (p *place) avoid() { p.avoidUntil.Store(new(time.Now().Add(avoidFor))) }

func (p *place) put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := p.Put(ctx, name, data); err != nil {
		return fmt.Errorf("%w: write %s: %q", ErrUnavailable, name, err.Error())
	}
	return nil
}

func (p *place) get(ctx context.Context, name string, offset, length int, sound func([]byte) bool) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := p.Get(ctx, name, offset, length)
	if err == nil && !sound(data) {
		err = errAltered
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

// isLoss reports whether a place answered, and lacks the bytes.
func isLoss(err error) bool { return errors.Is(err, errAltered) || errors.Is(err, fs.ErrNotExist) }

// verdict takes every place's failure. It quotes them and does not wrap them, lest a caller take one for its own disk's.
func verdict(name string, failures []error) error {
	kind := ErrDamaged
	if slices.ContainsFunc(failures, func(err error) bool { return !isLoss(err) }) {
		kind = ErrUnavailable
	}
	return fmt.Errorf("%w: read %s: %q", kind, name, failures)
}

func unavailableIfEnded(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}

// put stores an object in every place.
func (p *Places) put(ctx context.Context, name string, data []byte) error {
	if p == nil {
		return errNoPlaces
	}
	all, ctx := errgroup.WithContext(ctx)
	for _, each := range p.all {
		all.Go(func() error { return each.put(ctx, name, data) })
	}
	return all.Wait()
}

// inOrder puts last those to be avoided.
func (p *Places) inOrder() []*place {
	var first, last []*place
	for _, each := range p.all {
		if until := each.avoidUntil.Load(); until != nil && time.Now().Before(*until) {
			last = append(last, each)
		} else {
			first = append(first, each)
		}
	}
	return append(first, last...)
}

// get returns a range from the first place whose bytes are sound. It asks the next as soon as one fails or is slow.
func (p *Places) get(ctx context.Context, name string, offset, length int, sound func([]byte) bool) ([]byte, error) {
	type answer struct {
		turn int
		data []byte
		err  error
	}
	if p == nil {
		return nil, errNoPlaces
	}
	order := p.inOrder()
	answers, lost := make(chan answer, len(order)), make([]bool, len(order))
	calling, cancel := context.WithCancel(ctx)
	defer cancel() // Any other call then ends by itself.
	hedge := time.NewTimer(time.Hour)
	defer hedge.Stop()
	var failures []error
	for asked := 0; len(failures) < len(order); {
		if turn := asked; turn < len(order) {
			go func() {
				data, err := order[turn].get(calling, name, offset, length, sound)
				answers <- answer{turn, data, err}
			}()
			asked++
			hedge.Reset(hedgeAfter + hedgeEachMiB*time.Duration(length)>>20)
		}
		select {
		case <-hedge.C:
		case <-ctx.Done():
			return nil, fmt.Errorf("read %s: %w", name, unavailableIfEnded(ctx))
		case a := <-answers:
			if a.err == nil {
				for turn, earlier := range order[:a.turn] {
					if !lost[turn] {
						earlier.avoid()
					}
				}
				return a.data, nil
			}
			failures, lost[a.turn] = append(failures, a.err), isLoss(a.err)
			if lost[a.turn] && p.suspect != nil {
				p.suspect(name, order[a.turn].Place)
			}
		}
	}
	return nil, verdict(name, failures)
}

// whyDown returns nil unless the place is Watched, and known to be down.
func (p *place) whyDown() error {
	if watched, ok := p.Place.(Watched); ok {
		return watched.WhyDown()
	}
	return nil
}

// is reports whether some bytes are the whole object.
func (o object) is(data []byte) bool { return len(data) == o.size && hashOf(data) == o.hash }

// getWhole reads an object. It does not wait for a place that is down.
func (p *place) getWhole(ctx context.Context, name string, o object) ([]byte, error) {
	if err := p.whyDown(); err != nil {
		return nil, err
	}
	return p.get(ctx, name, 0, o.size+1, o.is)
}

// mend writes an object, and reads it back.
func (p *place) mend(ctx context.Context, name string, o object, stored []byte) error {
	if err := p.whyDown(); err != nil {
		return fmt.Errorf("%w: %q", ErrUnavailable, err.Error())
	} else if err := p.put(ctx, name, stored); err != nil {
		return err
	} else if _, err := p.getWhole(ctx, name, o); err != nil {
		return fmt.Errorf("%w: %w: %s: %q", ErrUnavailable, ErrNotKept, name, err.Error())
	}
	return nil
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A node tries its work again in its next round. A restore or an export has no next round, so its calls are repeated here.
// But a node's check may read many thousands of objects, and would never end if one garbled download began it again.

const (
	// A call is repeated for outagePatience, but for openPatience while the place has never answered, and may be mistyped.
	openPatience, outagePatience = 30 * time.Second, 10 * time.Minute
	firstPause, maxPause         = 50 * time.Millisecond, 2 * time.Second
	warnEvery                    = 10 * time.Second
	// maxDownloads is how often a node tries to get an object whole. The S3 client repeats only calls that fail before their body.
	maxDownloads = 4
)

// patience is how an archive's calls are repeated.
type patience struct {
	warn     func(error)
	warnedAt atomic.Pointer[time.Time]
	// opened is set before the archive is shared.
	opened bool
}

// OpenPatiently is Open for a reader that waits out faults on the way to the archive. It tells warn of one now and then.
func OpenPatiently(ctx context.Context, url string, warn func(error)) (*Archive, error) {
	p := &patience{warn: warn}
	a, err := open(ctx, url, p)
	p.opened = true
	return a, err
}

// call makes one call about an object, within callTimeout for each try.
func (a *Archive) call(ctx context.Context, name string, do func(context.Context) error) error {
	return a.retry(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return a.fault(name, do(ctx))
	})
}

// retry repeats a call until the archive itself answers, if it was opened patiently.
func (a *Archive) retry(ctx context.Context, call func() error) error {
	p, began := a.patience, time.Now()
	for try, pause := 1, firstPause; ; try, pause = try+1, min(2*pause, maxPause) {
		err := call()
		switch {
		case err == nil || Unusable(err) || ctx.Err() != nil:
			return err
		case p != nil && time.Since(began) < p.limit(err):
			p.warnNowAndThen(err)
		case !errors.Is(err, errGarbled) || try >= maxDownloads:
			return err
		}
		if !clock.Sleep(ctx, pause) {
			return err
		}
	}
}

func (p *patience) warnNowAndThen(err error) {
	if last := p.warnedAt.Load(); (last == nil || time.Since(*last) > warnEvery) && p.warnedAt.CompareAndSwap(last, new(time.Now())) {
		p.warn(err)
	}
}

func (p *patience) limit(err error) time.Duration {
	if errors.Is(err, errReplaced) {
		return 0
	}
	if p.opened {
		return outagePatience
	}
	if _, ofFolder := errors.AsType[*fs.PathError](err); ofFolder || refused(err) {
		return 0
	}
	return openPatience
}

var errAway = errors.New("it has gone, as if the place were unmounted")

// insist reads something that a patient reader cannot do without. It believes that
// this is lost only after several looks, each of which follows a sight of the label.
func (a *Archive) insist(ctx context.Context, read func() error) error {
	if a.patience == nil {
		return read()
	}
	var last error
	err := Patiently(ctx, func() (missed bool, err error) {
		last = read()
		if !Unusable(last) && !errors.Is(last, ErrNoCut) {
			return false, nil
		}
		return true, a.retry(ctx, func() error {
			err := a.Check(ctx)
			if errors.Is(err, ErrMissing) {
				return a.fault(labelName, errAway)
			}
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("cannot tell what the archive holds: %s", err.Error()) // Not wrapped, as it is no verdict on the object.
	}
	return last
}

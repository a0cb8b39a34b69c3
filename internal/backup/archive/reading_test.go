package archive

import (
	"context"
	"errors"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// link has every part of every snapshot. Each takes a round trip, and then its turn on the wire.
type link struct {
	bucket
	roundTrip, perPart time.Duration

	mu                  sync.Mutex
	freeAt              time.Time
	queued              time.Duration
	parts, active, most int
	damaged             bool
}

func (l *link) get(ctx context.Context, name string) ([]byte, error) {
	if !strings.Contains(name, "/snapshots/") {
		return l.bucket.get(ctx, name)
	}
	l.mu.Lock()
	data, queue := seal(name, nil), max(time.Until(l.freeAt), 0)
	if l.damaged {
		data = data[1:]
	}
	l.freeAt, l.queued = time.Now().Add(queue+l.perPart), l.queued+queue
	l.parts, l.active, l.most = l.parts+1, l.active+1, max(l.most, l.active+1)
	l.mu.Unlock()
	trace := httptrace.ContextClientTrace(ctx)
	trace.GotConn(httptrace.GotConnInfo{})
	time.Sleep(l.roundTrip + queue)
	trace.GotFirstResponseByte()
	time.Sleep(l.perPart)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.active--
	return data, nil
}

// behind returns an archive with one cut, whose snapshot has so many parts, and a function that audits it.
func behind(t *testing.T, l *link, parts uint64) (*Archive, func(context.Context) error) {
	a := must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	h := withSnapshot(a, msg.Head{})
	h.Snapshots[0].Parts = parts
	m := cutAt(grow(t, a, h, 1))
	must(0, a.PutManifest(t.Context(), m))
	a.bucket, l.bucket = l, a.bucket
	return a, func(ctx context.Context) error {
		faults, err := a.NewChecker().Audit(ctx, m, []cell.ID{0})
		return errors.Join(err, faults[0])
	}
}

func TestAnAuditAndASurveyDownloadEachPartOnce(t *testing.T) {
	const parts = 100
	synctest.Test(t, func(t *testing.T) {
		l := &link{roundTrip: time.Second}
		a, audit := behind(t, l, parts)
		inv, _, err := a.TakeInventory(t.Context(), time.Time{}, nil)
		var wg sync.WaitGroup
		wg.Go(func() { must(0, audit(t.Context())) })
		must(0, errors.Join(err, inv.Survey(t.Context(), func() time.Time { return time.Time{} }, func(v Verdict) { must(0, v.Fault) })))
		if wg.Wait(); l.parts < parts || l.parts > parts+checksAtOnce {
			t.Errorf("%d parts took %d downloads", parts, l.parts)
		}
	})
}

// The part is damaged during an earlier reading's download, or after it.
func TestAReadingFindsAllDamageFromBeforeItBegan(t *testing.T) {
	for _, after := range []time.Duration{time.Second / 2, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			l := &link{roundTrip: time.Second}
			a, _ := behind(t, l, 1)
			name, earlier := partName(a.NameSnapshot(0, 1), 0), a.beginReading()
			go func() { must(0, earlier.checkPart(t.Context(), name)) }()
			time.Sleep(after)
			l.mu.Lock()
			l.damaged = true
			l.mu.Unlock()
			if err := a.beginReading().checkPart(t.Context(), name); !errors.Is(err, ErrDamaged) {
				t.Errorf("after %v it gives %v", after, err)
			}
		})
	}
}

func TestAnAuditThatIsGivenUpFailsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, audit := behind(t, &link{roundTrip: time.Second}, 100)
		other := make(chan error)
		go func() { other <- audit(t.Context()) }()
		ctx, cancel := context.WithTimeout(Paced(t.Context(), 1), 2500*time.Millisecond)
		defer cancel()
		if own, others := audit(ctx), <-other; !errors.Is(own, context.DeadlineExceeded) || others != nil {
			t.Errorf("it gives %v, and the other %v", own, others)
		}
	})
}

func TestAReadingFillsALinkAndLeavesLittleQueue(t *testing.T) {
	const parts, roundTrip = 2000, 90 * time.Millisecond
	for _, perPart := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l := &link{roundTrip: roundTrip, perPart: perPart}
			_, audit := behind(t, l, parts)
			began := time.Now()
			must(0, audit(Paced(t.Context(), 4)))
			if used := float64(parts*perPart) / float64(time.Since(began)); used < 0.7 || l.queued/parts > 2*maxQueue {
				t.Errorf("at %v a part it uses %.2f of the link, with a mean queue of %v", perPart, used, l.queued/parts)
			}
		})
	}
}

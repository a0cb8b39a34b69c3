package archive

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/codec"
)

// Each object takes a second to come, and 10 ms to work on.
func TestPacedReadsWaitTogetherAndWorkInTurnWithRests(t *testing.T) {
	testPace(t, 1)
	testPace(t, 4)
}

func testPace(t *testing.T, threads int) {
	t.Helper()
	const objects, work = 16, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		a := must(Create(t.Context(), "file://"+t.TempDir(), "app"))
		a.bucket = &countingBucket{bucket: a.bucket, latency: time.Second}
		ctx, began, starts := Paced(t.Context(), threads), time.Now(), make(chan time.Duration, objects)
		var wg sync.WaitGroup
		for range objects {
			wg.Go(func() {
				must(0, a.getCoded(ctx, labelName, func(c *codec.Coder) {
					starts <- time.Since(began)
					time.Sleep(work)
					new(label).code(c)
				}))
			})
		}
		wg.Wait()
		for i := range time.Duration(objects) {
			if at := <-starts; at != time.Second+2*(i/time.Duration(threads))*work {
				t.Errorf("with %d threads, object %d is worked on after %v", threads, i, at)
			}
		}
	})
}

func TestAReadThatIsGivenUpLeavesItsTurnAndBlamesNoObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, paced := must(Create(t.Context(), "file://"+t.TempDir(), "app")), Paced(t.Context(), 1)
		go func() { _ = inTurn(paced, func() error { time.Sleep(time.Minute); return nil }) }()
		synctest.Wait()
		for _, patience := range []time.Duration{time.Second, time.Minute - time.Second + maxRest/2} { // In the queue, and in the rest.
			ctx, cancel := context.WithTimeout(paced, patience)
			defer cancel()
			if err := a.readPart(ctx, labelName); !errors.Is(err, context.DeadlineExceeded) || Unusable(err) {
				t.Errorf("the read gives %v", err)
			}
		}
		began := time.Now()
		if err := a.readPart(paced, labelName); err != nil || time.Since(began) > maxRest {
			t.Errorf("the next takes %v: %v", time.Since(began), err)
		}
	})
}

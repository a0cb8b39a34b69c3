package history

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// waitingMiss ends when its channel is closed.
type waitingMiss chan struct{}

func (m waitingMiss) Fetch(context.Context) error { <-m; return nil }
func (waitingMiss) ReadsEveryVolume() bool        { return false }

func TestReadsAheadAtADeadPlaceDelayNoOther(t *testing.T) {
	f, dead, sound := NewFetcher(), make(waitingMiss), make(waitingMiss)
	defer f.Close()
	defer close(dead)
	close(sound)
	for i := range maxFetching + 1 {
		if started := f.StartAhead(dead, func(error) {}); started != (i < maxFetching) {
			t.Fatalf("for read %d, started is %v", i, started)
		}
	}
	done := make(chan error, 1)
	if !f.Start(sound, func(err error) { done <- err }) || <-done != nil {
		t.Error("a caller's read has failed")
	}
}

// slowMiss takes so long, unless it is given up.
type slowMiss time.Duration

func (m slowMiss) Fetch(ctx context.Context) error {
	clock.Sleep(ctx, time.Duration(m))
	return ctx.Err()
}
func (slowMiss) ReadsEveryVolume() bool { return false }

func TestASlowPlaceGivesAllThatItCanWhenAskedForMore(t *testing.T) {
	const lasts, offered = 30 * time.Second, 3000
	for _, call := range []time.Duration{200 * time.Millisecond, time.Second, 1600 * time.Millisecond, 2300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := NewFetcher()
			defer f.Close()
			var served atomic.Int64
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Second / offered) {
				f.Start(slowMiss(call), func(err error) {
					if err == nil {
						served.Add(1)
					}
				})
			}
			if most := int64(maxFetching * lasts / call); served.Load() < most*9/10 {
				t.Errorf("with calls of %v, %d were served of a possible %d", call, served.Load(), most)
			}
		})
	}
}

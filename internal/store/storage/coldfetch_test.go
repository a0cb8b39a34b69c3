package storage

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

// agedCopy has so many volumes, each of so many payments.
func agedCopy(t *testing.T, volumes, payments int) *chiller {
	c := newColdLog().newCopy(t, Options{})
	for range volumes {
		c.log.pay(payments)
		c.goCold()
	}
	return c
}

// fetches counts those that a read takes. As in a store, each has 2.5 s.
func (c *chiller) fetches(read func() error) (count int) {
	c.Helper()
	for ; count < 128; count++ {
		miss, missed := errors.AsType[*state.ColdMiss](read())
		if !missed {
			must(c, read())
			return count
		}
		ctx, cancel := context.WithTimeout(c.Context(), 2500*time.Millisecond)
		must(c, miss.Fetch(ctx))
		cancel()
	}
	c.Fatal("the read never ends")
	return count
}

// scanning returns a read that must give the log's rows of a range.
func (c *chiller) scanning(from, to string) func() error {
	return func() error {
		got, err := dump(c.copy(), from, to)
		if want, _ := dump(c.log.rows, from, to); err == nil && got != want || !strings.HasPrefix(want, got) {
			c.Fatalf("from %q to %q it has\n%q, want\n%q", from, to, got, want)
		}
		return err
	}
}

// getting returns a read of the first so many payments' keys, which gathers its misses.
func (c *chiller) getting(payments int) func() error {
	return func() (first error) {
		for i := range payments {
			key := paymentKey(cell.Position(i), 0)
			value, err := c.copy().Get(key)
			if miss, missed := errors.AsType[*state.ColdMiss](first); missed {
				miss.Join(err)
			} else if first = err; err == nil && string(value) != string(c.log.rows[string(key)]) {
				c.Fatalf("%q is %q", key, value)
			}
		}
		return first
	}
}

func TestAFetchedRangeServesAnyThatItCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := agedCopy(t, 3, 200)
		if n := c.fetches(c.scanning("l1", "l2")); n != 1 {
			t.Errorf("a scan took %d fetches", n)
		}
		for top := 200; top > 50; top -= 7 {
			if n := c.fetches(c.scanning(string(lineKey(1, top)), string(lineKey(1, top-50)))); n != 0 {
				t.Fatalf("the part from %d took %d fetches", top, n)
			}
		}
	})
}

func TestTheFirstPageOfABusyAccountIsFetchedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := agedCopy(t, 1, 600)
		n := c.fetches(func() error {
			c.log.pay(coldAccounts) // Each try is one entry later.
			c.follow(40)
			top := c.log.payments / coldAccounts
			return c.copy().ScanOlder(lineKey(0, top), lineKey(0, top-100), func(_, _ []byte) bool { return true })
		})
		if n != 1 {
			t.Errorf("it took %d fetches", n)
		}
	})
}

func TestReadsOfManyVolumesEndThoughNoFetchHasTimeForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumes = 200
		c := agedCopy(t, volumes, 2)
		c.restart()
		synctest.Wait()
		c.log.place.delay.Store(int64(2 * time.Second))
		reads := c.log.place.reads.Load()
		if n := c.fetches(c.scanning("k", "l")); n != 2 || c.log.place.reads.Load()-reads > 2*volumes {
			t.Errorf("a scan took %d fetches, and %d reads", n, c.log.place.reads.Load()-reads)
		}
		if n := c.fetches(c.getting(2 * volumes)); n > 4 {
			t.Errorf("all the keys took %d fetches", n)
		}

		c.log.place.delay.Store(0)
		c.log.pay(2)
		c.goCold()
		reads = c.log.place.reads.Load()
		if n := c.fetches(c.scanning("k", "l")); n != 1 || c.log.place.reads.Load()-reads > volumes/10 {
			t.Errorf("after one more volume, the scan took %d fetches, and %d reads", n, c.log.place.reads.Load()-reads)
		}
	})
}

func TestScansOfManyVolumesGiveTheNewestRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, rng := agedCopy(t, 1, 100), rand.New(rand.NewPCG(1, 2))
		anyKey := func() string { return string(paymentKey(cell.Position(rng.IntN(100)), 0)) }
		for i := range 70 {
			long := []byte(strings.Repeat(string(rune('0'+i)), 20<<10)) // So a scan takes several pieces of each lot.
			c.log.add(kv.Changes{}.Add([]byte(anyKey()), nil))
			c.log.add(kv.Changes{}.Add([]byte(anyKey()), long))
			c.goCold()
		}
		for range 100 {
			from, to := anyKey(), anyKey()
			c.fetches(c.scanning(min(from, to), max(from, to)))
		}
		c.compare()
	})
}

func TestALostRowFailsOnlyTheReadThatNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := agedCopy(t, 1, 10)
		c.log.place.objects.Clear()
		lost, kept := paymentKey(0, 0), []byte("k-kept")
		c.log.add(kv.Changes{}.Add(kept, []byte("v")))
		c.goCold()
		c.restart()
		n := c.fetches(func() error {
			_, err := c.copy().Get(kept)
			if miss, missed := errors.AsType[kv.Miss](err); missed {
				miss.Expect(lost)
			}
			return err
		})
		if _, err := c.get(lost); n != 1 || !errors.Is(err, cold.ErrDamaged) {
			t.Errorf("one row took %d fetches, and the lost one gave %v", n, err)
		}
	})
}

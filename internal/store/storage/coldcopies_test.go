package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

const runPrefix = "fingerprints-"

// age sends some periods cold, and then adds rows that stay.
func (c *chiller) age(payments ...int) {
	for _, count := range payments {
		c.log.pay(count)
		c.goCold()
	}
	c.log.pay(20)
	c.follow(10)
}

// copyFrom installs a snapshot while the place is down, and returns its bytes.
func (c *chiller) copyFrom(source *chiller) int64 {
	c.Helper()
	c.log.place.down.Store(true)
	s, read, err := c.pull(source.holder, diskBytes)
	must(c, err)
	must(c, c.copy().Install(s))
	c.wantAdopted(source.States().History(1).Adopted)
	if value, err := c.get(paymentKey(1, 1)); value != nil || err != nil {
		c.Errorf("with no place, a new key gave %q, %v", value, err)
	}
	if _, err := c.get(paymentKey(1, 0)); !errors.Is(err, cold.ErrUnavailable) {
		c.Errorf("with no place, a cold key gave %v", err)
	}
	c.log.place.down.Store(false)
	c.compareSome()
	c.restart()
	c.compareSome()
	return read
}

// compareSome is like compare, but looks up only some of the keys.
func (c *chiller) compareSome() {
	c.Helper()
	v, err := c.States().View(1)
	must(c, err)
	defer v.Close()
	if mustDump(c, v) != mustDump(c, c.log.rows) {
		c.Fatal("it has other rows")
	}
	for i := 0; i < c.log.payments; i += 1 + c.log.payments/40 {
		key := paymentKey(cell.Position(i), 0)
		if got, err := c.get(key); err != nil || !bytes.Equal(got, c.log.rows[string(key)]) {
			c.Fatalf("%q is %q, %v", key, got, err)
		}
	}
	must(c, v.CheckFiles(func() error { return nil }))
}

func (c *chiller) files(part string) []string { return find(c, c.fs, dataDir+"/state", part) }

func (c *chiller) bytesOf(part string) (total int64) {
	for _, path := range c.files(part) {
		info, err := c.fs.Stat(path)
		must(c, err)
		total += info.Size()
	}
	return total
}

func TestACopyIsCompleteWithoutItsColdRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		home, empty, behind, away := l.newCopy(t, Options{}), l.newCopy(t, Options{}), l.newCopy(t, Options{}), l.newCopy(t, Options{})
		l.pay(10)
		behind.follow(5)
		home.age(8000, 0, 30)
		away.follow(1000)
		l.pay(20)
		home.follow(10)
		index := home.bytesOf(runPrefix)
		if read := empty.copyFrom(home); read < index || read > home.States().History(1).Bytes {
			t.Errorf("an empty store fetched %d bytes, of an index of %d", read, index)
		}
		behind.copyFrom(home)
		if read := away.copyFrom(home); read > index/2 || len(away.files("directories-")) != len(l.periods) {
			t.Errorf("a store that had the index of %d bytes fetched %d, and has %v", index, read, away.files("directories-"))
		}
		// They go on as any other copy does.
		home.age(40)
		for _, c := range []*chiller{empty, behind, away} {
			c.follow(10)
			time.Sleep(2 * time.Minute)
			c.wantAdopted(len(l.periods))
			c.compareSome()
		}
	})
}

func TestASnapshotOutlastsTheDroppingOfItsSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		home.age(100, 100)
		x, err := home.States().Export(1)
		must(t, err)
		home.age(300)
		must(t, spare.copy().Install(receive(t, spare.Engine, 1, x)))
		spare.wantAdopted(2)
		spare.follow(50)
		spare.wantAdopted(3)
		spare.compare()
	})
}

// A force goes back to before a volume was named, and the period is built again with other rows.
func TestNoRunOfAnotherHistoryIsReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, kept := newColdLog(), newColdLog()
		kept.place = lost.place
		old, home := lost.newCopy(t, Options{}), kept.newCopy(t, Options{})
		old.age(100, 50)
		home.age(90, 70, 5)
		old.log = kept
		old.copyFrom(home)
	})
}

func TestADamagedRunIsNeverInstalled(t *testing.T) {
	for name, sourceSound := range map[string]bool{"at the source": false, "on the way": true, "in a kept state": true} {
		bubble(t, name, func(t *testing.T) {
			l := newColdLog()
			home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
			home.age(3000)
			if name == "in a kept state" {
				spare.follow(1000)
				spare.copy().Erase(false)
				flip(t, spare.fs.MemFS, spare.files(runPrefix)[0], 5000)
			}
			x, err := home.States().Export(1)
			must(t, err)
			if name == "at the source" {
				flip(t, home.fs.MemFS, home.files(runPrefix)[0], 5000)
			}
			s := spare.States().Receive(1)
			stream, err := io.ReadAll(io.NewSectionReader(x, 0, x.Size()))
			if name == "on the way" {
				stream[len(stream)-5000]++
			}
			if err == nil {
				_, err = s.Write(stream)
				err = errors.Join(err, s.Finish())
			}
			s.Discard()
			must(t, x.Close())
			if !errors.Is(err, state.ErrDamaged) || home.copy().Sound() != sourceSound {
				t.Fatalf("the snapshot ended with %v, and its source is sound: %t", err, home.copy().Sound())
			}
			if sourceSound {
				spare.copyFrom(home)
			}
		})
	}
}

// harms are each done to the first file of some kind.
var harms = map[string]func(c *chiller, path string){
	"lost":    func(c *chiller, path string) { must(c, c.fs.Remove(path)) },
	"damaged": func(c *chiller, path string) { flip(c, c.fs.MemFS, path, 100) },
}

// suffer harms a file, with or without a restart, and has the copy meet that.
func (c *chiller) suffer(harm func(*chiller, string), path string, restart bool) {
	c.Helper()
	harm(c, path)
	if restart {
		c.restart()
	}
	if v, err := c.States().View(1); err == nil {
		_ = v.CheckFiles(func() error { return nil })
		must(c, v.Close())
	}
	if c.copy().Sound() {
		c.Fatal("the copy has not noticed")
	}
}

func eachHarm(t *testing.T, test func(t *testing.T, suffer func(c *chiller, path string))) {
	for name, harm := range harms {
		for when, restart := range map[string]bool{" while it runs": false, " before a start": true} {
			bubble(t, name+when, func(t *testing.T) {
				test(t, func(c *chiller, path string) { c.suffer(harm, path, restart) })
			})
		}
	}
}

func (c *chiller) wantMended() {
	c.Helper()
	time.Sleep(2 * time.Minute)
	for range 2 {
		c.wantAdopted(len(c.log.periods))
		c.compareSome()
		c.restart()
	}
}

func TestAnotherCopyMendsTheIndex(t *testing.T) {
	eachHarm(t, func(t *testing.T, suffer func(*chiller, string)) {
		l := newColdLog()
		home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		home.age(2000, 30)
		spare.follow(500)
		suffer(spare, slices.Min(spare.files(runPrefix)))
		spare.copyFrom(home)
	})
}

func TestThePlacesMendAnIndexThatNoCopyHas(t *testing.T) {
	eachHarm(t, func(t *testing.T, suffer func(*chiller, string)) {
		l := newColdLog()
		c := l.newCopy(t, Options{})
		c.age(2000, 30)
		suffer(c, slices.Min(c.files(runPrefix)))
		l.place.down.Store(true)
		if rebuilt, err := c.States().RebuildColdIndex(1); rebuilt || !errors.Is(err, cold.ErrUnavailable) {
			t.Fatalf("with no place it was rebuilt: %t, %v", rebuilt, err)
		}
		l.place.down.Store(false)
		if rebuilt, err := c.States().RebuildColdIndex(1); !rebuilt {
			t.Fatal(err)
		}
		c.wantMended()
	})
}

func TestASegmentAboveColdRowsIsRebuiltFromAnotherCopys(t *testing.T) {
	eachHarm(t, func(t *testing.T, suffer func(*chiller, string)) {
		l := newColdLog()
		home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		home.age(200, 30)
		spare.follow(7)
		suffer(spare, slices.Min(spare.files("segment-2")))
		if rebuilt, err := spare.States().RebuildColdIndex(1); rebuilt || err != nil {
			t.Errorf("a sound index was rebuilt: %t, %v", rebuilt, err)
		}
		r := spare.States().Repair(1)
		if r == nil {
			t.Fatal("it sees nothing to repair")
		}
		for _, path := range home.files("segment-2") {
			n, _ := segment.ParseName(home.fs.PathBase(path))
			data, err := home.States().ReadLent(1, n.String(), make([]byte, 1<<20), 0)
			if n.Overlaps(r.Want) {
				must(t, errors.Join(err, r.Add(n, bytes.NewReader(data))))
			}
		}
		err := r.Finish()
		r.Close()
		must(t, err)
		spare.wantMended()
	})
}

func TestAHotStateAboveColdRowsIsSalvaged(t *testing.T) {
	for when, restart := range map[string]bool{"while it runs": false, "before a start": true} {
		bubble(t, when, func(t *testing.T) {
			l := newColdLog()
			c := l.newCopy(t, Options{})
			c.age(200, 30)
			c.suffer(harms["lost"], slices.Max(c.files("MANIFEST")), restart)
			v := c.States().Salvage(1)
			if v == nil {
				t.Fatal("it sees nothing to salvage")
			}
			s, err := v.Finish()
			v.Close()
			must(t, err)
			c.Mend(1, s)
			c.copy().Sound() // That installs it.
			c.wantMended()
		})
	}
}

func TestAStretchOfHistoryIsTheSameWhetherOrNotItHasGoneCold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		home.age(50, 0, 70)
		l.place.down.Store(true)
		spare.follow(9)
		spare.wantAdopted(0)
		l.place.down.Store(false)
		stretches := func(c *chiller) (found []string) {
			v, err := c.States().View(1)
			must(t, err)
			defer v.Close()
			ends, later := v.Boundaries()
			var after state.Boundary
			for _, through := range append(ends, later[len(later)-1]) {
				keys := 0
				must(t, v.ScanBetween(after, through, []byte("k"), []byte("m"), func(_, _ []byte) bool { keys++; return true }))
				found, after = append(found, fmt.Sprint(keys, through.Digest, through.Periods)), through
			}
			return found
		}
		got, want := stretches(home), stretches(spare)
		if !slices.Equal(got, want) || len(got) != 4 || !strings.HasPrefix(got[2], "140 ") {
			t.Errorf("the cold copy has %q, and the other %q", got, want)
		}
	})
}

func TestAStateThatWasSetAsideShowsItsColdRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		c := l.newCopy(t, Options{})
		c.age(50, 30)
		c.copy().Erase(true)
		synctest.Wait()
		for above, want := range []int{100, 50, 20, 20} {
			keys := 0
			must(t, c.States().ReadAside(1, func(a *state.Aside) error {
				if ids := a.PeriodIDs(); len(ids) != 2 || ids[0] == ids[1] {
					t.Errorf("its periods are %q", ids)
				}
				return a.ScanAbove(above, []byte("k"), []byte("l"), func(_, _ []byte) bool { keys++; return true })
			}))
			if keys != want {
				t.Errorf("above %d periods it has %d keys, want %d", above, keys, want)
			}
		}
	})
}

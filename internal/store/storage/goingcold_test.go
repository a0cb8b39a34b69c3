package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	coldindex "github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/faultfs"
	"github.com/ferrowise/cellgate/kv"
)

// memoryPlace is a cold.Place.
type memoryPlace struct {
	objects sync.Map
	down    atomic.Bool
	reads   atomic.Int64
	// delay is the time.Duration that a read takes.
	delay atomic.Int64
}

var errPlaceDown = errors.New("the place is down")

func (m *memoryPlace) Put(_ context.Context, name string, data []byte) error {
	if m.down.Load() {
		return errPlaceDown
	}
	m.objects.Store(name, bytes.Clone(data))
	return nil
}

func (m *memoryPlace) Get(ctx context.Context, name string, offset, length int) ([]byte, error) {
	m.reads.Add(1)
	if delay := m.delay.Load(); delay > 0 && !clock.Sleep(ctx, time.Duration(delay)) {
		return nil, ctx.Err()
	}
	found, ok := m.objects.Load(name)
	if m.down.Load() {
		return nil, errPlaceDown
	} else if !ok {
		return nil, fs.ErrNotExist
	}
	data := found.([]byte)
	return bytes.Clone(data[min(offset, len(data)):min(offset+length, len(data))]), nil
}

// startCompressors has package cold make its shared channels outside any synctest bubble.
func startCompressors() {
	h, err := cold.Open(cold.Config{Dir: coldindex.Dir{FS: vfs.NewMem(), Path: "/"}, Places: cold.NewPlaces(nil, new(memoryPlace))}, nil)
	if err == nil {
		_, err = h.Build(context.Background(), func(func(key, value []byte) error) error { return nil })
	}
	if err != nil {
		panic(err)
	}
}

// coldLog is cell 1's log as a home makes it, and the rows to which that leads.
type coldLog struct {
	place    *memoryPlace
	entries  []cell.Entry
	rows     kv.Memory
	digests  integrity.Digests
	periods  []*period.Period
	payments int
}

var coldKeying = period.Keying{Secret: [16]byte{7}, Numbered: "l"}

func newColdLog() *coldLog {
	l := &coldLog{place: new(memoryPlace), rows: kv.Memory{}}
	l.add(kv.Changes{}.Add(coldKeying.Row()))
	return l
}

func (l *coldLog) last() cell.Mark {
	return cell.Mark{Epoch: 2, Position: cell.Position(len(l.entries))}
}

func (l *coldLog) add(changes kv.Changes) { l.addInheriting(changes, nil) }

// addInheriting has the entry add the digests of some volumes too.
func (l *coldLog) addInheriting(changes kv.Changes, volumes []*cold.Volume) {
	var tally integrity.Tally
	total := l.digests.Total()
	_ = changes.Each(func(key, value []byte) {
		old := l.rows[string(key)]
		tally.Change(key, old, value)
		l.digests.Add(key[0], integrity.Hash(key, value)-integrity.Hash(key, old))
		l.rows.Put(key, value)
	})
	var inherited integrity.Digests
	for _, v := range volumes {
		v.AddTo(&inherited)
		v.AddTo(&l.digests)
	}
	for _, table := range []byte("kl") {
		if inherited.Table(table) != 0 {
			tally.Inherit(table, inherited.Table(table))
		}
	}
	l.entries = append(l.entries, cell.Entry{Epoch: 2, Changes: changes, Digest: tally.AppendDigest(nil, total)})
}

const coldAccounts = 3

func (l *coldLog) pay(count int) {
	for range count {
		key, line := paymentKey(cell.Position(l.payments), 0), lineKey(l.payments%coldAccounts, l.payments/coldAccounts+1)
		l.add(kv.Changes{}.Add([]byte("a"), key).Add(key, line).Add(line, key))
		l.payments++
	}
}

func (l *coldLog) endPeriod() {
	p := &period.Period{Number: uint32(len(l.periods) + 1), End: cell.Mark{Epoch: 2, Position: l.last().Position + 1}, Digests: l.digests}
	l.periods = append(l.periods, p)
	l.add(kv.Changes{}.Add(p.Row()))
}

func (l *coldLog) name(i int, v *cold.Volume) {
	l.periods[i].Volume = v.Encode()
	l.add(kv.Changes{}.Add(l.periods[i].Row()))
}

// chiller is a copy of a coldLog's cell, in a synctest bubble.
type chiller struct {
	*holder
	log *coldLog
}

func (l *coldLog) options(opts Options) Options {
	places := cold.NewPlaces(nil, l.place)
	opts.Schema, opts.FanIn, opts.History.Places = keySchema, 3, func(cell.ID) *cold.Places { return places }
	return opts
}

func (l *coldLog) newCopy(t *testing.T, opts Options) *chiller {
	c := &chiller{newHolder(t), l}
	c.opts = l.options(opts).on(c.fs)
	c.restart()
	return c
}

// follow applies the rest of the log, with a flush after each so many entries, and lets the work in the background end.
func (c *chiller) follow(flushEach int) {
	c.Helper()
	for at, _ := c.States().Describe(1); at.Position < c.log.last().Position; {
		entries := c.log.entries[at.Position:]
		entries = entries[:min(len(entries), flushEach)]
		at = cell.Mark{Epoch: 2, Position: at.Position + cell.Position(len(entries))}
		must(c, c.copy().Apply(entries, at))
		c.Flush()
		synctest.Wait()
	}
	synctest.Wait()
}

func (c *chiller) build(i int) (*cold.Volume, error) {
	return c.States().BuildVolume(c.Context(), 1, i, c.log.periods[i].End)
}

// sendCold takes a period that has ended all the way.
func (c *chiller) sendCold(i int) *cold.Volume {
	c.Helper()
	c.follow(40)
	v, err := c.build(i)
	must(c, err)
	must(c, c.States().AcceptsVolume(1, i, v))
	c.log.name(i, v)
	c.follow(40)
	c.wantAdopted(i + 1)
	return v
}

func (c *chiller) goCold() *cold.Volume {
	c.Helper()
	c.log.endPeriod()
	return c.sendCold(len(c.log.periods) - 1)
}

func (c *chiller) wantAdopted(n int) {
	c.Helper()
	if h := c.States().History(1); h.Adopted != n || !c.copy().Sound() {
		c.Fatalf("it has adopted %d volumes, want %d: %v", h.Adopted, n, h.Failure)
	}
}

// fetching runs a read again after each miss, as a copy does.
func fetching(ctx context.Context, read func() error) error {
	for {
		err := read()
		miss, missed := errors.AsType[*state.ColdMiss](err)
		if !missed {
			return err
		} else if err := miss.Fetch(ctx); err != nil {
			return err
		}
	}
}

func (c *chiller) get(key []byte) (value []byte, err error) {
	err = fetching(c.Context(), func() (err error) { value, err = c.copy().Reread(key); return err })
	return value, err
}

// page reads an account's entries from one version down to another, as the wallet does.
func (c *chiller) page(account, top, end int) (page string, err error) {
	err = fetching(c.Context(), func() (err error) {
		page = ""
		for next, began := top, 0; next > end && next != began && err == nil; {
			began = next
			err = c.copy().ScanOlder(lineKey(account, next), lineKey(account, end), func(key, value []byte) bool {
				page, next = page+fmt.Sprintf("%s=%s ", key, value), next-1
				return true
			})
		}
		return err
	})
	return page, err
}

// compare reads all of a copy that has followed the log, in every way, and audits it.
func (c *chiller) compare() {
	c.Helper()
	want := mustDump(c, c.log.rows)
	var got string
	must(c, fetching(c.Context(), func() (err error) { got, err = dump(c.copy(), "", "\xff"); return err }))
	v, err := c.States().View(1)
	must(c, err)
	defer v.Close()
	if got != want || mustDump(c, v) != want {
		c.Fatalf("it has\n%q, and its view\n%q, want\n%q", got, mustDump(c, v), want)
	}
	keys := slices.Sorted(maps.Keys(c.log.rows))
	for i := range c.log.payments + 5 {
		keys = append(keys, string(paymentKey(cell.Position(i), 0)), string(lineKey(i%coldAccounts, i/coldAccounts+1)))
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		got, err := c.get([]byte(key))
		viewed, errView := v.Get([]byte(key))
		if want := c.log.rows[key]; err != nil || errView != nil || !bytes.Equal(got, want) || !bytes.Equal(viewed, want) {
			c.Fatalf("%q is %q, %v, and in the view %q, %v; want %q", key, got, err, viewed, errView, want)
		}
	}
	rest := func() error { return nil }
	must(c, errors.Join(v.Audit(nil, rest), v.CheckFiles(rest)))
}

func (c *chiller) comparePages() {
	c.Helper()
	for top := c.log.payments / coldAccounts; top > 0; top -= 7 {
		end := max(top-20, 0)
		want, _ := dump(c.log.rows, string(lineKey(0, top)), string(lineKey(0, end)))
		reads := c.log.place.reads.Load()
		if got, err := c.page(0, top, end); err != nil || got != want {
			c.Fatalf("the page from %d is %q, %v; want %q", top, got, err, want)
		} else if reads = c.log.place.reads.Load() - reads; reads > 2 {
			c.Errorf("the page from %d took %d reads", top, reads)
		}
	}
}

func (c *chiller) wantNoColdSegments() {
	c.Helper()
	for _, path := range find(c, c.opts.FS, dataDir+"/state", "segment-") {
		if n, _ := segment.ParseName(c.opts.FS.PathBase(path)); n.From < c.log.periods[len(c.log.periods)-1].End.Position {
			c.Errorf("it still has %v", n)
		}
	}
}

func TestCopiesThatFlushApartDropTheSameRowsAndReadThemBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{MemoryBytes: 1 << 20})
		for _, payments := range []int{500, 0, 31, 300, 2} {
			l.pay(payments)
			home.goCold()
		}
		l.pay(50)
		home.follow(7)
		spare.follow(1000) // One buffer has all the periods.
		for _, c := range []*chiller{home, spare} {
			for range 2 {
				c.wantAdopted(5)
				c.wantNoColdSegments()
				c.comparePages()
				c.compare()
				c.restart()
			}
		}
	})
}

func TestNoMergeCrossesTheEndOfAPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		c := l.newCopy(t, Options{})
		for range 3 {
			l.pay(101)
			l.endPeriod()
		}
		l.pay(400)
		c.follow(5)
		if c.States().Stats().Merges < 10 {
			t.Fatal("it has hardly merged")
		}
		for i := range l.periods {
			c.sendCold(i)
		}
		c.compare()
	})
}

// An application may no longer list a table as append-only, and a restore may begin again.
func TestRowsThatAreReplacedOrDeletedHideColdOnes(t *testing.T) {
	for _, flushEach := range []int{3, 1000} {
		bubble(t, fmt.Sprint(flushEach), func(t *testing.T) {
			l, rng := newColdLog(), rand.New(rand.NewPCG(1, 2))
			home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
			l.pay(40)
			for i := range 5 {
				for range 30 {
					key := [][]byte{paymentKey(cell.Position(rng.IntN(40)), 0), lineKey(rng.IntN(coldAccounts), 1+rng.IntN(13))}[rng.IntN(2)]
					l.add(kv.Changes{}.Add(key, [][]byte{nil, {byte(i + 1)}}[rng.IntN(2)]))
				}
				home.follow(40)
				home.compare()
				if i < 4 {
					home.goCold()
				}
			}
			spare.follow(flushEach)
			spare.restart()
			spare.wantAdopted(4)
			spare.compare()
		})
	}
}

func TestWithThePlacesDownOnlyOldRowsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		l.pay(90)
		home.goCold()
		l.pay(30)
		l.endPeriod()
		l.place.down.Store(true)
		home.follow(10)
		home.restart()
		synctest.Wait()
		if _, err := home.build(1); !errors.Is(err, cold.ErrUnavailable) {
			t.Errorf("a build gave %v", err)
		}
		if value, err := home.copy().Get(paymentKey(1, 1)); value != nil || err != nil {
			t.Errorf("a new key gave %q, %v", value, err)
		}
		if _, err := home.page(0, 40, 30); err != nil { // Its last entries share a group with cold ones.
			t.Errorf("a local page gave %v", err)
		}
		_, err := home.copy().Get(paymentKey(1, 0))
		if miss, _ := errors.AsType[*state.ColdMiss](err); miss == nil || !miss.Matched() || !home.copy().MayMiss() {
			t.Errorf("an old key gave %v", err)
		}
		_, errKey := home.get(paymentKey(1, 0))
		if _, err := home.page(0, 40, 29); !errors.Is(err, cold.ErrUnavailable) || !errors.Is(errKey, cold.ErrUnavailable) {
			t.Errorf("an old page gave %v, and an old key %v", err, errKey)
		}
		home.wantAdopted(1)

		spare.follow(50)
		spare.wantAdopted(0)
		spare.compare()
		if err := spare.States().History(1).Failure; !errors.Is(err, cold.ErrUnavailable) {
			t.Errorf("the spare's failure is %v", err)
		}
		l.place.down.Store(false)
		time.Sleep(time.Second)
		spare.wantAdopted(1)

		l.place.objects.Clear()
		spare.restart()
		if _, err := spare.get(paymentKey(1, 0)); !errors.Is(err, cold.ErrDamaged) {
			t.Errorf("with the objects gone, an old key gave %v", err)
		}
		spare.wantAdopted(1)
	})
}

func TestACopyKeepsItsRowsIfTheVolumeHasOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, other := newColdLog(), newColdLog()
		other.place = l.place
		c := l.newCopy(t, Options{})
		other.pay(19)
		v := other.newCopy(t, Options{}).goCold()
		l.pay(20)
		l.endPeriod()
		l.name(0, v)
		c.follow(9)
		c.wantAdopted(0)
		c.compare()
		if c.States().History(1).Failure == nil {
			t.Error("it tells of no failure")
		}
	})
}

func TestASegmentThatLacksARowNeitherMakesAVolumeNorPassesForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		l.pay(20)
		l.endPeriod()
		home, spare := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		for _, c := range []*chiller{home, spare} {
			c.follow(100)
			must(t, c.copy().state().Plant(state.WrongRow{Key: lineKey(0, 3), OnDisk: true}))
		}
		if _, err := home.build(0); !errors.Is(err, integrity.ErrWrong) || home.copy().Sound() {
			t.Errorf("a build gave %v", err)
		}
		l.newCopy(t, Options{}).sendCold(0)
		spare.follow(100)
		if spare.States().History(1).Adopted > 0 || spare.copy().Sound() {
			t.Error("the spare has not compared the volume with its own rows")
		}
	})
}

// A crash would otherwise leave a state whose segments are gone, and which names no volume.
func TestNoVolumeIsAdoptedUntilItsNameIsFlushed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		c := l.newCopy(t, Options{})
		l.pay(20)
		c.goCold()
		l.pay(20)
		l.endPeriod()
		c.follow(100)
		v, err := c.build(1)
		must(t, err)
		l.name(1, v)
		c.fs.free.Store(c.Room().ForLog() + 4096) // Enough for the index, and not for a flush.
		must(t, c.copy().Apply(l.entries[len(l.entries)-1:], l.last()))
		time.Sleep(time.Minute)
		c.wantAdopted(1)
		c.fs.free.Store(diskBytes)
		time.Sleep(time.Minute)
		c.wantAdopted(2)
	})
}

func TestAnIndexThatIsLostOrDamagedNeverHidesAKey(t *testing.T) {
	for name, spoil := range map[string]func(c *chiller, path string){
		"lost":    func(c *chiller, path string) { must(c, c.fs.Remove(path)) },
		"damaged": func(c *chiller, path string) { flip(c, c.fs.MemFS, path, 100) },
	} {
		bubble(t, name, func(t *testing.T) {
			l := newColdLog()
			c := l.newCopy(t, Options{})
			l.pay(100)
			c.goCold()
			must(t, c.Close())
			spoil(c, find(t, c.fs, dataDir, "fingerprints-")[0])
			c.Engine = open(t, c.opts)
			if value, err := c.get(paymentKey(1, 0)); !errors.Is(err, state.ErrDamaged) || c.copy().Sound() {
				t.Errorf("an old key gave %q, %v", value, err)
			}
		})
	}
}

func TestAVolumesLocalFileIsFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		c := l.newCopy(t, Options{})
		l.pay(100)
		c.goCold()
		path := find(t, c.fs, dataDir, "directories-")[0]
		want, err := c.fs.UnsafeGetFileDataBuffer(path)
		must(t, err)
		want = bytes.Clone(want)
		check := func(after string) {
			if got, err := c.fs.UnsafeGetFileDataBuffer(path); err != nil || !bytes.Equal(got, want) {
				t.Errorf("after %s it has %x, %v", after, got, err)
			}
			c.wantAdopted(1)
		}
		must(t, c.fs.Remove(path))
		c.restart()
		synctest.Wait()
		check("a start")
		flip(t, c.fs.MemFS, path, 40)
		c.restart()
		c.compare()
		time.Sleep(time.Minute)
		check("an audit")
	})
}

func TestARepairKeepsToTheEndsOfPeriods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newColdLog()
		c, lender := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		l.pay(20)
		c.goCold()
		l.pay(20)
		l.endPeriod()
		l.pay(20)
		c.follow(100)
		lender.follow(7)
		must(t, c.Close())
		for _, path := range find(t, c.fs, dataDir, "segment-") {
			must(t, c.fs.Remove(path))
		}
		c.Engine = open(t, c.opts)
		for range 2 {
			r := c.States().Repair(1)
			for _, n := range lender.States().Lend(1, r.Want) {
				contents, err := lender.States().ReadLent(1, n.String(), make([]byte, 1<<20), 0)
				must(t, errors.Join(err, r.Add(n, bytes.NewReader(contents))))
			}
			must(t, r.Finish())
			r.Close()
		}
		time.Sleep(time.Minute)
		c.sendCold(1)
		c.compare()
	})
}

func TestInheritedRowsAreUnavailableUntilTheyAreIndexed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, l := newColdLog(), newColdLog()
		source := old.newCopy(t, Options{})
		var rows kv.Changes
		var volumes []*cold.Volume
		for i := range 3 {
			old.pay(50)
			volumes = append(volumes, source.goCold())
			l.periods = append(l.periods, &period.Period{Number: uint32(i + 1), Volume: volumes[i].Encode()})
			rows = rows.Add(l.periods[i].Row())
		}
		l.place, l.payments = old.place, old.payments
		c := l.newCopy(t, Options{})
		l.pay(30)
		c.follow(20)
		l.pay(30)
		l.addInheriting(rows, volumes)
		l.pay(30)
		must(t, old.rows.Scan([]byte("k"), []byte("m"), func(key, value []byte) bool { l.rows.Put(key, value); return true }))
		l.place.down.Store(true)
		c.follow(1000)
		for range 2 {
			if _, err := c.get(paymentKey(1, 1)); !errors.Is(err, cold.ErrUnavailable) || !c.States().History(1).Incomplete {
				t.Errorf("a new key gave %v", err)
			}
			c.restart()
		}
		l.place.down.Store(false)
		time.Sleep(2 * time.Second)
		c.wantAdopted(3)
		l.add(rows)
		c.follow(1)
		c.compare()
		c.goCold()
		c.restart()
		c.comparePages()
		c.compare()
	})
}

func TestACopyThatCannotReadItsInheritedVolumesBorrowsTheirIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, l := newColdLog(), newColdLog()
		source := old.newCopy(t, Options{})
		old.pay(50)
		v := source.goCold()
		l.periods, l.place, l.payments = []*period.Period{{Number: 1, Volume: v.Encode()}}, old.place, old.payments
		l.addInheriting(kv.Changes{}.Add(l.periods[0].Row()), []*cold.Volume{v})
		must(t, old.rows.Scan([]byte("k"), []byte("m"), func(key, value []byte) bool { l.rows.Put(key, value); return true }))
		l.pay(30)
		lender, c := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		lender.follow(1000)
		time.Sleep(time.Second)
		l.place.down.Store(true)
		c.follow(1000)
		time.Sleep(time.Second)
		borrow := func(alter func([]byte) []byte) bool {
			borrowed, _ := c.States().BorrowIndex(1, func(add func(string, io.Reader) error) (err error) {
				for _, file := range lender.States().LendIndex(1) {
					contents, failure := lender.States().ReadLent(1, file, make([]byte, 1<<20), 0)
					err = errors.Join(err, failure, add(file, bytes.NewReader(alter(contents))))
				}
				return err
			})
			return borrowed
		}
		if borrow(func(b []byte) []byte { b[9]++; return b }) || borrow(func(b []byte) []byte { return b[:len(b)/2] }) || !c.copy().Sound() {
			t.Fatal("it takes a damaged index, or blames itself")
		}
		if !borrow(bytes.Clone) || borrow(bytes.Clone) {
			t.Fatal("it should take a sound index once")
		}
		for range 2 {
			if value, err := c.get(paymentKey(1000, 0)); value != nil || err != nil {
				t.Errorf("a new key gives %q, %v", value, err)
			} else if _, err := c.get(paymentKey(1, 0)); !errors.Is(err, cold.ErrUnavailable) {
				t.Errorf("an inherited key gives %v", err)
			}
			c.restart()
		}
		l.place.down.Store(false)
		c.compare()
	})
}

// Each write in turn fails, or has the power fail before it: of the flushes that cut at two periods, and of adopting, dropping and compacting after each.
func TestACrashAtAnyStepOfGoingColdLosesNoRow(t *testing.T) {
	l := newColdLog()
	synctest.Test(t, func(t *testing.T) {
		home := l.newCopy(t, Options{})
		for range 2 {
			l.pay(12)
			home.goCold()
		}
		l.pay(3)
	})
	for name, fault := range map[string]error{"no power": nil, "no room": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			for countdown, sprung := 1, true; sprung; countdown += long.Pick(5, 1) {
				synctest.Test(t, func(t *testing.T) {
					sprung = l.followThrough(t, faultfs.Trap{Path: stateDir, Countdown: countdown, Err: fault})
				})
				if !sprung && countdown < 100 {
					t.Errorf("going cold took only %d writes", countdown)
				}
			}
		})
	}
}

// followThrough has a new copy meet a trap, and then lose its power. It reports whether the trap sprang.
func (l *coldLog) followThrough(t *testing.T, trap faultfs.Trap) bool {
	disk := faultfs.New(uint64(trap.Countdown))
	mount := disk.Mount()
	var stopped atomic.Bool
	c := &chiller{&holder{T: t, opts: l.options(Options{FS: mount, Failed: func(error) { stopped.Store(true) }})}, l}
	c.Engine = open(t, c.opts)
	disk.SetTrap(trap)
	for at := 0; at < len(l.entries) && c.copy().Sound(); at += 10 {
		entries := l.entries[at:min(at+10, len(l.entries))]
		must(t, c.copy().Apply(entries, cell.Mark{Epoch: 2, Position: cell.Position(at + len(entries))}))
		c.Flush()
		synctest.Wait()
	}
	disk.SetTrap(faultfs.Trap{})
	crashed, failed := mount.State()
	if !crashed && !stopped.Load() {
		time.Sleep(5 * time.Second)
		c.wantAdopted(2)
		c.compare()
	}
	if !crashed {
		mount.Crash()
	}
	_ = c.Close() // It may have stopped.
	c.opts.FS = disk.Mount()
	c.Engine = open(t, c.opts)
	defer func() { must(t, c.Close()) }()
	c.follow(100)
	c.wantAdopted(2)
	c.compare()
	c.wantNoColdSegments()
	wantOnlyLiveFiles(t, c.opts.FS)
	return crashed || failed > 0
}

func wantOnlyLiveFiles(t *testing.T, disk vfs.FS) {
	t.Helper()
	for part, want := range map[string]int{"fingerprints-": 1, "directories-": 2, "draft-": 0} {
		if paths := find(t, disk, dataDir, part); len(paths) != want {
			t.Errorf("it has the files %v", paths)
		}
	}
}

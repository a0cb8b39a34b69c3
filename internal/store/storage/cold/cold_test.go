package cold

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// oddKey comes from a small set in which some keys begin with others, so that groups are split.
func oddKey(rng *rand.Rand) []byte {
	key := []byte{"klll"[rng.IntN(4)]}
	for range rng.IntN(4) {
		key = append(key, "\x00\x01\x13\x14\x15\x80\xfe\xff"[rng.IntN(8)])
	}
	return key
}

func TestAnyRowsReadBackAsTheyWereWritten(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 1))
		r := newRig(t, 1, func(c *Config) {
			if seed&1 != 0 {
				c.Keys, c.Cache = keysOf(t, "a"), NewCache(20_000)
			}
			if seed&2 != 0 {
				c.blurred = 1<<57 - 1
			}
		})
		r.sizes = sizes{1 << rng.IntN(9), 1 << rng.IntN(12)}
		for range 10 {
			c := changes{}
			for range rng.IntN(1 << rng.IntN(8)) {
				c[string(oddKey(rng))] = fmt.Append(nil, rng.Uint32())[:rng.IntN(6)]
			}
			r.goCold(c, rng.IntN(4) > 0)
			if rng.IntN(3) == 0 {
				r.replace(Open(r.Config, r.volumes))
			}
			r.replace(r.Compact(int64(rng.IntN(500)), noRest))
			for range 20 {
				from, to := oddKey(rng), oddKey(rng)
				must(t, errors.Join(r.compareGet(from), r.compareScan(from, to)))
				want, _ := collect(func(visit func(key, value []byte) bool) error {
					return r.rows.Scan(from, to, func(key, value []byte) bool {
						inRun := len(key) == len(from) && bytes.HasPrefix(key, from[:len(from)-1])
						return r.Grouped(from) && !inRun || visit(key, value)
					})
				})
				got, err := collect(func(visit func(key, value []byte) bool) error { return r.ScanRun(t.Context(), from, to, visit) })
				if err != nil || !bytes.Equal(got, want) {
					t.Fatalf("seed %d: the run from %q to %q is %q, want %q: %v", seed, from, to, got, want, err)
				}
			}
		}
		must(t, errors.Join(r.compare(), r.Index().Audit(noRest)))
	}
}

func TestAnyPageOf20TakesTwoReadsAtMostAndALineOne(t *testing.T) {
	r, versions := newRig(t, 1, nil), map[string]int{}
	for step := range 45 {
		c := changes{}
		for account, n := range map[string]int{"rare": step % 2, "slow": 1, "usual": 7, "busy": 23} {
			maps.Copy(c, payments(account, versions[account]+1, versions[account]+n))
			versions[account] += n
		}
		r.goCold(c, true)
		r.replace(r.Compact(1<<20, noRest))
	}
	for account, last := range versions {
		for top := 1; top <= last; top++ {
			if reads := r.readsOf(func() { r.page(account, top, 20) }); reads > 2 {
				t.Fatalf("the page of %s from %d took %d reads", account, top, reads)
			}
			if reads := r.readsOf(func() { must(t, r.compareGet(ledgerKey(account, top))) }); reads != 1 {
				t.Fatalf("entry %d of %s took %d reads", top, account, reads)
			}
		}
		r.page(account, last, 1000)
	}
}

func TestAVolumeGathersWhatThoseThatStandAloneHaveScattered(t *testing.T) {
	r := newRig(t, 1, nil)
	for version := 1; version <= 6; version++ {
		r.goCold(payments("ann", version, version), false)
	}
	scattered := r.readsOf(func() { r.page("ann", 6, 20) })
	r.goCold(payments("ann", 7, 7), true)
	if gathered := r.readsOf(func() { r.page("ann", 7, 20) }); scattered != 6 || gathered != 1 {
		t.Errorf("a page took %d reads, and then %d", scattered, gathered)
	}
}

func TestANewKeyNeedsNoPlace(t *testing.T) {
	r := newRig(t, 2, nil)
	r.goCold(payments("ann", 1, 100), true)
	r.Places = nil
	for key := range payments("ann", 101, 200) {
		if may, err := r.MayHave([]byte(key)); err != nil || may && key[0] == 'k' {
			t.Fatalf("%q: %t, %v", key, may, err)
		} else if !may {
			must(t, r.compareGet([]byte(key)))
		}
	}
	for key := range r.rows {
		if may, err := r.MayHave([]byte(key)); err != nil || !may {
			t.Fatalf("%q is not cold: %v", key, err)
		}
	}
}

func TestLongRowsAndEmptyVolumes(t *testing.T) {
	r, c, rng := newRig(t, 1, nil), changes{}, rand.NewChaCha8([32]byte{})
	for version := range 3 {
		value := make([]byte, longBlockBytes)
		_, _ = rng.Read(value)
		c[string(ledgerKey("ann", version+1))] = value
	}
	for _, c := range []changes{{}, c, {}, payments("ann", 4, 4)} {
		r.goCold(c, true)
	}
	must(t, r.compare())
	r.page("ann", 4, 20)
}

func TestAScanSeesEachRowInTheVolumeWithWhichItWentCold(t *testing.T) {
	r := newRig(t, 1, nil)
	steps := []changes{payments("ann", 1, 5), payments("ann", 6, 9), payments("ann", 10, 50)}
	for _, c := range steps {
		r.goCold(c, true)
	}
	for i, c := range steps {
		var found integrity.Digests
		rows := changes{}
		must(t, r.Scan(t.Context(), i, i+1, nil, []byte{0xff}, func(key, value []byte) bool {
			found.Add(key[0], integrity.Hash(key, value))
			rows[string(key)] = bytes.Clone(value)
			return true
		}))
		want := []Table{{'k', false, int64(len(c) / 2), found.Table('k')}, {'l', true, int64(len(c) / 2), found.Table('l')}}
		if !maps.EqualFunc(rows, c, bytes.Equal) || !slices.Equal(r.volumes[i].Tables, want) {
			t.Errorf("volume %d has %q and says %v", i+1, rows, r.volumes[i].Tables)
		}
	}
}

func TestAHeldHistoryStaysReadableWhileItsFilesAreMergedAway(t *testing.T) {
	r := newRig(t, 2, func(c *Config) { c.Cache, c.Dir.Pool = NewCache(10_000), files.NewPool(1) })
	var readers sync.WaitGroup
	for step := range 12 {
		r.goCold(payments("ann", 7*step+1, 7*step+7), true)
		held := &rig{TB: t, History: r.Hold(), rows: maps.Clone(r.rows)}
		readers.Go(func() {
			defer held.Release()
			if err := held.compare(); err != nil {
				t.Error(err)
			}
		})
		r.replace(r.Compact(0, noRest))
	}
	readers.Wait()
	if listed, _ := r.Dir.FS.List("/"); len(listed) != len(r.volumes)+1 {
		t.Errorf("it leaves %v", listed)
	}
}

func TestARefilledOrRestoredCopyNeedsNoRows(t *testing.T) {
	home := newRig(t, 1, nil)
	for step := range 3 {
		home.goCold(payments("ann", 25*step+1, 25*step+25), true)
	}
	restored := newRig(t, 1, nil)
	restored.Places, restored.places, restored.rows = home.Places, home.places, home.rows
	for _, v := range home.volumes {
		restored.replace(restored.Adopt(t.Context(), v, nil, noRest))
	}
	must(t, restored.compare())

	refilled := newRig(t, 1, nil)
	refilled.Places, refilled.places, refilled.rows = home.Places, home.places, home.rows
	for _, name := range home.Index().Files() {
		must(t, vfs.CopyAcrossFS(home.Dir.FS, name, refilled.Dir.FS, name))
	}
	refilled.replace(Open(refilled.Config, home.volumes))
	get := func() { must(t, refilled.compareGet(ledgerKey("ann", 40))) }
	before := refilled.readsOf(get)
	must(t, errors.Join(refilled.compare(), refilled.Restock(t.Context(), noRest)))
	again := refilled.readsOf(func() { must(t, refilled.Restock(t.Context(), noRest)) })
	if after := refilled.readsOf(get); before != 3 || after != 1 || again != 0 {
		t.Errorf("a line took %d reads and then %d, and stocking again %d", before, after, again)
	}
}

func TestAVolumeFitsOnlyItsOwnHistory(t *testing.T) {
	r := newRig(t, 1, nil)
	first := r.goCold(payments("ann", 1, 5), true)
	rival := newRig(t, 1, nil).goCold(payments("ann", 1, 5), true) // The same rows, gone cold again after a force.
	second, alone := r.goCold(payments("ann", 6, 9), true), r.goCold(payments("bob", 1, 5), false)
	if rival.Folder() == first.Folder() {
		t.Error("two volumes share a folder")
	}
	must(t, r.Accepts(alone, []*Volume{rival}))
	for why, change := range map[string]func(*Config, []*Volume){
		"another cell":    func(c *Config, _ []*Volume) { c.Cell++ },
		"another secret":  func(c *Config, _ []*Volume) { c.Secret[15]++ },
		"numbered tables": func(c *Config, _ []*Volume) { c.Numbered = "" },
		"follows other":   func(_ *Config, named []*Volume) { named[0] = rival },
	} {
		c, named := r.Config, []*Volume{first, second}
		change(&c, named)
		if _, err := Open(c, named); !errors.Is(err, integrity.ErrWrong) || !strings.Contains(err.Error(), why) {
			t.Errorf("%s gave %v", why, err)
		}
	}
	r.replace(Open(r.Config, []*Volume{first}))
	must(t, r.Tidy())
	if listed, _ := r.Dir.FS.List("/"); len(listed) != 2 || len(r.Volumes()) != 1 {
		t.Errorf("an older state keeps %v", listed)
	}
}

func TestRowsThatAreOutOfOrderOrChangeAreRefused(t *testing.T) {
	r := newRig(t, 1, nil)
	for range 2 { // Without carrying, and with.
		for _, keys := range [][]string{{""}, {"kb", "ka"}, {"la", "la"}, {"lab", "la"}} {
			_, err := r.Build(t.Context(), func(visit func(key, value []byte) error) (err error) {
				for i := 0; i < len(keys) && err == nil; i++ {
					err = visit([]byte(keys[i]), []byte{1})
				}
				return err
			})
			if !errors.Is(err, errOrder) {
				t.Errorf("%q gave %v", keys, err)
			}
		}
		r.goCold(changes{}, true)
	}
	value := []byte{0}
	_, err := r.Build(t.Context(), func(visit func(key, value []byte) error) error { value[0]++; return visit([]byte("ka"), value) })
	if !errors.Is(err, integrity.ErrWrong) {
		t.Errorf("a row that changed gave %v", err)
	}
}

func TestKeysCanBeAddedAndHideEverything(t *testing.T) {
	const name = "a-name-that-compression-would-leave-as-it-is"
	r := newRig(t, 1, nil)
	r.goCold(payments("bob", 1, 30), true)
	plain := maps.Clone(r.places[0].objects)
	r.Keys = keysOf(t, "a")
	r.goCold(payments(name, 1, 30), true)
	r.Keys = keysOf(t, "a", "b")
	r.goCold(payments(name, 31, 35), true)
	must(t, r.compare())
	for object, data := range r.places[0].objects {
		if compressed := bytes.Contains(data, []byte("\x28\xb5\x2f\xfd")); compressed != (plain[object] != nil) || bytes.Contains(data, []byte(name[:8])) {
			t.Errorf("%s is %q", object, data)
		}
	}
	for _, keys := range []*keyring.Ring{nil, keysOf(t, "a"), keysOf(t, "b")} {
		r.Keys = keys
		if err := r.compare(); !errors.Is(err, keyring.ErrNoKey) || !errors.Is(err, ErrUnavailable) {
			t.Errorf("%v gave %v", keys, err)
		}
	}
}

func TestAnEncryptedBlockOpensOnlyWhereItWasWritten(t *testing.T) {
	keys := keysOf(t, "a")
	open := func(id byte) sealer {
		s, err := newSealer(keys, &Volume{id: [16]byte{id}, key: uint64(keys.Newest())})
		must(t, err)
		return s
	}
	stored, b, err := open(1).seal(nil, 1, []byte("rows"))
	must(t, err)
	_, errVolume := open(2).open(stored, 1, b)
	_, errObject := open(1).open(stored, 2, b)
	_, errOffset := open(1).open(stored, 1, block{offset: 1})
	if plain, err := open(1).open(stored, 1, b); string(plain) != "rows" || errVolume == nil || errObject == nil || errOffset == nil {
		t.Error(plain, err, errVolume, errObject, errOffset)
	}
}

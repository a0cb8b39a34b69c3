package storage

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

// oneCounter has the row c count the rows n1 to n9.
type oneCounter struct{}

func (oneCounter) Number(buf, key []byte) ([]byte, uint64) {
	return append(buf, 'c'), uint64(key[1] - '0')
}

func (oneCounter) Count(_, value []byte) uint64 { return uint64(value[0] - '0') }

func (oneCounter) Recount(state kv.Reader, _ []byte) (count []byte, err error) {
	err = state.Scan([]byte("n"), kv.TableEnd('n'), func(key, _ []byte) bool { count = []byte{key[1]}; return true })
	return count, err
}

// If every copy is like this one, nothing else but a restore reopens the cell.
func TestACopyWhoseCountIsBehindIsAcceptedWithTheCountRaised(t *testing.T) {
	fs, schema := vfs.NewMem(), kv.Schema{Numbered: "n", Counters: oneCounter{}}
	path, err := makeDir(fs, dataDir, stateDir)
	must(t, err)
	must(t, state.Seed(t.Context(), fs, path, 1, schema, nil, func(put func(key, value []byte) error) error {
		return errors.Join(put([]byte("c"), []byte("2")), put([]byte("n1"), []byte("x")), put([]byte("n2"), []byte("y")))
	}))
	e := open(t, Options{FS: fs, Schema: schema})
	must(t, e.States().Current(1).Plant(state.WrongRow{Key: []byte("c"), Value: []byte("1"), OnDisk: true}))
	must(t, e.Close())

	cannotMend := kv.Schema{Numbered: "n", Counters: struct{ kv.Counters }{oneCounter{}}}
	if _, err := state.Accept(fs, path, 1, cannotMend, state.HistoryConfig{}, false); err == nil || !strings.Contains(err.Error(), "would overwrite history") {
		t.Fatal("with a count that stays behind:", err)
	}
	_, err = state.Accept(fs, path, 1, schema, state.HistoryConfig{}, false)
	must(t, err)
	e = open(t, Options{FS: fs, Schema: schema})
	defer e.Close()
	count, err := e.States().Current(1).Get([]byte("c"))
	if string(count) != "2" {
		t.Errorf("the count is %q: %v", count, err)
	}
}

// The count's rows are all cold, and a period that has ended is not.
func TestAnAcceptedCopyKeepsItsColdHistoryAndGoesOnWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, schema := newColdLog(), kv.Schema{AppendOnly: "k", Numbered: "n", Counters: oneCounter{}}
		c := l.newCopy(t, Options{})
		c.opts.Schema = schema
		c.restart()
		l.add(kv.Changes{}.Add([]byte("c"), []byte("2")).Add([]byte("n1"), []byte("x")).Add([]byte("n2"), []byte("y")))
		c.goCold()
		l.add(kv.Changes{}.Add([]byte("k1"), []byte("x")))
		l.endPeriod()
		l.add(kv.Changes{}.Add([]byte("k2"), []byte("y")))
		c.follow(100)
		must(t, c.States().Current(1).Plant(state.WrongRow{Key: []byte("c"), Value: []byte("1"), OnDisk: true}))
		must(t, c.Close())

		path := c.fs.PathJoin(dataDir, stateDir)
		if _, err := state.Accept(c.fs, path, 1, schema, state.HistoryConfig{}, false); !errors.Is(err, cold.ErrUnavailable) {
			t.Fatal("with no place:", err)
		}
		_, err := state.Accept(c.fs, path, 1, schema, c.opts.History, false)
		must(t, err)
		c.Engine = open(t, c.opts)
		c.compare()
		c.sendCold(1)
		c.restart()
		c.compare()
	})
}

// The row is surplus, so that a count which was raised to it would point at nothing.
func TestAnAcceptedCopyTakesThePeriodsThatAreNamedFromTheirVolumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, schema := newColdLog(), kv.Schema{AppendOnly: "k", Numbered: "n", Counters: oneCounter{}}
		home, c := l.newCopy(t, Options{}), l.newCopy(t, Options{})
		for _, each := range []*chiller{home, c} {
			each.opts.Schema = schema
			each.restart()
		}
		l.add(kv.Changes{}.Add([]byte("c"), []byte("2")).Add([]byte("n1"), []byte("x")).Add([]byte("n2"), []byte("y")))
		l.endPeriod()
		c.follow(100)
		must(t, c.States().Current(1).Plant(state.WrongRow{Key: []byte("n3"), Value: []byte("z"), OnDisk: true}))
		home.sendCold(0)
		l.place.down.Store(true)
		c.follow(100)
		must(t, c.Close())

		l.place.down.Store(false)
		_, err := state.Accept(c.fs, c.fs.PathJoin(dataDir, stateDir), 1, schema, c.opts.History, false)
		must(t, err)
		c.Engine = open(t, c.opts)
		l.add(kv.Changes{}.Add([]byte("k1"), []byte("x")))
		c.wantAdopted(1)
		c.goCold()
		c.compare()
	})
}

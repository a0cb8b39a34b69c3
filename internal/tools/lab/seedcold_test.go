package lab_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

// Each host of a real cluster seeds its own stores.
func TestStoresThatAreSeededApartGetTheSameColdHistory(t *testing.T) {
	long.Test(t)
	dir, place := t.TempDir(), t.TempDir()
	history := wallet.SeedSpec{Users: 500, Entries: 20_000, Days: 70, UntilMicro: time.Now().UnixMicro()}
	done(t, lab.Seed(t.Context(), dir, lab.Options{Stores: 1, Gateways: 1, HistoryAt: []string{"file://" + place}}, history, nil))
	l, err := lab.Open(dir)
	done(t, err)
	cluster, err := l.Config()
	done(t, err)
	store := cluster.Stores()[0]
	names := func() []string {
		objects, _ := filepath.Glob(filepath.Join(place, "*", "*", "*"))
		runs, _ := filepath.Glob(filepath.Join(store.DataDir, "state", "*", "fingerprints-*"))
		if len(objects) == 0 || len(runs) == 0 {
			t.Fatal("nothing is cold")
		}
		return append(objects, runs...)
	}
	together := names()
	done(t, os.RemoveAll(store.DataDir))
	done(t, lab.SeedStores(t.Context(), cluster, []config.Node{store}, history, nil))
	if !slices.Equal(names(), together) {
		t.Error("it has other objects, or another index")
	}
}

// One cell has nearly all of five years, in about 1,600 accounts.
func BenchmarkSeedCold(b *testing.B) {
	history := wallet.SeedSpec{Users: 400_000, AgedCells: 1, AgedEntries: 10_000, Days: 1825, UntilMicro: time.Now().UnixMicro()}
	for b.Loop() {
		dir := b.TempDir()
		options := lab.Options{Stores: 1, Gateways: 1, HistoryAt: []string{"file://" + filepath.Join(dir, "cold")}}
		if err := lab.Seed(b.Context(), filepath.Join(dir, "lab"), options, history, nil); err != nil {
			b.Fatal(err)
		}
	}
}

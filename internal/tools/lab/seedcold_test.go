package lab_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/wallet"
)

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

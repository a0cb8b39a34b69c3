package storage

import (
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

// BenchmarkAgedWrite is a write on one cell whose
// filters have room for about 2.3 million keys. The writer's CPU leaves out flushes and
// compactions. "plain" is the replay of a log of version 1. Use -benchtime=2000000x.
func BenchmarkAgedWrite(b *testing.B) {
	for _, shape := range []struct {
		name   string
		keys   int
		memory int64
	}{{"young", 0, 21 << 20}, {"full", 2_300_000, 21 << 20}, {"tenfold", 23_000_000, 21 << 20}, {"plain", 2_300_000, 21 << 20}} {
		b.Run(shape.name, func(b *testing.B) {
			var read atomic.Int64
			fs, dir, w := meteredFS{vfs.Default, func(_ string, bytes int) { read.Add(int64(bytes)) }}, b.TempDir(), newWorkload()
			seedState(b, fs, dir, 0, func(put func(key, value []byte) error) error { return w.seed(shape.keys, put) })
			e, err := Open(dir, Options{FS: fs, MemoryBytes: shape.memory, Schema: benchSchema, AccessHints: kv.AccessHints{Resident: "a"}})
			must(b, err)
			e.States().Expect(0, state.ReadNow)
			await(b, func() bool { return !e.States().Cold()[0] })
			c, entries := &e.copies[0], make([]cell.Entry, 1)
			w.plain, w.cells[0].total = shape.name == "plain", new(c.Digests()).Total()
			read.Store(0)
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			began, beganHere := processorTime(b), timeOf(b, syscall.RUSAGE_THREAD)
			for at := (cell.Mark{Epoch: 2, Position: cell.Seeded.Position + 1}); b.Loop(); at.Position++ {
				entries[0] = w.next(0, entries[0])
				account, _, rest := kv.Changes(entries[0].Changes).Cut()
				key, _, _ := rest.Cut()
				for _, key := range [][]byte{account, key} {
					_, err := c.Get(key)
					must(b, err)
				}
				c.Append(at.Position, entries)
				must(b, c.Apply(entries, at))
				c.Trim(at.Position)
			}
			must(b, e.Close())
			b.ReportMetric(float64(processorTime(b)-began)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(timeOf(b, syscall.RUSAGE_THREAD)-beganHere)/float64(b.N), "writer-ns/op")
			b.ReportMetric(float64(read.Load())/float64(b.N), "table-B/op")
		})
	}
}

// seed puts the accounts, and the keys and ledger entries of so many writes.
func (w *workload) seed(writes int, put func(key, value []byte) error) error {
	var ids []string
	accounts := map[string]int{}
	for account := range benchAccounts {
		ids = append(ids, string(w.keyOf('a', account)[1:]))
		accounts[ids[account]], w.cells[0].opened[account/64] = account, math.MaxUint64
	}
	slices.Sort(ids)
	for _, table := range []struct {
		kind        byte
		each, bytes int
	}{{'a', 1, 16}, {'i', writes / benchAccounts, 16}, {'l', writes / benchAccounts, 40}} {
		for _, id := range ids {
			for i := range table.each {
				key := fmt.Appendf(nil, "%c%s", table.kind, id)
				value := w.balanceOf(accounts[id])
				if table.kind != 'a' {
					value = w.valueOf(table.bytes)
					key = binary.BigEndian.AppendUint64(key, uint64(i)<<56|w.rng.Uint64()>>8)
				}
				if err := put(key, value); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

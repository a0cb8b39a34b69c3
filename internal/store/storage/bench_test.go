package storage

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

const benchAccounts = 156_000 // One cell's share of 40 million.

// workload makes entries shaped like a wallet's writes: an account, a fresh
// idempotency key and a ledger entry.
type workload struct {
	rng        *rand.Rand
	key, value []byte
	tally      integrity.Tally
	cells      [cell.Count]struct {
		total  uint64
		opened [benchAccounts/64 + 1]uint64
	}
	// plain leaves the digests out, as version 1 did.
	plain bool
}

var benchSchema = kv.Schema{AppendOnly: "i", Numbered: "l"}

func newWorkload() *workload { return &workload{rng: rand.New(rand.NewPCG(1, 2))} }

func (w *workload) keyOf(kind byte, account int) []byte {
	w.key = append(strconv.AppendInt(append(append(w.key[:0], kind), "user-"...), int64(account)*256, 10), 0)
	return w.key
}

func (w *workload) fresh(kind byte, account int) []byte {
	w.key = binary.BigEndian.AppendUint64(w.keyOf(kind, account), w.rng.Uint64())
	return w.key
}

func (w *workload) valueOf(size int) []byte {
	w.value = append(binary.BigEndian.AppendUint64(w.value[:0], w.rng.Uint64()), make([]byte, size-8)...)
	return w.value
}

// balanceOf never changes, so that the workload need not keep the rows that it replaces.
func (w *workload) balanceOf(account int) []byte {
	w.value = append(binary.BigEndian.AppendUint64(w.value[:0], uint64(account)*0x9e3779b97f4a7c15), make([]byte, 8)...)
	return w.value
}

// next makes a cell's next entry in the memory of e.
func (w *workload) next(id cell.ID, e cell.Entry) cell.Entry {
	account, c := w.rng.IntN(benchAccounts), &w.cells[id]
	e.Epoch, e.Changes = 2, e.Changes[:0]
	put := func(key, value []byte, replaces bool) {
		var old []byte
		if replaces {
			old = value
		}
		e.Changes = kv.Changes(e.Changes).Add(key, value)
		w.tally.Change(key, old, value)
	}
	w.tally.Reset()
	put(w.keyOf('a', account), w.balanceOf(account), c.opened[account/64]>>(account%64)&1 == 1)
	put(w.fresh('i', account), w.valueOf(16), false)
	put(w.fresh('l', account), w.valueOf(40), false)
	c.opened[account/64] |= 1 << (account % 64)
	if !w.plain {
		e.Digest, c.total = w.tally.AppendDigest(e.Digest[:0], c.total), w.tally.Total(c.total)
	}
	return e
}

// run appends and applies n writes, in batches spread over the cells.
func (w *workload) run(b *testing.B, e *Engine, n, cells, batch int) {
	entries := make([]cell.Entry, batch)
	for i := 0; i < n; i += batch {
		c := &e.copies[i/batch%cells]
		for j := range entries {
			entries[j] = w.next(c.id, entries[j])
		}
		last := cell.Mark{Epoch: 2, Position: cell.Position((i/batch/cells + 1) * batch)}
		c.Append(last.Position-cell.Position(batch)+1, entries)
		if err := c.Apply(entries, last); err != nil {
			b.Fatal(err)
		}
		c.Trim(last.Position)
	}
}

func benchEngine(b *testing.B, dir string) *Engine {
	e, err := Open(dir, Options{Schema: benchSchema})
	must(b, err)
	return e
}

func processorTime(b *testing.B) time.Duration { return timeOf(b, syscall.RUSAGE_SELF) }

func timeOf(b *testing.B, who int) time.Duration {
	var u syscall.Rusage
	must(b, syscall.Getrusage(who, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkWrite counts the whole process's CPU for a write on one copy, with the
// log, flushes and compactions. Those need millions of writes: -benchtime=10000000x.
func BenchmarkWrite(b *testing.B) {
	for _, shape := range []struct {
		name         string
		cells, batch int
	}{{"home", 154, 1}, {"follower", 154, 10}, {"hot", 1, 100}} {
		b.Run(shape.name, func(b *testing.B) {
			e := benchEngine(b, b.TempDir())
			began := processorTime(b)
			newWorkload().run(b, e, b.N, shape.cells, shape.batch)
			must(b, e.Close())
			b.ReportMetric(float64(processorTime(b)-began)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkRead reads a copy of full size: 1.5 million writes.
func BenchmarkRead(b *testing.B) {
	e, w := benchEngine(b, b.TempDir()), newWorkload()
	defer e.Close()
	w.run(b, e, 1_500_000, 1, 100)
	c := &e.copies[0]
	for _, read := range []struct {
		name string
		do   func(account int) error
	}{
		{"account", func(account int) error { _, err := c.Get(w.keyOf('a', account)); return err }},
		{"fresh-key", func(account int) error { _, err := c.Get(w.fresh('i', account)); return err }},
		{"history", func(account int) error {
			from := w.keyOf('l', account)
			return c.Scan(from, append(from[:len(from)-1:len(from)-1], 1), func(_, _ []byte) bool { return true })
		}},
	} {
		b.Run(read.name, func(b *testing.B) {
			for account := range benchAccounts { // Fill the cache.
				must(b, read.do(account))
			}
			for b.Loop() {
				if err := read.do(w.rng.IntN(benchAccounts)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkOpen restarts a store of 154 copies whose log is near its size limit.
func BenchmarkOpen(b *testing.B) {
	dir := b.TempDir()
	e := benchEngine(b, dir)
	newWorkload().run(b, e, 6_500_000, 154, 2)
	logBytes := e.Stats().LogBytes
	must(b, e.Close())
	for b.Loop() {
		must(b, benchEngine(b, dir).Close())
	}
	b.ReportMetric(float64(logBytes>>20), "log-MiB")
}

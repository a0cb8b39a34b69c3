package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// spread visits about so many random fingerprints in rising order, the same at each call.
func spread(entries int64, volumes uint32, visit func(Entry)) {
	rng, gap := rand.New(rand.NewPCG(1, 1)), math.Ldexp(1, 64)/float64(entries)
	for f := Fingerprint(0); ; {
		next := f + Fingerprint(rng.ExpFloat64()*gap)
		if next < f {
			return
		}
		f = next
		visit(Entry{Fingerprint: f, Volume: 1 + rng.Uint32N(volumes)})
	}
}

// BenchmarkDepth makes the index of 60 volumes, up to a cell's five years, which takes 5 GB. Use -benchtime=1x. It reports
// the bytes for each entry, and the reads and time for a new key, with the kernel's cache and without. It checks one entry in 4,096.
func BenchmarkDepth(b *testing.B) {
	const volumes, keys = 60, 200_000
	for _, entries := range []int64{8e6, 8e7, 8e8} {
		b.Run(fmt.Sprint(entries), func(b *testing.B) {
			disk, n := &meter{FS: vfs.Default}, name{to: volumes}
			d := Dir{FS: disk, Path: b.TempDir()}
			var sample []Entry
			spread(entries, volumes, func(e Entry) {
				n.digest += e.Digest()
				if e.Fingerprint.Hash()%4096 == 0 {
					sample = append(sample, e)
				}
			})
			r, err := d.write(n, entries, true, noRest, func(w *writer) error { spread(entries, volumes, w.add); return nil })
			must(b, err)
			defer r.Release()
			s := d.newSet([]*run{r})
			defer s.Release()
			for _, e := range sample {
				if found, err := s.Find(e.Fingerprint); err != nil || len(found) != 1 || found[0] != e.Volume {
					b.Fatal(e, found, err)
				}
			}
			microsEach := func(count int) float64 {
				began := time.Now()
				for range count {
					if found, err := s.Find(Fingerprint(rand.Uint64())); err != nil || found != nil {
						b.Fatal(found, err)
					}
				}
				return time.Since(began).Seconds() * 1e6 / float64(count)
			}
			began := time.Now()
			for step, more := s.NewAudit(n.String()), true; more; must(b, err) {
				more, err = step()
			}
			b.ReportMetric(float64(r.Size())/1e6/time.Since(began).Seconds(), "audited-MB/s")
			disk.reads.Store(0)
			b.ReportMetric(microsEach(keys), "cached-µs")
			b.ReportMetric(float64(disk.reads.Load())/keys, "reads")
			file, err := vfs.Default.Open(r.Path)
			must(b, err)
			defer file.Close()
			must(b, files.DropCache(file))
			b.ReportMetric(microsEach(1000), "uncached-µs")
			b.ReportMetric(float64(r.Size())/float64(r.entries), "B/entry")
			if entries < 1e8 { // A merge takes twice the room.
				measureAMonth(b, s)
			}
		})
	}
}

// measureAMonth adds a volume of a cell's full size, and merges it with all the rest.
func measureAMonth(b *testing.B, s *Set) {
	r := &rig{TB: b, Set: s.Hold(), rng: rand.New(rand.NewPCG(2, 2))}
	entries, began := r.fresh(14_000_000), time.Now()
	r.replace(r.With(digestOf(entries), noRest, filler(entries)))
	b.ReportMetric(float64(time.Since(began))/float64(len(entries)), "add-ns/entry")
	began = time.Now()
	r.replace(r.Compact(0, noRest))
	b.ReportMetric(float64(time.Since(began))/float64(r.runs[0].entries), "merge-ns/entry")
	r.Release()
}

// BenchmarkGrowth adds 12 million entries in equal volumes, with filters of up to some bits for each of them all. Use -benchtime=1x.
// It reports how often each was written, the time that all took for each, and a new key's most reads after any volume.
func BenchmarkGrowth(b *testing.B) {
	const total, keys = 12_000_000, 2000
	for _, shape := range []struct {
		volumes int
		bits    float64
	}{{60, 0}, {60, 0.33}, {60, 1}, {600, 1}} {
		volumes, bits := shape.volumes, shape.bits
		b.Run(fmt.Sprintf("volumes=%d,bits=%v", volumes, bits), func(b *testing.B) {
			disk := &meter{FS: vfs.NewMem()}
			r := newRig(b, disk, 1)
			var took time.Duration
			var reads int64
			for range volumes {
				entries, began := r.fresh(total/volumes), time.Now()
				r.replace(r.With(digestOf(entries), noRest, filler(entries)))
				r.replace(r.Compact(int64(total*bits/8), noRest))
				took += time.Since(began)
				disk.reads.Store(0)
				for _, e := range r.fresh(keys) {
					if found, err := r.Find(e.Fingerprint); err != nil || found != nil {
						b.Fatal(found, err)
					}
				}
				reads = max(reads, disk.reads.Load())
			}
			size, _ := r.Usage()
			b.ReportMetric(float64(disk.written.Load())/float64(size), "writes/entry")
			b.ReportMetric(float64(took)/total, "ns/entry")
			b.ReportMetric(float64(reads)/keys, "most-reads")
		})
	}
}

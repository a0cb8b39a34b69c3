package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// accountNames are the shapes of key that sort differently.
var accountNames = map[string]func(n uint64) string{
	"digits": func(n uint64) string { return fmt.Sprint("user-", n*251) },
	"hex":    func(n uint64) string { return fmt.Sprintf("%016x-%016x", n*0x9e3779b97f4a7c15, n) },
	"prefix": func(n uint64) string { return fmt.Sprint("eu:a-long-name-of-a-tenant:customer-", n) },
	"binary": func(n uint64) string { return string(byteOrder.AppendUint64(nil, n*0x9e3779b97f4a7c15)[:n%9]) },
}

// transfersBuffer fills a buffer with rows like those of a wallet's transfers.
func transfersBuffer(name func(uint64) string, size int64) *buffer {
	rng, b := rand.New(rand.NewPCG(1, 2)), new(buffer)
	put := func(valueBytes int, format string, args ...any) {
		key, value := fmt.Appendf(nil, format, args...), make([]byte, valueBytes)
		b.add(changesOf(key, value), nil)
	}
	for n := uint32(0); b.bytes < size; n++ {
		account, number := name(rng.Uint64N(1_600_000)), []byte{byte(n >> 16), byte(n >> 8), byte(n)}
		put(14, "a%s", account)
		put(70, "l%s\x00%s", account, number)
		put(36, "z%s", number)
		if n%2 == 0 {
			put(3, "k%s\x00%032x", account, rng.Uint64())
			put(66, "o%s", number)
			put(0, "o%s", number)
		}
	}
	return b
}

func TestABufferIsSortedWhateverItsKeys(t *testing.T) {
	for shape, name := range accountNames {
		for _, size := range []int64{1, 100 << 10, 4 << 20} {
			b := transfersBuffer(name, size)
			var got, want [][]byte
			b.each(func(byte) bool { return true }, func(key, _ []byte) { want = append(want, key) })
			slices.SortFunc(want, bytes.Compare)
			err := b.eachSorted(func(p pair, _ uint64) error {
				got = append(got, p.key)
				return nil
			})
			if err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("%s, %d bytes: %d keys of %d are in order: %v", shape, size, len(got), len(want), err)
			}
		}
	}
}

func BenchmarkSortAFullBuffer(b *testing.B) {
	for shape, name := range accountNames {
		b.Run(shape, func(b *testing.B) {
			full := transfersBuffer(name, maxBufferBytes)
			for b.Loop() {
				if err := full.eachSorted(func(pair, uint64) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*full.keys), "ns/row")
		})
	}
}

package state

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func numberedKey(table byte, n int) []byte {
	return binary.BigEndian.AppendUint32([]byte{table}, uint32(n))
}

// queueBuffer has a queue in table m, of which all but the last rows are deleted, among rows that come in no order.
func queueBuffer(messages int) (*buffer, map[string][]byte) {
	b, rows, random := new(buffer), map[string][]byte{}, rand.New(rand.NewPCG(1, 0))
	for n := range messages {
		value := bytes.Repeat([]byte{byte(n)}, 20+random.IntN(3))
		if n%1000 == 500 {
			value = make([]byte, 2*pageBytes)
		}
		group := []pair{
			{numberedKey('a', random.IntN(messages)), value}, {numberedKey('z', random.IntN(messages)), value},
			{numberedKey('m', n), value}, {numberedKey('m', max(n-20, 0)), nil},
		}
		if n == messages-300 {
			group = append(group, pair{numberedKey('n', 1), value})
		}
		for _, p := range group {
			b.add([]change{changeOf(p)}, nil)
			rows[string(p.key)] = p.value
		}
	}
	return b, rows
}

func TestABufferFindsTheChangesInAnyRange(t *testing.T) {
	const messages = 3000
	b, rows := queueBuffer(messages)
	keys := slices.Sorted(maps.Keys(rows))
	bounds := [][]byte{{'a'}, {'n'}, numberedKey('n', 1), {'o'}, {'z'}, {0xff}}
	for _, n := range []int{0, messages - 600, messages - 100, messages - 1} {
		bounds = append(bounds, numberedKey('a', n), numberedKey('m', n))
	}
	for _, from := range bounds {
		for _, to := range bounds {
			want := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key < string(from) || key >= string(to) })
			got := b.between(from, to)
			if !slices.EqualFunc(got, want, func(p pair, key string) bool { return string(p.key) == key && bytes.Equal(p.value, rows[key]) }) {
				t.Errorf("from %q to %q: got %d changes that are not the %d wanted", from, to, len(got), len(want))
			}
		}
	}
	if read := len(b.pages) - b.firstPageBetween(numberedKey('m', messages-50), []byte{'n'}); read > 2 {
		t.Errorf("the end of the queue takes %d pages of %d", read, len(b.pages))
	}
}

func BenchmarkScanOfAQueuesEnd(b *testing.B) {
	const messages = 20_000
	buffer, _ := queueBuffer(messages)
	for b.Loop() {
		buffer.between(numberedKey('m', messages-50), []byte{'n'})
	}
}

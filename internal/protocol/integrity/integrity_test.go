package integrity

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

type memory struct{ kv.Memory }

func (m memory) Change(key, value []byte, _ uint64) { _ = m.Apply(kv.Changes{}.Add(key, value)) }

func (m memory) digests() (d Digests) {
	for key, value := range m.Memory {
		d.Add(key[0], Hash([]byte(key), value))
	}
	return d
}

// write makes an entry as a home does, from keys and values in turn.
func (m memory) write(pairs ...string) (e cell.Entry) {
	var tally Tally
	before := m.digests()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		key, value := []byte(pairs[0]), []byte(pairs[1])
		tally.Change(key, m.Memory[pairs[0]], value)
		m.Change(key, value, 0)
		e.Changes = kv.Changes(e.Changes).Add(key, value)
	}
	e.Digest = tally.AppendDigest(nil, before.Total())
	return e
}

func TestDigestsFollowTheRowsWithoutReadingThem(t *testing.T) {
	home, random := memory{kv.Memory{}}, rand.New(rand.NewPCG(1, 2))
	var d Digests
	for range 1000 {
		var pairs []string
		for range 1 + random.IntN(5) {
			pairs = append(pairs, fmt.Sprint(10+random.IntN(30)), "xyz"[random.IntN(4):])
		}
		e := home.write(pairs...)
		if err := errors.Join(CheckEntry(e), d.Apply(e, memory{kv.Memory{}})); err != nil || d != home.digests() {
			t.Fatalf("after %q the digests are not those of the rows: %v", pairs, err)
		}
	}
	w, back := codec.Writer(nil), Digests{}
	CodeDigests(&w, &d)
	r := codec.Reader(w.Buffer())
	if CodeDigests(&r, &back); r.Done() != nil || back != d {
		t.Error("the digests do not survive their encoding")
	}
}

func TestEveryFlippedBitShows(t *testing.T) {
	e := memory{kv.Memory{"a1": []byte("old")}}.write("a1", "new", "k1", "key")
	key := []byte("a1")
	stored := AppendChecksum([]byte("new"), Hash(key, []byte("new")))
	check := func() error {
		_, _, err := CheckRow(key, stored)
		return errors.Join(err, CheckEntry(e))
	}
	for _, part := range [][]byte{e.Changes, e.Digest, key, stored} {
		for bit := range 8 * len(part) {
			part[bit/8] ^= 1 << (bit % 8)
			if !errors.Is(check(), ErrWrong) {
				t.Errorf("bit %d of %q does not show", bit, part)
			}
			part[bit/8] ^= 1 << (bit % 8)
		}
	}
	if err := check(); err != nil {
		t.Error(err)
	}
}

func TestSwappedValuesShow(t *testing.T) {
	right := memory{kv.Memory{"a1": []byte("x"), "a2": []byte("y")}}.digests()
	swapped := memory{kv.Memory{"a1": []byte("y"), "a2": []byte("x")}}.digests()
	if right.Compare(&swapped, 'a', 'a') == nil || right.Compare(&swapped, 'b', LastTable) != nil {
		t.Error("the audit does not find the one table that differs")
	}
}

func TestASkippedEntryShowsAtTheNext(t *testing.T) {
	home := memory{kv.Memory{}}
	home.write("a1", "x")
	if err := new(Digests).Apply(home.write("k1", "y"), memory{kv.Memory{}}); !errors.Is(err, ErrWrong) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyEqualDigestsAreConfirmed(t *testing.T) {
	for _, value := range []string{"right", "wrong"} {
		var d Digests
		rows, home := memory{kv.Memory{}}, memory{kv.Memory{"a1": []byte("right")}}
		if err := d.Apply(cell.Entry{Changes: kv.Changes{}.Add([]byte("a1"), []byte(value))}, rows); err != nil || !d.Provisional {
			t.Fatalf("an entry with no digest left them confirmed: %v", err)
		}
		if err := d.Apply(home.write(), rows); (err == nil && !d.Provisional) != (value == "right") {
			t.Errorf("with the %s value: %v", value, err)
		}
	}
}

func FuzzApply(f *testing.F) {
	e := memory{kv.Memory{}}.write("a1", "x", "a1", "y")
	f.Add(e.Changes, e.Digest)
	f.Fuzz(func(t *testing.T, changes, digest []byte) {
		e := cell.Entry{Changes: bytes.Clone(changes), Digest: digest}
		if new(Digests).Apply(e, memory{kv.Memory{}}) == nil && CheckEntry(e) != nil {
			t.Error("an entry that fails its checksum was applied")
		}
	})
}

package codec

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

type part struct {
	name  string
	added []uint64
}

type whole struct {
	inline   part
	list     []part
	optional *part
	last     int
	added    part
}

// layout is that of an old release, or of a new one that has added a field to each struct.
func layout(isNew bool) func(*Coder, *whole) {
	codePart := func(c *Coder, p *part) {
		if String(c, &p.name); isNew {
			Slice(c, &p.added, 9, Uint[uint64])
		}
	}
	return func(c *Coder, w *whole) {
		Struct(c, &w.inline, codePart)
		Slice(c, &w.list, 9, codePart)
		Optional(c, &w.optional, codePart)
		if Int(c, &w.last); isNew {
			Struct(c, &w.added, codePart)
		}
	}
}

func sample(added ...uint64) whole {
	w := whole{inline: part{"a", added}, list: []part{{strings.Repeat("b", 20000), added}, {"", added}}, optional: &part{"c", added}, last: -7}
	w.added.added = added
	return w
}

func TestReleasesReadEachOther(t *testing.T) {
	for _, writerIsNew := range []bool{false, true} {
		for _, readerIsNew := range []bool{false, true} {
			sent, want := sample(1, 1<<40), sample()
			if writerIsNew && readerIsNew {
				want = sent
			}
			w := WireWriter(nil)
			layout(writerIsNew)(&w, &sent)
			var got whole
			r := WireReader(w.Buffer())
			if layout(readerIsNew)(&r, &got); r.Done() != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("a new writer: %v, a new reader: %v: got another value, or %v", writerIsNew, readerIsNew, r.Done())
			}
		}
	}
}

func TestWhatIsCutShortIsMalformed(t *testing.T) {
	for name, input := range map[string][]byte{
		"a struct":                       {5, 1, 'a'},
		"a string that leaves its owner": {2, 3, 'a', 0, 0, 0},
		"a list":                         {0, 2, 1, 0},
		"an optional value":              {0, 0, 1},
		"a number":                       {0, 0, 0, 0x80},
	} {
		r := WireReader(input)
		if layout(false)(&r, new(whole)); r.Done() == nil {
			t.Errorf("%s was read", name)
		}
	}
}

func TestDiskLayoutsHaveNoLengthsAndStayStrict(t *testing.T) {
	want := []byte{1, 'a', 1, 1, 'b', 1, 1, 'c', 2}
	w := Writer(nil)
	layout(false)(&w, &whole{inline: part{name: "a"}, list: []part{{name: "b"}}, optional: &part{name: "c"}, last: 1})
	if !bytes.Equal(w.Buffer(), want) {
		t.Errorf("wrote %v", w.Buffer())
	}
	for _, input := range [][]byte{want[:len(want)-1], append(want, 0)} {
		r := Reader(input)
		if layout(false)(&r, new(whole)); r.Done() == nil {
			t.Errorf("%v was read", input)
		}
	}
}

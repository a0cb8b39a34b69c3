package codec

import (
	"slices"
	"testing"
)

func TestARereaderReusesAListAndKeepsNothingOfItsItems(t *testing.T) {
	type item struct{ name, note string }
	layout := func(c *Coder, it *item) {
		String(c, &it.name)
		if c.More(it.note != "") {
			String(c, &it.note)
		}
	}
	var list []item
	for _, want := range [][]item{{{"a", "x"}, {"b", "y"}}, {{"c", ""}}, {}} {
		w := WireWriter(nil)
		Slice(&w, &want, 9, layout)
		r, room := WireRereader(w.Buffer()), cap(list)
		Slice(&r, &list, 9, layout)
		if r.Done() != nil || !slices.Equal(list, want) || cap(list) < room {
			t.Errorf("read %v into room for %d, want %v", list, cap(list), want)
		}
	}
}

package period

import (
	"errors"
	"reflect"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

func sample() List {
	l := List{Keying: &Keying{Secret: [16]byte{1, 2, 3}, Numbered: "e"}}
	for n, volume := range []string{"first", "second", ""} {
		p := &Period{Number: uint32(n + 1), End: cell.Mark{Epoch: 2, Position: cell.Position(100 * n)}, UnixMicro: int64(n), Volume: []byte(volume)}
		p.Digests.Add('e', uint64(n+7))
		l.Periods = append(l.Periods, p)
	}
	return l
}

func TestAListSurvivesItsRows(t *testing.T) {
	want, state := sample(), kv.Memory{"\x01": {1}, "\x01\xff": {1}, "a": {1}}
	if err := state.Apply(want.Changes()); err != nil {
		t.Fatal(err)
	}
	got, err := ReadList(state)
	if err != nil || !reflect.DeepEqual(got, want) || got.Named() != 2 {
		t.Errorf("got %+v, %v", got, err)
	}
	if p, err := Read(state, 2); err != nil || !p.Same(want.Periods[1]) || p.Same(want.Periods[0]) {
		t.Errorf("period 2 is %+v, %v", p, err)
	}
	if k, err := ReadKeying(state); err != nil || *k != *want.Keying {
		t.Errorf("the keying is %+v, %v", k, err)
	}
}

func TestTheLastIsFoundAmongAnyNumber(t *testing.T) {
	state := kv.Memory{}
	for n := range uint32(70) {
		if p, err := ReadLast(state); err != nil || (p == nil) != (n == 0) || p != nil && p.Number != n {
			t.Fatalf("among %d it found %+v, %v", n, p, err)
		}
		state.Put((&Period{Number: n + 1}).Row())
	}
}

func TestRowsMustFitTogether(t *testing.T) {
	for name, spoil := range map[string]func(*List){
		"no keying":             func(l *List) { l.Keying = nil },
		"a gap":                 func(l *List) { l.Periods = l.Periods[1:] },
		"a volume out of order": func(l *List) { l.Periods[0].Volume = nil },
	} {
		l, state := sample(), kv.Memory{}
		spoil(&l)
		_ = state.Apply(l.Changes())
		if _, err := ReadList(state); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOnlyARowWithoutAVolumeEndsAPeriod(t *testing.T) {
	l := sample()
	keying, named, ended := kv.Changes{}.Add(l.Keying.Row()), kv.Changes{}.Add(l.Periods[1].Row()), kv.Changes{}.Add(l.Periods[2].Row())
	other := kv.Changes{}.Add([]byte{1}, []byte{1})
	if EndedBy(keying) != nil || EndedBy(named) != nil || EndedBy(other) != nil || !EndedBy(ended).Same(l.Periods[2]) {
		t.Error("EndedBy is wrong")
	}
	if !Changed(keying) || !Changed(named) || !Changed(append(other, ended...)) || Changed(other) || Changed(nil) {
		t.Error("Changed is wrong")
	}
}

func FuzzWith(f *testing.F) {
	_ = sample().Changes().Each(func(key, value []byte) { f.Add(key, value) })
	f.Fuzz(func(t *testing.T, key, value []byte) {
		l, err := sample().With(key, value)
		if err != nil {
			return
		}
		state := kv.Memory{}
		_ = state.Apply(l.Changes())
		if back, err := ReadList(state); err != nil || back.Named() != l.Named() {
			t.Errorf("the list does not survive its rows: %v", err)
		}
	})
}

package msg

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// fill sets every field to a value of its own, so that a field which a code
// method leaves out, or mixes up with another, does not come back the same.
func fill(v reflect.Value, random *rand.Rand) {
	switch {
	case v.Type() == reflect.TypeFor[cell.Span]():
		v.Set(reflect.ValueOf(cell.Span{Beneath: cell.Mark{Epoch: 2, Position: 3}, Ends: []cell.Mark{{Epoch: 4, Position: 9}}}))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), random)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), random)
		fill(v.Index(1), random)
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	case v.Kind() == reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case v.Kind() == reflect.String:
		v.SetString(string(rune('a' + random.IntN(26))))
	case v.CanUint():
		v.SetUint(random.Uint64() >> (64 - v.Type().Bits()))
	default:
		v.SetInt(int64(random.Uint64()))
	}
}

func samples(seed uint64) (all []Message) {
	random := rand.New(rand.NewPCG(seed, 0))
	for _, k := range kinds {
		m := k.make()
		fill(reflect.ValueOf(m).Elem(), random)
		all = append(all, m)
	}
	return all
}

func TestEveryFieldSurvivesAndAddedOnesAreSkipped(t *testing.T) {
	long.Test(t)
	for seed := range uint64(20) {
		for _, m := range samples(seed) {
			encoded := Encode(nil, m)
			if got, err := Decode(encoded); err != nil || !reflect.DeepEqual(got, m) {
				t.Fatalf("sent %+v, got %+v, %v", m, got, err)
			}
			if got, err := Decode(append(encoded, "fields of a later release"...)); err != nil || !reflect.DeepEqual(got, m) {
				t.Fatalf("sent %+v and more, got %+v, %v", m, got, err)
			}
			// Frames have lengths, so a short message is an earlier release's. It is cut between fields.
			for n := 1; n < len(encoded); n++ {
				if got, err := Decode(encoded[:n]); err == nil && !bytes.HasPrefix(Encode(nil, got), encoded[:n]) {
					t.Fatalf("%d bytes of %+v decode as %+v", n, m, got)
				}
			}
		}
	}
}

func TestGatewaysCannotChangeCells(t *testing.T) {
	for _, m := range samples(0) {
		var want bool
		switch m.(type) {
		case *Request, *Subscribe, *RouteQuery, *EpochQuery, *Traffic, *Ping:
			want = true
		}
		if got := Allowed(cell.RoleGateway, m); got != want {
			t.Errorf("Allowed(gateway, %T) = %v", m, got)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples(0) {
		f.Add(Encode(nil, m))
	}
	var scratch Scratch
	f.Fuzz(func(t *testing.T, input []byte) {
		m, err := Decode(input)
		if peeked := scratch.Peek(input); err == nil && peeked != nil && peeked.kind() != m.kind() {
			t.Fatalf("%+v was taken for a %T", m, peeked)
		}
		if reused, _ := scratch.Decode(input); (reused == nil) != (m == nil) || m != nil && !bytes.Equal(Encode(nil, reused), Encode(nil, m)) {
			t.Fatalf("%+v was read into used memory as %+v", m, reused)
		}
		if err != nil {
			return
		}
		encoded := Encode(nil, m)
		if again, err := Decode(encoded); err != nil || !bytes.Equal(Encode(nil, again), encoded) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}

package appkit

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// withoutSurplus returns valid JSON without the members that encoding/json would ignore in an In. The rest keeps its text.
func withoutSurplus[In any](text []byte) []byte {
	p := pruner{types: map[int64]reflect.Type{}, input: jsontext.NewDecoder(bytes.NewBuffer(text), jsonv1.DefaultOptionsV1())}
	// Only this decoder tells which type each value goes into. It differs on some values and tags, so it is asked no more.
	note := jsonv2.UnmarshalFromFunc(func(d *jsontext.Decoder, into any) error {
		t, kind := reflect.TypeOf(into).Elem(), d.PeekKind()
		_, readsItself := into.(json.Unmarshaler)
		if readsItself || t.Kind() == reflect.Interface || kind != '{' && kind != '[' {
			p.types[d.InputOffset()] = nil
			return d.SkipValue()
		}
		p.types[d.InputOffset()] = t
		return errors.ErrUnsupported // The decoder goes on as it would have.
	})
	if jsonv2.Unmarshal(text, new(In), jsonv1.DefaultOptionsV1(), jsonv2.WithUnmarshalers(note)) != nil {
		return text
	}
	return p.appendValue(nil)
}

// ignores reports whether encoding/json has no field of a type for a quoted name.
func ignores(t reflect.Type, name []byte) bool {
	probe, into := slices.Concat([]byte("{"), name, []byte(":null}")), reflect.New(t).Interface()
	return unmarshalWhole(probe, into) != nil && json.Unmarshal(probe, into) == nil
}

// pruner copies JSON that has been read without error once.
type pruner struct {
	input *jsontext.Decoder
	// types has the offset of each value that had a place, and its type if it was read part by part.
	types map[int64]reflect.Type
}

func (p pruner) appendValue(buf []byte) []byte {
	t, kind := p.types[p.input.InputOffset()], p.input.PeekKind()
	if t == nil {
		value, _ := p.input.ReadValue()
		return append(buf, value...)
	}
	_, _ = p.input.ReadToken()
	buf = append(buf, byte(kind))
	for first := len(buf); p.input.PeekKind() != '}' && p.input.PeekKind() != ']'; {
		before := len(buf)
		if before > first {
			buf = append(buf, ',')
		}
		var surplus bool
		if kind == '{' {
			name, _ := p.input.ReadValue()
			buf = append(append(buf, name...), ':')
			_, placed := p.types[p.input.InputOffset()]
			surplus = !placed && ignores(t, name)
		}
		buf = p.appendValue(buf)
		if surplus {
			buf = buf[:before]
		}
	}
	end, _ := p.input.ReadToken()
	return append(buf, byte(end.Kind()))
}

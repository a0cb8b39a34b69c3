package appkit

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// withoutSurplus returns valid JSON without the members that In has no field for. The rest keeps its text.
// The decoder that tells them reads nearly as encoding/json does, so the caller must check the result.
func withoutSurplus[In any](text []byte) []byte {
	p := pruner{decoded: map[int64]bool{}, input: jsontext.NewDecoder(bytes.NewBuffer(text), jsonv1.DefaultOptionsV1())}
	note := jsonv2.UnmarshalFromFunc(func(d *jsontext.Decoder, into any) error {
		_, readsItself := into.(json.Unmarshaler)
		p.decoded[d.InputOffset()] = !readsItself && reflect.TypeOf(into).Elem().Kind() != reflect.Interface
		return errors.ErrUnsupported // The decoder goes on as it would have.
	})
	if jsonv2.Unmarshal(text, new(In), jsonv1.DefaultOptionsV1(), jsonv2.WithUnmarshalers(note)) != nil {
		return text
	}
	return p.appendValue(nil)
}

// pruner copies JSON that has been read without error once.
type pruner struct {
	input *jsontext.Decoder
	// decoded has the offset of each value that was not skipped, and whether any of its parts may have been.
	decoded map[int64]bool
}

func (p pruner) appendValue(buf []byte) []byte {
	inParts := p.decoded[p.input.InputOffset()]
	kind := p.input.PeekKind()
	if !inParts || kind != '{' && kind != '[' {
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
		if kind == '{' {
			name, _ := p.input.ReadValue()
			buf = append(append(buf, name...), ':')
		}
		_, wanted := p.decoded[p.input.InputOffset()]
		buf = p.appendValue(buf)
		if !wanted && kind == '{' {
			buf = buf[:before]
		}
	}
	end, _ := p.input.ReadToken()
	return append(buf, byte(end.Kind()))
}

package appkit

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
)

// A type with its own UnmarshalJSON is handed its text whole, so no decoder can tell that it has dropped a field.
// Such types are tried out instead, when their receiver is defined. One that refuses an empty object can be tried only with a real message.

// laterField is the quoted name of a field that no type has.
const laterField = `"a field of a later version"`

// trialValues are given to that field. A type that reads itself through a map refuses all but those of the map's kind.
var trialValues = []*tree{{text: []byte(`1`)}, {text: []byte(`"?"`)}, {text: []byte(`true`)}}

// lenientPart returns a type, t or one within it, whose UnmarshalJSON drops unknown fields without an error. It returns nil if it finds none.
func lenientPart(t reflect.Type) reflect.Type {
	// One that can hold nothing is there to ignore its value.
	return findPart(t, map[reflect.Type]bool{}, func(t reflect.Type) bool { return readsItself(t) && t.Size() > 0 && dropsFields(t) })
}

func readsItself(t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]())
}

// findPart returns a type that fits, t or one that encoding/json reads within it, or nil.
func findPart(t reflect.Type, seen map[reflect.Type]bool, fits func(reflect.Type) bool) reflect.Type {
	if seen[t] {
		return nil
	}
	seen[t] = true
	switch kind := t.Kind(); {
	case fits(t):
		return t
	case readsItself(t):
	case kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array:
		return findPart(t.Elem(), seen, fits)
	case kind == reflect.Struct:
		for field := range t.Fields() {
			if !field.IsExported() && !field.Anonymous || field.Tag.Get("json") == "-" {
				continue
			}
			if found := findPart(field.Type, seen, fits); found != nil {
				return found
			}
		}
	}
	return nil
}

// dropsFields reports whether a type reads an object with an unknown field just as it does an empty one.
func dropsFields(t reflect.Type) bool {
	without, _ := readAs(t, []byte(`{}`))
	return without != nil && slices.ContainsFunc(trialValues, func(value *tree) bool {
		with, _ := readAs(t, fmt.Appendf(nil, "{%s:%s}", laterField, value.text))
		return reflect.DeepEqual(without, with)
	})
}

// readAs returns a nil value if a type refuses a text, and the reason if it gives one.
func readAs(t reflect.Type, text []byte) (any, error) {
	defer func() { _ = recover() }() // A panic refuses the text too.
	v := reflect.New(t).Interface()
	if err := json.Unmarshal(text, v); err != nil {
		return nil, err
	}
	return v, nil
}

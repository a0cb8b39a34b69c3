package appkit

import (
	"encoding/json"
	"reflect"
)

// A type with its own UnmarshalJSON is handed its text whole, so no decoder can tell that it has dropped a field.
// Such types are tried out instead, when their receiver is defined.

// lenientPart returns a type, t or one within it, whose UnmarshalJSON drops unknown fields without an error. It returns nil if it finds none.
func lenientPart(t reflect.Type, seen map[reflect.Type]bool) reflect.Type {
	if seen[t] {
		return nil
	}
	seen[t] = true
	switch kind := t.Kind(); {
	case reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]()):
		if t.Size() > 0 && dropsFields(t) { // One that can hold nothing is there to ignore its value.
			return t
		}
	case kind == reflect.Pointer || kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array:
		return lenientPart(t.Elem(), seen)
	case kind == reflect.Struct:
		for field := range t.Fields() {
			if !field.IsExported() && !field.Anonymous || field.Tag.Get("json") == "-" {
				continue
			}
			if found := lenientPart(field.Type, seen); found != nil {
				return found
			}
		}
	}
	return nil
}

// dropsFields reports whether a type reads an object with an unknown field just as it does an empty one.
func dropsFields(t reflect.Type) bool {
	defer func() { _ = recover() }() // A panic refuses the text too.
	without, with := reflect.New(t).Interface(), reflect.New(t).Interface()
	return json.Unmarshal([]byte(`{}`), without) == nil && json.Unmarshal([]byte(`{"a field of a later version":1}`), with) == nil &&
		reflect.DeepEqual(without, with)
}

package appkit

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// withoutSurplus returns valid JSON without the members that encoding/json would ignore in an In. The rest keeps its text.
func withoutSurplus[In any](text []byte) []byte {
	t := parseTree(text)
	t.prune(reflect.TypeFor[*In]())
	return t.appendAs(nil, asWritten)
}

// target follows pointers as encoding/json does. opaque says that the type reads itself, and so cannot be looked into.
func target(into reflect.Type) (_ reflect.Type, opaque bool) {
	if into.Kind() != reflect.Pointer && into.Name() != "" {
		into = reflect.PointerTo(into)
	}
	for ; into.Kind() == reflect.Pointer; into = into.Elem() {
		if into.Implements(reflect.TypeFor[json.Unmarshaler]()) {
			return into.Elem(), true
		}
	}
	return into, false
}

// prune removes the members and items beneath t that have no place in a type.
func (t *tree) prune(into reflect.Type) {
	into, opaque := target(into)
	switch kind := into.Kind(); {
	case opaque:
	case kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array:
		if kind == reflect.Array {
			t.children = t.children[:min(len(t.children), into.Len())]
		}
		for _, child := range t.children {
			child.prune(into.Elem())
		}
	case kind == reflect.Struct && t.text.Kind() == '{':
		t.children = slices.DeleteFunc(t.children, func(member *tree) bool {
			field, known := fieldType(into, member.name)
			if known && len(member.children) > 0 {
				member.prune(field)
			}
			return !known
		})
	}
}

// standIns has the standIn of each struct that fieldType has been asked about.
var standIns sync.Map

// fieldType returns the type of the field that a quoted name stands for in a struct. Only encoding/json knows its
// rules for tags, case and embedding. So it is given a value that fits no field, and its complaint names the one it chose.
func fieldType(of reflect.Type, name []byte) (_ reflect.Type, known bool) {
	s, ok := standIns.Load(of)
	if !ok {
		s, _ = standIns.LoadOrStore(of, standIn(of, nil))
	}
	err := json.Unmarshal(slices.Concat([]byte("{"), name, []byte(":0}")), reflect.New(s.(reflect.Type)).Interface())
	if misfit, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return misfit.Type.Field(0).Type.Elem(), true
	}
	return nil, false
}

// standIn returns a struct with the names, tags and embedding of t, and none of the application's methods. Its fields are
// all structs, and each struct begins with a label. outer has those that t is embedded in, which may include t itself.
func standIn(t reflect.Type, outer []reflect.Type) reflect.Type {
	fields := []reflect.StructField{label(t)}
	if slices.Contains(outer, t) {
		return reflect.StructOf(fields)
	}
	for f := range t.Fields() {
		inner := f.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		if f.Anonymous && inner.Kind() == reflect.Struct {
			name := fmt.Sprint("Embedded__", len(fields)) // Its own never counts, and may not be exported.
			fields = append(fields, reflect.StructField{Name: name, Tag: f.Tag, Type: standIn(inner, append(outer, t)), Anonymous: true})
		} else if f.IsExported() {
			fields = append(fields, reflect.StructField{Name: f.Name, Tag: f.Tag, Type: reflect.StructOf([]reflect.StructField{label(f.Type)})})
		}
	}
	return reflect.StructOf(fields)
}

// label is a field that JSON cannot reach, and that points to the type which is stood in for.
func label(t reflect.Type) reflect.StructField {
	return reflect.StructField{Name: "Label__", Tag: `json:"-"`, Type: reflect.PointerTo(t)}
}

package appkit

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"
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
	without := readAs(t, []byte(`{}`))
	return without != nil && slices.ContainsFunc(trialValues, func(value *tree) bool {
		return reflect.DeepEqual(without, readAs(t, fmt.Appendf(nil, "{%s:%s}", laterField, value.text)))
	})
}

// readAs returns nil if a type refuses a text.
func readAs(t reflect.Type, text []byte) any {
	defer func() { _ = recover() }() // A panic refuses the text too.
	v := reflect.New(t).Interface()
	if json.Unmarshal(text, v) != nil {
		return nil
	}
	return v
}

// maxProbedBytes bounds the text that is decoded to try out the types in one message, since a store waits for that.
const maxProbedBytes = 4 << 20

// The second pass over a message ends once it has been decoded so many times over. A store's work then stays in proportion to its messages.
const maxRereads = 64

// maxPlaces is how many names like objects are tried under in the first pass. More are probably the keys of a map.
const maxPlaces = 8

// prober looks for a part of a message that encoding/json drops even if it refuses unknown fields.
//
// Its first pass tries a few objects of each kind, so that a long list or map hides no other kind. The second tries the rest,
// since a value can choose which members are read, as in a tagged union.
type prober struct {
	tried map[*tree]bool
	// places has the names under which the objects stood that the first pass has tried.
	places     map[objectKind][]string
	secondPass bool
	// skipped says that the first pass has left an object out.
	skipped bool
	// No further object is tried once probedBytes has reached limitBytes.
	probedBytes, limitBytes int
}

type objectKind struct {
	within reflect.Type
	// names has those of the object's members. A list has none, and is known by its length.
	names  string
	length int
}

// checkNothingDropped takes a text that a type has read with no error, and adds what it decodes to a function's work.
//
// Once that has reached maxWorkBytes no type is tried out, or a function's many messages would stall its store. That is safe
// for a sender: a receiver comes here with no work done, so a message with a part that it would drop still waits.
func checkNothingDropped(text []byte, into reflect.Type, work *int) error {
	may, known := mayDrop.Load(into)
	if !known {
		may = findPart(into, map[reflect.Type]bool{}, func(t reflect.Type) bool {
			return t.Kind() == reflect.Array || readsItself(t) && t != reflect.TypeFor[time.Time]() && t != reflect.TypeFor[json.RawMessage]()
		}) != nil
		mayDrop.Store(into, may)
	}
	if !may.(bool) {
		return nil
	}
	p, t := prober{tried: map[*tree]bool{}, places: map[objectKind][]string{}}, parseTree(text)
	if *work < maxWorkBytes {
		p.limitBytes = maxProbedBytes
	}
	defer func() { *work += p.probedBytes }()
	if err := p.check(t, into); err != nil || !p.skipped {
		return err
	}
	p.secondPass, p.limitBytes = true, min(p.probedBytes+maxRereads*len(text), maxProbedBytes)
	return p.check(t, into)
}

// mayDrop says of each type that has been read whether it needs a prober.
var mayDrop sync.Map

func (p *prober) check(t *tree, into reflect.Type) (err error) {
	if len(t.children) == 0 {
		return nil
	}
	into, opaque := target(into)
	kind := into.Kind()
	switch {
	case opaque && into.Size() == 0:
		return nil
	case opaque:
		return p.probe(t, t, nil, into)
	case kind == reflect.Array && len(t.children) > into.Len():
		return fmt.Errorf("%d items do not fit in %v", len(t.children), into)
	}
	for _, child := range t.children {
		switch {
		case err != nil || len(child.children) == 0:
		case kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array:
			err = p.check(child, into.Elem())
		case kind == reflect.Struct:
			if field, known := fieldType(into, child.name); known {
				err = p.check(child, field)
			}
		}
	}
	return err
}

// probe tries out the objects and lists at and beneath t. That stands under a name within whole, which a type reads by itself.
func (p *prober) probe(whole, t *tree, name []byte, into reflect.Type) error {
	switch {
	case len(t.children) == 0 || !p.picks(t, name, into):
	case t.text.Kind() == '[':
		if p.ignoresLastItem(whole, t, into) {
			return fmt.Errorf("the UnmarshalJSON of %v has no room for the last of %d items", into, len(t.children))
		}
	default:
		if member := p.ignoredMember(whole, t, into); member != nil {
			return fmt.Errorf("the UnmarshalJSON of %v must refuse unknown fields, and may have dropped %s", into, member.name)
		}
	}
	for _, child := range t.children {
		if child.name != nil {
			name = child.name
		}
		if err := p.probe(whole, child, name, into); err != nil {
			return err
		}
	}
	return nil
}

// picks reports whether the present pass is to try an object or a list, which stands under a name, and notes it if so.
func (p *prober) picks(object *tree, name []byte, into reflect.Type) bool {
	if p.tried[object] || p.probedBytes >= p.limitBytes {
		return false
	}
	if !p.secondPass {
		var names []byte
		for _, member := range object.children {
			names = append(names, member.name...)
		}
		kind := objectKind{into, string(names), len(object.children)}
		if places := p.places[kind]; len(places) == maxPlaces || slices.Contains(places, string(name)) {
			p.skipped = true
			return false
		}
		p.places[kind] = append(p.places[kind], string(name))
	}
	p.tried[object] = true
	return true
}

// ignoredMember returns nil if a further member in an object is refused, or changes how whole is read. Otherwise
// it returns the first that is read just as it would be under an unknown name, or that the first pass cannot afford to try.
func (p *prober) ignoredMember(whole, object *tree, into reflect.Type) *tree {
	members, plain, unknown := object.children, p.read(whole, into), []byte(laterField)
	readWith := func(i int, name []byte, value *tree) any {
		defer func() { object.children = members }()
		object.children = slices.Concat(members[:i], []*tree{{name: name, text: value.text}}, members[min(i+1, len(members)):])
		return p.read(whole, into)
	}
	// A map may take none of trialValues, but it takes the object's own. Of two that differ, one is likely to be more than a zero.
	values := append(slices.Clone(trialValues), members[0])
	if i := slices.IndexFunc(members, func(m *tree) bool { return !bytes.Equal(m.text, members[0].text) }); i >= 0 {
		values = append(values, members[i])
	}
	var further any
	for i := 0; i < len(values) && further == nil; i++ {
		further = readWith(len(members), unknown, values[i])
	}
	if plain == nil || !reflect.DeepEqual(further, plain) {
		return nil
	}
	for i, member := range members {
		if p.secondPass && p.probedBytes >= p.limitBytes {
			break
		}
		nameCounts := func(value *tree) bool {
			return !reflect.DeepEqual(readWith(i, member.name, value), readWith(i, unknown, value))
		}
		if p.probedBytes >= maxProbedBytes || reflect.DeepEqual(readWith(i, unknown, member), plain) && !slices.ContainsFunc(values, nameCounts) {
			return member
		}
	}
	return nil
}

// ignoresLastItem reports whether a list's first item is read and its last is not, as by a Go array that is too short.
// No option of encoding/json refuses that. It does not even look at the kind of a value that it drops.
func (p *prober) ignoresLastItem(whole, list *tree, into reflect.Type) bool {
	plain := p.read(whole, into)
	isRead := func(i int) bool {
		item := list.children[i]
		defer func() { list.children[i] = item }()
		return slices.ContainsFunc(trialValues, func(value *tree) bool {
			list.children[i] = value
			return !reflect.DeepEqual(p.read(whole, into), plain)
		})
	}
	return plain != nil && !isRead(len(list.children)-1) && isRead(0)
}

func (p *prober) read(t *tree, into reflect.Type) any {
	text := t.appendAs(nil, asWritten)
	p.probedBytes += len(text)
	return readAs(into, text)
}

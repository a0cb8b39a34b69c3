package appkit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

// A store waits for the trials of a message, so they decode it only so many times over, and a few bytes more for a short one.
const (
	maxRereads      = 16
	spareTrialBytes = 4 << 10
)

// prober looks for a part of a message that encoding/json drops even if it refuses unknown fields.
//
// Each object and list beneath a type that reads itself is a suspect. It is tried by reading the text again with a
// change there, for as long as the budget lasts. What was read is never encoded: it may have cycles, or be far larger than its text.
type prober struct {
	suspects []suspect
	// seen has the kinds of the suspects, with and without their places.
	seen map[suspectKind]bool
	// queued counts the suspects of each novelty, lists and objects apart.
	queued [repeated + 1]struct{ lists, objects int }
	// No further suspect is tried once probedBytes has reached limitBytes.
	probedBytes, limitBytes int
}

// reading is a part of a message that a type reads by itself, and the value that it reads.
type reading struct {
	whole *tree
	into  reflect.Type
	plain any
}

// suspect is an object or a list within a reading.
type suspect struct {
	*reading
	part    *tree
	novelty novelty
	// turn has the lists and the objects of one novelty alternate, so that neither hides the others.
	turn int
}

// novelty orders the trials, so that a long list or map hides no other kind of suspect.
type novelty int

const (
	newKind novelty = iota
	newPlace
	// repeated suspects are tried too, since a value can choose which members are read, as in a tagged union.
	repeated
)

type suspectKind struct {
	within reflect.Type
	// names has those of an object's members. A list has none, and is known by its length.
	names  string
	length int
	// place is the quoted name under which it stands.
	place string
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
	p := prober{seen: map[suspectKind]bool{}}
	if *work < maxWorkBytes {
		p.limitBytes = maxRereads*len(text) + spareTrialBytes
	}
	defer func() { *work += p.probedBytes }()
	if err := p.check(parseTree(text), into); err != nil {
		return err
	}
	return p.trySuspects()
}

// mayDrop says of each type that has been read whether it needs a prober.
var mayDrop sync.Map

// check refuses an array that is too short, and gathers the suspects beneath types that read themselves.
func (p *prober) check(t *tree, into reflect.Type) (err error) {
	if len(t.children) == 0 {
		return nil
	}
	into, opaque := target(into)
	kind := into.Kind()
	switch {
	case opaque && (into.Size() == 0 || p.limitBytes == 0):
		return nil
	case opaque:
		r := &reading{whole: t, into: into}
		r.plain, _ = p.read(r)
		if r.plain != nil {
			p.gather(r, t, `""`)
		}
		return nil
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

// gather notes the suspects at and beneath t, outer ones first.
func (p *prober) gather(r *reading, t *tree, place string) {
	if len(t.children) == 0 {
		return
	}
	novelty := p.noveltyOf(t, r.into, place)
	queued := &p.queued[novelty].objects
	if t.text.Kind() == '[' {
		queued = &p.queued[novelty].lists
	}
	p.suspects = append(p.suspects, suspect{r, t, novelty, *queued})
	*queued++
	for _, child := range t.children {
		p.gather(r, child, cmp.Or(string(child.name), place))
	}
}

func (p *prober) noveltyOf(t *tree, within reflect.Type, place string) novelty {
	var names []byte
	for _, member := range t.children {
		names = append(names, member.name...)
	}
	anywhere := suspectKind{within: within, names: string(names), length: len(t.children)}
	here := anywhere
	here.place = place
	defer func() { p.seen[anywhere], p.seen[here] = true, true }()
	switch {
	case !p.seen[anywhere]:
		return newKind
	case !p.seen[here]:
		return newPlace
	}
	return repeated
}

func (p *prober) trySuspects() error {
	// In each turn the list goes before the object, as '[' does before '{', since even a type that refuses unknown fields can drop an item.
	slices.SortStableFunc(p.suspects, func(a, b suspect) int {
		return cmp.Or(cmp.Compare(a.novelty, b.novelty), cmp.Compare(a.turn, b.turn), cmp.Compare(a.part.text.Kind(), b.part.text.Kind()))
	})
	for _, s := range p.suspects {
		switch {
		case p.probedBytes >= p.limitBytes:
			return nil
		case s.part.text.Kind() == '[':
			if p.ignoresLastItem(s) {
				return fmt.Errorf("the UnmarshalJSON of %v has no room for the last of %d items", s.into, len(s.part.children))
			}
		default:
			if member := p.ignoredMember(s); member != nil {
				return fmt.Errorf("the UnmarshalJSON of %v must refuse unknown fields, and may have dropped %s", s.into, member.name)
			}
		}
	}
	return nil
}

// ignoredMember returns nil if a further member in an object is refused, or changes what is read. Otherwise it returns the
// first one that is read just as it would be under an unknown name, or, in a new kind, that it cannot afford to try.
func (p *prober) ignoredMember(s suspect) *tree {
	members, unknown := s.part.children, []byte(laterField)
	var refusal error
	readWith := func(i int, name []byte, value *tree) (v any) {
		defer func() { s.part.children = members }()
		s.part.children = slices.Concat(members[:i], []*tree{{name: name, text: value.text}}, members[min(i+1, len(members)):])
		v, refusal = p.read(s.reading)
		return v
	}
	// A map may take none of trialValues, but it takes the object's own. Of two that differ, one is likely to be more than a zero.
	values := append(slices.Clone(trialValues), members[0])
	if i := slices.IndexFunc(members, func(m *tree) bool { return !bytes.Equal(m.text, members[0].text) }); i >= 0 {
		values = append(values, members[i])
	}
	var further any
	for i := 0; i < len(values) && further == nil && !refusesName(refusal); i++ {
		further = readWith(len(members), unknown, values[i])
	}
	if !reflect.DeepEqual(further, s.plain) {
		return nil
	}
	for i, member := range members {
		spent := p.probedBytes >= p.limitBytes
		if spent && s.novelty != newKind {
			break
		}
		nameCounts := func(value *tree) bool {
			return !reflect.DeepEqual(readWith(i, member.name, value), readWith(i, unknown, value))
		}
		if spent || reflect.DeepEqual(readWith(i, unknown, member), s.plain) && !slices.ContainsFunc(values, nameCounts) {
			return member
		}
	}
	return nil
}

// refusesName reports whether encoding/json has refused laterField for its name, so that no other value is worth a trial.
func refusesName(err error) bool {
	return err != nil && strings.Contains(fmt.Sprint(err), "unknown field "+laterField)
}

// ignoresLastItem reports whether a list's first item is read, and neither its last nor one more is, as by a Go array that is too short.
// No option of encoding/json refuses that. It does not even look at the kind of a value that it drops.
func (p *prober) ignoresLastItem(s suspect) bool {
	items := s.part.children
	isRead := func(i int) bool {
		item := items[i]
		defer func() { items[i] = item }()
		return slices.ContainsFunc(trialValues, func(value *tree) bool {
			items[i] = value
			changed, _ := p.read(s.reading)
			return !reflect.DeepEqual(changed, s.plain)
		})
	}
	if isRead(len(items)-1) || !isRead(0) {
		return false
	}
	// A type may skip the last of any number, as a ring does its closing point.
	defer func() { s.part.children = items }()
	s.part.children = slices.Concat(items, items[len(items)-1:])
	longer, _ := p.read(s.reading)
	return reflect.DeepEqual(longer, s.plain)
}

func (p *prober) read(r *reading) (any, error) {
	text := r.whole.appendAs(nil, asWritten)
	p.probedBytes += len(text)
	return readAs(r.into, text)
}

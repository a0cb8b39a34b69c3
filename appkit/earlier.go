package appkit

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Each search of earlierInputs ends at either of these.
const maxGuesses, maxGuessedBytes = 1024, 1 << 20

// wasEarlier reports whether an earlier struct may have made this digest of the body, for a key that a release without
// fingerprints recorded. It made the body itself, if that gives all of the struct's fields in order.
func (c command) wasEarlier(digest []byte, op Op) bool {
	matches := func(input []byte) bool {
		earlier := c.call
		earlier.input = input
		return bytes.Equal(digest, earlier.digest())
	}
	var escaped bytes.Buffer
	json.HTMLEscape(&escaped, c.sent)
	if matches(escaped.Bytes()) {
		return true
	}
	for guess := range c.earlierInputs {
		if matches(guess) {
			// What the body seems to lack may be there in another spelling, as a time that is a map's key. Only the type can tell.
			return op.recode == nil || sameInput(op.recode, guess, c.input)
		}
	}
	return false
}

// sameInput reports whether a guess decodes to what an input was encoded from. The type may be unable to read
// that input back, as when it refuses a zero value, or be of another version than the gateway's.
func sameInput(recode func([]byte) []byte, guess, input []byte) bool {
	recoded := recode(guess)
	return bytes.Equal(recoded, input) || bytes.Equal(recoded, recode(input))
}

// recode returns what In makes of an input, or nil if it cannot read it.
func recode[In any](input []byte) (recoded []byte) {
	defer func() { _ = recover() }() // In may have methods of the application's.
	var in In
	if json.Unmarshal(input, &in) == nil {
		recoded, _ = json.Marshal(in)
	}
	return recoded
}

// earlierInputs yields the present input without the fields that may have been added since the key was
// recorded. Those are among the ones that the body lacks. Last come other orders of the fields.
func (c command) earlierInputs(yield func([]byte) bool) {
	if !json.Valid(c.input) {
		return
	}
	input, sent := parseTree(c.input).locate(""), parseTree(c.sent).locate("")
	given := map[string]bool{}
	sent.visit(func(n *tree) bool { given[n.path] = true; return true })
	budget := min(maxGuesses, maxGuessedBytes/max(len(c.input), 1))
	left, wanted := budget, true
	guess := func(members arrangement) bool {
		left--
		wanted = yield(input.appendAs(nil, members))
		return wanted && left > 0
	}
	// A field is known by its name alone, and then by its path: in the values of a map it has as many paths as there are keys.
	for _, key := range []func(*tree) string{func(n *tree) string { return string(n.name) }, func(n *tree) string { return n.path }} {
		left = budget
		if wanted {
			omit(input, given, key, guess)
		}
	}
	left = budget
	if wanted && left > 0 {
		rearrange(input, given, guess)
	}
}

// omit calls visit with each arrangement that lacks some of the fields that are not given, until it returns false.
func omit(input *tree, given map[string]bool, key func(*tree) string, visit func(arrangement) bool) {
	var absent []string
	listed := map[string]bool{}
	input.visit(func(n *tree) bool {
		if !given[n.path] && n.name != nil && !listed[key(n)] {
			absent, listed[key(n)] = append(absent, key(n)), true
		}
		return given[n.path]
	})
	without := func(added []string) bool {
		omitted := map[string]bool{}
		for _, field := range added {
			omitted[field] = true
		}
		return visit(func(members []*tree) []*tree {
			return slices.DeleteFunc(members, func(m *tree) bool { return omitted[key(m)] && !given[m.path] })
		})
	}
	// An upgrade adds few fields, so after all of them the fewest come first.
	more := len(absent) > 0 && without(absent)
	for n := 1; more && n < len(absent); n++ {
		more = choose(nil, absent, n, without)
	}
}

// rearrange calls visit with each arrangement that moving fields, and dropping those that are not given, can
// make, until it returns false. Those that take the fewest steps come first.
func rearrange(input *tree, given map[string]bool, visit func(arrangement) bool) {
	fields := input.numberFields()
	// An order lists the fields' numbers, with those of one object together. As runes they make a map's key.
	present := make([]rune, len(fields))
	for i := range present {
		present[i] = rune(i)
	}
	slices.SortStableFunc(present, func(a, b rune) int { return strings.Compare(fields[a].object, fields[b].object) })
	orders, seen := [][]rune{present}, map[string]bool{string(present): true}
	try := func(order []rune) bool {
		if seen[string(order)] {
			return true
		}
		orders, seen[string(order)] = append(orders, order), true
		place := make([]int, len(fields))
		for i, number := range order {
			place[number] = i + 1
		}
		return visit(func(members []*tree) []*tree {
			slices.SortFunc(members, func(a, b *tree) int { return place[a.field] - place[b.field] })
			return slices.DeleteFunc(members, func(m *tree) bool { return place[m.field] == 0 })
		})
	}
	for ; len(orders) > 0; orders = orders[1:] {
		order, first := orders[0], 0
		for i, number := range order {
			field := fields[number]
			if fields[order[first]].object != field.object {
				first = i
			}
			if !given[field.path] && !try(slices.Concat(order[:i], order[i+1:])) {
				return
			}
			for to := first; to < len(order) && fields[order[to]].object == field.object; to++ {
				if to != i && !try(slices.Insert(slices.Concat(order[:i], order[i+1:]), to, number)) {
					return
				}
			}
		}
	}
}

// maxPathBytes bounds the depth of a search, and so the work of naming its fields.
const maxPathBytes = 256

// locate gives t and all beneath it their paths, which go by names alone. So the elements of an array share one.
func (t *tree) locate(path string) *tree {
	t.path = path
	if len(path) > maxPathBytes {
		t.children = nil
	}
	for _, child := range t.children {
		name, _ := jsontext.AppendUnquote(nil, child.name) // An element has no name.
		child.locate(path + "\x00" + string(name))
	}
	return t
}

// field has the paths of a member and of its object.
type field struct{ path, object string }

// numberFields lists the fields beneath t, and gives each member its field's place in that list.
func (t *tree) numberFields() (fields []field) {
	numbers := map[string]int{}
	t.visit(func(object *tree) bool {
		for _, member := range object.children {
			if _, known := numbers[member.path]; !known && member.name != nil {
				numbers[member.path], fields = len(fields), append(fields, field{member.path, object.path})
			}
			member.field = numbers[member.path]
		}
		return true
	})
	return fields
}

// choose calls visit with each way to add n of from to chosen, until it returns false.
func choose(chosen, from []string, n int, visit func([]string) bool) bool {
	if n == 0 {
		return visit(chosen)
	}
	for i := range len(from) - n + 1 {
		if !choose(append(chosen, from[i]), from[i+1:], n-1, visit) {
			return false
		}
	}
	return true
}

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

// earlierInputs yields what an earlier struct may have made of the body, for a key that a release
// without fingerprints recorded. That is the body itself, if it gives all of that struct's fields
// in order, or else the present input without the fields that have been added since. Those are among the ones that the
// body lacks. Last come other orders of the fields. Each guess has all that the body says, so none is another request's.
func (c command) earlierInputs(yield func([]byte) bool) {
	var escaped bytes.Buffer
	json.HTMLEscape(&escaped, c.sent)
	if !yield(escaped.Bytes()) || !json.Valid(c.input) {
		return
	}
	input, sent := parseTree(c.input).locate(""), parseTree(c.sent).locate("")
	given := map[string]bool{}
	sent.visit(func(n *tree) bool { given[n.path] = true; return true })
	var absent []string
	input.visit(func(n *tree) bool {
		if !given[n.path] && n.name != nil && !slices.Contains(absent, n.path) {
			absent = append(absent, n.path)
		}
		return given[n.path]
	})
	budget := min(maxGuesses, maxGuessedBytes/max(len(c.input), 1))
	left, wanted := budget, true
	guess := func(members arrangement) bool {
		left--
		wanted = yield(input.appendAs(nil, members))
		return wanted && left > 0
	}
	without := func(added []string) bool {
		return guess(func(members []*tree) []*tree {
			return slices.DeleteFunc(members, func(m *tree) bool { return slices.Contains(added, m.path) })
		})
	}
	// An upgrade adds few fields, so after all of them the fewest come first.
	more := len(absent) > 0 && without(absent)
	for n := 1; more && n < len(absent); n++ {
		more = choose(nil, absent, n, without)
	}
	if wanted {
		left = budget
		rearrange(input, given, guess)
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

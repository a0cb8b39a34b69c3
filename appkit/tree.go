package appkit

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// tree is a JSON value with its exact text.
type tree struct {
	// name is quoted, and nil but for a member of an object.
	name, text jsontext.Value
	// children is nil if the value is written as its text.
	children []*tree
}

// parseTree takes all that encoding/json does, in one pass. It stops at a fault in the text.
func parseTree(text []byte) *tree {
	d := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	var err error
	var next func() *tree
	next = func() *tree {
		t, kind := &tree{}, d.PeekKind()
		if kind != '{' && kind != '[' {
			t.text, err = d.ReadValue()
			t.text = text[int(d.InputOffset())-len(t.text) : d.InputOffset()]
			return t
		}
		_, err = d.ReadToken()
		start := max(d.InputOffset()-1, 0)
		for err == nil && d.PeekKind() != '}' && d.PeekKind() != ']' {
			var name jsontext.Value
			if kind == '{' {
				name = next().text // After an error, the next read fails too.
			}
			child := next()
			child.name, t.children = name, append(t.children, child)
		}
		if err == nil {
			_, err = d.ReadToken()
		}
		t.text = text[start:d.InputOffset()]
		return t
	}
	return next()
}

// An arrangement picks and orders the members of an object. It may reuse the slice.
type arrangement func(members []*tree) []*tree

func asWritten(members []*tree) []*tree { return members }

// appendAs appends compact JSON, with each object's members arranged.
func (t *tree) appendAs(buf []byte, arrange arrangement) []byte {
	children := t.children
	if children == nil {
		return append(buf, t.text...)
	}
	if t.text.Kind() == '{' {
		children = arrange(slices.Clone(children))
	}
	buf = append(buf, t.text[0])
	for i, child := range children {
		if i > 0 {
			buf = append(buf, ',')
		}
		if child.name != nil {
			buf = append(append(buf, child.name...), ':')
		}
		buf = child.appendAs(buf, arrange)
	}
	return append(buf, t.text[len(t.text)-1])
}

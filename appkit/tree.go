package appkit

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// maxTreePath bounds the depth of a tree, and so the work of parsing one.
const maxTreePath = 256

// tree is a JSON value with its exact text.
type tree struct {
	// path leads to it by names alone, so it is the same for all the elements of an array.
	path string
	// name is quoted, and nil but for a member of an object.
	name, text jsontext.Value
	children   []*tree
	// field is set by numberFields.
	field int
}

func parseTree(text jsontext.Value, path string) *tree {
	t := &tree{path: path, text: text}
	if kind := text.Kind(); kind != '{' && kind != '[' || len(path) > maxTreePath {
		return t
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(text))
	_, err := d.ReadToken()
	for err == nil && d.PeekKind() != '}' && d.PeekKind() != ']' {
		var name, value jsontext.Value
		if text.Kind() == '{' {
			name, _ = d.ReadValue() // After an error, the next read fails too.
			name = name.Clone()
		}
		value, err = d.ReadValue()
		unquoted, _ := jsontext.AppendUnquote(nil, name) // An element has no name.
		child := parseTree(value.Clone(), path+"\x00"+string(unquoted))
		child.name, t.children = name, append(t.children, child)
	}
	return t
}

// visit calls f with t, and if that returns true goes on beneath it.
func (t *tree) visit(f func(*tree) bool) {
	if f(t) {
		for _, child := range t.children {
			child.visit(f)
		}
	}
}

// An arrangement picks and orders the members of an object. It may reuse the slice.
type arrangement func(members []*tree) []*tree

// appendAs appends compact JSON, with each object's members arranged.
func (t *tree) appendAs(buf []byte, arrange arrangement) []byte {
	children := t.children
	if len(children) == 0 {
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

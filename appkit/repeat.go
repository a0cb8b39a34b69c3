package appkit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrowise/cellgate/codec"
)

// A key has two digests of its request, and a later request that matches either is a repeat.
//
// The outcome has that of the input as the gateway's struct encodes it. So a zero field equals one
// that is left out, but any change to the struct changes the digest. The fingerprint is of what the
// caller sent, which no version changes. If the struct's encoding loses something, only that one counts.

type fingerprint struct {
	digest []byte
	lossy  bool
}

func (f *fingerprint) code(k *codec.Coder) {
	codec.Bytes(k, &f.digest)
	codec.Bool(k, &f.lossy)
}

func (c call) digest() []byte {
	sum := sha256.Sum256(encode(nil, c.code))
	return sum[:]
}

// fingerprint leaves out the order of an object's members, and the names of the path's parts. Numbers stay as they were written.
func (c command) fingerprint() fingerprint {
	body := jsontext.Value(c.sent).Clone()
	_ = body.Format(jsontext.ReorderRawObjects(true)) // What is not JSON stays as it is, and runs nowhere.
	c.input, c.params = body, slices.Clone(c.params)
	for i := range c.params {
		c.params[i].name = ""
	}
	return fingerprint{c.digest(), c.lossy}
}

// repeats reports whether a command is the request that has its key.
func (c command) repeats(state getter, o outcome) (bool, error) {
	same := bytes.Equal(o.request, c.digest())
	if c.sent == nil {
		return same, nil
	}
	var first fingerprint
	if found, err := read(state, keyOf(tableFingerprint, c.id, c.key), first.code); found || err != nil {
		return same && !first.lossy && !c.lossy || bytes.Equal(first.digest, c.fingerprint().digest), err
	}
	if same {
		return true, nil
	}
	for input := range c.earlierInputs {
		c.input = input
		if bytes.Equal(o.request, c.digest()) {
			return true, nil
		}
	}
	return false, nil
}

// The search of earlierInputs ends at either of these.
const maxGuesses, maxGuessedBytes = 1024, 1 << 20

// earlierInputs yields what an earlier struct may have made of the body, for a key that a release
// without fingerprints recorded. That is the body itself, if it gives all of that struct's fields
// in order, or else the present input without the fields that have been added since. Those are among the ones that the
// body lacks. Each guess has all that the body says, so none is another request's.
func (c command) earlierInputs(yield func([]byte) bool) {
	var escaped bytes.Buffer
	json.HTMLEscape(&escaped, c.sent)
	if !yield(escaped.Bytes()) || !json.Valid(c.input) {
		return
	}
	input, sent := parseTree(c.input, ""), parseTree(c.sent, "")
	given := map[string]bool{}
	sent.visit(func(n *tree) bool { given[n.path] = true; return true })
	var absent []string
	input.visit(func(n *tree) bool {
		if !given[n.path] && n.name != nil && !slices.Contains(absent, n.path) {
			absent = append(absent, n.path)
		}
		return given[n.path]
	})
	left := min(maxGuesses, maxGuessedBytes/max(len(c.input), 1))
	guess := func(added []string) bool {
		left--
		return yield(input.appendWithout(nil, added)) && left > 0
	}
	// An upgrade adds few fields, so after all of them the fewest come first.
	more := len(absent) > 0 && guess(absent)
	for n := 1; more && n < len(absent); n++ {
		more = choose(nil, absent, n, guess)
	}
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

// maxTreePath bounds the depth of a tree, and so the work of parsing one.
const maxTreePath = 256

// tree is a JSON value with its exact text.
type tree struct {
	// path leads to it by names alone, so it is the same for all the elements of an array.
	path string
	// name is quoted, and nil but for a member of an object.
	name, text jsontext.Value
	children   []*tree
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

// appendWithout appends compact JSON, less the members at some paths.
func (t *tree) appendWithout(buf []byte, paths []string) []byte {
	if len(t.children) == 0 {
		return append(buf, t.text...)
	}
	buf = append(buf, t.text[0])
	start := len(buf)
	for _, child := range t.children {
		if slices.Contains(paths, child.path) {
			continue
		}
		if len(buf) > start {
			buf = append(buf, ',')
		}
		if child.name != nil {
			buf = append(append(buf, child.name...), ':')
		}
		buf = child.appendWithout(buf, paths)
	}
	return append(buf, t.text[len(t.text)-1])
}

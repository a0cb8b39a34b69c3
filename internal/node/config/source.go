package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// maxFileBytes bounds a configuration file. One for 1,000 hosts is about 130 KiB.
const maxFileBytes = 8 << 20

// source is a parsed YAML file, kept so that errors can name a line.
type source struct {
	path string
	root *yaml.Node
}

func readSource(path string) (*source, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s: the file is larger than %d MiB", path, maxFileBytes>>20)
	}
	return parseSource(path, text)
}

func parseSource(path string, text []byte) (*source, error) {
	s := &source{path: path}
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && s.root == nil:
			return nil, fmt.Errorf("%s: the file is empty", path)
		case errors.Is(err, io.EOF):
			return s, nil
		case err != nil:
			return nil, explainSyntax(path, text, err)
		case isNull(document.Content[0]):
		case s.root != nil:
			return nil, s.errorAt(&document, "a second YAML document starts here; keep one")
		default:
			s.root = document.Content[0]
		}
	}
}

// slips are causes of syntax errors that are hard to see, and that the library
// does not name.
var slips = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{regexp.MustCompile(`(?m)^ *\t`), "a tab indents this line; use spaces"},
	{regexp.MustCompile("(?m)^[^#\n]*\u00a0"), "this line has a no-break space; use a plain one"},
	{regexp.MustCompile("(?m)^```"), "this line is a Markdown fence; delete it"},
}

func explainSyntax(path string, text []byte, err error) error {
	for _, slip := range slips {
		if found := slip.pattern.FindIndex(text); found != nil {
			return fmt.Errorf("%s:%d: %s (%w)", path, 1+bytes.Count(text[:found[0]], []byte("\n")), slip.cause, err)
		}
	}
	return fmt.Errorf("%s: %w", path, err)
}

func (s *source) errorAt(n *yaml.Node, format string, args ...any) error {
	return fmt.Errorf("%s:%d: %s", s.path, n.Line, fmt.Sprintf(format, args...))
}

// decode fills in the struct that v points to.
func (s *source) decode(v any) error {
	// The library goes first, as it refuses aliases that expand without bound,
	// but its complaints about types name Go types and it lets some slips by.
	err := s.root.Decode(v)
	_, typed := errors.AsType[*yaml.TypeError](err)
	if _, timed := errors.AsType[*time.ParseError](err); err == nil || typed || timed {
		if misfit := s.fit(s.root, reflect.TypeOf(v), "the file"); misfit != nil {
			return misfit
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	return nil
}

// wholeNumber leaves out 1.5, which the library would round, and 010, which it
// would read as 8.
var wholeNumber = regexp.MustCompile(`^(0|-?[1-9][0-9]*)$`)

var zonedTime = regexp.MustCompile(`^[2-9]\d{3}-\d\d-\d\d([Tt][\d:.]+(Z|[+-]\d\d:\d\d))?$`)

// fit checks that n has the shape of type t. The name of n's key is what.
func (s *source) fit(n *yaml.Node, t reflect.Type, what string) error {
	n = resolve(n)
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	var want string
	var ok bool
	switch {
	case isNull(n):
		return s.errorAt(n, "%s has no value", what)
	case t == reflect.TypeFor[Host]() && n.Kind == yaml.ScalarNode:
		return nil
	case t == reflect.TypeFor[time.Time]():
		// The library would take a time with no zone for UTC, which its writer may not have meant.
		want, ok = "a date written without quotes, or a time with its zone, such as 2027-01-31 or 2027-01-31T09:30:00Z", zonedTime.MatchString(n.Value)
	case t == reflect.TypeFor[time.Duration]():
		want, ok = "a time in hours, minutes or seconds, such as 720h for 30 days", true
	case t.Kind() == reflect.Struct && n.Kind == yaml.MappingNode:
		return s.fitKeys(n, t)
	case t.Kind() == reflect.Slice && n.Kind == yaml.SequenceNode:
		for _, item := range n.Content {
			if err := s.fit(item, t.Elem(), "an item of "+what); err != nil {
				return err
			}
		}
		return nil
	case what == "controller" && t == reflect.TypeFor[Host]():
		want = "one host; list two under controllers"
	case t.Kind() == reflect.Struct:
		want = "keys with values, out of " + strings.Join(keysOf(t), ", ")
	case t.Kind() == reflect.Slice:
		want = "a list, such as [one, two]"
	case t == reflect.TypeFor[Hash]():
		want, ok = "64 hexadecimal digits", true
	case t.Kind() == reflect.String:
		want, ok = "one piece of text", true
	case t.Kind() == reflect.Bool:
		want, ok = "true or false, without quotes", true
	default:
		want, ok = "a whole number in plain digits, without quotes", wholeNumber.MatchString(n.Value)
	}
	if ok && n.Decode(reflect.New(t).Interface()) == nil {
		return nil
	}
	if n.Kind == yaml.ScalarNode {
		want += fmt.Sprintf(", not %q", n.Value)
	}
	return s.errorAt(n, "%s must be %s", what, want)
}

func (s *source) fitKeys(n *yaml.Node, t reflect.Type) error {
	for i := 0; i < len(n.Content); i += 2 {
		key, value := n.Content[i], n.Content[i+1]
		if first := keyIndex(n, key.Value); first < i {
			return s.errorAt(key, "key %q appears twice; the first is on line %d", key.Value, n.Content[first].Line)
		}
		field, ok := fieldFor(t, key.Value)
		if !ok {
			return s.errorAt(key, "unknown key %q; the keys here are %s", key.Value, strings.Join(keysOf(t), ", "))
		}
		// That is what is left when each item is commented out. A region's limits must not end so, nor a token's.
		if isNull(value) && field.Kind() == reflect.Slice && t != reflect.TypeFor[Region]() && key.Value != "accounts" {
			continue
		}
		if err := s.fit(value, field, key.Value); err != nil {
			return err
		}
	}
	return nil
}

// keyOf returns the key of a struct's field, or "" if files do not have it.
func keyOf(f reflect.StructField) string {
	key, _, _ := strings.Cut(f.Tag.Get("yaml"), ",")
	return strings.TrimPrefix(key, "-")
}

func fieldFor(t reflect.Type, key string) (reflect.Type, bool) {
	for f := range t.Fields() {
		if key != "" && keyOf(f) == key {
			return f.Type, true
		}
	}
	return nil, false
}

func keysOf(t reflect.Type) []string {
	var keys []string
	for f := range t.Fields() {
		keys = append(keys, keyOf(f))
	}
	return slices.DeleteFunc(keys, func(key string) bool { return key == "" })
}

// keyIndex returns where a key first appears in a mapping's content, or -1.
func keyIndex(mapping *yaml.Node, key string) int {
	for i := 0; mapping.Kind == yaml.MappingNode && i < len(mapping.Content); i += 2 {
		if mapping.Content[i].Value == key {
			return i
		}
	}
	return -1
}

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

func isNull(n *yaml.Node) bool { return n.Kind == yaml.ScalarNode && n.ShortTag() == "!!null" }

// locate adds the file and line to a problem: the line of its place, or of the
// nearest value around it. A nil source, for what came from no file, adds nothing.
func (s *source) locate(err error) error {
	p, ok := errors.AsType[*problem](err)
	if s == nil || !ok {
		return err
	}
	n, blamed := s.root, s.root
	for _, step := range p.place {
		n = resolve(n)
		switch step := step.(type) {
		case string:
			if i := keyIndex(n, step); i >= 0 {
				blamed, n = n.Content[i], n.Content[i+1]
				continue
			}
		case int:
			if n.Kind == yaml.SequenceNode && step < len(n.Content) {
				blamed, n = n.Content[step], n.Content[step]
				continue
			}
		}
		break
	}
	return s.errorAt(blamed, "%s", p.cause)
}

package caller

import (
	"bytes"
	"strconv"
)

// maxDepth bounds the nesting of values that are skipped.
const maxDepth = 16

// scanner walks JSON in place. After a failure it reads nothing more, so
// callers check once, with done.
type scanner struct {
	rest   []byte
	failed bool
}

func (s *scanner) fail() { s.rest, s.failed = nil, true }

func (s *scanner) done() error {
	if s.peek(); s.failed || len(s.rest) > 0 {
		return errBody
	}
	return nil
}

// peek returns the next byte that is not a space, or zero at the end.
func (s *scanner) peek() byte {
	for ; len(s.rest) > 0; s.rest = s.rest[1:] {
		if s.rest[0] > ' ' {
			return s.rest[0]
		}
	}
	return 0
}

func (s *scanner) take(b byte) bool {
	if s.peek() != b {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *scanner) expect(b byte) {
	if !s.take(b) {
		s.fail()
	}
}

// open enters an object or array, and reports whether it has a first item.
func (s *scanner) open(opening, closing byte) bool {
	s.expect(opening)
	return !s.failed && !s.take(closing)
}

// next reports whether another item follows.
func (s *scanner) next(closing byte) bool {
	if s.take(',') {
		return true
	}
	s.expect(closing)
	return false
}

func (s *scanner) name() []byte {
	name := s.text()
	s.expect(':')
	return name
}

// text returns a string with its escapes as written, or nothing for null.
func (s *scanner) text() []byte {
	if !s.take('"') {
		if string(s.literal()) != "null" {
			s.fail()
		}
		return nil
	}
	for i := 0; i < len(s.rest); i++ {
		switch s.rest[i] {
		case '\\':
			i++
		case '"':
			text := s.rest[:i]
			s.rest = s.rest[i+1:]
			return text
		}
	}
	s.fail()
	return nil
}

// literal returns a number, true, false or null.
func (s *scanner) literal() []byte {
	s.peek()
	n := 0
	for n < len(s.rest) && s.rest[n] != ',' && s.rest[n] != '}' && s.rest[n] != ']' {
		n++
	}
	word := s.rest[:n]
	s.rest = s.rest[n:]
	return bytes.TrimSpace(word)
}

func (s *scanner) integer() int64 {
	n, err := strconv.ParseInt(string(s.literal()), 10, 64)
	if err != nil {
		s.fail()
	}
	return n
}

func (s *scanner) skip(depth int) {
	switch b := s.peek(); {
	case depth > maxDepth:
		s.fail()
	case b == '"':
		s.text()
	case b == '{':
		for more := s.open('{', '}'); more; more = s.next('}') {
			s.name()
			s.skip(depth + 1)
		}
	case b == '[':
		for more := s.open('[', ']'); more; more = s.next(']') {
			s.skip(depth + 1)
		}
	case len(s.literal()) == 0:
		s.fail()
	}
}

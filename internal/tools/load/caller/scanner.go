package caller

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// scanner reads JSON with no allocation. After a failure it reads nothing more, so
// callers check once, with done. What a method returns is valid until the next call.
type scanner struct {
	decoder jsontext.Decoder
	input   bytes.Buffer
	failed  bool
}

// Looking for repeated names would cost a copy of each.
var allowDuplicates = jsontext.AllowDuplicateNames(true)

// scan starts to read the body.
func (r *Response) scan() *scanner {
	if r.scanner == nil {
		r.scanner = new(scanner)
	}
	s := r.scanner
	s.input, s.failed = *bytes.NewBuffer(r.Body), false
	s.decoder.Reset(&s.input, allowDuplicates)
	return s
}

func (s *scanner) done() error {
	if _, err := s.decoder.ReadToken(); s.failed || !errors.Is(err, io.EOF) {
		return errBody
	}
	return nil
}

func (s *scanner) expect(kind jsontext.Kind) {
	token, err := s.decoder.ReadToken()
	s.failed = s.failed || err != nil || token.Kind() != kind
}

// items yields once for each item of an object or an array. The loop's body must read that item.
func (s *scanner) items(opening, closing jsontext.Kind) iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		s.expect(opening)
		for !s.failed && s.decoder.PeekKind() != closing {
			if !yield(struct{}{}) {
				return
			}
		}
		s.expect(closing)
	}
}

func (s *scanner) value() jsontext.Value {
	value, err := s.decoder.ReadValue()
	s.failed = s.failed || err != nil
	return value
}

// text returns a name or a string with its escapes as written, or nothing for null.
func (s *scanner) text() []byte {
	value := s.value()
	if value.Kind() != '"' {
		s.failed = s.failed || value.Kind() != 'n'
		return nil
	}
	return value[1 : len(value)-1]
}

func (s *scanner) integer() int64 {
	n, err := strconv.ParseInt(string(s.value()), 10, 64)
	s.failed = s.failed || err != nil
	return n
}

package importer

import (
	"bufio"
	"bytes"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decode returns a file's text, with every line ending in "\n". Bytes that are
// not UTF-8 pass unchanged, so that an id which has them is refused. lossy says
// that the file is UTF-16, whose decoder puts U+FFFD for what it cannot read.
func decode(source io.Reader) (text *bufio.Reader, lossy bool, err error) {
	raw := bufio.NewReader(source)
	mark, err := peek(raw, 2)
	lossy = bytes.Equal(mark, []byte{0xff, 0xfe}) || bytes.Equal(mark, []byte{0xfe, 0xff})
	decoded := transform.NewReader(raw, transform.Chain(unicode.BOMOverride(transform.Nop), lineEnds{}))
	return bufio.NewReaderSize(decoded, headBytes), lossy, err
}

// peek returns the next n bytes, or all that are left.
func peek(r *bufio.Reader, n int) ([]byte, error) {
	head, err := r.Peek(n)
	if err == io.EOF {
		err = nil
	}
	return head, err
}

// lineEnds turns CRLF and a lone CR into LF, wherever they are in a file.
type lineEnds struct{ transform.NopResetter }

func (lineEnds) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for ; read < len(src); read, written = read+1, written+1 {
		b := src[read]
		switch {
		case written == len(dst):
			return written, read, transform.ErrShortDst
		case b != '\r':
		case read+1 == len(src) && !atEOF:
			return written, read, transform.ErrShortSrc
		default:
			b = '\n'
			if read+1 < len(src) && src[read+1] == '\n' {
				read++
			}
		}
		dst[written] = b
	}
	return written, read, nil
}

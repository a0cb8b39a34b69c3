package caller

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxAnswerBytes = 8 << 20
	// readBytes is the least room for a read, and holds a page of history.
	readBytes = 8 << 10
	// http2Offer is the connection option that a gateway repeats if it speaks HTTP/2.
	http2Offer = "cellgate-h2c"
)

var (
	errMalformed  = errors.New("malformed HTTP answer")
	errIncomplete = errors.New("the answer has not all arrived")
)

// Response is an HTTP answer. Its slices are valid until the next request.
type Response struct {
	Status int
	// Cell is -1 if the header is absent.
	Cell       int
	Epoch      uint64
	Site       []byte
	Replayed   bool
	RetryAfter time.Duration
	Body       []byte
	// Unready says that the gateway failed the request, and that another may do better.
	Unready bool
	// Last says that the connection takes no further request.
	Last bool
	// OffersHTTP2 says that the http2Offer was repeated.
	OffersHTTP2 bool

	// wire is what has been read of the answer. Body may point into it.
	wire []byte
	// scanner is reused for each answer.
	scanner *scanner
}

// ResponseOf returns an answer that net/http has read.
func ResponseOf(from *http.Response, body []byte) *Response {
	r := &Response{Status: from.StatusCode, Cell: -1, Body: body}
	for name, values := range from.Header {
		header(r, strings.ToLower(name), values[0], new(framing))
	}
	return r
}

// read adds to r.wire until that is a whole answer. It never reads again to see
// whether more has come, which would be a failed system call for each request.
func (r *Response) read(from io.Reader) error {
	for len(r.wire) < maxAnswerBytes {
		r.wire = slices.Grow(r.wire, readBytes)
		n, readErr := from.Read(r.wire[len(r.wire):cap(r.wire)])
		r.wire = r.wire[:len(r.wire)+n]
		if n > 0 {
			if err := r.parse(); !errors.Is(err, errIncomplete) {
				r.Last = r.Last || readErr != nil
				return err
			}
		}
		if readErr != nil {
			return readErr
		}
	}
	return errMalformed
}

// framing is what the headers say about the body and the connection.
type framing struct {
	length         int
	chunked, close bool
}

func (r *Response) parse() error {
	*r = Response{Cell: -1, Site: r.Site[:0], wire: r.wire, scanner: r.scanner}
	line, rest, whole := bytes.Cut(r.wire, []byte("\n"))
	if !whole {
		return errIncomplete
	}
	if len(line) < len("HTTP/1.1 200") || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return errMalformed
	}
	r.Status = number(line[9:12])
	var f framing
	rest, err := r.parseHeaders(rest, &f)
	switch {
	case err != nil:
	case f.chunked:
		rest, err = r.parseChunks(rest, &f)
	case f.length < 0 || f.length > maxAnswerBytes:
		err = errMalformed
	case f.length > len(rest):
		err = errIncomplete
	default:
		r.Body, rest = rest[:f.length], rest[f.length:]
	}
	r.Last = f.close || len(rest) > 0 // Nothing was asked that more bytes could answer.
	return err
}

func (r *Response) parseHeaders(text []byte, f *framing) (rest []byte, err error) {
	for {
		end := bytes.IndexByte(text, '\n')
		if end < 0 {
			return nil, errIncomplete
		}
		line, colon := text[:end], bytes.IndexByte(text[:end], ':')
		text = text[end+1:]
		if colon < 0 {
			return text, nil
		}
		for i := range colon {
			line[i] |= 'a' - 'A'
		}
		header(r, line[:colon], bytes.TrimSpace(line[colon+1:]), f)
	}
}

// parseChunks allocates, but only a proxy in front of a gateway sends chunks.
func (r *Response) parseChunks(text []byte, f *framing) (rest []byte, err error) {
	source := bytes.NewReader(text)
	in := bufio.NewReader(source)
	r.Body, err = io.ReadAll(httputil.NewChunkedReader(in))
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errIncomplete
	} else if err != nil {
		return nil, errMalformed
	}
	return r.parseHeaders(text[len(text)-source.Len()-in.Buffered():], f)
}

func header[T string | []byte](r *Response, name, value T, f *framing) {
	switch string(name) {
	case ":status":
		r.Status = number(value)
	case "content-length":
		f.length = number(value)
	case "transfer-encoding":
		f.chunked = true
	case "connection":
		f.close, r.OffersHTTP2 = strings.EqualFold(string(value), "close"), string(value) == http2Offer
	case "cellgate-cell":
		r.Cell = number(value)
	case "cellgate-epoch":
		r.Epoch = uint64(max(0, number(value)))
	case "cellgate-site":
		r.Site = append(r.Site[:0], value...)
	case "idempotent-replayed":
		r.Replayed = string(value) == "true"
	case "cellgate-ready":
		r.Unready = string(value) == "false"
	case "retry-after":
		r.RetryAfter = time.Duration(max(0, number(value))) * time.Second
	}
}

// number returns -1 for anything but an integer.
func number[T string | []byte](digits T) int {
	n, err := strconv.Atoi(string(digits))
	if err != nil {
		return -1
	}
	return n
}

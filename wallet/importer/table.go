package importer

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// headBytes and maxLinesAbove bound the search for the header.
	headBytes     = 64 << 10
	maxLinesAbove = 50
	// maxRowBytes keeps an unclosed quote from reading the rest into memory.
	maxRowBytes = 1 << 20
	delimiters  = ",;\t|"
)

var errLongRow = errors.New("a row is over 1 MiB long; look for a quote (\") that is never closed")

// table reads the rows beneath a header.
type table struct {
	csv     *csv.Reader
	budget  *budget
	options Options
	header
	// line is where the last row began.
	line int64
	// lossy is as for decode.
	lossy bool
	// rowsAbove has the lines above the header that read as accounts.
	rowsAbove Problems
}

type header struct {
	delimiter rune
	// above counts the lines above the header, and offset their bytes.
	above  int64
	offset int
	// id, balance and currencies are columns among names.
	id, balance int
	currencies  []int
	names       []string
}

// last returns the later of the columns of the id and the balance.
func (h *header) last() int { return max(h.id, h.balance) }

// name is what a column is called in messages.
func (h *header) name(column int) string {
	return cmp.Or(h.names[column], fmt.Sprint("column ", column+1))
}

// ignored names the other columns.
func (h *header) ignored() (names []string) {
	for i := range h.names {
		if i != h.id && i != h.balance && !slices.Contains(h.currencies, i) {
			names = append(names, h.name(i))
		}
	}
	return names
}

func openTable(source io.Reader, options Options) (*table, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	text, lossy, err := decode(source)
	if err != nil {
		return nil, err
	}
	head, err := peek(text, headBytes)
	if err != nil {
		return nil, err
	}
	h, err := findHeader(head)
	if err != nil {
		return nil, err
	}
	t := &table{budget: &budget{source: text}, options: options, header: h, lossy: lossy}
	t.findRowsAbove(head[:h.offset])
	if _, err := text.Discard(h.offset); err != nil {
		return nil, err
	}
	t.csv = newCSV(t.budget, h.delimiter)
	names, err := t.record()
	if err != nil {
		return nil, err
	}
	return t, t.checkQuoted(names, 0)
}

func newCSV(r io.Reader, delimiter rune) *csv.Reader {
	c := csv.NewReader(r)
	c.Comma, c.FieldsPerRecord, c.ReuseRecord = delimiter, -1, true
	return c
}

// findHeader finds the first line that names both columns, and so the delimiter.
func findHeader(head []byte) (h header, err error) {
	for ; h.above <= maxLinesAbove && h.offset < len(head); h.above++ {
		line, _, _ := bytes.Cut(head[h.offset:], []byte("\n"))
		if len(bytes.TrimSpace(line)) > 0 {
			if found, err := h.parse(head[h.offset:]); found {
				return h, err
			}
		}
		h.offset += len(line) + 1
	}
	first, _, _ := bytes.Cut(bytes.TrimSpace(head), []byte("\n"))
	switch {
	case len(first) == 0:
		return h, errors.New("the file is empty")
	case bytes.IndexByte(head, 0) >= 0:
		return h, errors.New(`this is not CSV text; it may be a workbook, an archive, or UTF-16 with no byte order mark; save it as "CSV UTF-8"`)
	}
	return h, fmt.Errorf(`no header row with the columns "id" and "balance" on lines 1 to %d; the file begins %s`, h.above, quote(string(bytes.TrimSpace(first))))
}

// parse tries the row at the start of text as the header, with each delimiter.
func (h *header) parse(text []byte) (found bool, err error) {
	for _, h.delimiter = range delimiters {
		names, err := newCSV(bytes.NewReader(text), h.delimiter).Read()
		h.names = make([]string, len(names))
		for i, name := range names {
			h.names[i] = strings.TrimFunc(name, invisible)
			names[i] = strings.ToLower(h.names[i])
		}
		h.id, h.balance = slices.Index(names, "id"), slices.Index(names, "balance")
		if err != nil || h.id < 0 || h.balance < 0 {
			continue
		}
		if slices.Contains(names[h.id+1:], "id") || slices.Contains(names[h.balance+1:], "balance") {
			return true, Problem{h.above + 1, `two columns are named "id", or two "balance"; rename one`}
		}
		h.currencies = currencyColumns(h.names)
		return true, nil
	}
	return false, nil
}

// next returns the next row, a Problem for a bad one, or io.EOF.
func (t *table) next() (r row, err error) {
	var fields []string
	for blank(fields) {
		fields, err = t.record()
		if err != nil {
			return r, err
		}
	}
	r.line = t.line
	if err := t.checkQuoted(fields, 1); err != nil {
		return r, err
	}
	if !t.aligned(fields) {
		return r, Problem{t.line, fmt.Sprintf("%s has %d columns, but the header has %d; a value with %q in it needs quotes",
			quote(strings.Join(fields, string(t.delimiter))), len(fields), len(t.names), t.delimiter)}
	}
	r.ID = fields[t.id]
	if r.ID == "" {
		return r, Problem{t.line, fmt.Sprintf("%s has no id; give it one of 1 to 128 bytes, or delete the row if it is no account", quote(strings.Join(fields, string(t.delimiter))))}
	}
	if err := t.options.checkID(r.ID); err != nil {
		return r, Problem{t.line, fmt.Sprintf("id %s %v", quote(r.ID), err)}
	}
	if t.lossy && strings.ContainsRune(r.ID, utf8.RuneError) {
		return r, Problem{t.line, fmt.Sprintf(`id %s may not be valid UTF-16; save the file as "CSV UTF-8"`, quote(r.ID))}
	}
	r.Balance, err = t.options.parseBalance(fields[t.balance])
	if err != nil {
		return r, Problem{t.line, fmt.Sprintf("balance %s of id %q %v", quote(fields[t.balance]), r.ID, err)}
	}
	if err := t.checkSplit(fields); err != nil {
		return r, err
	}
	r.Currency, err = t.currency(fields)
	return r, err
}

func (t *table) record() ([]string, error) {
	t.budget.left = maxRowBytes
	fields, err := t.csv.Read()
	if t.budget.left <= 0 {
		return nil, fmt.Errorf("after line %d: %w", t.line, errLongRow)
	}
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		t.line = t.above + int64(bad.StartLine)
		return nil, Problem{t.line, fmt.Sprintf(`%v; put a value that has a " in quotes, and double the "`, bad.Err)}
	}
	if err != nil {
		return nil, err
	}
	line, _ := t.csv.FieldPos(0)
	t.line = t.above + int64(line)
	return fields, nil
}

// aligned reports whether the id, the balance and the currency can be under their names.
// A row of another width may have had a value split, as by 1,234 without quotes.
func (t *table) aligned(fields []string) bool {
	last, width := t.last(), len(t.names)
	switch {
	case len(fields) > width:
		endsInCurrency := last == width-2 && slices.Contains(t.currencies, width-1)
		return (last == width-1 || endsInCurrency) && blank(fields[width:])
	case len(fields) < width:
		// A row that lacks a column before its currency would lose that.
		return last == 1 && (len(fields) == 2 || len(fields) > 2 && !slices.ContainsFunc(t.currencies, func(c int) bool { return c > 2 }))
	}
	return true
}

func blank(fields []string) bool {
	return !slices.ContainsFunc(fields, func(f string) bool { return strings.TrimSpace(f) != "" })
}

// quote shows a value on one short line, whatever it holds.
func quote(value string) string {
	const most = 60
	if len(value) > most {
		return fmt.Sprintf("%q...", strings.ToValidUTF8(value[:most], ""))
	}
	return fmt.Sprintf("%q", value)
}

// budget is a reader that fails once left bytes have been read.
type budget struct {
	source io.Reader
	left   int
}

func (b *budget) Read(p []byte) (int, error) {
	if b.left <= 0 {
		return 0, errLongRow
	}
	n, err := b.source.Read(p)
	b.left -= n
	return n, err
}

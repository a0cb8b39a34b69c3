package backup

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Format is how rows are written.
type Format string

// The formats. JSON Lines gives text exactly.
const (
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
)

func (f Format) header(columns []string) []byte {
	if f != CSV {
		return nil
	}
	return []byte(strings.Join(columns, ",") + "\n")
}

// AppendRow appends a row of a table, and a newline.
func (f Format) AppendRow(buf []byte, columns []string, row []any) (_ []byte, err error) {
	if len(row) != len(columns) {
		return nil, fmt.Errorf("the application gave %d values for %d columns", len(row), len(columns))
	}
	if f == JSONLines {
		buf = append(buf, '{')
	}
	for i, value := range row {
		if i > 0 {
			buf = append(buf, ',')
		}
		if f == JSONLines {
			buf = append(appendJSONText(buf, columns[i]), ':')
		}
		buf, err = f.appendValue(buf, value)
		if err != nil {
			return nil, err
		}
	}
	if f == JSONLines {
		buf = append(buf, '}')
	}
	return append(buf, '\n'), nil
}

func (f Format) appendValue(buf []byte, value any) ([]byte, error) {
	switch v := value.(type) {
	case int64:
		return strconv.AppendInt(buf, v, 10), nil
	case time.Time:
		return append(appendTime(append(buf, '"'), v), '"'), nil
	case string:
		if f == CSV {
			return appendCSVText(buf, v), nil
		}
		return appendJSONText(buf, v), nil
	}
	return nil, fmt.Errorf("the application gave a value of type %T", value)
}

// appendJSONText spares the library a text that needs no escapes. Most are so short that its call would cost more than they do.
func appendJSONText(buf []byte, text string) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			buf, _ = jsontext.AppendQuote(buf, text) // It replaces what is not UTF-8.
			return buf
		}
	}
	return append(append(append(buf, '"'), text...), '"')
}

// appendTime gives a time in UTC, with six decimals. Package time writes RFC 3339 several times faster than any other layout.
func appendTime(buf []byte, t time.Time) []byte {
	buf = t.UTC().AppendFormat(buf, time.RFC3339)
	point := len(buf) - len("Z")
	buf = strconv.AppendInt(buf[:point], int64(1e6+t.Nanosecond()/1e3), 10)
	buf[point] = '.' // In place of the 1 that kept the leading zeros.
	return append(buf, 'Z')
}

// formulaStarts has what makes a spreadsheet run a field, also in the full-width forms.
const formulaStarts = "=+-@＝＋－＠"

// appendCSVText quotes text always, since spreadsheets split at semicolons too. It puts an
// apostrophe before a formula, and before another apostrophe so that one can always be taken off.
func appendCSVText(buf []byte, text string) []byte {
	buf = append(buf, '"')
	if first, _ := utf8.DecodeRuneInString(text); text != "" && !unicode.IsLetter(first) && (strings.ContainsRune(formulaStarts+"'", first) || unicode.IsSpace(first)) {
		buf = append(buf, '\'')
	}
	if strings.IndexByte(text, '"') >= 0 {
		text = strings.ReplaceAll(text, `"`, `""`)
	}
	return append(append(buf, text...), '"')
}

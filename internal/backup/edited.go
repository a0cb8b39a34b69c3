package backup

import (
	"errors"
	"os"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

var errLastLine = errors.New("the output has been changed, and its last line has no end: " +
	"end that line if it is a whole row, or remove it if it was cut short, and run the feed again")

var errZeroByte = errors.New("the output has been changed, and has a zero byte, which a power loss may have left: " +
	"check its rows from there on, and run the feed again into a new file")

// endOfEditedRows is endOfRows for a whole file, whose rows may not come again. So a zero byte is no reason to cut them off.
func (f *rowFile) endOfEditedRows() (int64, error) {
	end, err := f.endOfRows(0, false)
	if err != nil || f.intact {
		return end, err
	}
	beforeZero, err := f.endOfRows(0, true)
	if err == nil && beforeZero < end {
		err = errZeroByte
	}
	return end, err
}

// endEditedRow ends the last row of a file that someone has saved without a line end. Taken for a torn
// one, it would be cut off and never come again. A row that is torn in its last column can look just the same.
func (f *feed) endEditedRow() error {
	// Before any row is safely given, all will come again.
	if known, err := f.file.has(f.Output); known || err != nil || f.Cut == 0 {
		return err
	}
	line, err := f.file.lastLine()
	if errors.Is(err, os.ErrPermission) || err == nil && !f.Format.looksWhole(line, len(f.Table.Columns)) {
		return nil
	} else if err != nil {
		return err
	}
	if !f.AtRest {
		return errLastLine
	}
	return f.file.endLine()
}

var csvValue = regexp.MustCompile(`-?\d+|("[^"]*")+`)

// looksWhole reports whether a line has the form of a row.
func (f Format) looksWhole(line []byte, columns int) bool {
	if f == JSONLines {
		return jsontext.Value(line).IsValid()
	}
	return string(csvValue.ReplaceAll(line, []byte("0"))) == strings.Repeat("0,", columns-1)+"0"
}

package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"
)

var errLastLine = errors.New("the output has been changed, and its last row has no line end or leaves a quote open: " +
	"end that row if it is whole, or remove it if it was cut short, and run the feed again")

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

// endEditedRow makes a file that has been changed end with a whole row. Its last may have been saved without a line end,
// and would never come again if it were cut off. So a feed that was at rest cuts nothing, and another only what it may have torn.
func (f *feed) endEditedRow() error {
	// Before any row is safely given, all will come again.
	if known, err := f.file.has(f.Output); known || err != nil || f.Cut == 0 {
		return err
	}
	end, rest, err := f.file.unendedRow(f.Output)
	switch {
	case errors.Is(err, os.ErrPermission):
		return nil
	case err != nil || len(rest) == 0:
		return err
	case f.AtRest && f.Format.canEnd(rest):
		return f.file.endLine()
	case !f.AtRest && f.Format.looksTorn(rest, len(f.Table.Columns)):
		// It may also be a row of any age that someone saved with fewer columns.
		f.Recent.Owed, f.Recent.All = true, true
		if err := f.saveCursor(); err != nil {
			return err
		}
		return f.file.Truncate(end)
	}
	return unendedAt(end)
}

func unendedAt(start int64) error {
	return fmt.Errorf("%w; that row starts at byte %d", errLastLine, start)
}

// unendedRow returns what follows the last whole row, and where it starts. Another file than the saved one is taken as it is if it ends a line.
func (f *rowFile) unendedRow(saved fileEnd) (start int64, row []byte, err error) {
	end, err := f.sync()
	if err != nil {
		return 0, nil, err
	}
	line, err := f.lastLine()
	if err != nil || len(line) == 0 && !end.sameFile(saved) {
		return 0, nil, err
	}
	start, err = f.endOfEditedRows()
	if err != nil {
		return 0, nil, err
	}
	if end.Size-start > maxRowBytes {
		return 0, nil, unendedAt(start)
	}
	row, err = f.tailFrom(start)
	return start, row, err
}

// canEnd reports whether a line end after this text would part it from the next row.
func (f Format) canEnd(row []byte) bool {
	return f != CSV || bytes.Count(row, []byte(`"`))%2 == 0
}

const csvValue = `(-?\d+|("[^"]*")+)`

// looksTorn reports whether this is the start of a row as the feed spells it, and cannot be all of one.
// A row that is torn in its last column can look whole. A power loss may leave zeros after it.
func (f Format) looksTorn(row []byte, columns int) bool {
	row = bytes.TrimRight(row, "\x00")
	if f == JSONLines {
		return len(row) == 0 || row[0] == '{' && !jsontext.Value(row).IsValid()
	}
	start := regexp.MustCompile(`^(` + csvValue + `,)*(-?\d*|("[^"]*")*("[^"]*)?)$`)
	shape := regexp.MustCompile(csvValue+`|"[^"]*$`).ReplaceAll(row, nil)
	missing := columns - 1 - bytes.Count(shape, []byte(","))
	unfinished := !f.canEnd(row) || len(row) == 0 || bytes.ContainsAny(row[len(row)-1:], ",-")
	return start.Match(row) && (missing > 0 || missing == 0 && unfinished)
}

package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// maxListedRows bounds Findings.Keys.
const maxListedRows = 100

// Findings is all that an audit can say of a wrong state.
type Findings struct {
	Applied cell.Mark
	// Marked says that the running store had found it wrong.
	Marked bool
	// Tables has those whose rows do not add up to their digests.
	Tables []byte
	// Altered counts the rows that fail their checksums, and Keys has the first of them.
	Altered int
	Keys    []string
	// Uncounted, if set, is a numbered row above its count. Writes would use its number again, so the state cannot be accepted.
	Uncounted string
}

// Accept takes a wrong state's rows for the truth, in a folder that is not open: they get new checksums, and
// provisional digests. It refuses a state with which nothing is wrong. A dry run only looks.
func Accept(fs vfs.FS, dir string, id cell.ID, schema kv.Schema, dryRun bool) (Findings, error) {
	f := offlineFolder(fs, dir)
	defer f.Close()
	n, found, err := f.findLive(id)
	if err == nil && !found {
		err = errors.New("the store has no state of that cell")
	}
	if err != nil {
		return Findings{}, err
	}
	findings, err := f.examine(n, schema)
	switch {
	case err != nil:
	case !findings.Marked && findings.Altered+len(findings.Tables) == 0:
		err = errors.New("the copy passes its audit, so there is nothing to accept")
	case findings.Uncounted != "":
		err = fmt.Errorf("the row that counts %q is lost or too low, so new writes would overwrite history: accept another copy, or restore", findings.Uncounted)
	case !dryRun:
		_, err = f.rewrite(n, func(_, stored []byte) ([]byte, error) { return uncheckedValue(stored), nil })
	}
	return findings, err
}

func uncheckedValue(stored []byte) []byte {
	return stored[:max(0, len(stored)-integrity.ChecksumBytes)]
}

// examine audits a live state that is not open, and goes on past every fault.
func (f *Folder) examine(n name, schema kv.Schema) (Findings, error) {
	s, least, err := f.liveState(n)
	if err := errors.Join(err, s.recallWrong()); err != nil {
		return Findings{}, err
	}
	findings := Findings{Marked: !s.Sound()}
	err = s.readClosed(least, func(rows flushedRows) error {
		if err := findings.gather(rows); err != nil || schema.Counters == nil {
			return err
		}
		return findings.checkCounts(rows, schema)
	})
	return findings, err
}

func (findings *Findings) gather(rows flushedRows) error {
	h := rows.header
	if h.plain {
		return fmt.Errorf("%w: start the store once, to migrate it", errPlain)
	}
	findings.Applied = h.applied
	var found integrity.Digests
	err := rows.scanStored(firstKey, nil, func(key, stored []byte) bool {
		found.Add(key[0], integrity.Hash(key, uncheckedValue(stored)))
		if _, err := openRow(key, stored); err != nil {
			findings.Altered++
			if findings.Altered <= maxListedRows {
				findings.Keys = append(findings.Keys, string(key))
			}
		}
		return true
	})
	for table := range integrity.LastTable + 1 {
		if found.Table(byte(table)) != h.digests.Table(byte(table)) {
			findings.Tables = append(findings.Tables, byte(table))
		}
	}
	return err
}

// checkCounts looks for a breach of the rule of kv.Counters.
func (findings *Findings) checkCounts(rows flushedRows, schema kv.Schema) (failure error) {
	var counter []byte
	var count uint64
	err := rows.scanStored(firstKey, nil, func(key, _ []byte) bool {
		if !schema.IsNumbered(key[0]) {
			return true
		}
		its, n := schema.Counters.Number(nil, key)
		if !bytes.Equal(its, counter) {
			var stored []byte
			stored, failure = rows.getStored(its)
			counter, count = its, 0
			if value := uncheckedValue(stored); len(value) > 0 {
				count = schema.Counters.Count(counter, value)
			}
		}
		if n > count {
			findings.Uncounted = string(key)
		}
		return failure == nil && n <= count
	})
	return errors.Join(err, failure)
}

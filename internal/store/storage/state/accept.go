package state

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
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
	// Recounted has new values for the rows whose counts are lost or too low. Writes would use their numbers again.
	Recounted map[string][]byte
	// ofEvents has the rows that the index of events needs.
	ofEvents map[string][]byte
}

// Accept takes a wrong state's rows for the truth, in a folder that is not open: they get new checksums, and
// provisional digests. It refuses a state with which nothing is wrong. A dry run only looks.
// It reads the numbered tables' cold rows too, since a count may be behind only those.
func Accept(fs vfs.FS, dir string, id cell.ID, schema kv.Schema, history HistoryConfig, dryRun bool) (Findings, error) {
	f := offlineFolder(fs, dir)
	defer f.Close()
	f.Config.History = history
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
	case !dryRun:
		findings.Recounted, err = f.accept(n, schema, findings)
	}
	return findings, err
}

// accept returns the counts that it has changed.
func (f *Folder) accept(n name, schema kv.Schema, left Findings) (map[string][]byte, error) {
	adopted, err := f.adoptNamed(n)
	if err == nil && adopted {
		left, err = f.examine(n, schema)
	}
	if err == nil {
		mended := map[string][]byte{}
		maps.Copy(mended, left.Recounted)
		maps.Copy(mended, left.ofEvents)
		_, err = f.rewrite(n, mended, func(_, stored []byte) ([]byte, error) { return uncheckedValue(stored), nil })
	}
	return left.Recounted, err
}

// adoptNamed has a state that is not open adopt the volumes that it names, whatever its own rows are, and reports whether any was left.
// A volume has its period's true rows, and a copy that accepted others could never adopt it. Only if it is lost are those better than none.
func (f *Folder) adoptNamed(n name) (anyLeft bool, _ error) {
	s, least, err := f.liveState(n)
	if err != nil {
		return false, err
	}
	var p *periods
	err = s.readClosed(least, func(rows flushedRows) error {
		p = rows.header.periods
		anyLeft = rows.segments.Adopted() < len(p.volumes)
		return nil
	})
	if err != nil || !anyLeft {
		return false, err
	}
	c, err := s.reachingPlaces(p)
	if err == nil {
		err = c.AdoptAll(f.ctx, p.volumes, f.ctx.Err)
	}
	if errors.Is(err, cold.ErrDamaged) {
		err = nil
	}
	return true, err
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
		if err := findings.gather(rows); err != nil {
			return err
		}
		v := &View{state: s, flushedRows: rows}
		defer v.releaseHistory()
		return findings.recount(uncheckedRows{v}, schema)
	})
	return findings, err
}

func (findings *Findings) gather(rows flushedRows) error {
	h := rows.header
	if h.plain {
		return fmt.Errorf("%w: start the store once, to migrate it", errPlain)
	}
	findings.Applied = h.applied
	found := rows.segments.Beneath().Digests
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

// recount has the application mend each breach of the rule of kv.Counters, and does likewise for the index of events.
func (findings *Findings) recount(state kv.Reader, schema kv.Schema) (err error) {
	findings.Recounted = map[string][]byte{}
	if schema.Events != nil {
		findings.ofEvents, err = event.Accept(state, schema.Events)
		if err != nil {
			return fmt.Errorf("the index of events cannot be read, so accept another copy, or restore: %w", err)
		}
	}
	if schema.Counters == nil {
		return nil
	}
	behind, err := countsBehind(state, schema)
	if err != nil {
		return err
	}
	for _, counter := range slices.Sorted(maps.Keys(behind)) {
		var value []byte
		if r, ok := schema.Counters.(kv.Recounter); ok {
			value, err = r.Recount(state, []byte(counter))
		}
		if err == nil && (len(value) == 0 || schema.Counters.Count([]byte(counter), value) != behind[counter]) {
			err = errors.New("the application cannot mend it")
		}
		if err != nil {
			return fmt.Errorf("the count in %q is lost or too low, so new writes would overwrite history, and %w: accept another copy, or restore", counter, err)
		}
		findings.Recounted[counter] = bytes.Clone(value)
	}
	return nil
}

// countsBehind returns the highest number of each count that is beneath it.
func countsBehind(state kv.Reader, schema kv.Schema) (behind map[string]uint64, failure error) {
	behind = map[string]uint64{}
	var counter []byte
	var count uint64
	visit := func(key, _ []byte) bool {
		its, n := schema.Counters.Number(nil, key)
		if !bytes.Equal(its, counter) {
			var value []byte
			value, failure = state.Get(its)
			counter, count = its, 0
			if len(value) > 0 {
				count = schema.Counters.Count(counter, value)
			}
		}
		if n > count {
			behind[string(counter)] = max(behind[string(counter)], n)
		}
		return failure == nil
	}
	for _, table := range []byte(schema.Numbered) {
		if err := errors.Join(state.Scan([]byte{table}, kv.TableEnd(table), visit), failure); err != nil {
			return nil, err
		}
	}
	return behind, nil
}

// uncheckedRows is a kv.Reader that gives even the rows which fail their checksums.
type uncheckedRows struct{ *View }

func (u uncheckedRows) Get(key []byte) ([]byte, error) {
	stored, known, err := u.getStored(key)
	if known || err != nil {
		return uncheckedValue(stored), err
	}
	return u.getCold(key)
}

func (u uncheckedRows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return u.withCold().scanStored(from, to, func(key, stored []byte) bool { return visit(key, uncheckedValue(stored)) })
}

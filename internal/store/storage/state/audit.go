package state

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

const (
	// auditStepBytes of rows take about a millisecond.
	auditStepBytes = 256 << 10
	// A step begins with a seek in each segment, which costs about a fifth as much as seekBytes of rows.
	seekBytes = 32 << 10
	// The audit in the background takes auditRest after each step, and so about a hundredth of a core.
	auditRest = 100 * time.Millisecond
	// auditGap lies between two states, so that small ones cost next to nothing.
	auditGap = 250 * time.Millisecond
)

// audit adds up the rows of some tables in order of key, a step at a time, and compares the sums
// with their digests. The rows must not change meanwhile. It holds nothing between steps.
type audit struct {
	rows        flushedRows
	first, last byte
	// visit, if set, is given each row in its stored form, once its checksum has passed.
	visit func(key, stored []byte)
	found integrity.Digests
	// unsummed says that the rows may have replaced cold ones, whose hashes are not at hand. Only their checksums are then checked.
	unsummed bool
	// next is the least key that has not been read.
	next []byte
	// covered has the keys that were counted from a buffer, and whose flushed rows are therefore passed over.
	covered map[string]bool
}

func newAudit(rows flushedRows, first, last byte) *audit {
	first = max(first, integrity.FirstTable)
	return &audit{rows: rows, first: first, last: last, next: []byte{first}}
}

// newHotAudit leaves out the tables that are in segments.
func newHotAudit(rows flushedRows, first, last byte) *audit {
	a := newAudit(flushedRows{db: rows.db, header: rows.header}, first, last)
	a.found = sealedDigests(rows)
	return a
}

// sealedDigests returns the log's digests of those tables.
func sealedDigests(rows flushedRows) (sealed integrity.Digests) {
	for table := range integrity.LastTable + 1 {
		if rows.segments.Seals([]byte{byte(table)}) {
			sealed.Add(byte(table), rows.header.digests.Table(byte(table)))
		}
	}
	return sealed
}

// cover counts changes that are newer than the rows. An empty one is a deletion.
func (a *audit) cover(changes []pair) error {
	a.covered = make(map[string]bool, len(changes))
	for _, c := range changes {
		a.covered[string(c.key)] = true
		if len(c.value) == 0 {
			continue
		}
		_, hash, err := integrity.CheckRow(c.key, c.value)
		if err != nil {
			return err
		}
		a.found.Add(c.key[0], hash)
	}
	return nil
}

// run takes all the steps. It calls rest between them, and gives up with that function's error.
func (a *audit) run(rest func() error) error {
	for {
		if more, err := a.step(); !more {
			return files.AsDamage(err)
		}
		if err := rest(); err != nil {
			return err
		}
	}
}

// step reports whether rows are left. The last one gives the audit's result.
func (a *audit) step() (more bool, err error) {
	var end []byte
	if a.last < integrity.LastTable {
		end = []byte{a.last + 1}
	}
	var wrong error
	left := auditStepBytes
	if a.rows.segments != nil {
		left = max(left, seekBytes*len(a.rows.segments.Segments()))
	}
	err = a.rows.scanStored(a.next, end, func(key, stored []byte) bool {
		more = left <= 0
		if more {
			a.next = bytes.Clone(key)
			return false
		} else if a.covered[string(key)] {
			return true
		}
		var hash uint64
		_, hash, wrong = integrity.CheckRow(key, stored)
		if wrong != nil {
			return false
		}
		a.found.Add(key[0], hash)
		left -= len(key) + len(stored)
		if a.visit != nil {
			a.visit(key, stored)
		}
		return true
	})
	err = cmp.Or(err, wrong)
	if err != nil {
		return false, err
	}
	if more || a.unsummed {
		return more, nil
	}
	return false, a.rows.header.digests.Compare(&a.found, a.first, a.last)
}

// Audit is an audit that runs by itself. It implements replica.Audit.
type Audit struct {
	result atomic.Pointer[error]
	// rewrites are the state's, of which ended had ended before it read a row.
	rewrites *rewrites
	ended    uint64
}

// rewrites counts the flushes and compactions of a database.
type rewrites struct{ begun, ended atomic.Uint64 }

// Current reports whether none has been under way since an audit that has passed began to read.
func (a *Audit) Current() bool { return a.rewrites.begun.Load() == a.ended }

// Result does not wait.
func (a *Audit) Result() (done bool, err error) {
	if result := a.result.Load(); result != nil {
		return true, *result
	}
	return false, nil
}

// Audit begins to audit some tables, with all that has been applied, as fast as it can.
func (s *State) Audit(first, last byte) *Audit {
	a := &Audit{rewrites: &s.rewrites}
	s.doubts.Add(1)
	s.folder.workers.Go(func() {
		s.auditing.Lock()
		defer s.auditing.Unlock()
		var err error
		if s.auditNeedsFlush(first, last) {
			a.ended, err = s.auditAfterFlush(first, last)
		} else {
			a.ended, err = s.auditBuffered(first, last)
		}
		if err == nil {
			s.doubts.Add(-1)
		}
		a.result.Store(&err)
	})
	return a
}

// auditNeedsFlush is false for a few hot tables of a sound state. Writes wait for such an audit after a failover, in many cells at once.
func (s *State) auditNeedsFlush(first, last byte) bool {
	if last >= integrity.LastTable || !s.hasFlushed() || s.fault.Load() != nil {
		return true
	}
	for table := first; table <= last; table++ {
		if s.layout().Seals([]byte{table}) {
			return true
		}
	}
	return false
}

// auditAfterFlush also returns how many rewrites had ended before it read a row.
func (s *State) auditAfterFlush(first, last byte) (ended uint64, _ error) {
	v, err := s.view()
	for awaitsRoom(err) && s.checkCurrent() == nil { // That is no verdict on the state.
		s.folder.rest(roomRetry, nil)
		v, err = s.view()
	}
	if err != nil {
		return 0, err
	}
	return v.rewritesEnded, errors.Join(v.auditTables(first, last, s.checkCurrent), v.Close())
}

// auditBuffered is like auditAfterFlush, and reads the buffers over the database, as a scan does.
func (s *State) auditBuffered(first, last byte) (ended uint64, _ error) {
	if !s.use() {
		return 0, ErrReplaced
	}
	defer s.users.Done()
	ended = s.rewrites.ended.Load()
	s.applying.Lock()
	s.mu.Lock() // If the frozen buffer has just been flushed, the database only repeats it.
	snapshot, active, frozen := s.mu.db.NewSnapshot(), s.mu.active, s.mu.frozen
	if readers := s.mu.readers; readers != nil {
		readers.Add(1)
		defer readers.Done()
	}
	s.mu.Unlock()
	a, end := newAudit(flushedRows{db: snapshot, header: &header{digests: s.digests}}, first, last), []byte{last + 1}
	newest := active.between(a.next, end)
	for i := range newest {
		newest[i].value = bytes.Clone(newest[i].value) // The next Apply may overwrite it.
	}
	s.applying.Unlock()
	err := s.reporting(func(rest func() error) error {
		if err := a.cover(overlay(newest, frozen.between(a.next, end))); err != nil {
			return files.AsDamage(err)
		}
		return a.run(rest)
	}, s.checkCurrent)
	return ended, errors.Join(err, snapshot.Close())
}

// checkCurrent gives an error once long work on the state is of no more use.
func (s *State) checkCurrent() error {
	if s.folder.Current(s.name.cell) != s {
		return ErrReplaced
	}
	return s.folder.ctx.Err()
}

// runAuditor audits every state in turn, for ever. It begins at any, so that frequent restarts starve none.
func (f *Folder) runAuditor() {
	for first := rand.N(cell.Count); f.ctx.Err() == nil; f.rest(watchInterval, nil) {
		for i := 0; i < cell.Count && f.ctx.Err() == nil; i++ {
			if s := f.current[(first+i)%cell.Count].Load(); s.hasFlushed() {
				f.rest(auditGap, nil)
				if s.Sound() {
					_ = s.auditFlushed(auditRest) // A fault has been reported.
				}
			}
		}
	}
}

// auditFlushed audits all of the state's files, with a pause after each step. It writes nothing.
func (s *State) auditFlushed(pause time.Duration) error {
	rest := func() error {
		s.folder.rest(s.folder.giveWay(pause), s.reopened)
		return s.checkCurrent()
	}
	err := s.tryAuditHot(rest)
	if errors.Is(err, errReopened) {
		err = s.tryAuditHot(rest)
	}
	if err != nil {
		return err
	}
	defer s.checkStock()
	return s.scrubSegments(rest)
}

func (s *State) tryAuditHot(rest func() error) error {
	s.mu.Lock()
	db, readers := s.mu.db, s.mu.readers
	if s.mu.retired {
		s.mu.Unlock()
		return ErrReplaced
	}
	s.users.Add(1)
	if readers != nil {
		readers.Add(1)
		defer readers.Done()
	}
	s.mu.Unlock()
	v, err := s.viewOf(db)
	if err != nil {
		return err
	}
	err = v.AuditHot(nil, func() error {
		err := rest()
		if s.database() != db {
			return errReopened
		}
		return err
	})
	return errors.Join(err, v.Close())
}

// errReopened ends an audit of a database that was open only for reading, since its first flush waits for that to close.
var errReopened = errors.New("the database has been opened again")

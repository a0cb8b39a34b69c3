package state

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

const (
	// auditStepBytes of rows take about a millisecond.
	auditStepBytes = 256 << 10
	// The audit in the background rests auditRestFactor times as long as it works. A step that took
	// longer than maxAuditStep was mostly a wait, and earns no more rest.
	auditRestFactor = 100
	maxAuditStep    = 10 * time.Millisecond
	// auditGap lies between two states, so that small ones cost next to nothing.
	auditGap = 250 * time.Millisecond
)

// audit adds up the rows of some tables of a database, a step at a time, and compares the sums
// with its digests. The database must not change meanwhile. No file is held between steps.
type audit struct {
	db          pebble.Reader
	want        *integrity.Digests
	first, last byte
	// visit, if set, is given each row in its stored form, once its checksum has passed.
	visit func(key, stored []byte)
	found integrity.Digests
	// next is the least key that has not been read.
	next []byte
}

func newAudit(db pebble.Reader, h *header, first, last byte) *audit {
	first = max(first, integrity.FirstTable)
	return &audit{db: db, want: &h.digests, first: first, last: last, next: []byte{first}}
}

// step reports whether rows are left. The last one gives the audit's result.
func (a *audit) step() (more bool, err error) {
	var end []byte
	if a.last < integrity.LastTable {
		end = []byte{a.last + 1}
	}
	var wrong error
	left := auditStepBytes
	err = scanStored(a.db, a.next, end, func(key, stored []byte) bool {
		more = left <= 0
		if more {
			a.next = bytes.Clone(key)
			return false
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
	if more {
		return true, nil
	}
	return false, a.want.Compare(&a.found, a.first, a.last)
}

// Audit is an audit that runs by itself. It implements replica.Audit.
type Audit struct{ result atomic.Pointer[error] }

// Result does not wait.
func (a *Audit) Result() (done bool, err error) {
	if result := a.result.Load(); result != nil {
		return true, *result
	}
	return false, nil
}

// Audit begins to audit some tables, with all that has been applied, as fast as it can.
func (s *State) Audit(first, last byte) *Audit {
	a := new(Audit)
	s.folder.workers.Go(func() {
		s.auditing.Lock()
		defer s.auditing.Unlock()
		v, err := s.view()
		if err == nil {
			err = errors.Join(v.run(newAudit(v.snapshot, v.header, first, last), s.checkCurrent), v.Close())
		}
		a.result.Store(&err)
	})
	return a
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
			if s := f.current[(first+i)%cell.Count].Load(); s.database() != nil {
				f.rest(auditGap, nil)
				if s.Sound() {
					_ = s.auditFlushed(auditRestFactor) // A fault has been reported.
				}
			}
		}
	}
}

// auditFlushed audits the whole database, and rests so many times as long as it works. It writes nothing.
func (s *State) auditFlushed(restFactor time.Duration) error {
	err := s.tryAuditFlushed(restFactor)
	if errors.Is(err, errReopened) {
		return s.tryAuditFlushed(restFactor)
	}
	return err
}

func (s *State) tryAuditFlushed(restFactor time.Duration) error {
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
	began := time.Now()
	err = v.Audit(nil, func() error {
		s.folder.rest(restFactor*min(time.Since(began), maxAuditStep), s.reopened)
		began = time.Now()
		if s.database() != db {
			return errReopened
		}
		return s.checkCurrent()
	})
	return errors.Join(err, v.Close())
}

// errReopened ends an audit of a database that was open only for reading, since its first flush waits for that to close.
var errReopened = errors.New("the database has been opened again")

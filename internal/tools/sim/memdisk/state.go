package memdisk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/kv"
)

// State is a copy's applied state. It implements replica.Snapshot.
//
// Memory stands for the rows on disk. A row that a test changes there has a good checksum, unless it is altered.
type State struct {
	kv.Memory
	Mark    cell.Mark
	digests *integrity.Digests
	altered map[string]bool
	cold
}

// NewState returns a state whose digests are those of its rows.
func NewState(rows kv.Memory, mark cell.Mark, provisional bool) State {
	s := State{Memory: rows, Mark: mark}
	s.digests = s.addUp()
	s.digests.Provisional = provisional
	return s.clone()
}

// Applied implements replica.Snapshot.
func (s State) Applied() cell.Mark { return s.Mark }

func (s State) clone() State {
	c := State{Memory: kv.Memory{}, Mark: s.Mark, digests: new(*s.digests), altered: maps.Clone(s.altered), cold: s.cold}
	maps.Copy(c.Memory, s.Memory)
	return c
}

func (s State) addUp() *integrity.Digests {
	var d integrity.Digests
	for key, value := range s.Memory {
		d.Add(key[0], integrity.Hash([]byte(key), value))
	}
	return &d
}

func (s State) audit(first, last byte) error {
	for key := range s.altered {
		if key[0] >= first && key[0] <= last {
			return fmt.Errorf("%w: a row fails its checksum", integrity.ErrWrong)
		}
	}
	return s.digests.Compare(s.addUp(), first, last)
}

func (s State) auditAll() error { return s.audit(integrity.FirstTable, integrity.LastTable) }

// volatile is what a copy keeps in memory about its state.
type volatile struct {
	// hashes has those of the hot rows, once they are loaded. It stands for the real engine's digests of buckets.
	hashes map[string]uint64
	// misread has what a wrong cache or filter gives in place of some rows.
	misread map[string][]byte
	// fetched has the cold keys that can be read.
	fetched map[string]bool
}

// Alter changes a row on disk, and leaves its checksum.
func (c *Copy) Alter(key, value []byte) {
	if c.state.altered == nil {
		c.state.altered = map[string]bool{}
	}
	c.state.Put(key, value)
	c.state.altered[string(key)] = true
}

// Miscompact gives a row on disk another value with a good checksum, or none, as a faulty compaction would.
func (c *Copy) Miscompact(key, value []byte) {
	c.rewrites++
	_ = c.state.Apply(kv.Changes{}.Add(key, value)) // It is well formed.
}

// Misread has Get give another value for a row, with a good checksum, or none. The row on disk stays right.
func (c *Copy) Misread(key, value []byte) {
	if c.misread == nil {
		c.misread = map[string][]byte{}
	}
	c.misread[string(key)] = value
}

// Spoilt reports whether any row is wrong, on disk or in memory, or has been found so.
func (c *Copy) Spoilt() bool {
	return c.wrong || len(c.misread) > 0 || c.state.auditAll() != nil || c.flushed.auditAll() != nil
}

// Scrub flushes the state, and finds whatever is wrong with it.
func (c *Copy) Scrub() error {
	c.Flush()
	if c.Spoilt() {
		return c.fail(integrity.ErrWrong)
	}
	return nil
}

// fail takes the error of a check. What was only in memory is then mended.
func (c *Copy) fail(err error) error {
	if err != nil {
		c.volatile, c.wrong = volatile{}, c.wrong || c.state.auditAll() != nil
	}
	return err
}

func (c *Copy) wrongRow(key []byte) error {
	return c.fail(fmt.Errorf("%w: row %q", integrity.ErrWrong, key))
}

func (c *Copy) health() error {
	if c.Damaged {
		return ErrDamaged
	} else if c.wrong {
		return integrity.ErrWrong
	}
	return nil
}

// Sound implements replica.Disk.
func (c *Copy) Sound() bool { return c.health() == nil }

// maybeLoad audits the hot tables, and keeps their rows' hashes.
func (c *Copy) maybeLoad() error {
	if err := c.health(); err != nil || c.hashes != nil || c.Unloaded {
		return err
	}
	found := c.state.addUp()
	for table := integrity.FirstTable; table <= integrity.LastTable; table++ {
		if err := c.state.digests.Compare(found, byte(table), byte(table)); err != nil && !c.disk.Schema.IsAppendOnly(byte(table)) {
			return c.fail(err)
		}
	}
	c.hashes = map[string]uint64{}
	for key, value := range c.state.Memory {
		c.noteHash([]byte(key), integrity.Hash([]byte(key), value))
	}
	return nil
}

func (c *Copy) noteHash(key []byte, hash uint64) {
	if c.hashes != nil && !c.disk.Schema.IsAppendOnly(key[0]) {
		c.hashes[string(key)] = hash
	}
}

// check is that of a row that has been read.
func (c *Copy) check(key, value []byte) (proven bool, err error) {
	proven = !c.Unloaded && len(key) > 0 && !c.disk.Schema.IsAppendOnly(key[0])
	if c.state.altered[string(key)] || proven && c.hashes[string(key)] != integrity.Hash(key, value) {
		return false, c.wrongRow(key)
	}
	return proven, nil
}

// Prove implements replica.Disk.
func (c *Copy) Prove(key []byte) (value []byte, proven bool, err error) {
	if err := cmp.Or(c.maybeMiss(), c.maybeLoad()); err != nil {
		return nil, false, err
	}
	value, misread := c.misread[string(key)]
	if !misread {
		value = c.state.Memory[string(key)]
		if err := c.missKey(key); err != nil {
			return nil, false, err
		}
	}
	proven, err = c.check(key, value)
	return value, proven, err
}

// Get implements kv.Reader.
func (c *Copy) Get(key []byte) ([]byte, error) {
	value, _, err := c.Prove(key)
	return value, err
}

// Reread implements replica.Disk.
func (c *Copy) Reread(key []byte) ([]byte, error) {
	value, err := c.Get(key)
	if err == nil && !bytes.Equal(value, c.state.Memory[string(key)]) {
		return nil, c.wrongRow(key)
	}
	return value, err
}

// Scan implements kv.Reader.
func (c *Copy) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	err := cmp.Or(c.maybeMiss(), c.maybeLoad())
	scanErr := c.state.Scan(from, to, func(key, value []byte) bool {
		if err == nil {
			_, err = c.check(key, value)
			err = cmp.Or(err, c.missScan(key, to))
		}
		return err == nil && visit(key, value)
	})
	return errors.Join(scanErr, err)
}

// Digests implements replica.Disk.
func (c *Copy) Digests() integrity.Digests { return *c.state.digests }

// audit implements replica.Audit.
type audit struct {
	of    *Copy
	polls int
	err   error
	// rewrites is the copy's count as it began.
	rewrites int
}

// Audit implements replica.Disk.
func (c *Copy) Audit(first, last byte) replica.Audit {
	return &audit{c, c.AuditPolls, errors.Join(c.health(), c.state.audit(first, last)), c.rewrites}
}

func (a *audit) Current() bool { return a.rewrites == a.of.rewrites }

func (a *audit) Result() (bool, error) {
	if a.polls > 0 {
		a.polls--
		return false, nil
	}
	return true, a.of.fail(a.err)
}

// applier implements integrity.Rows.
type applier struct{ *Copy }

func (a applier) Get(key []byte) ([]byte, error) { return a.state.Get(key) }

func (a applier) Change(key, value []byte, hash uint64) {
	if len(value) == 0 {
		a.state.Delete(key)
	} else {
		a.state.Put(key, value)
	}
	delete(a.state.altered, string(key))
	delete(a.misread, string(key))
	a.noteHash(key, hash)
}

// Apply implements replica.Disk.
func (c *Copy) Apply(entries []cell.Entry, last cell.Mark) error {
	invariant.Check(c.state.Mark.Position+cell.Position(len(entries)) == last.Position, "entries are applied in order")
	if err := c.health(); err != nil {
		return err
	}
	for _, e := range entries {
		if err := c.state.digests.Apply(e, applier{c}); err != nil {
			c.wrong = true
			return err
		}
		c.state.notePeriod(e.Changes, c.disk.Schema)
	}
	c.state.Mark = last
	return nil
}

// Install implements replica.Disk, for a State.
func (c *Copy) Install(s replica.Snapshot) error {
	err := s.(State).auditAll()
	if err == nil {
		c.replace(s.(State))
	}
	return err
}

func (c *Copy) replace(s State) {
	c.flushed, c.state, c.volatile, c.Damaged, c.wrong = s, s.clone(), volatile{}, false, false
}

package memdisk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/kv"
)

// Cold rows stay in a State's Memory, where checkers see them. But the copy's reads of them miss until they
// have been fetched. A volume is only the sum of its rows' hashes.

// cold is that part of a State. Its maps are replaced and never changed, so clones share them.
type cold struct {
	// periodOf has the period of each append-only row that is in one.
	periodOf map[string]uint32
	// Adopted counts the periods whose rows are cold.
	Adopted uint32
	// groups has the cold keys of numbered tables, without their last bytes.
	groups map[string]bool
}

func (s *State) notePeriod(changes kv.Changes, schema kv.Schema) {
	p := period.EndedBy(changes)
	if p == nil {
		return
	}
	earlier := s.periodOf
	s.periodOf = map[string]uint32{}
	for key := range s.Memory {
		if schema.IsAppendOnly(key[0]) && !s.altered[key] { // One that is surplus may yet be put, in a later period.
			s.periodOf[key] = p.Number
		}
	}
	maps.Copy(s.periodOf, earlier)
}

func (s *State) isCold(key []byte) bool {
	n := s.periodOf[string(key)]
	return n != 0 && n <= s.Adopted
}

// Volume builds that of a period which the applied state has.
func (c *Copy) Volume(number uint32) []byte {
	var sum uint64
	for key, n := range c.state.periodOf {
		if n == number {
			sum += integrity.Hash([]byte(key), c.state.Memory[key])
		}
	}
	return binary.BigEndian.AppendUint64(nil, sum)
}

// Adopt takes the next volume that the flushed state names, and reports whether there was one. It fails if the copy has other rows.
func (c *Copy) Adopt() (bool, error) {
	p, _ := period.Read(c.flushed, c.state.Adopted+1) // A row that is spoilt shows elsewhere.
	if p == nil || !p.Named() || !c.Sound() {
		return false, nil
	} else if !bytes.Equal(p.Volume, c.Volume(p.Number)) {
		return false, c.fail(fmt.Errorf("%w: cold volume %d has other rows", integrity.ErrWrong, p.Number))
	}
	groups := map[string]bool{}
	for key, n := range c.state.periodOf {
		if n <= p.Number && c.disk.Schema.IsNumbered(key[0]) {
			groups[key[:len(key)-1]] = true
		}
	}
	c.state.Adopted, c.state.groups = p.Number, groups
	c.flushed.Adopted, c.flushed.groups = p.Number, groups
	return true, nil
}

// HistoryMiss implements replica.HistoryMiss.
type HistoryMiss struct {
	of      *Copy
	keys    []string
	matched bool
}

func (*HistoryMiss) Error() string { return "a row is in cold history" }

// Matched implements replica.HistoryMiss.
func (m *HistoryMiss) Matched() bool { return m.matched }

// Expect implements kv.Miss.
func (m *HistoryMiss) Expect(key []byte) { m.keys = append(m.keys, string(key)) }

// Join implements replica.HistoryMiss.
func (m *HistoryMiss) Join(other error) {
	if o, ok := errors.AsType[*HistoryMiss](other); ok {
		m.keys = append(m.keys, o.keys...)
	}
}

// Fetch lets the read work, until the copy forgets it.
func (m *HistoryMiss) Fetch() {
	if m.of.fetched == nil {
		m.of.fetched = map[string]bool{}
	}
	for _, key := range m.keys {
		m.of.fetched[key] = true
	}
}

// Forget drops the cold rows that have been fetched.
func (c *Copy) Forget() { c.fetched = nil }

// missKey is the index's answer for one key.
func (c *Copy) missKey(key []byte) error {
	if len(key) == 0 || !c.disk.Schema.IsAppendOnly(key[0]) {
		return nil
	} else if c.Unindexed && c.state.Memory[string(key)] == nil {
		return &HistoryMiss{of: c}
	} else if c.state.Adopted == 0 || c.fetched[string(key)] {
		return nil
	}
	matches := c.state.isCold(key)
	if c.state.Memory[string(key)] == nil {
		matches = c.state.groups[string(key[:len(key)-1])] || c.Collides != nil && c.Collides(key)
	}
	if !matches {
		return nil
	}
	return &HistoryMiss{c, []string{string(key)}, true}
}

// missScan is that of a scan which has come to a key, and ends at to.
func (c *Copy) missScan(key, to []byte) error {
	if !c.state.isCold(key) || c.fetched[string(key)] {
		return nil
	}
	miss := &HistoryMiss{of: c}
	for other := range c.state.periodOf {
		if other >= string(key) && other < string(to) {
			miss.keys = append(miss.keys, other)
		}
	}
	return miss
}

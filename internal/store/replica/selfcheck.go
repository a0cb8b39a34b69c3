package replica

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// A standby that is filling has no state to check an entry against. It then takes only those that the
// home has checked itself, by reading again what they were made from, with more care than a request can afford.

// selfCheck is that part of a home.
type selfCheck struct {
	checker
	// audits has, by table, the last that it has begun in this term.
	audits map[byte]*ownAudit
}

// ownAudit is an audit that began when the log ended at a position.
type ownAudit struct {
	Audit
	after cell.Position
}

// covers reports whether an audit that has passed saw the rows that an entry was made from. A flush or a
// compaction may lose a row or revive one, so the entry must be the older, or none may have come between.
func (a *ownAudit) covers(p cell.Position) bool { return p <= a.after || a.Current() }

// tooOldFor reports whether an entry needs another audit than this one, which may be nil.
func (a *ownAudit) tooOldFor(p cell.Position) bool {
	if a == nil {
		return true
	}
	done, err := a.Result()
	return done && err == nil && !a.covers(p)
}

// checkedThrough is how far the log has been checked, by the standby or by its home.
func (c *Copy) checkedThrough() cell.Position {
	if c.home == nil {
		return c.log.passed()
	}
	return max(c.log.passed(), c.home.own.through)
}

// checkedByOthers is how far a follower that cannot check may take the log. What one standby has taken, the other may [peer-first].
func (s *sender) checkedByOthers() cell.Position {
	through := s.checkedThrough()
	if h := s.home; h != nil && h.standbys.find(s.to) == s && len(h.standbys) > 1 {
		through = max(through, h.standbys.besides(s).theirDurable)
	}
	return through
}

// noneChecks reports whether the home must check its entries itself.
func (h *home) noneChecks() bool {
	return h.standbys.every(func(s *sender) bool { return s.cannotCheck })
}

// checkOwn checks the entries through a position, or as many as need wait for no audit and no cold row.
func (h *home) checkOwn(through cell.Position) error {
	err := h.checkOwnEntries(through)
	if miss := historyMissIn(err); miss != nil {
		h.fetchFor(&h.fetching, miss, 1)
		return nil
	}
	return err
}

func (h *home) checkOwnEntries(through cell.Position) error {
	for p := h.checkedThrough() + 1; p <= through; p++ {
		e := h.log.cache[p-h.log.cached()-1]
		if integrity.Confirms(e) {
			return nil // Only another copy can do that.
		}
		if ready, err := h.auditsPassed(p, e.Reads); err != nil || !ready {
			return err
		}
		if err := h.own.moveTo(h.Copy, thorough{h.disk}, p-1); err != nil {
			return err
		}
		differs, err := h.own.check(e)
		if err != nil {
			return err
		} else if differs != nil {
			return fmt.Errorf("%w: entry %d was made from %s, and a second reading differs", integrity.ErrWrong, p, describeKey(differs))
		}
	}
	return nil
}

// thorough is a state that trusts no filter [past-filters].
type thorough struct{ Disk }

func (t thorough) Get(key []byte) ([]byte, error) {
	if value, proven, err := t.Prove(key); err != nil || proven {
		return value, err
	}
	return t.Reread(key)
}

// auditsPassed reports whether each hot table that an entry scanned, or read without proof, has passed an audit
// that covers it [audit-unproven]. It begins the audits that are missing. Those of other tables would take as long as the history is.
func (h *home) auditsPassed(p cell.Position, reads kv.Changes) (bool, error) {
	passed := true
	for len(reads) > 0 {
		var key []byte
		key, _, reads = reads.Cut()
		if row := RowOf(key); row != nil && !h.schema.IsAppendOnly(row[0]) {
			if _, proven, err := h.disk.Prove(row); err != nil {
				return false, err
			} else if proven {
				continue
			}
		}
		first, last := tablesOf(key)
		for table := int(first); table <= int(last); table++ {
			if h.schema.IsAppendOnly(byte(table)) {
				continue
			}
			audit := h.auditOf(p, byte(table), last)
			done, err := audit.Result()
			if err != nil {
				return false, err
			}
			passed = passed && done && audit.covers(p)
		}
	}
	return passed, nil
}

// auditOf returns an audit of a hot table that may cover an entry. A new one also takes the hot tables that follow, as far as limit.
func (h *home) auditOf(p cell.Position, table, limit byte) *ownAudit {
	if audit := h.own.audits[table]; !audit.tooOldFor(p) {
		return audit
	}
	last := table
	for last < limit && !h.schema.IsAppendOnly(last+1) && h.own.audits[last+1].tooOldFor(p) {
		last++
	}
	audit := &ownAudit{h.disk.Audit(table, last), h.log.last()}
	for t := int(table); t <= int(last); t++ {
		h.own.audits[byte(t)] = audit
	}
	return audit
}

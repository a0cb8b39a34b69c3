package replica

import (
	"bytes"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

// A disk audits its states in the background. These are the audits that a copy asks for, because it has a reason to.

// Doubts is what a copy keeps on disk so that neither a change of pair nor a restart lets it serve from a state that is in question.
type Doubts struct {
	// Suspect is one of an entry's reads, in which another copy has differed. It is kept until its tables have passed an audit.
	Suspect []byte
}

// auditRest is how much longer than a precaution took the copy waits before the next.
const auditRest = 10

// auditor is a copy's audits under way.
type auditor struct {
	// ofSuspect is that of Doubts.Suspect.
	ofSuspect Audit
	// precaution follows a sign that may well have another cause, so the copy serves meanwhile. It began at since, and no other does before next.
	precaution  Audit
	since, next time.Duration
}

func (c *Copy) isSuspect() bool { return len(c.doubts.Suspect) > 0 }

// suspect keeps the copy from serving as home until the tables of a key have passed an audit [suspect-durable].
func (c *Copy) suspect(key []byte) {
	if c.isSuspect() && !bytes.Equal(key, c.doubts.Suspect) {
		key = digestsKey
	}
	if !bytes.Equal(key, c.doubts.Suspect) {
		c.doubts.Suspect, c.auditor.ofSuspect = bytes.Clone(key), nil
		c.disk.SaveDoubts(c.doubts)
	}
	if c.home != nil {
		c.home.turnAwayReads()
	}
}

// clearSuspect follows an audit that the state, or the snapshot that replaces it, has passed.
func (c *Copy) clearSuspect() {
	if c.isSuspect() {
		c.doubts, c.auditor.ofSuspect = Doubts{}, nil
		c.disk.SaveDoubts(c.doubts)
	}
}

// takePrecaution audits the whole state, unless that has just been done.
func (c *Copy) takePrecaution() {
	if a := &c.auditor; a.precaution == nil && c.now >= a.next {
		a.precaution, a.since = c.disk.Audit(integrity.FirstTable, integrity.LastTable), c.now
	}
}

// pollAudits returns the error of an audit that has failed [dispute-audits].
func (c *Copy) pollAudits() error {
	a := &c.auditor
	if c.isSuspect() && (!c.unsound || c.disk.Sound()) {
		if a.ofSuspect == nil {
			a.ofSuspect = c.disk.Audit(tablesOf(c.doubts.Suspect))
		}
		done, err := a.ofSuspect.Result()
		if err != nil {
			return err
		} else if done {
			c.clearSuspect()
		}
	}
	if a.precaution == nil {
		return nil
	}
	done, err := a.precaution.Result()
	if done {
		a.precaution, a.next = nil, c.now+auditRest*(c.now-a.since)
	}
	return err
}

// hearBadSnapshot takes a follower's word that a snapshot of this state has failed its audit. The fault may be the follower's.
// But a standby that needs a snapshot can check nothing, so the home does not serve beside it until it knows.
func (h *home) hearBadSnapshot(from *sender) {
	if from.part != asSpare {
		h.suspect(digestsKey)
	} else {
		h.takePrecaution()
	}
}

// noteNewState follows the loading, replacing or erasing of the state.
func (c *Copy) noteNewState() {
	c.auditor, c.provisional = auditor{}, c.disk.Digests().Provisional
	if c.follower != nil {
		c.follower.checker = checker{}
	}
}

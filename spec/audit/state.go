// Package audit models how a cell's copies keep a wrong row from reaching a caller or another copy. It shares no code
// with the product. Its tests search every state, with all the rules and without each one.
//
// The log is the main model's concern. Here each copy has the committed state, apart from its faults, and that has one
// row of each kind: a balance, which is hot, and an idempotency key, which is append-only. Digests are taken to be exact.
package audit

// rule is a set of rules. ../README.md says what each one is.
type rule uint32

const (
	rowChecksum rule = 1 << iota
	loadAudit
	memoryDigest
	unprovenAsks
	absentAsks
	standbyCheck
	checkedFirst
	pastFilters
	auditUnproven
	installAudit
	disputeAudits
	suspectCloses
	suspectDurable
	confirmFirst
	samePair

	// These are for two standbys.
	peerFirst
	sameSize
	eitherRefuses
	upheldRefuser
)

// row is what a copy has in place of the committed row. A surplus row is a stale absence, so it needs no value of its own.
type row uint8

const (
	right row = iota
	// altered fails its checksum, and stale, which stands for missing too, does not.
	altered
	stale
)

// state is one copy's.
type state struct {
	// whole is false for a copy that is filling, or that has stood down.
	whole bool
	// balance and key are on disk. inMemory is the balance once loaded, and filtered says that a filter hides the key.
	balance, key, inMemory row
	loaded, filtered       bool
	// suspect says that it knows of a dispute, and has not audited since. disputed is the same, and cannot be forgotten.
	suspect, disputed bool
	// provisional digests were made from its own rows, and misled says that those were wrong. No audit shows that.
	provisional, misled bool
}

// entry is a write, or a read that waits for the standby, with the rows that it rests on.
type entry struct {
	present      bool
	balance, key row
	// confirms says that it rests on the digests instead, and checked that the home has checked it itself.
	confirms, checked bool
	// taken is the set of standbys that have it.
	taken uint8
}

type cell struct {
	copies        [3]state
	home, standby int
	entry         entry
	// three says that the third copy is a standby too.
	three bool
	// A wrong answer was given, or a copy that had nothing wrong stood down.
	wrongAnswer, wronged bool
}

func (c cell) isStandby(i int) bool { return i == c.standby || c.three && i != c.home }

func (c cell) sound() bool { return !c.wrongAnswer && !c.wronged }

// model has the rules that are taken out. If strict, it also counts what the protocol does not claim to prevent.
type model struct {
	without     rule
	strict      bool
	twoStandbys bool
}

func (m model) has(r rule) bool { return m.without&r == 0 }

func (s *state) balanceIsWrong() bool { return s.balance != right || s.inMemory != right }
func (s *state) keyIsWrong() bool     { return s.key != right || s.filtered }
func (s *state) passesAudit() bool    { return s.balance == right && s.key == right }

// standDown takes a copy out of use. Its rows stay for an operator, but nothing here reads them again.
func (c *cell) standDown(i int) {
	s := &c.copies[i]
	c.wronged = c.wronged || !s.balanceIsWrong() && !s.keyIsWrong()
	*s = state{}
	if i == c.home {
		c.entry = entry{}
	}
}

// read is a copy's ordinary read of both rows. failed says that it has noticed a fault.
func (m model) read(s *state) (e entry, failed bool) {
	e = entry{present: true, balance: s.balance, key: s.key}
	if s.loaded {
		e.balance = s.inMemory
	}
	if s.filtered {
		e.key = stale
	}
	return e, (e.balance == altered || e.key == altered) && m.has(rowChecksum) || s.loaded && e.balance == stale && s.balance != stale && m.has(memoryDigest)
}

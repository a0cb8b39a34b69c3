package wallet

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/ferrowise/cellgate"
)

// An entry is dated no earlier than the one before it, so that a statement can search by halves, and a clock that is behind
// moves no boundary. By that rule alone, one entry from a clock that was a year fast would misdate a year of others. So the time
// may fall once it is beyond doubt that the account's is wrong. The ledger is then a few runs, in each of which it never falls.

// maxAhead is more than a clock that is set to the wrong time zone is off. An account that is less far ahead mends itself in that time.
const maxAhead = 24 * time.Hour

// falls has the versions that are dated earlier than the one before, in order, as varints. It is a string so that accounts can be compared.
type falls string

func fallAt(version uint64) falls { return falls(binary.AppendUvarint(nil, version)) }

func (f falls) versions() (versions []uint64) {
	for rest := []byte(f); ; {
		version, n := binary.Uvarint(rest)
		if n <= 0 {
			return versions
		}
		versions, rest = append(versions, version), rest[n:]
	}
}

// date sets the time of the account's newest entry, which is being made.
func (a *account) date(at cellgate.Stamp) {
	if at.TimeSettled && at.Version >= cellgate.V2 && a.unixMicro-at.UnixMicro > maxAhead.Microseconds() {
		a.falls, a.unixMicro = a.falls+fallAt(a.version), at.UnixMicro
	}
	a.unixMicro = max(a.unixMicro, at.UnixMicro)
}

// mayFollow reports whether the account's time may be that of the entry after l.
func (a *account) mayFollow(l *line) bool {
	return l.UnixMicro <= a.unixMicro || slices.Contains(a.falls.versions(), l.Version+1)
}

// boundary returns where a ledger stood after its last entry that is dated before a time. So entries
// that are dated in the future count as made when the time fell, and no boundary before that moves.
func (t *tables) boundary(id string, a *account, unixMicro int64) Boundary {
	if a.unixMicro < unixMicro {
		return Boundary{a.version, a.balance}
	}
	reached := func(version uint64) bool { return t.line(id, version).UnixMicro >= unixMicro }
	first, last := uint64(1), a.version
	for _, fall := range slices.Backward(a.falls.versions()) {
		if !reached(fall) {
			first = fall
			break
		}
		last = fall - 1
	}
	earlier := first - 1 + uint64(sort.Search(int(last+1-first), func(i int) bool { return reached(first + uint64(i)) }))
	if earlier == 0 {
		return Boundary{}
	}
	return Boundary{earlier, t.line(id, earlier).Balance}
}

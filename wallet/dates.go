package wallet

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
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
	next := a.nextDate(at)
	if next < a.unixMicro {
		a.falls += fallAt(a.version)
	}
	a.unixMicro = next
}

// nextDate is the time that an entry would get now.
func (a *account) nextDate(at cellgate.Stamp) int64 {
	if at.TimeSettled && at.Version >= cellgate.V2 && a.unixMicro-at.UnixMicro > maxAhead.Microseconds() {
		return at.UnixMicro
	}
	return max(a.unixMicro, at.UnixMicro)
}

// mayFollow reports whether the account's time may be that of the entry after l.
func (a *account) mayFollow(l *line) bool {
	return l.UnixMicro <= a.unixMicro || slices.Contains(a.falls.versions(), l.Version+1)
}

// A search that meets a cold entry has those of its next searchAhead steps fetched at once, whichever way it will turn.
const searchAhead = 3

// statement seeks both ends in step, so that they wait for cold entries together.
func (t *tables) statement(id string, a *account, from, until int64) Statement {
	ends := [2]search{t.beginSearch(id, a, from), t.beginSearch(id, a, until)}
	for t.Err() == nil && (ends[0].open() || ends[1].open()) {
		t.step(id, &ends[0])
		t.step(id, &ends[1])
	}
	if miss, ok := errors.AsType[kv.Miss](t.Err()); ok {
		t.expect(miss, id, ends[0], searchAhead)
		t.expect(miss, id, ends[1], searchAhead)
	}
	return Statement{t.boundary(id, a, ends[0]), t.boundary(id, a, ends[1])}
}

// search looks by halves for the last entry that is dated before a time. That is one of low through high, and zero is none.
type search struct {
	unixMicro int64
	low, high uint64
}

func (s search) open() bool     { return s.low < s.high }
func (s search) middle() uint64 { return roundest(s.low, s.high) }

// roundest returns the number above low and through high that ends in the most zero bits. Searches divide their ranges there,
// and so take one step for each bit. True midpoints would move with every write, and a search that waits for cold rows would never find them.
func roundest(low, high uint64) uint64 {
	zeros := bits.Len64(low^high) - 1
	return high >> zeros << zeros
}

// halves returns where it goes on if the middle entry is dated at its time or later, and where if before.
func (s search) halves() (lower, upper search) {
	return search{s.unixMicro, s.low, s.middle() - 1}, search{s.unixMicro, s.middle(), s.high}
}

// beginSearch picks the last run that begins before the time. So entries that are dated
// in the future count as made when the time fell, and no boundary before that moves.
func (t *tables) beginSearch(id string, a *account, unixMicro int64) search {
	s := search{unixMicro, 0, a.version}
	if a.unixMicro < unixMicro {
		s.low = s.high
		return s
	}
	for _, fall := range slices.Backward(a.falls.versions()) {
		if t.line(id, fall).UnixMicro < unixMicro {
			s.low = fall
			break
		}
		s.high = fall - 1
	}
	return s
}

// step leaves the search as it is after a failure.
func (t *tables) step(id string, s *search) {
	if !s.open() || t.Err() != nil {
		return
	}
	dated := t.line(id, s.middle()).UnixMicro
	switch lower, upper := s.halves(); {
	case t.Err() != nil:
	case dated >= s.unixMicro:
		*s = lower
	default:
		*s = upper
	}
}

func (t *tables) expect(miss kv.Miss, id string, s search, steps int) {
	if steps > 0 && s.open() {
		lower, upper := s.halves()
		miss.Expect(ledgerKey(t.Key, id, s.middle()))
		t.expect(miss, id, lower, steps-1)
		t.expect(miss, id, upper, steps-1)
	}
}

// boundary returns where the ledger stood after the entry that a search has found.
func (t *tables) boundary(id string, a *account, s search) Boundary {
	switch {
	case a.unixMicro < s.unixMicro:
		return Boundary{a.version, a.balance}
	case s.low == 0 || t.Err() != nil:
		return Boundary{}
	}
	return Boundary{s.low, t.line(id, s.low).Balance}
}

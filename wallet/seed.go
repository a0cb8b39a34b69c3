package wallet

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// SeedBalance is the least balance of a seeded account, at every version.
	SeedBalance = 1_000_000

	seedPrefix = "user-"
	// A history without Days is spread over the year 2025.
	seedStartMicro = 1_735_689_600_000_000
	dayMicro       = 24 * 3600 * 1_000_000
	seedMaxDays    = 50 * 365
	// seedFirstBand is the number of users with the longest history.
	seedFirstBand = 16
	// seedMaxEntries keeps a version within the 8 hex digits that begin its key.
	seedMaxEntries = 1<<32 - 1
)

// SeedAccount returns the id of a seeded user, counting from 0.
func SeedAccount(i int) string { return seedPrefix + strconv.Itoa(i) }

// SeedSpec describes a made-up history of deposits and withdrawals for a whole
// cluster. It uses no floating point, so every machine makes the same bytes.
type SeedSpec struct {
	Users int
	// Entries is the total. Every user has at least one, even if that makes more.
	Entries int
	Seed    uint64
	// Each user in the first AgedCells cells has AgedEntries more, which Entries, Version and Balance leave out.
	AgedCells, AgedEntries int
	// Days, if set, spreads each user's entries evenly over so many, up to UntilMicro, which is a Unix time.
	Days       int
	UntilMicro int64
}

// Dates returns the bounds that Days gives, in Unix microseconds, or zeros.
func (s SeedSpec) Dates() (from, until int64) {
	if s.Days == 0 {
		return 0, 0
	}
	return s.UntilMicro - int64(s.Days)*dayMicro, s.UntilMicro
}

// Version returns the number of entries of user i, which follows Zipf's law in
// steps: each band of users is twice as wide as the last, and shares as many
// entries. With 40 million users and 400 million entries, the first 16 users
// have over a million each, and most have one or two.
func (s SeedSpec) Version(i int) uint64 {
	bands := max(1, bits.Len(uint(s.Users/seedFirstBand+1))-1)
	band := min(bands-1, bits.Len(uint(i/seedFirstBand+1))-1)
	first := seedFirstBand * (1<<band - 1)
	width := seedFirstBand << band
	if band == bands-1 {
		width = s.Users - first
	}
	share := func(total, parts, part int) int { return (total + parts - 1 - part) / parts }
	return uint64(1 + share(share(max(0, s.Entries-s.Users), bands, band), width, i-first))
}

// Balance returns the balance of user i at the end of the history.
func (s SeedSpec) Balance(i int) int64 { return s.user(i).balance(s.Version(i)) }

// Seeder writes a history. It is safe for concurrent use, and keeps 4 bytes for
// each user of its cells, and nothing for an entry.
type Seeder struct {
	spec    SeedSpec
	regions cellgate.Regions
	// users lists each cell's in the order of their ids: 1, 10, 11, 2. It is nil for a cell that is not wanted.
	users [cellgate.Cells][]uint32
}

// NewSeeder sorts a history's users into the cells of a cluster without regions.
func NewSeeder(spec SeedSpec) (*Seeder, error) {
	all := make([]cellgate.Cell, cellgate.Cells)
	for id := range all {
		all[id] = cellgate.Cell(id)
	}
	return newSeeder(nil, spec, all)
}

func newSeeder(regions cellgate.Regions, spec SeedSpec, cells []cellgate.Cell) (*Seeder, error) {
	if spec.Users < 0 || spec.Entries < 0 || max(spec.Users, spec.Entries) > seedMaxEntries {
		return nil, fmt.Errorf("cannot seed %d users with %d entries: each must be from 0 to %d", spec.Users, spec.Entries, seedMaxEntries)
	}
	if most := max(0, seedMaxEntries-1-spec.Entries); min(spec.AgedCells, spec.AgedEntries) < 0 || spec.AgedCells > cellgate.Cells || spec.AgedEntries > most {
		return nil, fmt.Errorf("cannot age %d cells by %d entries a user: they must be from 0 to %d and %d", spec.AgedCells, spec.AgedEntries, cellgate.Cells, most)
	}
	if from, _ := spec.Dates(); spec.Days < 0 || spec.Days > seedMaxDays || from < 0 {
		return nil, fmt.Errorf("cannot spread a history over %d days: it must be from 0 to %d, and begin after 1970", spec.Days, seedMaxDays)
	}
	s := &Seeder{spec: spec, regions: regions}
	for _, id := range cells {
		s.users[id] = []uint32{}
	}
	if len(cells) > 0 {
		s.list(append(make([]byte, 0, 32), seedPrefix...), 0)
	}
	return s, nil
}

// Records returns the Between method of a Seeder that knows only the given cells' users.
func (s SeedSpec) Records(regions cellgate.Regions, cells []cellgate.Cell) (func(cellgate.Cell, int64, int64, int, func([]byte, []byte, int64) error) error, error) {
	if s.Users < 1 || s.Entries < 0 {
		return nil, errors.New("a history needs at least one user, and its entries cannot be negative")
	}
	seeder, err := newSeeder(regions, s, cells)
	return seeder.Between, err
}

// Schema returns the wallet's.
func (SeedSpec) Schema() kv.Schema { return Schema }

// list adds the ten users from first, whose ids are name and a digit, and all whose ids begin with theirs.
func (s *Seeder) list(name []byte, first int) {
	name = append(name, 0)
	for i := first; i < min(first+10, s.spec.Users); i++ {
		name[len(name)-1] = byte('0' + i%10)
		if id := s.regions.CellOf(string(name)); s.users[id] != nil {
			s.users[id] = append(s.users[id], uint32(i))
		}
		if i > 0 && i*10 < s.spec.Users {
			s.list(name, i*10)
		}
	}
}

// Seed gives put the records of one cell, in key order. The arguments of put are
// valid only during the call.
func (s *Seeder) Seed(id cellgate.Cell, put func(key, value []byte) error) error {
	return s.Between(id, math.MinInt64, math.MaxInt64, 0, func(key, value []byte, _ int64) error { return put(key, value) })
}

// Between is like Seed, for the records that are dated after one time and through another. Accounts are dated math.MaxInt64.
// Each ledger that has any goes on with so many earlier entries.
func (s *Seeder) Between(id cellgate.Cell, after, through int64, earlier int, put func(key, value []byte, unixMicro int64) error) error {
	if s.users[id] == nil {
		return fmt.Errorf("cell %d is not one that the seeder was made for", id)
	}
	w := seedWriter{sink: put, after: after, through: through, earlier: uint64(earlier)}
	tables := []func(seedUser){w.account, w.outcomes, w.ledger}
	if through != math.MaxInt64 {
		tables = tables[1:]
	}
	for _, write := range tables {
		for _, i := range s.users[id] {
			u := s.spec.user(int(i))
			if int(id) < s.spec.AgedCells {
				u.version += uint64(s.spec.AgedEntries)
			}
			write(u)
			if w.err != nil {
				return w.err
			}
		}
	}
	return nil
}

// seedUser works out any entry from its version alone, so that a history can be
// written in either order without being held.
type seedUser struct {
	number        int
	salt, version uint64
	// Its entries are spread over span from start, in microseconds.
	start int64
	span  uint64
}

func (s SeedSpec) user(i int) seedUser {
	u := seedUser{i, hashPair(s.Seed, uint64(i)), s.Version(i), seedStartMicro, 365 * dayMicro}
	if from, until := s.Dates(); s.Days > 0 {
		u.start, u.span = from, uint64(until-from)
	}
	return u
}

func hashPair(a, b uint64) uint64 {
	var buf [16]byte
	binary.LittleEndian.PutUint64(buf[:], a)
	binary.LittleEndian.PutUint64(buf[8:], b)
	return xxhash.Sum64(buf[:])
}

// balance is odd and even by turns, so that no entry has an amount of 0.
func (u seedUser) balance(version uint64) int64 {
	if version == 0 {
		return 0
	}
	return SeedBalance + int64(hashPair(u.salt, version)%50_000*2+version%2)
}

func (u seedUser) unixMicro(version uint64) int64 {
	step := u.span / u.version
	return u.start + int64((version-1)*step+u.salt%step)
}

// versionAt counts the entries that are dated no later than a time.
func (u seedUser) versionAt(unixMicro int64) uint64 {
	first := u.unixMicro(1)
	if unixMicro < first {
		return 0
	}
	return min(u.version, uint64(unixMicro-first)/(u.span/u.version)+1)
}

// key sorts by version, and has 96 random bits so that it compresses about as
// badly as a caller's key.
func (u seedUser) key(version uint64) string {
	var raw [16]byte
	var text [32]byte
	random := hashPair(version, u.salt)
	binary.BigEndian.PutUint64(raw[:], version<<32|hashPair(random, 0)>>32)
	binary.BigEndian.PutUint64(raw[8:], random)
	hex.Encode(text[:], raw[:])
	return string(text[:])
}

// seedWriter writes records to sink, and keeps the first failure in err.
type seedWriter struct {
	sink func(key, value []byte, unixMicro int64) error
	// These are as for Between.
	after, through int64
	earlier        uint64

	err   error
	key   []byte
	coder codec.Coder
}

func (s *seedWriter) put(key []byte, unixMicro int64, code func(*codec.Coder)) {
	s.key, s.coder = key, codec.Writer(s.coder.Buffer()[:0])
	code(&s.coder)
	s.err = s.sink(key, s.coder.Buffer(), unixMicro)
}

// versions returns the user's id, and the versions to write: those above one, through another. The id is empty if there are none.
func (s *seedWriter) versions(u seedUser) (id string, above, through uint64) {
	above, through = u.versionAt(s.after), u.versionAt(s.through)
	if above == through {
		return "", 0, 0
	}
	return SeedAccount(u.number), above, through
}

func (s *seedWriter) account(u seedUser) {
	a := account{balance: u.balance(u.version), version: u.version, unixMicro: u.unixMicro(u.version)}
	s.put(accountKey(s.key, SeedAccount(u.number)), math.MaxInt64, a.code)
}

func (s *seedWriter) outcomes(u seedUser) {
	id, above, through := s.versions(u)
	for v := above + 1; v <= through && s.err == nil; v++ {
		o := outcome{version: v}
		s.put(outcomeKey(s.key, id, u.key(v)), u.unixMicro(v), o.code)
	}
}

func (s *seedWriter) ledger(u seedUser) {
	id, above, through := s.versions(u)
	for v := through; v > above-min(above, s.earlier) && s.err == nil; v-- {
		l := line{Entry: Entry{Kind: KindDeposit, Balance: u.balance(v), Key: u.key(v), UnixMicro: u.unixMicro(v)}}
		l.Amount = l.Balance - u.balance(v-1)
		if l.Amount < 0 {
			l.Kind = KindWithdrawal
		}
		s.put(ledgerKey(s.key, id, v), l.UnixMicro, l.code)
	}
}

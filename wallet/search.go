package wallet

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// An entry with a reference gets a row of tableReference as it is made, and a search scans those. The write reads no earlier
// row with that reference, or a payee whose credits share one would wait for cold history. backfill.go indexes the older entries.

// The values of tableReference. The audit can tell which entries must have a row only if they have a caller.
const indexedWithCaller, indexedWithoutCaller = 1, 2

// putLine adds an entry to a ledger.
func (t *tables) putLine(id string, l *line) {
	t.Put(ledgerKey(t.Key, id, l.Version), l.code)
	if l.indexed {
		t.index(id, &l.Entry)
	}
}

func (t *tables) index(id string, e *Entry) {
	value := []byte{indexedWithCaller}
	if e.Caller == "" {
		value[0] = indexedWithoutCaller
	}
	t.PutValue(referenceKey(t.Key, id, e.Reference, e.Version), value)
}

// search answers OpSearch, as entries does OpEntries, for a ledger that is indexed.
func (t *tables) search(state kv.Reader, c *Command, a *account) (r Result) {
	top, f := a.version, finder{t, state, c.Account, c.Reference, a.version}
	if c.Before != 0 {
		top = min(top, c.Before-1)
	}
	var versions []uint64
	if c.After == nil {
		versions = f.newest(0, top, c.Limit)
	} else {
		versions = f.oldest(*c.After, top, c.Limit)
	}
	for l := range t.lines(c.Account, versions) {
		if l.Reference != c.Reference {
			t.Fail(referenceKey(t.Key, c.Account, c.Reference, l.Version), record.ErrMalformed)
		}
		r.Entries = append(r.Entries, l.Entry)
	}
	return r
}

// finder lists the versions of a ledger's entries with one reference.
type finder struct {
	*tables
	state         kv.Reader
	id, reference string
	// last is the ledger's version.
	last uint64
}

// newest returns up to limit of those above one version and through another, the newest first.
func (f finder) newest(above, through uint64, limit int) (versions []uint64) {
	if above >= through || f.Err() != nil {
		return nil
	} else if through == f.last {
		through = math.MaxUint64 // Or each write would change the range, and what was fetched of cold history would not serve it.
	}
	from, to := referenceKey(nil, f.id, f.reference, through), referenceKey(nil, f.id, f.reference, above)
	f.Fail(from, f.state.Scan(from, to, func(key, _ []byte) bool {
		version, _ := record.Descending.Cut(key[len(f.id)+len(f.reference)+3:])
		versions = append(versions, version)
		return len(versions) < limit
	}))
	return versions
}

// oldest is like newest, the other way round. A scan cannot go that way, so it halves a range that has too many to read.
func (f finder) oldest(above, through uint64, limit int) []uint64 {
	const most = 2 * MaxPage
	versions := f.newest(above, through, most)
	if len(versions) < most {
		slices.Reverse(versions)
		return versions[:min(limit, len(versions))]
	}
	middle := roundest(above, through-1)
	versions = f.oldest(above, middle, limit)
	if len(versions) < limit {
		versions = append(versions, f.oldest(middle, through, limit-len(versions))...)
	}
	return versions
}

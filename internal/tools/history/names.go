package history

import (
	"bytes"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Account is an account id of the load generator's, as a number: its class in
// the low two bits, its index above them, and any region in the top byte. Zero is any other id.
type Account uint64

const regionShift = 56

// Class is a family of accounts.
type Class uint8

// The classes.
const (
	Users   Class = iota + 1 // exist before the run starts
	Probes                   // one for each cell, opened before the run starts
	Missing                  // never exist
)

var classPrefixes = [...]string{"other-", "user-", "probe-", "missing-"}

// Account returns the class's account with this index.
func (c Class) Account(index uint64) Account { return Account(index<<2 | uint64(c)) }

// Hot is the account of the workloads that single one out.
var Hot = Users.Account(0)

// Class returns the account's family.
func (a Account) Class() Class { return Class(a & 3) }

// In returns the account with the prefix of one of a cluster's named regions, which is given by its index.
func (a Account) In(region int) Account { return a | Account(region+1)<<regionShift }

// Append appends the account's id, which needs no escaping in a path or in JSON.
func (a Account) Append(b []byte, regions cell.Regions) []byte {
	if region := a >> regionShift; region > 0 {
		b = append(append(b, regions[region-1].Name...), ':')
	}
	return strconv.AppendUint(append(b, classPrefixes[a.Class()]...), uint64(a%(1<<regionShift)>>2), 10)
}

// ID returns the account's id.
func (a Account) ID(regions cell.Regions) string { return string(a.Append(nil, regions)) }

// String leaves out any region's prefix.
func (a Account) String() string { return (a % (1 << regionShift)).ID(nil) }

// Cell returns the cell that holds the account.
func (a Account) Cell(regions cell.Regions) cell.ID {
	if regions != nil {
		return regions.CellOf(a.ID(regions))
	}
	var id [32]byte
	return cell.ID(xxhash.Sum64(a.Append(id[:0], nil)) >> 56) // cell.Of, without making a string.
}

// ParseAccount is the inverse of Account.Append.
func ParseAccount(id []byte, regions cell.Regions) Account {
	region := -1
	if name, rest, prefixed := bytes.Cut(id, []byte(":")); prefixed {
		id, region = rest, cell.Regions(regions.Named()).Index(string(name))
		if region < 0 {
			return 0
		}
	}
	for class := Users; class <= Missing; class++ {
		if digits, ok := bytes.CutPrefix(id, []byte(classPrefixes[class])); ok {
			if index, err := strconv.ParseUint(string(digits), 10, regionShift-2); err == nil {
				return class.Account(index).In(region)
			}
		}
	}
	return 0
}

// RegionalUser returns a user of the regional workload. They are dealt to the named regions in turn.
func RegionalUser(index int, regions cell.Regions) Account {
	return Users.Account(uint64(index)).In(index % len(regions.Named()))
}

// ProbeAccounts returns each cell's probe account.
func ProbeAccounts(regions cell.Regions) (accounts [cell.Count]Account) {
	for id, name := range regions.Accounts(classPrefixes[Probes]) {
		accounts[id] = ParseAccount([]byte(name), regions)
	}
	return accounts
}

// MaxClients bounds the load processes of one run.
const MaxClients = 1 << 12

// Key is an idempotency key, unique within a run. Zero is a key from elsewhere.
type Key uint64

// NewKey returns a client's nth key, counting from 1.
func NewKey(client int, n uint64) Key { return Key(n*MaxClients + uint64(client)) }

// Client returns the client that made the key.
func (k Key) Client() int { return int(k % MaxClients) }

// Run is the prefix of all of a run's keys, so no two runs share a key.
type Run string

// RunAt names the run that starts at an instant. Clients that agree on the
// instant agree on the name.
func RunAt(start time.Time) Run { return Run(strconv.FormatInt(start.UnixMicro(), 36) + "-") }

// AppendKey appends a key as it is sent.
func (r Run) AppendKey(b []byte, k Key) []byte {
	return strconv.AppendUint(append(b, r...), uint64(k), 36)
}

// ParseKey is the inverse of AppendKey.
func (r Run) ParseKey(key []byte) Key {
	digits, ok := bytes.CutPrefix(key, []byte(r))
	if !ok {
		return 0
	}
	k, err := strconv.ParseUint(string(digits), 36, 64)
	if err != nil {
		return 0
	}
	return Key(k)
}

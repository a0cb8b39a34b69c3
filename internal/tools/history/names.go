package history

import (
	"bytes"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Account is an account id of the load generator's, as a number: its class in
// the low two bits, and its index above them. Zero is any other id.
type Account uint64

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

// Class returns the account's family.
func (a Account) Class() Class { return Class(a & 3) }

// Append appends the account's id, which needs no escaping in a path or in JSON.
func (a Account) Append(b []byte) []byte {
	return strconv.AppendUint(append(b, classPrefixes[a.Class()]...), uint64(a>>2), 10)
}

func (a Account) String() string { return string(a.Append(nil)) }

// Cell returns the cell that holds the account.
func (a Account) Cell() cell.ID {
	var id [32]byte
	return cell.ID(xxhash.Sum64(a.Append(id[:0])) >> 56) // cell.Of, without making a string.
}

// ParseAccount is the inverse of Account.Append.
func ParseAccount(id []byte) Account {
	for class := Users; class <= Missing; class++ {
		if digits, ok := bytes.CutPrefix(id, []byte(classPrefixes[class])); ok {
			if index, err := strconv.ParseUint(string(digits), 10, 62); err == nil {
				return class.Account(index)
			}
		}
	}
	return 0
}

// ProbeAccounts returns each cell's probe account.
func ProbeAccounts() (accounts [cell.Count]Account) {
	for index, left := uint64(0), cell.Count; left > 0; index++ {
		if a := Probes.Account(index); accounts[a.Cell()] == 0 {
			accounts[a.Cell()] = a
			left--
		}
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

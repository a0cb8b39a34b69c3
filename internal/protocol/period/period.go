// Package period lays out the rows in which a cell's state tells of its cold history.
//
// A cell's log is divided into periods, which are numbered from 1. An entry ends one by adding its row. A later entry
// names in that row the volume which has the period's append-only rows, and each copy may then drop its own.
// One more row, the Keying, says how cold keys get their fingerprints.
//
// These are hot rows, so digests and snapshots cover them like any other. journal/cold-history.md has the protocol.
package period

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// Prefix starts every key of this package, and is the Keying's. It sorts beneath the timers' and the application's
// keys, so an application never sees these rows, and a restore does not load them with its own.
const Prefix = "\x01\xfe"

// PrefixEnd is above every key of this package.
const PrefixEnd = "\x01\xff"

// ErrMalformed means that a row under Prefix cannot be decoded, or that the rows do not fit together.
var ErrMalformed = errors.New("a row of the cell's periods is malformed")

// Getter is what a kv.Reader and a kv.Tx have in common.
type Getter interface {
	Get(key []byte) ([]byte, error)
}

// IsKey reports whether a key is the Keying's or a period's.
func IsKey(key []byte) bool { return bytes.HasPrefix(key, []byte(Prefix)) }

// Keying says how a cell's cold keys get their fingerprints. A cell gets one soon after its first
// append-only row, and before its first period ends. It never changes once a volume has been named.
type Keying struct {
	// Secret is random, so that no caller can choose keys that match.
	Secret [16]byte
	// Numbered lists the tables whose rows are found in groups.
	Numbered string
}

// NewKeying groups numbered tables only if their new rows need no lookup, since a new row often joins a cold group.
func NewKeying(secret [16]byte, schema kv.Schema) Keying {
	k := Keying{Secret: secret}
	if schema.Counters != nil {
		k.Numbered = schema.Numbered
	}
	if schema.Events != nil {
		k.Numbered += string([]byte{schema.Events.Index})
	}
	return k
}

// Row returns its key and value.
func (k Keying) Row() (key, value []byte) {
	return []byte(Prefix), append(k.Secret[:], k.Numbered...)
}

func decodeKeying(value []byte) (*Keying, error) {
	k := new(Keying)
	if copy(k.Secret[:], value) < len(k.Secret) {
		return nil, ErrMalformed
	}
	k.Numbered = string(value[len(k.Secret):])
	return k, nil
}

// ReadKeying returns a state's Keying, or nil.
func ReadKeying(state Getter) (*Keying, error) {
	value, err := state.Get([]byte(Prefix))
	if err != nil || value == nil {
		return nil, err
	}
	return decodeKeying(value)
}

// Period is a stretch of the log that has ended. It begins above the End of the one before.
type Period struct {
	// Number is also that of its volume in the cell's cold history.
	Number uint32
	// End is the entry that ended it, which has no append-only row. It is zero for one whose rows were
	// never in this log, as after a restore. Such periods have volumes, and come before any other.
	End cell.Mark
	// UnixMicro is the cluster's time at its end. None of its rows is younger.
	UnixMicro int64
	// Digests are those of the application's tables at its end, so they count the earlier periods' rows too.
	// Those of hot tables mean nothing.
	Digests integrity.Digests
	// Volume is an encoded cold.Volume, or empty until one has been named. Periods get theirs in order.
	Volume []byte
}

func key(number uint32) []byte { return binary.BigEndian.AppendUint32([]byte(Prefix), number) }

func (p *Period) code(c *codec.Coder) {
	cell.CodeMark(c, &p.End)
	codec.Int(c, &p.UnixMicro)
	integrity.CodeDigests(c, &p.Digests)
	codec.Bytes(c, &p.Volume)
}

// Row returns its key and value.
func (p *Period) Row() (_, value []byte) {
	c := codec.Writer(nil)
	p.code(&c)
	return key(p.Number), c.Buffer()
}

// Named reports whether it has a volume.
func (p *Period) Named() bool { return len(p.Volume) > 0 }

// Same reports whether two are the same stretch of the same log, whether or not they have volumes.
func (p *Period) Same(o *Period) bool {
	return p.Number == o.Number && p.End == o.End && p.UnixMicro == o.UnixMicro && p.Digests == o.Digests
}

// Decode undoes Row. It keeps neither argument.
func Decode(key, value []byte) (*Period, error) {
	if len(key) != len(Prefix)+4 || !IsKey(key) {
		return nil, ErrMalformed
	}
	p := &Period{Number: binary.BigEndian.Uint32(key[len(Prefix):])}
	c := codec.Reader(bytes.Clone(value))
	p.code(&c)
	if c.Done() != nil || p.Number == 0 {
		return nil, ErrMalformed
	}
	return p, nil
}

// Read returns one of a state's periods, or nil.
func Read(state Getter, number uint32) (*Period, error) {
	value, err := state.Get(key(number))
	if err != nil || value == nil {
		return nil, err
	}
	return Decode(key(number), value)
}

// ReadLast returns a state's last period, or nil. It searches by halves, so it reads few however many there are.
func ReadLast(state Getter) (last *Period, _ error) {
	found := uint32(0)
	for step, growing := uint32(1), true; step > 0; {
		p, err := Read(state, found+step)
		if err != nil {
			return nil, err
		} else if p != nil {
			last, found = p, p.Number
		}
		growing = growing && p != nil
		if growing {
			step *= 2
		} else {
			step /= 2
		}
	}
	return last, nil
}

// EndedBy returns the period that an entry ends, or nil. Such an entry has no other change.
func EndedBy(changes kv.Changes) *Period {
	key, value, _ := changes.Cut()
	if !IsKey(key) {
		return nil
	}
	p, err := Decode(key, value)
	if err != nil || p.Named() {
		return nil
	}
	return p
}

// Changed reports whether an entry changes any of these rows. One that does puts such a row first, or second after the cell's own record.
func Changed(changes kv.Changes) bool {
	first, _, rest := changes.Cut()
	if len(first) == 0 || first[0] >= kv.FirstKeyByte {
		return false
	}
	second, _, _ := rest.Cut()
	return IsKey(first) || IsKey(second)
}

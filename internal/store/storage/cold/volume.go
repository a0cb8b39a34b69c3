package cold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
)

// A stub has stubVersion, and one more field.
const formatVersion, stubVersion = 1, 2

var errOrder = errors.New("the rows are not in order of key")

// Rows visits the rows that go cold together, in rising order of key, and gives up with visit's error.
// An empty value deletes an older row. It may be called several times. A segment.Set's Changes is one.
type Rows func(visit func(key, value []byte) error) error

// Volume is what the log says of one. It takes about 150 bytes, whatever the volume's size, and never changes.
type Volume struct {
	cell cell.ID
	id   [16]byte
	key  uint64
	// stubOf is the id of the lost volume for which this one stands, if any. See stub.go.
	stubOf [16]byte
	// The manifest is one object, and has one block.
	manifest      object
	manifestBlock hash
	// follows stands for the volumes before it, if it may have carried rows from them. Otherwise it is zero, and can follow any.
	follows uint64
	sums
	// replaced has, for each of Tables, the sum of the hashes of the older rows that the volume replaces or deletes.
	replaced []uint64

	// Bytes is the size of its objects in one place.
	Bytes int64
	// Origin is where it lies in a backup, if a restored cell has inherited it from there.
	Origin string
}

// sums is what a volume's rows add up to.
type sums struct {
	// Tables leaves out the rows that were carried.
	Tables []Table
	// secret is the Keying's check, and added the sum of the hashes of its fingerprints.
	secret, added uint64
	// carried is the sum of those rows' hashes, and removed the digest of the entries that it removes from the index.
	carried, removed uint64
}

// Table tells of one table's rows in a volume.
type Table struct {
	Table    byte
	Numbered bool
	Rows     int64
	// Sum adds up the rows' hashes. It is what they add to the table's digest, unless one replaces or deletes a row of an older volume.
	Sum uint64
}

// Code gives its layout.
func (v *Volume) Code(c *codec.Coder) {
	version := uint8(formatVersion)
	if v.IsStub() {
		version = stubVersion
	}
	codec.Uint(c, &version)
	if version == stubVersion {
		codeArray(c, v.stubOf[:])
	}
	if version != formatVersion && !v.IsStub() {
		c.Fail()
	}
	codec.Uint(c, &v.cell)
	codeArray(c, v.id[:])
	codec.Uint(c, &v.key)
	v.manifest.code(c)
	codeArray(c, v.manifestBlock[:])
	codec.Slice(c, &v.Tables, integrity.LastTable+1, func(c *codec.Coder, t *Table) {
		codec.Uint(c, &t.Table)
		codec.Bool(c, &t.Numbered)
		codec.Int(c, &t.Rows)
		codec.Uint(c, &t.Sum)
	})
	for _, field := range []*uint64{&v.follows, &v.secret, &v.added, &v.carried, &v.removed} {
		codec.Uint(c, field)
	}
	codec.Int(c, &v.Bytes)
	codec.Slice(c, &v.replaced, len(v.Tables), codec.Uint)
	codec.String(c, &v.Origin)
}

// Encode returns what a period's row holds.
func (v *Volume) Encode() []byte {
	c := codec.Writer(nil)
	v.Code(&c)
	return c.Buffer()
}

// DecodeVolume undoes Encode.
func DecodeVolume(encoded []byte) (*Volume, error) {
	v, c := new(Volume), codec.Reader(encoded)
	v.Code(&c)
	return v, c.Done()
}

// AddTo adds to a state's digests what the volume's stretch of the log did.
func (v *Volume) AddTo(digests *integrity.Digests) {
	for i, t := range v.Tables {
		digests.Add(t.Table, t.Sum)
		if i < len(v.replaced) {
			digests.Add(t.Table, -v.replaced[i])
		}
	}
}

// Replaces reports whether any of its rows replaces or deletes an older one.
func (v *Volume) Replaces() bool { return len(v.replaced) > 0 }

// SetDigests tells a volume that has just been built what AddTo must add. Without it, the rows are taken to have replaced none.
func (v *Volume) SetDigests(added *integrity.Digests) {
	v.replaced = nil
	for i, t := range v.Tables {
		if replaced := t.Sum - added.Table(t.Table); replaced != 0 {
			v.replaced = append(append(v.replaced, make([]uint64, i-len(v.replaced))...), replaced)
		}
	}
}

func codeArray(c *codec.Coder, array []byte) {
	field := array
	codec.Bytes(c, &field)
	if len(field) != len(array) {
		c.Fail()
	} else if c.Reading() {
		copy(array, field)
	}
}

// Folder has all the volume's objects, and no others.
func (v *Volume) Folder() string { return fmt.Sprintf("%03d/%x", v.cell, v.id) }

// ManifestName is that of the volume's object 0 in a place.
func (v *Volume) ManifestName() string { return v.objectName(0, v.manifest) }

func (v *Volume) objectName(number int, o object) string {
	return fmt.Sprintf("%s/%06d-%x", v.Folder(), number, o.hash)
}

func (v *Volume) indexDigest(number uint32) uint64 { return index.Digest(v.added, number) + v.removed }

func (v *Volume) holds(s span) bool {
	return slices.ContainsFunc(v.Tables, func(t Table) bool {
		return (len(s.from) == 0 || s.from[0] <= t.Table) && bytes.Compare([]byte{t.Table}, s.to) < 0
	})
}

// lineage stands for a list of volumes, and is zero only for none.
func lineage(volumes []*Volume) (sum uint64) {
	for _, v := range volumes {
		sum = v.extend(sum)
	}
	return sum
}

func (v *Volume) extend(lineage uint64) uint64 {
	id := v.lineageID()
	return xxhash.Sum64(byteOrder.AppendUint64(id[:], lineage)) | 1
}

// lineageID is the id by which later volumes know this one.
func (v *Volume) lineageID() [16]byte { return cmp.Or(v.stubOf, v.id) }

// sameOwn compares all that does not depend on what was carried.
func (s *sums) sameOwn(o *sums) bool {
	return s.secret == o.secret && s.added == o.added && slices.Equal(s.Tables, o.Tables)
}

// tally works out a volume's sums, and its entries of the index, from its rows alone.
type tally struct {
	sums
	keying *Keying
	last   []byte
	// The rows in a row that share a group have one fingerprint. sources has the volumes from which some were carried.
	fingerprint index.Fingerprint
	sources     []uint32
	// entries is laid out as a block of fingerprints. Its owner empties it.
	entries []byte
}

func newTally(k *Keying) *tally { return &tally{sums: sums{secret: k.check()}, keying: k} }

func (t *tally) add(r row) error {
	if bytes.Compare(r.key, t.last) <= 0 {
		return errOrder
	}
	if !t.keying.sameGroup(r.key, t.last) {
		t.fingerprint, t.sources = t.keying.fingerprint(r.key), t.sources[:0]
		t.added, t.entries = t.added+t.fingerprint.Hash(), appendEntry(t.entries, t.fingerprint, 0)
	}
	t.last = append(t.last[:0], r.key...)
	hash := integrity.Hash(r.key, r.value)
	if r.source != 0 {
		t.carried += hash
		if !slices.Contains(t.sources, r.source) {
			t.removed += index.Entry{Fingerprint: t.fingerprint, Volume: r.source, Removes: true}.Digest()
			t.sources, t.entries = append(t.sources, r.source), appendEntry(t.entries, t.fingerprint, r.source)
		}
		return nil
	}
	if len(t.Tables) == 0 || t.Tables[len(t.Tables)-1].Table != r.key[0] {
		t.Tables = append(t.Tables, Table{Table: r.key[0], Numbered: t.keying.isNumbered(r.key[0])})
	}
	table := &t.Tables[len(t.Tables)-1]
	table.Rows, table.Sum = table.Rows+1, table.Sum+hash
	return nil
}

// covers makes sure that a volume has these very rows, and a fingerprint for each.
func (k *Keying) covers(v *Volume, rows Rows) error {
	t := newTally(k)
	err := rows(func(key, value []byte) error {
		t.entries = t.entries[:0]
		return t.add(row{key: key, value: value})
	})
	if err == nil && !t.sameOwn(&v.sums) {
		return fmt.Errorf("%w: cold volume %s has other rows", integrity.ErrWrong, v.Folder())
	}
	return err
}

package appkit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/ferrowise/cellgate/codec"
)

// A key has two digests of its request, and a later request that matches either is a repeat.
//
// The outcome has that of the input as the gateway's struct encodes it. So a zero field equals one
// that is left out, but any change to the struct changes the digest. The fingerprint is of what the
// caller sent, which no version changes. If the struct's encoding loses something, only that one counts.

type fingerprint struct {
	digest []byte
	// lossy says that the struct's encoding does not have all that was sent.
	lossy bool
}

func (f *fingerprint) code(k *codec.Coder) {
	codec.Bytes(k, &f.digest)
	codec.Bool(k, &f.lossy)
}

func (c call) digest() []byte {
	sum := sha256.Sum256(encode(nil, c.code))
	return sum[:]
}

// digestIfEncodedAsSent is the digest that any struct makes of a body which gives all of its fields, in order.
func (c call) digestIfEncodedAsSent() []byte {
	var escaped bytes.Buffer
	json.HTMLEscape(&escaped, c.sent)
	c.input = escaped.Bytes()
	return c.digest()
}

// digestAsSent leaves out the order of an object's members, and the names of the path's parts. Numbers stay as they were written.
// Each byte is copied once, however deep it lies.
func (c call) digestAsSent() []byte {
	c.input = parseTree(c.sent).appendAs(nil, func(members []*tree) []*tree {
		slices.SortFunc(members, func(a, b *tree) int { return bytes.Compare(a.name[:len(a.name)-1], b.name[:len(b.name)-1]) })
		return members
	})
	c.params = slices.Clone(c.params)
	for i := range c.params {
		c.params[i].name = ""
	}
	return c.digest()
}

// match says which request has a command's key.
type match int

const (
	noRequest match = iota
	sameRequest
	otherRequest
	// unknownRequest may be either: see lookUp.
	unknownRequest
)

// secondUse ends the key under which an outcome is stored when the key itself holds an answer that asks for
// a retry, as states of ee73f9b and 37f6551 may. No caller's key has it.
const secondUse = "\x00"

// lookUp finds the outcome of a command's key. If there is none, it leaves in c the key under which to store it.
//
// A key that ee73f9b recorded has no fingerprint. Unless its digest matches exactly, the request may be another,
// or the same one under a struct that has since changed. Only by inverting the digest could the two be told apart.
func (m *machine) lookUp(c *command) (o outcome, _ match) {
	used := m.load(keyOf(tableKey, c.id, c.key), o.code)
	if used && o.asksForRetry() {
		c.key += secondUse
		used = m.load(keyOf(tableKey, c.id, c.key), o.code)
	}
	if !used && m.rows.Err() == nil { // If the outcome is cold, its fingerprint is fetched with it.
		return outcome{}, noRequest
	}
	var first fingerprint
	same := bytes.Equal(o.request, c.digest())
	switch {
	case !m.load(keyOf(tableFingerprint, c.id, c.key), first.code):
		if !same && !bytes.Equal(o.request, c.digestIfEncodedAsSent()) {
			return o, unknownRequest
		}
	case bytes.Equal(first.digest, c.fingerprint.digest):
	case !same || first.lossy || c.fingerprint.lossy:
		return o, otherRequest
	}
	return o, sameRequest
}

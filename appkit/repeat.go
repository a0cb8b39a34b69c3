package appkit

import (
	"bytes"
	"crypto/sha256"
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

// repeats reports whether a command is the request that has its key. Without a fingerprint, "no" is not sure.
func (c command) repeats(state getter, o outcome, op Op) (repeat, sure bool, _ error) {
	same := bytes.Equal(o.request, c.digest())
	var first fingerprint
	if found, err := read(state, keyOf(tableFingerprint, c.id, c.key), first.code); found || err != nil {
		return same && !first.lossy && !c.fingerprint.lossy || bytes.Equal(first.digest, c.fingerprint.digest), true, err
	}
	repeat = same || c.wasEarlier(o.request, op)
	return repeat, repeat, nil
}

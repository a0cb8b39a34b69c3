// Package index tells from the local disk which of a cell's cold volumes may have a key, and above all that none has.
//
// It holds a 64-bit fingerprint of each key with the number of its volume, in about 6 bytes. The entries lie in runs:
// sorted files that never change. The oldest has nearly all, and a lookup reads 4 KiB of it at a place that the
// fingerprint gives, so it needs no memory. Filters stand in for the later runs until those are merged with it.
//
// A key that is wrongly absent would let a write apply twice. So the log has a digest of each volume's entries, and a run's
// name has their sum. A run is read back against that before it is used. Each page's checksum covers that name and the
// page's place, and each line of a filter has one too. Copies merge when they like, and need not have the same files.
//
// The layout of a run is in page.go. journal/cold-index.md has the reasons.
package index

import (
	"cmp"
	"fmt"
	"strings"
)

// MaxVolumes bounds a volume's number. The first is 1.
const MaxVolumes = 1<<31 - 1

// Fingerprint is a hash of a key. All values must be equally likely.
type Fingerprint uint64

// Hash is what the fingerprint adds to a sum, for Digest.
func (f Fingerprint) Hash() uint64 { return scramble(uint64(f)) }

// scramble is a step of SplitMix64. Stored digests depend on it.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Digest returns what entries of one volume add to a digest, given the sum of their fingerprints' hashes.
// So that sum can be made before the volume has a number.
func Digest(sum uint64, volume uint32) uint64 { return sum * (scramble(uint64(volume)) | 1) }

// Entry says that a volume has a key. Equal entries may repeat, since two keys may share a fingerprint.
type Entry struct {
	Fingerprint Fingerprint
	Volume      uint32
	// Removes makes it cancel one entry of an earlier volume, whose rows a later one has copied.
	Removes bool
}

// Digest returns what the entry adds to a digest. An entry and its removal add nothing, so a merge can drop both.
func (e Entry) Digest() uint64 { return uint64(e.sign()) * Digest(e.Fingerprint.Hash(), e.Volume) }

func (e Entry) sign() int {
	if e.Removes {
		return -1
	}
	return 1
}

// value is all but the fingerprint.
func (e Entry) value() uint64 {
	if e.Removes {
		return uint64(e.Volume)<<1 | 1
	}
	return uint64(e.Volume) << 1
}

func entryOf(f Fingerprint, value uint64) Entry { return Entry{f, uint32(value >> 1), value&1 != 0} }

func (e Entry) compare(o Entry) int {
	if e.Fingerprint != o.Fingerprint {
		return cmp.Compare(e.Fingerprint, o.Fingerprint)
	}
	return cmp.Compare(e.value(), o.value())
}

// name says what a run holds, in any copy: the entries that came with the volumes above from and through to.
type name struct {
	from, to uint32
	digest   uint64
}

const (
	namePrefix  = "fingerprints-"
	namePattern = namePrefix + "%d-%d-%016x"
)

func (n name) String() string { return fmt.Sprintf(namePattern, n.from, n.to, n.digest) }

func parseName(file string) (n name, ok bool) {
	if !strings.HasPrefix(file, namePrefix) {
		return n, false
	}
	_, err := fmt.Sscanf(file, namePattern, &n.from, &n.to, &n.digest)
	return n, err == nil && n.from < n.to && n.String() == file
}

package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/codec"
)

// Each store adds a bundle each second, and the keeper a manifest. Kept singly, they would soon be too
// many to list. So the old objects of each subfolder move into packs, and keep their names.
// An object that is in no pack is loose. This file has the layout of one pack:
//
//	magic  length of index[4]  index  objects
//
// The index and each object are sealed as loose objects are, so each can be read and checked alone.

const (
	packHeadBytes = len(magic) + 4
	// likelyIndexBytes is what the first read of a pack asks for.
	likelyIndexBytes = 32 << 10
)

// pack is the index of one. It does not change.
type pack struct {
	name string
	// members is in the order of their names.
	members []member
}

// member is an object in a pack. Its name lacks the subfolder.
type member struct {
	name string
	span
}

// span is a range of an object's bytes.
type span struct{ offset, size uint32 }

// of returns as much of the span as data has.
func (s span) of(data []byte) []byte {
	data = data[min(int(s.offset), len(data)):]
	return data[:min(int(s.size), len(data))]
}

func (p *pack) code(c *codec.Coder) {
	codec.Slice(c, &p.members, math.MaxInt32, func(c *codec.Coder, m *member) {
		codec.String(c, &m.name)
		codec.Uint(c, &m.size)
	})
}

// find returns where the pack has an object of its subfolder.
func (p *pack) find(name string) (span, bool) {
	i, found := slices.BinarySearchFunc(p.members, path.Base(name), func(m member, name string) int { return strings.Compare(m.name, name) })
	if !found {
		return span{}, false
	}
	return p.members[i].span, true
}

func (p *pack) has(name string) bool {
	_, found := p.find(name)
	return found
}

// encode returns the whole pack, given its members' bytes.
func (p *pack) encode(objects [][]byte) []byte {
	return joinPack(seal(p.name, encode(p.code)), objects)
}

func joinPack(index []byte, objects [][]byte) []byte {
	head := binary.BigEndian.AppendUint32([]byte(magic), uint32(len(index)))
	return bytes.Join(append([][]byte{head, index}, objects...), nil)
}

// indexEnd returns how much of a pack decodePack needs, given its first bytes.
func indexEnd(start []byte) uint32 {
	if len(start) < packHeadBytes {
		return uint32(packHeadBytes)
	}
	return uint32(packHeadBytes) + min(binary.BigEndian.Uint32(start[len(magic):]), maxObjectBytes)
}

// decodePack reads the index from a pack's first bytes.
func decodePack(name string, start []byte) (*pack, error) {
	p, end := &pack{name: name}, indexEnd(start)
	if int(end) > len(start) {
		return nil, errChecksum
	}
	if err := useChecked(name, start[packHeadBytes:end], decoder(p.code)); err != nil {
		return nil, err
	}
	for i := range p.members {
		p.members[i].offset, end = end, end+p.members[i].size
	}
	return p, nil
}

func (a *Archive) getPack(ctx context.Context, name string) (p *pack, err error) {
	var start []byte
	err = a.call(ctx, name, func(ctx context.Context) (err error) {
		start, err = a.bucket.getSpan(ctx, name, span{size: likelyIndexBytes})
		return err
	})
	if err != nil {
		return nil, err
	}
	if p, err := decodePack(name, start); err == nil {
		return p, nil
	}
	err = a.useSpan(ctx, name, span{size: indexEnd(start)}, func(start, whole []byte) (err error) {
		if whole != nil { // The length may have been garbled too.
			start = whole
		}
		p, err = decodePack(name, start)
		return err
	})
	return p, err
}

// useSpan passes on some bytes of a pack. If they fail their checksum, it does so again with
// the whole pack too, once the storage has vouched for that.
func (a *Archive) useSpan(ctx context.Context, name string, s span, use func(part, whole []byte) error) error {
	var outcome error
	err := a.call(ctx, name, func(calling context.Context) error {
		part, err := a.bucket.getSpan(calling, name, s)
		if err == nil {
			outcome = inTurn(ctx, func() error { return use(part, nil) })
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case errors.Is(outcome, errChecksum):
		return a.useLoose(ctx, name, func(whole []byte) error { return use(s.of(whole), whole) })
	}
	return a.fault(name, outcome)
}

// checkPack reads all of a subfolder's pack, and fails unless every object in it is sound.
func (a *Archive) checkPack(ctx context.Context, name, subfolder string) (p *pack, err error) {
	err = a.useLoose(ctx, name, func(data []byte) (err error) {
		p, err = decodePack(name, data)
		for i := 0; err == nil && i < len(p.members); i++ {
			err = checkSeal(subfolder+p.members[i].name, p.members[i].of(data))
		}
		return err
	})
	return p, err
}

package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// From the cluster's version 2 a segment is kept as a cold.Volume, which a restored cell can read where it lies. A volume of
// the cell's cold history is copied into a segment too. So both are checked, shared and expired as any segment is.
//
// Part N is the volume's object N, between volumeMagic and a checksum. The last part is the encoded Volume. With keys, the
// objects are also put under AES-CTR, since the volume may be older than the keys. Its own hashes show any change.
// The word in the folder's name is volumeWord, the key's ID, a label and random letters.

const volumeWord = "v%016x_%s_"

// NewVolume begins a segment that is a volume, for the snapshot with a Seq. The label says which snapshots may reuse it, and is hexadecimal.
func (a *Archive) NewVolume(id cell.ID, seq uint64, n segment.Name, label string) (*Segment, error) {
	keys, err := a.Keys.Ring()
	if err != nil {
		return nil, a.fault("", errors.New(err.Error()))
	}
	return a.newSegment(id, seq, n, fmt.Sprintf(volumeWord, uint64(keys.Newest()), label)), nil
}

// Label returns that of a volume, and is empty for any other segment.
func (g *Segment) Label() string {
	_, label := parseVolumeWord(g.Folder)
	return label
}

func parseVolumeWord(folder string) (key keyring.ID, label string) {
	fields := strings.Split(folder[strings.LastIndexByte(folder, '-')+1:], "_")
	id, err := strconv.ParseUint(strings.TrimPrefix(fields[0], "v"), 16, 64)
	if len(fields) != 3 || err != nil {
		return 0, ""
	}
	return keyring.ID(id), fields[1]
}

// crypt encrypts or decrypts, in place, the bytes of a volume's object from an offset on.
func (a *Archive) crypt(name string, offset int, data []byte) error {
	key, _ := parseVolumeWord(path.Dir(name))
	if key == 0 {
		return nil
	}
	keys, err := a.Keys.Ring()
	if err == nil {
		err = keys.XOR(key, "archive "+name, offset, data)
	}
	if err != nil {
		return a.fault(name, explainKeys(err))
	}
	return nil
}

// PutVolumeObject stores each of a volume's objects once, in any order.
func (a *Archive) PutVolumeObject(ctx context.Context, g *Segment, number int, stored []byte) error {
	name := partName(g.Folder, uint64(number))
	data := append(append(make([]byte, 0, len(magic)+len(stored)+sha256.Size), volumeMagic...), stored...)
	if err := a.crypt(name, 0, data[len(magic):]); err != nil {
		return err
	}
	g.Parts, g.Bytes = g.Parts+1, g.Bytes+uint64(len(stored))
	return a.putSealed(ctx, name, append(data, checksum(name, data)...))
}

// FinishVolume follows the last object. Any snapshot may then use the segment.
func (a *Archive) FinishVolume(ctx context.Context, g *Segment, v *cold.Volume) error {
	return a.PutSegmentPart(ctx, g, v.Encode(), true)
}

func (a *Archive) getVolumeObject(ctx context.Context, name string) (stored []byte, err error) {
	err = a.useStored(ctx, name, func(sealed []byte) (err error) {
		stored, err = bodyOf(name, sealed)
		if err == nil && !bytes.HasPrefix(sealed, []byte(volumeMagic)) {
			return errFormat
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return stored, a.crypt(name, 0, stored)
}

// Volume returns the one that a segment is.
func (r *Reader) Volume(ctx context.Context, g *Segment) (v *cold.Volume, err error) {
	err = r.insist(ctx, func() (err error) { v, err = r.archive.getVolume(ctx, g); return err })
	return v, err
}

func (a *Archive) getVolume(ctx context.Context, g *Segment) (*cold.Volume, error) {
	name := g.partName(g.Parts - 1)
	encoded, err := a.get(ctx, name)
	if err != nil {
		return nil, err
	}
	v, err := cold.DecodeVolume(encoded)
	return v, a.fault(name, err)
}

// volumeRun reads only the objects that may have the prefix.
func (r *Reader) volumeRun(g *Segment) run {
	return func(ctx context.Context, prefix string, backwards bool, visit func(key, value []byte) error) error {
		v, err := r.Volume(ctx, g)
		if err != nil {
			return err
		}
		keys, err := r.archive.Keys.Ring()
		if err != nil {
			return err
		}
		err = cold.Objects{Volume: v, Keys: keys, Get: func(number int) (stored []byte, err error) {
			err = r.insist(ctx, func() (err error) {
				stored, err = r.archive.getVolumeObject(ctx, partName(g.Folder, uint64(number)))
				return err
			})
			return stored, err
		}}.Rows([]byte(prefix), backwards, visit)
		switch {
		case errors.Is(err, keyring.ErrNoKey):
			return r.archive.fault(g.Folder, explainKeys(err))
		case errors.Is(err, cold.ErrDamaged):
			return r.archive.fault(g.Folder, fmt.Errorf("%w: %s", ErrDamaged, err.Error()))
		}
		return err
	}
}

package archive

import (
	"bytes"
	"context"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// With keys, every object that has rows or a cell's secret is encrypted. Its body is then
//
//	the key's ID [8]   a random salt [16]   the compressed body, under AES-GCM with a key derived for that salt and the object's name
//
// The checksum is of those bytes, so damage is found without a key, and a wrong key is never taken for damage. Manifests and
// the other small objects have only names, positions and times. They stay plain, so no cell waits for a key at a restart.

const keyIDBytes, saltBytes = 8, 16

// Keys returns the present keys, or nil if nothing is to be encrypted.
type Keys func() (*keyring.Ring, error)

// Ring calls it, unless it is nil.
func (k Keys) Ring() (*keyring.Ring, error) {
	if k == nil {
		return nil, nil //nolint:nilnil // A nil Ring has no keys.
	}
	return k()
}

// putPrivate is put for an object that is encrypted if there are keys.
func (a *Archive) putPrivate(ctx context.Context, name string, body []byte) error {
	keys, err := a.Keys.Ring()
	if err != nil {
		return a.fault(name, errors.New(err.Error())) // It says nothing of the object.
	} else if keys == nil {
		return a.put(ctx, name, body)
	}
	head := binary.BigEndian.AppendUint64([]byte(encryptedMagic), uint64(keys.Newest()))
	head = append(head, make([]byte, saltBytes)...)
	_, _ = rand.Read(head[len(head)-saltBytes:]) // It cannot fail.
	aead, err := cipherOf(keys, name, head[len(magic):])
	if err != nil {
		return err
	}
	data := append(make([]byte, 0, len(head)+s2.MaxEncodedLen(len(body))+aead.Overhead()+sha256.Size), head...)
	data = aead.Seal(data, make([]byte, aead.NonceSize()), s2.Encode(data[len(head):cap(data)], body), nil) //nolint:staticcheck // The format has S2.
	return a.putSealed(ctx, name, append(data, checksum(name, data)...))
}

func cipherOf(keys *keyring.Ring, name string, head []byte) (cipher.AEAD, error) {
	return keys.Cipher(keyring.ID(binary.BigEndian.Uint64(head)), fmt.Sprintf("archive %x %s", head[keyIDBytes:], name))
}

// useDecrypted is like useChecked, for an object that may be encrypted.
func (a *Archive) useDecrypted(name string, data []byte, use func(compressed []byte) error) error {
	if !bytes.HasPrefix(data, []byte(encryptedMagic)) {
		return useChecked(name, data, use)
	}
	body, err := bodyOf(name, data)
	if err != nil {
		return err
	} else if len(body) < keyIDBytes+saltBytes {
		return errFormat
	}
	keys, err := a.Keys.Ring()
	if err != nil {
		return explainKeys(err)
	}
	aead, err := cipherOf(keys, name, body[:keyIDBytes+saltBytes])
	if err != nil {
		return explainKeys(err)
	}
	compressed, err := aead.Open(nil, make([]byte, aead.NonceSize()), body[keyIDBytes+saltBytes:], nil)
	if err != nil {
		return fmt.Errorf("%w: it was altered, and its checksum with it", ErrDamaged)
	}
	return useBounded(compressed, use)
}

// explainKeys takes why a key is not at hand.
func explainKeys(err error) error {
	return fmt.Errorf("it is encrypted, and %w: %s", ErrLocked, err.Error())
}

// ErrLocked means that an object is sound, and that its key is not at hand.
var ErrLocked = errors.New("needs the file that its cluster had as archive_key")

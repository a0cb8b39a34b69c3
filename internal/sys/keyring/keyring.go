// Package keyring reads a file of encryption keys, and derives a cipher from one of them for each use.
//
// The file has a key on each line, as `openssl rand -hex 32` prints it. The last encrypts, and all decrypt. So a key
// is changed by adding a line. Blank lines are passed over, as is all from a # on.
package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/sys/textfile"
)

const keyBytes = 32

// ErrNoKey means that something was encrypted with a key that is not in the file.
var ErrNoKey = errors.New("the key is not in the file of keys")

// ID names a key, and gives nothing of it away. Zero is no key.
type ID uint64

// Ring has the keys of a file. A nil one has none.
type Ring struct {
	keys map[ID][]byte
	// ids has them in the file's order.
	ids    []uint64
	newest ID
}

// Load reads a file. No error quotes it.
func Load(path string) (*Ring, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	r, err := Parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Parse takes a file's text.
func Parse(text string) (*Ring, error) {
	r := &Ring{keys: map[ID][]byte{}}
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimSpace(line)
		if line == "" {
			continue
		}
		key, err := hex.DecodeString(line)
		if err != nil || len(key) != keyBytes {
			return nil, fmt.Errorf("line %d is not a key of %d hexadecimal digits, as `openssl rand -hex %d` makes", i+1, 2*keyBytes, keyBytes)
		}
		r.newest = ID(binary.BigEndian.Uint64(derive(key, "id")) | 1)
		r.keys[r.newest], r.ids = key, append(r.ids, uint64(r.newest))
	}
	if r.newest == 0 {
		return nil, errors.New("it has no key")
	}
	return r, nil
}

func derive(key []byte, use string) []byte {
	derived, _ := hkdf.Expand(sha256.New, key, "cellgate "+use, keyBytes) // Only a longer one could fail.
	return derived
}

// Newest returns the key with which to encrypt.
func (r *Ring) Newest() ID {
	if r == nil {
		return 0
	}
	return r.newest
}

// IDs returns those of its keys, in the file's order, as a message has them.
func (r *Ring) IDs() []uint64 {
	if r == nil {
		return nil
	}
	return slices.Clone(r.ids)
}

// EncryptingWithLastOf returns the same keys, with another as the Newest: the last of some of their IDs, if there are any.
func (r *Ring) EncryptingWithLastOf(ids []uint64) *Ring {
	if r == nil || len(ids) == 0 {
		return r
	}
	return &Ring{r.keys, r.ids, ID(ids[len(ids)-1])}
}

// Cipher returns AES-256-GCM under a key that HKDF-SHA-256 derives for one use. The caller's nonces need differ only within that use.
func (r *Ring) Cipher(id ID, use string) (cipher.AEAD, error) {
	block, err := r.block(id, "cipher "+use)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// XOR encrypts or decrypts in place the part of a text that begins at an offset, with AES-256-CTR.
// Each use is for one text, and the caller must have its own way to find a change to that.
func (r *Ring) XOR(id ID, use string, offset int, part []byte) error {
	block, err := r.block(id, "stream "+use)
	if err != nil {
		return err
	}
	stream := cipher.NewCTR(block, binary.BigEndian.AppendUint64(make([]byte, aes.BlockSize-8), uint64(offset/aes.BlockSize)))
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	stream.XORKeyStream(part, part)
	return nil
}

func (r *Ring) block(id ID, use string) (cipher.Block, error) {
	if r == nil || r.keys[id] == nil {
		return nil, fmt.Errorf("key %016x: %w", uint64(id), ErrNoKey)
	}
	return aes.NewCipher(derive(r.keys[id], use))
}

// Format keeps the keys out of logs.
func (r *Ring) Format(to fmt.State, _ rune) { fmt.Fprintf(to, "keys up to %016x", uint64(r.Newest())) }

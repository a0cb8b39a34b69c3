package cold

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// This file compresses, encrypts and checks single blocks.

const (
	magic       = "cellgate-cold 1\n"
	headerBytes = len(magic) + 8
	// These are several times the most that is written: a log entry has up to 7 MiB.
	maxBlockBytes, maxObjectBytes = 64 << 20, 256 << 20
)

var (
	byteOrder = binary.BigEndian
	// errMalformed is for bytes that have the right hash, and so were wrong when they were written.
	errMalformed = fmt.Errorf("%w: it is malformed", ErrDamaged)

	// Neither can fail, since the options are fixed.
	compressor   = sync.OnceValue(func() *zstd.Encoder { return newCompressor(2) })
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes), zstd.WithDecoderLowmem(true))
		return d
	})
)

func newCompressor(blocksAtOnce int) *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(blocksAtOnce), zstd.WithWindowSize(1<<20),
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithZeroFrames(true))
	return e
}

type hash [16]byte

func hashOf(stored []byte) hash {
	sum := sha256.Sum256(stored)
	return hash(sum[:])
}

// block says where one is in its object, and what it must be.
type block struct {
	offset, length int
	hash           hash
}

// sealer turns a volume's blocks into their stored form, and back.
type sealer struct {
	// aead is nil if the volume has no key.
	aead       cipher.AEAD
	key        uint64
	compressor *zstd.Encoder
}

func newSealer(keys *keyring.Ring, v *Volume) (s sealer, err error) {
	s.key, s.compressor = v.key, compressor()
	if v.key != 0 {
		s.aead, err = keys.Cipher(keyring.ID(v.key), "cold "+v.Folder())
	}
	if err != nil {
		return s, fmt.Errorf("%w: cold volume %s: %w", ErrUnavailable, v.Folder(), err)
	}
	return s, nil
}

func (s sealer) appendHeader(dst []byte) []byte {
	return byteOrder.AppendUint64(append(dst, magic...), s.key)
}

func nonce(object, offset int) []byte {
	return byteOrder.AppendUint64(byteOrder.AppendUint32(nil, uint32(object)), uint64(offset))
}

// seal appends a block to the object with a number.
func (s sealer) seal(object []byte, number int, plain []byte) ([]byte, block, error) {
	if len(plain) > maxBlockBytes {
		return nil, block{}, errors.New("a row or a list of keys is too long for a cold volume")
	}
	offset := len(object)
	object = s.compressor.EncodeAll(plain, object)
	if s.aead != nil {
		object = s.aead.Seal(object[:offset], nonce(number, offset), object[offset:], nil)
	}
	return object, block{offset, len(object) - offset, hashOf(object[offset:])}, nil
}

// open takes bytes that have the block's hash.
func (s sealer) open(stored []byte, number int, b block) (plain []byte, err error) {
	if s.aead != nil {
		stored, err = s.aead.Open(nil, nonce(number, b.offset), stored, nil)
	}
	if err == nil {
		plain, err = decompressor().DecodeAll(stored, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return plain, nil
}

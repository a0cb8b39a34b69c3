package wallet

import (
	"bytes"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv/record"
)

// versions implements kv.Counters: an account's version counts the lines of its ledger.
type versions struct{}

func (versions) Number(buf, key []byte) (counter []byte, n uint64) {
	id, version, _ := bytes.Cut(key[1:], []byte{0})
	n, _ = record.Descending.Cut(version)
	return append(append(buf, tableAccount), id...), n
}

func (versions) Count(key, value []byte) uint64 {
	if key[0] != tableAccount {
		return 0
	}
	var a account
	k := codec.Reader(value)
	a.codeHead(&k)
	return a.version
}

package wallet

import (
	"fmt"
	"math/big"
	"math/bits"

	"github.com/ferrowise/cellgate/codec"
)

// Money is a sum of amounts. It has 128 bits, in two's complement, because 1,025
// full accounts would overflow 64. In JSON it is a string of digits.
type Money struct{ high, low uint64 }

// MoneyOf converts an amount.
func MoneyOf(amount int64) Money { return Money{uint64(amount >> 63), uint64(amount)} }

// Add returns m + o.
func (m Money) Add(o Money) Money {
	low, carry := bits.Add64(m.low, o.low, 0)
	return Money{m.high + o.high + carry, low}
}

// Sub returns m - o.
func (m Money) Sub(o Money) Money {
	low, borrow := bits.Sub64(m.low, o.low, 0)
	return Money{m.high - o.high - borrow, low}
}

func (m *Money) code(k *codec.Coder) {
	codec.Uint(k, &m.high)
	codec.Uint(k, &m.low)
}

func (m *Money) note(amount int64) { *m = m.Add(MoneyOf(amount)) }

// Sign returns -1, 0 or 1.
func (m Money) Sign() int {
	switch {
	case m.negative():
		return -1
	case m == Money{}:
		return 0
	}
	return 1
}

func (m Money) negative() bool { return int64(m.high) < 0 }

func (m Money) String() string {
	x := big.NewInt(int64(m.high))
	return x.Lsh(x, 64).Add(x, new(big.Int).SetUint64(m.low)).String()
}

// MarshalText gives the sum in decimal.
func (m Money) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText reads a sum in decimal.
func (m *Money) UnmarshalText(text []byte) error {
	x, ok := new(big.Int).SetString(string(text), 10)
	if !ok || x.BitLen() > 127 {
		return fmt.Errorf("%q is not a sum of money", text)
	}
	high, low := new(big.Int).DivMod(x, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int))
	*m = Money{uint64(high.Int64()), low.Uint64()}
	return nil
}

// Tally counts transfers and adds them up.
type Tally struct {
	Count int64 `json:"count"`
	Sum   Money `json:"sum"`
}

func (t *Tally) note(amount int64) { *t = t.add(Tally{1, MoneyOf(amount)}) }
func (t Tally) add(o Tally) Tally  { return Tally{t.Count + o.Count, t.Sum.Add(o.Sum)} }
func (t Tally) sub(o Tally) Tally  { return Tally{t.Count - o.Count, t.Sum.Sub(o.Sum)} }

// within reports whether t could tally some or all of the transfers in o.
func (t Tally) within(o Tally) bool {
	rest := o.sub(t)
	return rest == Tally{} || rest.Count > 0 && rest.Sum != Money{} && !rest.Sum.negative()
}

func (t Tally) String() string { return fmt.Sprintf("%v in %d transfers", t.Sum, t.Count) }

package period

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/kv"
)

// List is all that a state says of its cold history. The zero one is that of a new cell.
type List struct {
	// Keying is nil only if there are no periods.
	Keying *Keying
	// Periods are in order, and those with volumes come first.
	Periods []*Period
}

// ReadList returns a state's List.
func ReadList(state kv.Reader) (l List, err error) {
	var malformed error
	err = state.Scan([]byte(Prefix), []byte(PrefixEnd), func(key, value []byte) bool {
		l, malformed = l.With(key, value)
		return malformed == nil
	})
	return l, cmp.Or(err, malformed)
}

// With returns the list once a row under Prefix has been put. It leaves l as it is, and keeps neither argument.
func (l List) With(key, value []byte) (List, error) {
	if string(key) == Prefix {
		k, err := decodeKeying(value)
		return List{k, l.Periods}, err
	}
	p, err := Decode(key, value)
	if err != nil {
		return l, err
	}
	i := int(p.Number) - 1
	if l.Keying == nil || i > len(l.Periods) || p.Named() && i > l.Named() || !p.Named() && i < l.Named() {
		return l, ErrMalformed
	}
	l.Periods = slices.Concat(l.Periods[:i], []*Period{p}, l.Periods[min(i+1, len(l.Periods)):])
	return l, nil
}

// Named counts the periods that have volumes.
func (l List) Named() int {
	n := len(l.Periods)
	for n > 0 && !l.Periods[n-1].Named() {
		n--
	}
	return n
}

// Changes returns the puts of all its rows.
func (l List) Changes() (changes kv.Changes) {
	if l.Keying != nil {
		changes = changes.Add(l.Keying.Row())
	}
	for _, p := range l.Periods {
		changes = changes.Add(p.Row())
	}
	return changes
}

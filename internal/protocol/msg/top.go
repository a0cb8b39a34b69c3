package msg

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/codec"
)

// MaxHitters bounds a Hitters.
const MaxHitters = 32

// Hitters is a Misra-Gries summary: the commonest names of a stream, the commonest first. No count is too
// high, and none is too low by more than the stream's length over MaxHitters+1, however many are merged.
type Hitters []Hitter

// Hitter is a name and its count.
type Hitter struct {
	Name  string
	Count uint64
}

// Summarize returns the summary of exact counts.
func Summarize(counts map[string]uint64) (all Hitters) {
	for name, count := range counts {
		all = append(all, Hitter{name, count})
	}
	slices.SortFunc(all, func(a, b Hitter) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name)) })
	var floor uint64
	if len(all) > MaxHitters {
		floor = all[MaxHitters].Count
	}
	var kept Hitters
	for _, h := range all {
		if h.Count > floor {
			kept = append(kept, Hitter{h.Name, h.Count - floor})
		}
	}
	return kept
}

// plus returns the summary of both streams, with o's counts multiplied by scale. It changes neither.
func (h Hitters) plus(o Hitters, scale float64) Hitters {
	if len(o) == 0 {
		return h
	}
	counts := make(map[string]uint64, len(h)+len(o))
	for _, hitter := range h {
		counts[hitter.Name] = hitter.Count
	}
	for _, hitter := range o {
		counts[hitter.Name] += uint64(float64(hitter.Count) * scale)
	}
	return Summarize(counts)
}

// Top counts requests by each of four names that they may have.
type Top [4]Hitters

// The indexes of a Top.
const (
	TopAccounts = iota
	TopPayers
	TopPayees
	TopTokens
)

// Add merges another, with its counts multiplied by scale.
func (t *Top) Add(o Top, scale float64) {
	for i := range t {
		t[i] = t[i].plus(o[i], scale)
	}
}

func codeTop(c *codec.Coder, t *Top) {
	for i := range t {
		codec.Slice(c, (*[]Hitter)(&t[i]), MaxHitters, func(c *codec.Coder, h *Hitter) {
			codec.String(c, &h.Name)
			codec.Uint(c, &h.Count)
		})
	}
}

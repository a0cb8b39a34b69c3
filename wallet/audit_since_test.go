package wallet

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// part is a home's state, whose scans see the append-only rows only of the positions from one up to another.
type part struct {
	kv.Memory
	born     map[string]cellgate.Position
	from, to cellgate.Position
}

func (p part) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return p.Memory.Scan(from, to, func(key, value []byte) bool {
		born := p.born[string(key)]
		return Schema.IsAppendOnly(key[0]) && (born < p.from || born >= p.to) || visit(key, value)
	})
}

// compareWithAuditsInParts follows the audits in all these tests. With checkpoints at many
// places, it must find a problem if the whole audit has, and otherwise the same totals.
func (h *home) compareWithAuditsInParts(whole Totals) {
	h.audits++
	if len(h.applied) > 3000 || h.audits > 3 && h.audits%16 != 0 {
		return // Each scan of a kv.Memory sorts it, and some tests audit at every step.
	}
	for _, step := range []cellgate.Position{h.committed/8 + 1, h.committed/2 + 1} {
		var earlier *Checkpoint
		var from cellgate.Position
		for to := step; to <= h.committed; to += step {
			next, err := NextCheckpoint(nil, h.id, throughJSON(h, earlier), part{h.applied, h.born, from, to})
			must(h, err)
			if next != nil {
				earlier, from = next, to
			}
		}
		totals, err := AuditSince(nil, h.id, throughJSON(h, earlier), part{h.applied, h.born, from, math.MaxUint64})
		must(h, err)
		got, _ := json.Marshal(totals)
		want, _ := json.Marshal(whole)
		if string(got) != string(want) && (len(whole.Problems) == 0 || len(totals.Problems) == 0) {
			h.Fatalf("with checkpoints each %d entries, the audit gives\n%s\nand not\n%s", step, got, want)
		}
	}
}

func TestACheckpointServesLaterStatesAndHidesNoFault(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	a.do(transfer(ann, "first", bob, 3), OK)
	if early, err := NextCheckpoint(nil, a.id, nil, a.applied); early != nil || err != nil {
		t.Fatalf("a pending transfer gave %+v, %v", early, err)
	}
	a.deliver(b)
	earlier, err := NextCheckpoint(nil, a.id, nil, a.applied)
	must(t, err)
	from := a.committed + 1
	since := func() Totals {
		totals, err := AuditSince(nil, a.id, throughJSON(t, earlier), part{a.applied, a.born, from, math.MaxUint64})
		must(t, err)
		totals.At = a.appliedAt
		return totals
	}
	equal(t, since(), a.audit())
	a.do(transfer(ann, "second", bob, 7), OK)
	equal(t, since(), a.audit())
	a.applied.Delete(accountKey(nil, ann))
	equal(t, len(since().Problems) > 0, true)
}

func throughJSON(tb testing.TB, c *Checkpoint) (back *Checkpoint) {
	data, err := json.Marshal(c)
	must(tb, err)
	must(tb, json.Unmarshal(data, &back))
	return back
}

func TestATimeThatFallsAcrossACheckpointIsFound(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 100)
	for _, key := range []string{"second", "third"} {
		a.do(deposit(ann, key, 1), OK)
	}
	key := ledgerKey(nil, ann, 2)
	var l line
	a.tables.Reading(a.applied)
	equal(t, a.tables.Get(key, l.code), true)
	l.UnixMicro = 0
	a.applied.Put(key, slices.Clone(a.tables.Encode(l.code)))
	from := a.born[string(key)]
	earlier, err := NextCheckpoint(nil, a.id, nil, part{a.applied, a.born, 0, from})
	must(t, err)
	equal(t, earlier != nil, true)
	totals, err := AuditSince(nil, a.id, throughJSON(t, earlier), part{a.applied, a.born, from, math.MaxUint64})
	must(t, err)
	equal(t, len(totals.Problems), 1)
}

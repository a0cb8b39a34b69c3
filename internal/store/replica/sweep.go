package replica

import (
	"bytes"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// The standby's check sees only what writes rest on. The sweep compares the rest, for ever, a stretch of keys at
// a time. It rides on Appends and Acks, and adds nothing to the log while the states agree. It decides nothing
// either: where they differ, the home has the stretch checked by an entry, and a dispute follows as for a write.

const (
	// A stretch ends at either of these.
	maxStretchKeys, maxStretchBytes = msg.MaxSweptKeys, 128 << 10
	// A group begins one stretch at a time, for the home that has waited longest: at each firstSweepGap while
	// one of a pair has keys that were never compared, and otherwise at each sweepGap.
	firstSweepGap, sweepGap = pulseInterval, time.Second
)

// stretch sums up the first few keys of a state from some key on.
type stretch struct {
	keys [][]byte
	sum  uint64
	// next is the least possible key above it, or endOfKeys if the state ran out first.
	next []byte
}

func readStretch(state kv.Reader, from []byte) (stretch, error) {
	s, pairs := stretch{next: endOfKeys}, kv.Changes(nil)
	err := state.Scan(from, endOfKeys, func(key, value []byte) bool {
		s.keys, pairs = append(s.keys, bytes.Clone(key)), pairs.Add(key, value)
		if len(s.keys) < maxStretchKeys && len(pairs) < maxStretchBytes {
			return true
		}
		s.next = append(bytes.Clone(key), 0)
		return false
	})
	// Get may answer from memory that a scan does not look at. What it has wrong spoils the sum too.
	for rest := pairs; len(rest) > 0 && err == nil; {
		var key, value, got []byte
		key, value, rest = rest.Cut()
		got, err = state.Get(key)
		if !bytes.Equal(got, value) {
			pairs = pairs.Add(key, got)
		}
	}
	s.sum = xxhash.Sum64(pairs)
	return s, err
}

// noteAgreed takes a stretch that the other of the pair has too.
func (c *Copy) noteAgreed(from, next []byte) {
	if bytes.Compare(from, c.unswept) <= 0 && bytes.Compare(next, c.unswept) > 0 {
		c.unswept = next
	}
}

// sweeper is a home's part in the sweep.
type sweeper struct {
	// latest was last begun, at begun, and is awaited until it is answered. unsent says that it waits for an Append.
	latest          stretch
	asked           msg.Sweep
	begun           time.Duration
	awaited, unsent bool
	// next is where the round goes on, and theirUnswept is the standby's unswept, as far as is known.
	next, theirUnswept []byte
	// ahead has what reads have had checked before the first round gets there.
	ahead checkedRanges
}

// firstUnswept is the least key that either of the pair has yet to compare for the first time.
func (h *home) firstUnswept() []byte {
	if bytes.Compare(h.sweep.theirUnswept, h.unswept) < 0 {
		return h.sweep.theirUnswept
	}
	return h.unswept
}

func sweptAll(unswept []byte) bool { return bytes.Equal(unswept, endOfKeys) }

// sweepNext has at most one of the group's homes begin a stretch.
func (g *Group) sweepNext(now time.Duration) {
	if now-g.sweptAt < firstSweepGap {
		return
	}
	var next *home
	for _, c := range g.awake {
		h := c.home
		if h != nil && h.maySweep(now) && (now-g.sweptAt >= sweepGap || !sweptAll(h.firstUnswept())) && (next == nil || h.sweep.begun < next.sweep.begun) {
			next = h
		}
	}
	if next != nil {
		g.sweptAt = now
		g.touch(now, next.id).home.beginStretch()
	}
}

// mayCompare reports whether the pair is whole and keeping up.
func (h *home) mayCompare(now time.Duration) bool {
	return h.open && h.saving == 0 && h.dispute == nil && !h.meta.Closed && h.standby.view(now, h.commit).Current
}

// maySweep also requires that the last stretch is done with.
func (h *home) maySweep(now time.Duration) bool {
	return h.mayCompare(now) && (!h.sweep.awaited || now-h.sweep.begun > maxQuiet)
}

func (h *home) beginStretch() {
	s := &h.sweep
	from := h.firstUnswept()
	if sweptAll(from) {
		from = s.next
	}
	if sweptAll(from) {
		from = metaKey
	}
	ours, err := readStretch(&h.tx, from)
	if err != nil {
		h.discard(err)
		return
	}
	s.latest, s.asked = ours, msg.Sweep{Position: h.log.last(), From: from, Sum: ours.sum}
	s.begun, s.awaited, s.unsent = h.now, true, true
}

// send returns the question for an Append to the standby that ends at a position, if it has one.
func (s *sweeper) send(end cell.Position) *msg.Sweep {
	if !s.unsent || end < s.asked.Position {
		return nil
	}
	s.unsent = false
	return new(s.asked)
}

// compare has a standby read the same stretch at the same position. If it cannot, the home asks again.
func (f *follower) compare(m *msg.Sweep) error {
	if m == nil || m.Position > f.matched || !f.canCheck(m.Position) {
		return nil
	}
	if err := f.lookAhead(m.Position); err != nil {
		return err
	}
	ours, err := readStretch(&f.ahead, m.From)
	if err != nil {
		return err
	}
	f.swept = &msg.Swept{Sweep: msg.Sweep{Position: m.Position, From: bytes.Clone(m.From), Sum: ours.sum}}
	if ours.sum == m.Sum {
		f.noteAgreed(m.From, ours.next)
	} else {
		f.swept.Keys = ours.keys
	}
	f.swept.Unswept = f.unswept
	return nil
}

// endStretch takes the standby's answer.
func (h *home) endStretch(theirs *msg.Swept) error {
	s := &h.sweep
	if theirs == nil || !s.awaited || theirs.Position != s.asked.Position || !bytes.Equal(theirs.From, s.asked.From) || h.dispute != nil {
		return nil
	}
	ours := s.latest
	s.latest, s.awaited, s.theirUnswept = stretch{}, false, bytes.Clone(theirs.Unswept)
	if theirs.Sum == ours.sum {
		h.noteAgreed(s.asked.From, ours.next)
		s.next = ours.next
		return nil
	}
	// Either may lack a key that the other has.
	return h.ask(append(ours.keys, theirs.Keys...))
}

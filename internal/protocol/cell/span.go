package cell

import "slices"

// Span gives the epoch of each position in a stretch of log, without its
// entries. The zero Span is an empty log.
type Span struct {
	// Beneath is the entry just beneath the first one held.
	Beneath Mark `json:"beneath"`
	// Ends has the last entry of each epoch above Beneath, in order.
	Ends []Mark `json:"ends"`
}

// Last is the span's last entry, or Beneath if it holds none.
func (s Span) Last() Mark {
	if len(s.Ends) == 0 {
		return s.Beneath
	}
	return s.Ends[len(s.Ends)-1]
}

// At returns the mark at p, if p is from Beneath to Last.
func (s Span) At(p Position) (Mark, bool) { return markAt(s.Beneath, s.Ends, p) }

// Contains reports whether m is one of the marks from Beneath to Last.
func (s Span) Contains(m Mark) bool {
	at, ok := markAt(s.Beneath, s.Ends, m.Position)
	return ok && at == m
}

// markAt takes a span in parts, which stay in registers. A store calls it some fifty times for each transfer.
func markAt(beneath Mark, ends []Mark, p Position) (Mark, bool) {
	i := len(ends) - 1
	if p == beneath.Position {
		return beneath, true
	} else if p < beneath.Position || i < 0 || p > ends[i].Position {
		return Mark{}, false
	}
	for i > 0 && ends[i-1].Position >= p {
		i--
	}
	return Mark{ends[i].Epoch, p}, true
}

// Match returns the highest mark that both spans contain.
func (s Span) Match(o Span) (Mark, bool) {
	// The highest common mark ends an epoch in one span or the other.
	var best Mark
	found := false
	for _, pair := range [2][2]Span{{s, o}, {o, s}} {
		for _, m := range append([]Mark{pair[0].Beneath}, pair[0].Ends...) {
			if pair[1].Contains(m) && (!found || best.Less(m)) {
				best, found = m, true
			}
		}
	}
	return best, found
}

// Append adds one entry of epoch e.
func (s *Span) Append(e Epoch) {
	next := Mark{e, s.Last().Position + 1}
	if n := len(s.Ends); n > 0 && s.Ends[n-1].Epoch == e {
		s.Ends[n-1] = next
		return
	}
	s.Ends = append(s.Ends, next)
}

// Lowered returns the span that begins above prev, if the entries after prev lead up to this span's Beneath. Any above that are ignored.
func (s Span) Lowered(prev Mark, entries []Entry) (Span, bool) {
	if prev.Position >= s.Beneath.Position || s.Beneath.Position-prev.Position > Position(len(entries)) {
		return s, false
	}
	lower := Span{Beneath: prev}
	for _, e := range entries[:s.Beneath.Position-prev.Position] {
		lower.Append(e.Epoch)
	}
	return s.Above(lower)
}

// Above joins the span to a lower one, if that holds its Beneath. The result shares no memory with either.
func (s Span) Above(lower Span) (Span, bool) {
	if !lower.Contains(s.Beneath) {
		return s, false
	}
	joined := lower.Clone()
	joined.Truncate(s.Beneath.Position)
	if n := len(joined.Ends); n > 0 && len(s.Ends) > 0 && s.Ends[0].Epoch == s.Beneath.Epoch {
		joined.Ends = joined.Ends[:n-1]
	}
	joined.Ends = append(joined.Ends, s.Ends...)
	return joined, true
}

// Truncate drops the entries above p, which must not be below Beneath.
func (s *Span) Truncate(p Position) {
	last, ok := s.At(p)
	if !ok {
		return
	}
	s.Ends = slices.DeleteFunc(s.Ends, func(m Mark) bool { return m.Position >= p })
	if p > s.Beneath.Position {
		s.Ends = append(s.Ends, last)
	}
}

// Trim drops the entries up to p, if the span holds p.
func (s *Span) Trim(p Position) {
	if m, ok := s.At(p); ok {
		s.Beneath = m
		s.Ends = slices.DeleteFunc(s.Ends, func(m Mark) bool { return m.Position <= p })
	}
}

// Clone returns a span that shares no memory with s.
func (s Span) Clone() Span { return Span{s.Beneath, slices.Clone(s.Ends)} }

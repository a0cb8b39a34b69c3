package detect

import "time"

// peakHalfLife is how fast a Peak forgets.
const peakHalfLife = 15 * time.Second

// Peak is the largest duration seen lately. It halves every peakHalfLife.
type Peak struct{ value, at time.Duration }

// Note records a duration.
func (p *Peak) Note(now, d time.Duration) {
	if d >= p.At(now) {
		p.value, p.at = d, now
	}
}

// At returns the peak.
func (p *Peak) At(now time.Duration) time.Duration {
	return p.value >> (max(now-p.at, 0) / peakHalfLife)
}

package place

import (
	"cmp"
	"math"
)

const (
	// A sample counts against a Level by the logarithm of their ratio, less levelSlack, and the Level
	// changes once that adds up to levelEvidence. That takes two samples at half, or six at 0.8.
	levelSlack, levelEvidence = 0.05, 1.0
)

// Level is a ratio that is taken to be 1 until its samples have lastingly differed, and then stays at
// their mean until they differ again. This is a two-sided CUSUM test. A machine's speed wanders with its
// neighbours' work, and a mean that followed it would keep cells moving.
type Level struct {
	// The level is e to the power of log.
	log          float64
	above, below run
	// changed is the sign of the change that the last sample made, or zero.
	changed float64
}

// run is the latest samples that, taken together, lie on one side of a Level.
type run struct{ evidence, sum, samples float64 }

// Value returns the level.
func (l Level) Value() float64 { return math.Exp(l.log) }

// Set changes the level at once.
func (l *Level) Set(value float64) { *l = Level{log: math.Log(value)} }

// Add takes a sample, which must be above zero. One that jumps on in the direction of a change
// is believed at once: a slow store shows how slow it is only as it gives up cells.
func (l *Level) Add(sample float64) {
	was := l.log
	off := math.Log(sample) - was
	l.above.add(sample, off)
	l.below.add(sample, -off)
	switch {
	case off*l.changed > jump:
		l.Set(sample)
	case l.above.evidence >= levelEvidence:
		l.Set(l.above.sum / l.above.samples)
	case l.below.evidence >= levelEvidence:
		l.Set(l.below.sum / l.below.samples)
	}
	l.changed = float64(cmp.Compare(l.log, was))
}

func (r *run) add(sample, off float64) {
	*r = run{r.evidence + off - levelSlack, r.sum + sample, r.samples + 1}
	if r.evidence <= 0 {
		*r = run{}
	}
}

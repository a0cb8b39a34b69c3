package place

import "math"

const (
	// A sample that is over jump away from the mean, as a share of it, is news and not noise.
	jump = 0.12
	// maxSamples lets the mean follow a slow drift.
	maxSamples = 32
)

// Estimate is the mean of the samples since the last jump. Its noise shrinks for as long as
// nothing changes. It suits what is counted exactly and may change at once, such as a cell's load.
type Estimate struct {
	Mean    float64
	samples float64
}

// Scale corrects the mean, until the next sample replaces it.
func (e *Estimate) Scale(by float64) { *e = Estimate{Mean: by * e.Mean} }

// Add takes a sample.
func (e *Estimate) Add(sample float64) {
	if math.Abs(sample-e.Mean) > jump*e.Mean {
		e.samples = 0
	}
	e.samples = min(e.samples+1, maxSamples)
	e.Mean += (sample - e.Mean) / e.samples
}

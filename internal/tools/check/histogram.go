package check

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Histogram counts durations in buckets whose bounds grow by 1%. It is sparse
// because there is one for each second of each part, and all travel as JSON.
type Histogram map[int]int64

// bucketsPerE is the number of buckets in which a duration grows e times.
const bucketsPerE = 100

// Record counts a duration.
func (h *Histogram) Record(d time.Duration) { h.record(d, 1) }

// record counts a duration in a bucket of the given width, in percent.
func (h *Histogram) record(d time.Duration, width int) {
	bucket := int(math.Ceil(math.Log(float64(max(d, time.Microsecond))/float64(time.Microsecond)) * bucketsPerE))
	h.count((bucket+width-1)/width*width, 1)
}

func (h *Histogram) count(bucket int, n int64) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += n
}

// Add counts another's durations too.
func (h *Histogram) Add(o Histogram) {
	for bucket, n := range o {
		h.count(bucket, n)
	}
}

// Total is the number of durations counted.
func (h Histogram) Total() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

// Quantile returns the upper bound of the bucket that holds the quantile, so it
// never flatters. It is zero for an empty histogram.
func (h Histogram) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(h.Total())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		left -= h[bucket]
		if left <= 0 {
			return time.Duration(math.Exp(float64(bucket)/bucketsPerE) * float64(time.Microsecond))
		}
	}
	return 0
}

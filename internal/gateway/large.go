package gateway

import "errors"

// A request is large if its body may pass largeRequestBytes, and at most
// maxLargeRequests are in progress. So memory grows by kilobytes with each
// connection, not by maxBodyBytes.
const (
	largeRequestBytes = 32 << 10
	maxLargeRequests  = 128
)

var errTooManyLarge = errors.New("too many large requests are in progress")

// beginLarge counts the request among the large ones, if there is room.
func (x *exchange) beginLarge() bool {
	x.large = x.gateway.large.Add(1) <= maxLargeRequests
	if !x.large {
		x.gateway.large.Add(-1)
	}
	return x.large
}

func (x *exchange) endLarge() {
	if x.large {
		x.large = false
		x.gateway.large.Add(-1)
	}
}

package msg

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/codec"
)

// MaxTallies bounds those of one Traffic. It is an hour's for sixteen endpoints.
const MaxTallies = 1024

// Tally counts one minute's writes to one of the admin token's endpoints, such as the wallet's import.
type Tally struct {
	// Endpoint is a method and a path.
	Endpoint string
	// From is the minute's first second in Unix time, by the gateways' clocks. One that has started
	// within the minute gives that second instead, so that its new count does not pass for its old.
	From int64
	// Amount adds up the Requests' Command.Amount, as far as it can hold them.
	Requests, Amount uint64
}

// AddTally adds t to the tally of its endpoint and minute. If that is new, it is appended while there is room.
func AddTally(all []Tally, t Tally) []Tally {
	switch i := slices.IndexFunc(all, t.Continues); {
	case i >= 0:
		all[i].Requests += t.Requests
		all[i].Amount += min(t.Amount, math.MaxUint64-all[i].Amount)
	case len(all) < MaxTallies:
		all = append(all, t)
	}
	return all
}

// Continues reports whether two tallies are of one endpoint and minute.
func (t Tally) Continues(o Tally) bool { return t.From == o.From && t.Endpoint == o.Endpoint }

// CodeTally is a Tally's layout.
func CodeTally(c *codec.Coder, t *Tally) {
	codec.String(c, &t.Endpoint)
	codec.Int(c, &t.From)
	codec.Uint(c, &t.Requests)
	codec.Uint(c, &t.Amount)
}

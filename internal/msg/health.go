package msg

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
)

// MaxUnreached bounds a Health's list of peers.
const MaxUnreached = 1024

// Health is what only a process knows of itself. No decision rests on it. A store or
// a member sends it to every member. A gateway's goes in its Traffic, and is summed.
type Health struct {
	// Processes is 1, or the number summed. Ready counts the gateways whose /readyz passes.
	Processes, Ready int
	// ReloadFailed counts the processes that have refused the files on their disks.
	ReloadFailed int
	// Expires is when the first certificate in use runs out, in Unix seconds.
	Expires int64
	// Started is in Unix nanoseconds, and tells two processes of one name apart.
	Started int64
	// Unreached lists the stores to which none of the processes has a connection.
	Unreached []cell.NodeID
	// Overrides has the flags with which the process departs from its configuration.
	Overrides string
	Rollout   Rollout
}

// Plus sums the health of two sets of gateways.
func (h Health) Plus(o Health) Health {
	switch {
	case h.Processes == 0:
		return o
	case o.Processes == 0:
		return h
	}
	return Health{
		Processes: h.Processes + o.Processes, Ready: h.Ready + o.Ready, ReloadFailed: h.ReloadFailed + o.ReloadFailed,
		Rollout:   h.Rollout.Plus(o.Rollout),
		Expires:   min(h.Expires, o.Expires),
		Unreached: slices.DeleteFunc(slices.Clone(h.Unreached), func(id cell.NodeID) bool { return !slices.Contains(o.Unreached, id) }),
	}
}

func (*Health) kind() kind { return kindHealth }

func (h *Health) code(c *codec.Coder) {
	codec.Int(c, &h.Processes)
	codec.Int(c, &h.Ready)
	codec.Int(c, &h.ReloadFailed)
	codec.Int(c, &h.Expires)
	codec.Int(c, &h.Started)
	codec.Slice(c, &h.Unreached, MaxUnreached, codec.Uint[cell.NodeID])
	codec.String(c, &h.Overrides)
	h.Rollout.code(c)
}

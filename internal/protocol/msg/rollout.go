package msg

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/codec"
)

// MaxRolloutNames bounds each list of a Rollout, and MaxRolloutText its Failure.
const (
	MaxRolloutNames = 16
	MaxRolloutText  = 400
)

// Rollout says which configuration some processes run on, and whom it shuts out.
type Rollout struct {
	// Newest is the highest revision among the processes, and Oldest lists those with the lowest.
	Newest uint64
	Oldest []ProcessRevision
	// Failure names a process that ignores the files on its disk, and says why.
	Failure string
	// Refused names the machines that have left the configuration, and lately knocked.
	Refused []string
}

// ProcessRevision is the revision of one process's configuration.
type ProcessRevision struct {
	Name     string
	Revision uint64
	// ID tells two revisions of one number apart.
	ID string
}

// Plus joins the rollouts of two sets of gateways, which refuse nobody as nobody dials them.
func (r Rollout) Plus(o Rollout) Rollout {
	oldest := slices.Concat(r.Oldest, o.Oldest)
	slices.SortFunc(oldest, func(a, b ProcessRevision) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Name, b.Name))
	})
	return Rollout{Newest: max(r.Newest, o.Newest), Oldest: oldest[:min(len(oldest), MaxRolloutNames)], Failure: max(r.Failure, o.Failure)}
}

func codeRollout(c *codec.Coder, r *Rollout) {
	codec.Uint(c, &r.Newest)
	codec.Slice(c, &r.Oldest, MaxRolloutNames, func(c *codec.Coder, p *ProcessRevision) {
		codec.String(c, &p.Name)
		codec.Uint(c, &p.Revision)
		codec.String(c, &p.ID)
	})
	codec.String(c, &r.Failure)
	codec.Slice(c, &r.Refused, MaxRolloutNames, codec.String)
}

package operator

import "github.com/ferrowise/cellgate/internal/protocol/version"

// finalize commits the cluster's next version. The admin API has checked that every node supports it, so
// that none is shut out. Safety does not rest on that: a node that does not is refused from now on.
func (d *draft) finalize() error {
	if d.State.Version() >= version.Newest {
		return refuse(CodeNotNow, "the cluster is at version %d, the latest that its leader's program supports", d.State.Version())
	}
	d.version = d.State.Version() + 1
	d.say("finalize the upgrade to version %d", d.version)
	d.warn("no node can go back to an earlier program after this")
	return nil
}

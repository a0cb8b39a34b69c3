package node

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestANodeThatMissedAKeyFileDoesNotPassForUpToDate(t *testing.T) {
	for name, role := range map[string]cell.Role{"a-store-1": cell.RoleStore, "a-gateway-1": cell.RoleGateway} {
		x := newTheft(t)
		n := start(t, fileIn(x.old), name, role, Options{})
		for _, step := range []struct {
			config.Changes
			missed string
		}{
			{config.Changes{NewCA: true}, "ca.crt"},
			{config.Changes{RenewCerts: true}, "certs/" + name + ".pem"},
		} {
			revision := x.init(x.folder, step.Changes).Revision
			x.put(x.folder, x.old, config.FileName)
			_ = n.Reload() // The report has its error.
			if r := n.rollout(); r.Newest != revision || r.Oldest[0].Revision >= revision || !strings.Contains(r.Failure, step.missed) {
				t.Errorf("without %s of revision %d, the node reports %+v", step.missed, revision, r)
			}
			x.put(x.folder, x.old, step.missed)
			must(t, n.Reload())
			if r := n.rollout(); r.Oldest[0].Revision != revision || r.Failure != "" {
				t.Errorf("with %s of revision %d, the node reports %+v", step.missed, revision, r)
			}
		}
		x.init(x.folder, config.Changes{RetireCA: true})
		x.put(x.folder, x.old, config.FileName, "ca.crt")
		must(t, n.Reload())
	}
}

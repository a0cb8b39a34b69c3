package admin

import (
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// checkFolderIsNewest judges a folder by the members' status, or by the failure to get it:
// an old folder may lack the present admin token, or the present CA.
func checkFolderIsNewest(folder *config.Cluster, status *Status, failure error) error {
	var members []ConfigRevision
	if failure == nil {
		r := status.Rollout
		for _, m := range folder.Members() {
			// One that is no further than the leader has nothing else, or a fork that lost. That must not bar a revocation.
			if !status.FromLeader() || m.Name == status.Member || r.Revisions[m.Name] > r.Revisions[status.Member] {
				members = append(members, ConfigRevision{Member: m.Name, Revision: r.Revisions[m.Name], ID: r.IDs[m.Name]})
			}
		}
	} else if p, ok := errors.AsType[*Problem](failure); ok && p.Config != nil && p.Config.Cluster == folder.ID {
		members = append(members, *p.Config)
	} else if e, ok := errors.AsType[x509.UnknownAuthorityError](failure); ok && folder != nil && pki.IdentityOf(e.Cert).Cluster == folder.ID {
		return errors.New("the members' certificates are from a CA that it lacks. Use the newest copy, or if this is it, copy its certificates to them")
	}
	for _, m := range members {
		if !folder.ComesFrom(m.Revision, m.ID) {
			return fmt.Errorf("its revision %d does not come from the revision %d that %s runs on. "+
				"Use the newest copy, or bring this one up to date with apply's --fetch", folder.Revision, m.Revision, m.Member)
		}
	}
	return nil
}

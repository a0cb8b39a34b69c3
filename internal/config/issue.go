package config

import (
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/atomicfile"
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/pki"
)

// wanted is what one certificate must say.
type wanted struct {
	identity   pki.Identity
	generation pki.Generation
	hosts      []string
}

// wantedCertificates returns the cluster's certificates, by file.
func (c *Cluster) wantedCertificates(publicNames []string) map[string]*wanted {
	files, revoked := make(map[string]*wanted), c.revocations()
	for _, n := range c.Nodes {
		w := files[c.CertFile(n)]
		if w == nil {
			w = &wanted{identity: c.Identity(n), generation: revoked[c.Identity(n)]}
			files[c.CertFile(n)] = w
		}
		if n.Role != cell.RoleStore { // Stores serve no HTTPS, and must not pass for one who does.
			w.hosts = append(w.hosts, n.Host(), "localhost", "127.0.0.1")
		}
	}
	for _, w := range files {
		if w.identity.Role == cell.RoleGateway {
			w.hosts = append(w.hosts, publicNames...)
		}
		slices.Sort(w.hosts)
		w.hosts = slices.Compact(w.hosts)
	}
	return files
}

// isIn reports whether the file has a fitting certificate from these authorities.
func (w *wanted) isIn(path string, trusted pki.Bundle) bool {
	pair, err := pki.ReadPair(path)
	if err != nil || pki.IdentityOf(pair.Cert) != w.identity || pki.GenerationOf(pair.Cert) != w.generation || trusted.Issuer(pair.Cert) == nil {
		return false
	}
	return !slices.ContainsFunc(w.hosts, func(host string) bool { return pair.Cert.VerifyHostname(host) != nil })
}

// parallelWrites lets the syncs of many small files share the disk's commits.
const parallelWrites = 16

func (c *Cluster) updateCertificates(publicNames []string, ch Changes, first bool) error {
	var (
		authority pki.Pair
		trusted   pki.Bundle
		err       error
	)
	if first {
		authority, trusted, err = c.addAuthority(nil)
	} else {
		authority, trusted, err = c.readAuthority()
	}
	if err != nil {
		return err
	}
	files := c.wantedCertificates(publicNames)
	if ch.RetireCA {
		if err := c.retireAuthorities(authority, trusted, files); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(parallelWrites)
	for path, w := range files {
		group.Go(func() error {
			if !ch.RenewCerts && w.isIn(path, trusted) {
				return nil
			}
			pair, err := authority.Issue(w.identity, w.generation, w.hosts)
			if err != nil {
				return err
			}
			return writePair(path, pair)
		})
	}
	if err = group.Wait(); err == nil && ch.NewCA && !first {
		_, _, err = c.addAuthority(trusted)
	}
	return err
}

func (c *Cluster) readAuthority() (pki.Pair, pki.Bundle, error) {
	authority, err := pki.ReadPair(c.authorityFile())
	if err != nil {
		return pki.Pair{}, nil, fmt.Errorf("changing a cluster needs the folder that init first wrote, with its CA key: %w", err)
	}
	trusted, err := pki.ReadBundle(c.CAFile())
	if err == nil && !slices.ContainsFunc(trusted, authority.Cert.Equal) {
		err = fmt.Errorf("%s does not list the authority in %s", c.CAFile(), c.authorityFile())
	}
	return authority, trusted, err
}

// addAuthority has a new authority trusted before it can sign anything, so a
// crash between the two writes leaves a cluster that works.
func (c *Cluster) addAuthority(trusted pki.Bundle) (pki.Pair, pki.Bundle, error) {
	authority, err := pki.NewAuthority(c.ID)
	if err != nil {
		return pki.Pair{}, nil, err
	}
	trusted = append(trusted, authority.Cert)
	if err := atomicfile.Write(c.CAFile(), trusted.PEM(), 0o644); err != nil {
		return pki.Pair{}, nil, err
	}
	return authority, trusted, writePair(c.authorityFile(), authority)
}

func (c *Cluster) retireAuthorities(newest pki.Pair, trusted pki.Bundle, files map[string]*wanted) error {
	remaining := pki.Bundle{newest.Cert}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if w := files[path]; w.isIn(path, trusted) && !w.isIn(path, remaining) {
			return fmt.Errorf("%s still rests on an old CA: renew the certificates and copy them to every machine first", path)
		}
	}
	return atomicfile.Write(c.CAFile(), remaining.PEM(), 0o644)
}

func writePair(path string, pair pki.Pair) error {
	text, err := pair.PEM()
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text, 0o600)
}

package config

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// ServerName is a DNS name in each certificate of a role that serves HTTPS, and in
// no other. A client that demands it, such as a load balancer, cannot be led to send
// its token to a node of another role.
func ServerName(role cell.Role) string { return string(role) + ".cellgate.internal" }

// wanted is what one certificate must say.
type wanted struct {
	path       string
	identity   pki.Identity
	generation pki.Generation
	hosts      []string
}

// wantedCertificates returns a certificate for each entry of Nodes.
func (c *Cluster) wantedCertificates(publicNames []string) (all []wanted) {
	holders := c.holders()
	for _, n := range c.Nodes {
		w := wanted{path: c.CertFile(n), identity: c.Identity(n), generation: holders[c.Identity(n)]}
		if n.HTTP != "" { // One who serves no HTTPS must not pass for one who does.
			w.hosts = []string{n.Host(), "localhost", "127.0.0.1", ServerName(n.Role)}
		}
		if n.Role == cell.RoleGateway {
			w.hosts = append(w.hosts, publicNames...)
		}
		slices.Sort(w.hosts)
		w.hosts = slices.Compact(w.hosts)
		all = append(all, w)
	}
	return all
}

// isIssued reports whether the file has a fitting certificate from these authorities.
func (w wanted) isIssued(trusted pki.Bundle) bool {
	pair, err := pki.ReadPair(w.path)
	if err != nil || pki.IdentityOf(pair.Cert) != w.identity || pki.GenerationOf(pair.Cert) != w.generation || trusted.Issuer(pair.Cert) == nil {
		return false
	}
	return !slices.ContainsFunc(w.hosts, func(host string) bool { return pair.Cert.VerifyHostname(host) != nil })
}

func (p *Plan) planCertificates(publicNames []string, ch Changes) error {
	var (
		authority pki.Pair
		trusted   pki.Bundle
		err       error
	)
	if ch.CA != "" && !ch.NewCA && !p.isFirst() {
		return errors.New("--ca gives a running cluster another CA, and so goes with --new-ca")
	}
	if p.isFirst() {
		authority, trusted, err = p.addAuthority(nil, ch.CA)
	} else {
		authority, trusted, err = p.Cluster.readAuthority()
	}
	if err != nil {
		return err
	}
	// Only a further CA can take the place of one whose key is lost.
	if !ch.NewCA && !authority.Cert.Equal(trusted[len(trusted)-1]) {
		return fmt.Errorf("%s holds an older CA than the newest in %s: put back the one that --new-ca wrote, or if that is lost, begin again with --new-ca",
			p.Cluster.authorityFile(), p.Cluster.CAFile())
	}
	all, before := p.Cluster.wantedCertificates(publicNames), slices.Concat(p.old.Authorities, hashesOf(trusted))
	p.signer = authority
	if ch.RetireCA {
		if err := p.retireAuthorities(authority, trusted, all); err != nil {
			return err
		}
		p.keyChanges = append(p.keyChanges, fmt.Sprintf("trust only the newest CA, and retire %d", len(trusted)-1))
		trusted, p.Cluster.Endorsements, p.Cluster.Superseded = pki.Bundle{authority.Cert}, nil, nil
	}
	if ch.RenewCerts {
		p.keyChanges = append(p.keyChanges, "give every node a new certificate"+cutShortBy(authority))
		p.Cluster.Superseded = hashesOf(slices.DeleteFunc(slices.Clone(trusted), authority.Cert.Equal))
	}
	for _, w := range all {
		if !ch.RenewCerts && w.isIssued(trusted) {
			continue
		}
		if end := authority.Cert.NotAfter; time.Now().After(end) {
			if ch.NewCA {
				break // The renewal that must follow issues them all.
			}
			return fmt.Errorf("the CA ran out on %s, so no node would take its certificates: run --new-ca by itself, and then --renew-certs", end.Format(time.DateOnly))
		}
		pair, err := authority.Issue(w.identity, w.generation, w.hosts)
		if err != nil {
			return err
		}
		text, err := pair.PEM()
		if err != nil {
			return err
		}
		p.certificates = append(p.certificates, file{w.path, text, secretMode})
	}
	if ch.NewCA && !p.isFirst() {
		var next pki.Pair
		next, trusted, err = p.addAuthority(trusted, ch.CA)
		if err != nil {
			return err
		}
		err = p.Cluster.endorse(authority, next.Cert)
		p.keyChanges = append(p.keyChanges, "trust a new CA beside the old: every machine and HTTPS client needs the new ca.crt")
	}
	p.Cluster.Authorities = hashesOf(trusted)
	p.Cluster.withdraw(before, p.Cluster.Authorities)
	return err
}

// cutShortBy names a CA that would run out before a certificate that it issues now. No renewal cures that.
func cutShortBy(authority pki.Pair) string {
	if end := authority.Cert.NotAfter; time.Until(end) < pki.NodeLifetime {
		return fmt.Sprintf(", which works only until the CA runs out on %s: replace that with --new-ca", end.Format(time.DateOnly))
	}
	return ""
}

func (c *Cluster) readAuthority() (pki.Pair, pki.Bundle, error) {
	authority, err := pki.ReadPair(c.authorityFile())
	if err != nil {
		return pki.Pair{}, nil, fmt.Errorf("changing a cluster needs the folder that init first wrote, with its CA key: %w", err)
	}
	trusted, err := pki.ReadBundle(c.CAFile())
	trusted = c.withoutWithdrawn(trusted)
	switch {
	case err != nil:
	case slices.Contains(c.Withdrawn, hashOfCA(authority.Cert)):
		err = fmt.Errorf("%s holds a CA that was retired: changing the cluster needs the newest", c.authorityFile())
	case !slices.ContainsFunc(trusted, authority.Cert.Equal):
		err = fmt.Errorf("%s does not list the authority in %s", c.CAFile(), c.authorityFile())
	case c.LacksCA(trusted):
		err = fmt.Errorf("%s is older than %s, and lacks its newest CA", c.CAFile(), FileName)
	}
	return authority, trusted, err
}

// addAuthority has a new authority trusted before it can sign anything, so a
// crash between the two writes leaves a cluster that works.
func (p *Plan) addAuthority(trusted pki.Bundle, own string) (pki.Pair, pki.Bundle, error) {
	c := p.Cluster
	authority, err := pki.NewAuthority(c.ID)
	if own != "" {
		authority, err = pki.ReadAuthority(own, trusted)
	}
	if err == nil && slices.Contains(c.Withdrawn, hashOfCA(authority.Cert)) {
		err = fmt.Errorf("%s holds a CA that was retired", own)
	}
	if err != nil {
		return pki.Pair{}, nil, err
	}
	trusted = append(trusted, authority.Cert)
	text, err := authority.PEM()
	p.authorities, p.nextKey = []file{{c.CAFile(), trusted.PEM(), publicMode}}, []file{{c.authorityFile(), text, secretMode}}
	if p.isFirst() {
		p.authorities, p.nextKey = slices.Concat(p.authorities, p.nextKey), nil
	}
	return authority, trusted, err
}

func (p *Plan) retireAuthorities(newest pki.Pair, trusted pki.Bundle, all []wanted) error {
	remaining := pki.Bundle{newest.Cert}
	for _, w := range all {
		pair, err := pki.ReadPair(w.path)
		if err == nil && trusted.Issuer(pair.Cert) != nil && remaining.Issuer(pair.Cert) == nil {
			return fmt.Errorf("%s still rests on an old CA: renew the certificates and copy them to every machine first", w.path)
		}
	}
	p.authorities = []file{{p.Cluster.CAFile(), remaining.PEM(), publicMode}}
	return nil
}

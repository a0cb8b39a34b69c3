package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// Credentials are what one node proves itself with and whom it trusts. They
// never change: new files make new Credentials.
type Credentials struct {
	// Certificate is the node's own, with its key.
	Certificate *tls.Certificate
	// Trusted lists the authorities of its peers.
	Trusted Bundle
	// Holders says which of the certificates that they have issued are still good.
	Holders Holders
	// AuthorityExpiry is when the authority behind Certificate runs out.
	AuthorityExpiry time.Time

	pool *x509.CertPool
}

// Load reads a node's credentials, and checks that its peers will take them.
func Load(bundle Bundle, pairPath string, want Identity, holders Holders) (*Credentials, error) {
	pair, err := ReadPair(pairPath)
	if err != nil {
		return nil, err
	}
	c := &Credentials{
		Certificate: &tls.Certificate{Certificate: [][]byte{pair.Cert.Raw}, PrivateKey: pair.Key, Leaf: pair.Cert},
		Trusted:     bundle,
		Holders:     holders,
		pool:        bundle.Pool(),
	}
	if got := IdentityOf(pair.Cert); got != want {
		return nil, fmt.Errorf("%s belongs to %v, not to %v", pairPath, got, want)
	}
	if err := holders.Check(pair.Cert); err != nil {
		return nil, fmt.Errorf("%s: %w: copy the new file from the folder that init wrote", pairPath, err)
	}
	if _, err := c.Verify([]*x509.Certificate{pair.Cert}); err != nil {
		return nil, fmt.Errorf("%s is not valid under the CAs that the cluster trusts: %w", pairPath, err)
	}
	issuer := bundle.Issuer(pair.Cert)
	c.AuthorityExpiry = issuer.NotAfter
	if !bytes.Equal(issuer.RawIssuer, issuer.RawSubject) { // An HTTPS client may trust only the root above it.
		c.Certificate.Certificate = append(c.Certificate.Certificate, issuer.Raw)
	}
	return c, nil
}

// Verify checks the certificate that a peer presented, and says whose it is.
func (c *Credentials) Verify(presented []*x509.Certificate) (Identity, error) {
	if len(presented) == 0 {
		return Identity{}, ErrNoCertificate
	}
	options := x509.VerifyOptions{Roots: c.pool, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := presented[0].Verify(options); err != nil {
		return Identity{}, err
	}
	return IdentityOf(presented[0]), c.Holders.Check(presented[0])
}

// Trusting returns the same certificate with other authorities and holders.
func (c *Credentials) Trusting(bundle Bundle, holders Holders) *Credentials {
	d := *c
	d.Trusted, d.Holders, d.pool = bundle, holders, bundle.Pool()
	return &d
}

// Recheck returns a *Refusal if a certificate that was once verified has been withdrawn since.
// It checks no signature, so it is cheap enough to repeat for each connection.
func (c *Credentials) Recheck(cert *x509.Certificate) error {
	if !slices.ContainsFunc(c.Trusted, func(ca *x509.Certificate) bool { return bytes.Equal(ca.RawSubject, cert.RawIssuer) }) {
		return &Refusal{IdentityOf(cert), ErrRetiredCA}
	}
	return c.Holders.Check(cert)
}

// Own returns the node's certificate and key.
func (c *Credentials) Own() Pair { return Pair{c.Certificate.Leaf, c.Certificate.PrivateKey} }

package config

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/dial"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// The folders under KeyDir. Each node needs one file of the first, and nothing
// of the second.
const (
	certsDir   = "certs"
	secretsDir = "secrets"
)

// gatewaysSuffix names a site's gateways together. No node's name has a dot before a letter.
const gatewaysSuffix = ".gateways"

// CAFile holds the certificates of the authorities that the cluster trusts.
func (c *Cluster) CAFile() string { return filepath.Join(c.KeyDir, "ca.crt") }

// CertFile holds a node's certificate and key. Each entry of Nodes has its own, so
// the gateways of one host share theirs, and no two machines do.
func (c *Cluster) CertFile(n Node) string { return c.certFile(n.entryName()) }

func (c *Cluster) certFile(name string) string { return filepath.Join(c.KeyDir, certsDir, name+".pem") }

func (c *Cluster) authorityFile() string { return filepath.Join(c.KeyDir, secretsDir, "ca.pem") }

// Identity returns what a node's certificate must say.
func (c *Cluster) Identity(n Node) pki.Identity {
	return pki.Identity{Cluster: c.ID, Role: n.Role, Name: n.entryName()}
}

// entryName is the name of the node's entry in Nodes: for a gateway, its group's.
func (n Node) entryName() string {
	name, _, _ := strings.Cut(n.Name, ".")
	return name
}

// Version 1 gave each site one certificate for all its gateways. Init issues no
// more of these, and revokes a site's when any of its gateways leaves or is revoked.
// Until then it serves the hosts that have not been given their own.
func (c *Cluster) sharedCertFile(site string) string { return c.certFile(site + gatewaysSuffix) }

func (c *Cluster) sharedIdentity(site string) pki.Identity {
	return pki.Identity{Cluster: c.ID, Role: cell.RoleGateway, Name: site}
}

// CertFileInUse is CertFile, or the site's file on a gateways' host that has only that.
func (c *Cluster) CertFileInUse(n Node) string {
	own, shared := c.CertFile(n), c.sharedCertFile(n.SiteName)
	if n.Role == cell.RoleGateway && !exists(own) && exists(shared) {
		return shared
	}
	return own
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func hashOfCA(ca *x509.Certificate) Hash { return sha256.Sum256(ca.Raw) }

func hashesOf(bundle pki.Bundle) (hashes []Hash) {
	for _, ca := range bundle {
		hashes = append(hashes, hashOfCA(ca))
	}
	return hashes
}

// readTrusted returns the CAs in CAFile that the configuration names, if it names any.
func (c *Cluster) readTrusted() (pki.Bundle, error) {
	bundle, err := pki.ReadBundle(c.CAFile())
	if err != nil {
		return nil, err
	}
	bundle = c.onlyNamed(bundle)
	if len(bundle) == 0 {
		return nil, fmt.Errorf("%s has none of the CAs that %s names: copy both from the folder that init wrote", c.CAFile(), FileName)
	}
	return bundle, nil
}

func (c *Cluster) onlyNamed(bundle pki.Bundle) pki.Bundle {
	return slices.DeleteFunc(slices.Clone(bundle), func(ca *x509.Certificate) bool {
		return len(c.Authorities) > 0 && !slices.Contains(c.Authorities, hashOfCA(ca))
	})
}

func (c *Cluster) withoutWithdrawn(bundle pki.Bundle) pki.Bundle {
	return slices.DeleteFunc(slices.Clone(bundle), func(ca *x509.Certificate) bool { return slices.Contains(c.Withdrawn, hashOfCA(ca)) })
}

// LacksCA reports whether a bundle is without the newest CA that the configuration names.
func (c *Cluster) LacksCA(bundle pki.Bundle) bool {
	return len(c.Authorities) > 0 && !slices.Contains(hashesOf(bundle), c.Authorities[len(c.Authorities)-1])
}

// CheckCurrent says which file a node has yet to be given. Without it, the next step in replacing the CA would cut the node off.
func (c *Cluster) CheckCurrent(n Node, credentials *pki.Credentials) error {
	if c.LacksCA(credentials.Trusted) {
		return errors.New("ca.crt lacks the newest CA: copy it from the folder that init wrote")
	}
	superseded := slices.DeleteFunc(slices.Clone(credentials.Trusted), func(ca *x509.Certificate) bool { return !slices.Contains(c.Superseded, hashOfCA(ca)) })
	if superseded.Issuer(credentials.Certificate.Leaf) != nil {
		return fmt.Errorf("%s still rests on an old CA: copy it from the folder that init wrote", c.CertFile(n))
	}
	return nil
}

// Narrow has credentials that were read earlier let in only whom this configuration does.
func (c *Cluster) Narrow(credentials *pki.Credentials) *pki.Credentials {
	return credentials.Trusting(c.onlyNamed(c.withoutWithdrawn(credentials.Trusted)), c.holders())
}

// Credentials reads and checks a node's certificate and the authorities.
func (c *Cluster) Credentials(n Node) (*pki.Credentials, error) {
	bundle, err := c.readTrusted()
	if err != nil {
		return nil, err
	}
	path := c.CertFileInUse(n)
	if path == c.CertFile(n) {
		return pki.Load(bundle, path, c.Identity(n), c.holders())
	}
	credentials, err := pki.Load(bundle, path, c.sharedIdentity(n.SiteName), c.holders())
	if err != nil {
		return nil, fmt.Errorf("%s is missing, and %w", c.CertFile(n), err)
	}
	return credentials, nil
}

// ClientTLS returns settings that trust the cluster's nodes of one role, and nobody
// else: a host's name may be in the certificates of several roles. It returns nil
// if they serve plain HTTP.
func (c *Cluster) ClientTLS(role cell.Role) (*tls.Config, error) {
	if c.PlainHTTP {
		return nil, nil // Nil is how HTTP clients are told to use no settings.
	}
	bundle, err := c.readTrusted()
	if err != nil {
		return nil, err
	}
	holders := c.holders()
	return &tls.Config{
		RootCAs:    bundle.Pool(),
		MinVersion: tls.VersionTLS12,
		VerifyConnection: func(state tls.ConnectionState) error {
			cert := state.PeerCertificates[0]
			if id := pki.IdentityOf(cert); id.Role != role {
				return fmt.Errorf("the server is %v, not a %s", id, role)
			}
			return holders.Check(cert)
		},
	}, nil
}

// HTTPClient returns a client for the cluster's gateways or members. It uses
// no proxy and follows no redirect, so a token goes only where it is sent.
// Requests have no time limit but that of their context.
func (c *Cluster) HTTPClient(role cell.Role) (*http.Client, error) {
	const connectTimeout, idleTimeout, idlePerHost = 5 * time.Second, 30 * time.Second, 64
	settings, err := c.ClientTLS(role)
	if err != nil {
		return nil, err
	}
	dialer := &dial.Dialer{Dialer: net.Dialer{Timeout: connectTimeout}}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: dialer.DialContext,
			DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				return dialer.DialTLS(ctx, network, address, settings)
			},
			IdleConnTimeout:     idleTimeout,
			MaxIdleConnsPerHost: idlePerHost,
		},
	}, nil
}

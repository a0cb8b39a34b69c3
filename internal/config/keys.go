package config

import (
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/pki"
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

// CertFile holds a node's certificate and key. A site's gateways share one.
func (c *Cluster) CertFile(n Node) string {
	name := n.Name
	if n.Role == cell.RoleGateway {
		name = n.SiteName + gatewaysSuffix
	}
	return filepath.Join(c.KeyDir, certsDir, name+".pem")
}

func (c *Cluster) authorityFile() string { return filepath.Join(c.KeyDir, secretsDir, "ca.pem") }

// Identity returns what a node's certificate must say.
func (c *Cluster) Identity(n Node) pki.Identity {
	if n.Role == cell.RoleGateway {
		return pki.Identity{Cluster: c.ID, Role: n.Role, Name: n.SiteName}
	}
	return pki.Identity{Cluster: c.ID, Role: n.Role, Name: n.Name}
}

// Credentials reads and checks a node's certificate and the authorities.
func (c *Cluster) Credentials(n Node) (*pki.Credentials, error) {
	return pki.Load(c.CAFile(), c.CertFile(n), c.Identity(n), c.revocations())
}

// ClientTLS returns settings that trust the cluster's gateways and members, and
// nobody else. It returns nil if they serve plain HTTP.
func (c *Cluster) ClientTLS() (*tls.Config, error) {
	if c.PlainHTTP {
		return nil, nil // Nil is how HTTP clients are told to use no settings.
	}
	bundle, err := pki.ReadBundle(c.CAFile())
	if err != nil {
		return nil, err
	}
	revoked := c.revocations()
	return &tls.Config{
		RootCAs:          bundle.Pool(),
		MinVersion:       tls.VersionTLS12,
		VerifyConnection: func(state tls.ConnectionState) error { return revoked.Check(state.PeerCertificates[0]) },
	}, nil
}

// HTTPClient returns a client for the cluster's gateways and members. It uses
// no proxy and follows no redirect, so a token goes only where it is sent.
// Requests have no time limit but that of their context.
func (c *Cluster) HTTPClient() (*http.Client, error) {
	const connectTimeout, idleTimeout, idlePerHost = 5 * time.Second, 30 * time.Second, 64
	settings, err := c.ClientTLS()
	if err != nil {
		return nil, err
	}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
			TLSClientConfig:     settings,
			TLSHandshakeTimeout: connectTimeout,
			IdleConnTimeout:     idleTimeout,
			MaxIdleConnsPerHost: idlePerHost,
		},
	}, nil
}

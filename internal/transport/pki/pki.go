// Package pki makes and checks a cluster's certificates. Each names a role and
// a node, and is good for both ends of a connection.
package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/textfile"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 10 * year
	// NodeLifetime is how long a node's certificate lasts, if its authority does.
	NodeLifetime = 2 * year
	// backdate lets a machine whose wall clock is days behind still connect.
	backdate = 7 * 24 * time.Hour
)

// Identity is who a certificate says its holder is.
type Identity struct {
	Cluster string
	Role    cell.Role
	// Name is the node's. The gateways of one host have their group's.
	Name string
}

func (id Identity) String() string {
	return fmt.Sprintf("%s %q of cluster %q", id.Role, id.Name, id.Cluster)
}

// IdentityOf reads a certificate's subject. It proves nothing until the
// certificate is verified.
func IdentityOf(cert *x509.Certificate) Identity {
	s := cert.Subject
	if len(s.Organization) != 1 || len(s.OrganizationalUnit) != 1 {
		return Identity{}
	}
	return Identity{s.Organization[0], cell.Role(s.OrganizationalUnit[0]), s.CommonName}
}

// Pair is a certificate and its key. They share one file, so that they are
// replaced together.
type Pair struct {
	Cert *x509.Certificate
	Key  crypto.PrivateKey
}

// NewAuthority makes a certificate authority for a cluster.
func NewAuthority(cluster string) (Pair, error) {
	return sign(nil, authorityLifetime, &x509.Certificate{
		// Two authorities overlap during a change, so each has its own name.
		Subject:               pkix.Name{Organization: []string{cluster}, CommonName: "Cellgate CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	})
}

// Issue makes a node's pair. Hosts are the names that HTTPS clients may use.
func (p Pair) Issue(id Identity, generation Generation, hosts []string) (Pair, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{id.Cluster}, OrganizationalUnit: []string{string(id.Role)}, CommonName: id.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if generation > 0 {
		template.Subject.SerialNumber = fmt.Sprint(generation)
	}
	for _, host := range hosts {
		if ip, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, ip.AsSlice())
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return sign(&p, NodeLifetime, template)
}

// sign completes a template with a new key. A nil parent makes it self-signed.
// P-256 is the curve that every browser and load balancer accepts.
func sign(parent *Pair, lifetime time.Duration, template *x509.Certificate) (Pair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Pair{}, err
	}
	if parent == nil {
		parent = &Pair{template, key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdate), now.Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, parent.Cert, key.Public(), parent.Key)
	if err != nil {
		return Pair{}, fmt.Errorf("certificate for %s: %w", template.Subject.CommonName, err)
	}
	cert, err := x509.ParseCertificate(der)
	return Pair{cert, key}, err
}

// Sign signs data with the pair's key.
func (p Pair) Sign(data []byte) ([]byte, error) {
	signer, ok := p.Key.(*ecdsa.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("the key of %s is not an ECDSA key", p.Cert.Subject.CommonName)
	}
	sum := sha256.Sum256(data)
	return ecdsa.SignASN1(rand.Reader, signer, sum[:])
}

// Signed reports whether Sign made a signature with the key of cert.
func Signed(cert *x509.Certificate, data, signature []byte) bool {
	return cert.CheckSignature(x509.ECDSAWithSHA256, data, signature) == nil
}

// PEM encodes the pair for its file.
func (p Pair) PEM() ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(p.Key)
	return append(Bundle{p.Cert}.PEM(), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...), err
}

// ReadPair reads a file of one certificate and its key.
func ReadPair(path string) (Pair, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return Pair{}, err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return Pair{}, fmt.Errorf("%s: %w", path, err)
	}
	return Pair{pair.Leaf, pair.PrivateKey}, nil
}

// ReadAuthority reads an operator's own authority, which is to be trusted beside some others.
func ReadAuthority(path string, others Bundle) (Pair, error) {
	p, err := ReadPair(path)
	if err != nil {
		return Pair{}, err
	}
	if _, ok := p.Key.(*ecdsa.PrivateKey); !ok {
		return Pair{}, fmt.Errorf("%s: the CA's key must be an ECDSA key, though a root above it may have any", path)
	}
	if slices.ContainsFunc(others, func(ca *x509.Certificate) bool { return bytes.Equal(ca.RawSubject, p.Cert.RawSubject) }) {
		return Pair{}, fmt.Errorf("%s: the cluster has a CA called %q already, and tells its CAs apart by name", path, p.Cert.Subject)
	}
	// A trial finds whatever would make nodes refuse its certificates: its dates, usages or limits on names, or its not being a CA.
	trial, err := p.Issue(Identity{"trial", cell.RoleStore, "trial"}, 0, []string{"localhost", "127.0.0.1"})
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} {
		if err == nil {
			_, err = trial.Cert.Verify(x509.VerifyOptions{Roots: Bundle{p.Cert}.Pool(), KeyUsages: []x509.ExtKeyUsage{usage}})
		}
	}
	if err != nil {
		return Pair{}, fmt.Errorf("%s cannot issue certificates for both ends of a connection: %w", path, err)
	}
	return p, nil
}

// Bundle lists the authorities that are trusted, oldest first.
type Bundle []*x509.Certificate

// bundleHeader opens a file of several certificates, whose first would otherwise
// pass for the whole. Readers of PEM skip text outside its blocks.
const bundleHeader = "# %d certificates\n"

// ReadBundle reads a file of one or more certificates.
func ReadBundle(path string) (Bundle, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var b Bundle
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		b = append(b, cert)
	}
	if len(b) == 0 {
		return nil, fmt.Errorf("%s: the file holds no certificate", path)
	}
	var stated int
	_, _ = fmt.Sscanf(string(text), bundleHeader, &stated) // A file need not state its count.
	if len(b) < stated {
		return nil, fmt.Errorf("%s: the file is cut short: it holds %d of its %d certificates", path, len(b), stated)
	}
	return b, nil
}

// PEM encodes the bundle for its file.
func (b Bundle) PEM() []byte {
	var text []byte
	if len(b) > 1 {
		text = fmt.Appendf(text, bundleHeader, len(b))
	}
	for _, cert := range b {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
	}
	return text
}

// Pool returns the bundle in the form that package tls takes.
func (b Bundle) Pool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, cert := range b {
		pool.AddCert(cert)
	}
	return pool
}

// Issuer returns the authority that signed cert, or nil.
func (b Bundle) Issuer(cert *x509.Certificate) *x509.Certificate {
	i := slices.IndexFunc(b, func(ca *x509.Certificate) bool { return cert.CheckSignatureFrom(ca) == nil })
	if i < 0 {
		return nil
	}
	return b[i]
}

// ErrNoCertificate means that a peer presented no certificate.
var ErrNoCertificate = errors.New("no certificate")

package wire

import (
	"crypto/x509"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// A pass lets a member, a store or a router go before the gateways that wait for a handshake.
// The choice is made on TLS's first message, before any certificate has been shown,
// so that message must carry the proof: the dialler's certificate, and its signature
// of the acceptor's name. They travel as names of protocols, which nobody selects.
//
// A pass buys a place in a queue and nothing else. Somebody who can read the
// network could copy one, but would still fail the handshake.

// maxProtocolBytes is TLS's limit on the name of a protocol.
const maxProtocolBytes = 255

func passText(acceptor pki.Identity) []byte {
	return []byte("cellgate: a place in the queue of " + acceptor.Cluster + "/" + acceptor.Name)
}

// writePass returns a pass for one acceptor.
func writePass(own *pki.Credentials, acceptor pki.Identity) (protocols []string, err error) {
	signature, err := own.Own().Sign(passText(acceptor))
	text := base64.RawStdEncoding.EncodeToString(signature) + "." + base64.RawStdEncoding.EncodeToString(own.Certificate.Leaf.Raw)
	for part := range slices.Chunk([]byte(text), maxProtocolBytes) {
		protocols = append(protocols, string(part))
	}
	return protocols, err
}

// hasPass reports whether the protocols make a pass of a node in the configuration, other than a gateway.
func (w *Net) hasPass(protocols []string) bool {
	first, second, _ := strings.Cut(strings.Join(protocols, ""), ".")
	// What cannot be decoded fails the checks that follow.
	signature, _ := base64.RawStdEncoding.DecodeString(first)
	raw, _ := base64.RawStdEncoding.DecodeString(second)
	certificate, err := x509.ParseCertificate(raw)
	if err != nil || certificate.PublicKeyAlgorithm != x509.ECDSA || pki.IdentityOf(certificate).Role == cell.RoleGateway {
		return false
	}
	if !pki.Signed(certificate, passText(w.node.Config().Identity(w.node.Self)), signature) {
		return false
	}
	_, err = w.node.Credentials().Verify([]*x509.Certificate{certificate})
	return err == nil
}

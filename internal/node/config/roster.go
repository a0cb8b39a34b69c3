package config

import (
	"bytes"
	"compress/flate"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// MaxRosterBytes bounds an encoded Roster. One for 1,000 hosts is about a thirtieth of it.
const MaxRosterBytes = 512 << 10

// Roster is one revision of a configuration, just as the CA has signed it. The members commit it, and nodes
// pass it on. It holds no secret, and the holder of a node's key cannot forge one. It never changes.
type Roster struct {
	*Cluster
	// encoded is a line with the revision, its id and the signature, and then the signed text, deflated.
	encoded []byte
}

// ErrUnsigned is the error for a configuration that was edited, or of which only the RevocationList is signed.
var ErrUnsigned = errors.New("no CA that is trusted here has signed the configuration")

// signedText is the same wherever the cluster's folder is.
func (c *Cluster) signedText() ([]byte, error) {
	unsigned := c.Clone()
	unsigned.Signature = ""
	text, err := unsigned.Encode(filepath.Join(c.KeyDir, FileName))
	return bytes.TrimPrefix(text, []byte(fileHeader)), err
}

// SameSettings reports whether two configurations differ in nothing but their revisions and signatures.
func (c *Cluster) SameSettings(other *Cluster) bool {
	other = other.Clone()
	other.Revision, other.History = c.Revision, c.History
	own, err1 := c.signedText()
	theirs, err2 := other.signedText()
	return err1 == nil && err2 == nil && bytes.Equal(own, theirs)
}

// sign has the CA vouch for a text: the configuration's signedText, or its revocationsText.
func (c *Cluster) sign(authority pki.Pair, textOf func() ([]byte, error)) error {
	text, err := textOf()
	if err != nil {
		return err
	}
	signature, err := authority.Sign(text)
	c.Signature = base64.StdEncoding.EncodeToString(signature)
	return err
}

// Roster returns the configuration as nodes pass it on, or ErrUnsigned.
func (c *Cluster) Roster(trusted pki.Bundle) (*Roster, error) {
	text, err := c.signedText()
	if err != nil {
		return nil, err
	}
	if !signedByAny(c.withEndorsed(trusted), text, c.Signature) {
		return nil, ErrUnsigned
	}
	encoded := bytes.NewBuffer(fmt.Appendln(nil, c.Revision, c.RevisionID(), c.Signature))
	deflater, _ := flate.NewWriter(encoded, flate.DefaultCompression) // The level is valid.
	_, err = deflater.Write(text)
	if err := errors.Join(err, deflater.Close()); err != nil {
		return nil, err
	}
	if encoded.Len() > MaxRosterBytes {
		return nil, fmt.Errorf("the configuration is larger than %d KiB even when compressed", MaxRosterBytes>>10)
	}
	return &Roster{c, encoded.Bytes()}, nil
}

// Bytes returns the roster as it is sent and stored. The caller must not change them.
func (r *Roster) Bytes() []byte { return r.encoded }

// splitRoster reads the first line, which nobody has checked yet.
func splitRoster(encoded []byte) (revision uint64, id, signature string, deflated []byte, err error) {
	head, deflated, _ := bytes.Cut(encoded, []byte("\n"))
	if _, err := fmt.Sscanln(string(head), &revision, &id, &signature); err != nil || len(encoded) > MaxRosterBytes {
		return 0, "", "", nil, errors.New("it is not a roster")
	}
	return revision, id, signature, deflated, nil
}

// Covers reports whether an encoded roster claims to be this one, or one that it comes from. It parses nothing.
func (r *Roster) Covers(encoded []byte) bool {
	revision, id, _, _, err := splitRoster(encoded)
	return err == nil && r.ComesFrom(revision, id)
}

// ParseRoster reads what Roster.Bytes gave, for a machine whose keys are in keyDir. One of the trusted
// CAs must have signed it, or a later one that they have endorsed.
func ParseRoster(encoded []byte, keyDir string, trusted pki.Bundle) (*Roster, error) {
	revision, id, signature, deflated, err := splitRoster(encoded)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(deflated)), maxFileBytes))
	if err != nil {
		return nil, fmt.Errorf("inflate the roster: %w", err)
	}
	c, err := Parse(filepath.Join(keyDir, FileName), text)
	if err != nil {
		return nil, fmt.Errorf("the roster is not a sound %w", err)
	}
	if !signedByAny(c.withEndorsed(trusted), text, signature) || c.Revision != revision || c.RevisionID() != id {
		return nil, ErrUnsigned
	}
	c.Signature = signature
	return &Roster{c, bytes.Clone(encoded)}, nil
}

// OnMachine returns the configuration with what only a machine's own file can say: where its keys and data are.
// A file that was edited, as a lab's are, also keeps its addresses for the nodes that have not moved.
func (c *Cluster) OnMachine(file *Cluster, edited bool) *Cluster {
	local, own := c.Clone(), file.entries()
	local.KeyDir = file.KeyDir
	for i := range local.Nodes {
		n := &local.Nodes[i]
		was, known := own[n.Name]
		if !known || was.ID != n.ID {
			continue
		}
		n.DataDir, n.relativeDataDir = was.DataDir, was.relativeDataDir
		if edited && c.Ports == file.Ports && (sameMachine(was, *n) || !c.shutsOut(file, was)) {
			n.Address, n.Listen, n.HTTPListen = was.Address, was.Listen, was.HTTPListen
		}
	}
	return local
}

// Endorsement is a CA's certificate, and the signature of the CA before it. Both are in base64.
type Endorsement struct {
	Certificate string `yaml:"certificate"`
	Signature   string `yaml:"signature"`
}

// endorsed is what an Endorsement signs. The words keep it from passing for anything else.
func endorsed(certificate string) []byte { return []byte("cellgate: the next CA is " + certificate) }

func (c *Cluster) endorse(old pki.Pair, next *x509.Certificate) error {
	certificate := base64.StdEncoding.EncodeToString(next.Raw)
	signature, err := old.Sign(endorsed(certificate))
	c.Endorsements = append(c.Endorsements, Endorsement{certificate, base64.StdEncoding.EncodeToString(signature)})
	return err
}

// withEndorsed returns the trusted CAs, and the later ones for which they vouch.
func (c *Cluster) withEndorsed(trusted pki.Bundle) pki.Bundle {
	signers := slices.Clone(trusted)
	for _, e := range c.Endorsements {
		raw, _ := base64.StdEncoding.DecodeString(e.Certificate) // What cannot be decoded is no certificate.
		if ca, err := x509.ParseCertificate(raw); err == nil && signedByAny(signers, endorsed(e.Certificate), e.Signature) {
			signers = append(signers, ca)
		}
	}
	return signers
}

func signedByAny(signers pki.Bundle, text []byte, signature string) bool {
	raw, err := base64.StdEncoding.DecodeString(signature)
	return err == nil && slices.ContainsFunc(signers, func(ca *x509.Certificate) bool { return pki.Signed(ca, text, raw) })
}

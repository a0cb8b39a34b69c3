package config

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// RevocationList is all that one revision of a configuration refuses. Nodes pass it on to each
// other, so a machine that a copy has missed refuses the same. The CA signs it, so the holder of
// a node's key cannot forge one. It never changes.
type RevocationList struct {
	revocations
	// encoded is the signature in base64, a line end, and the revocations in JSON.
	encoded []byte
}

// revocations is what the CA signs. Its encoding changes only with Version.
type revocations struct {
	Cluster string
	lineage
	Withdrawn []Hash    `json:",omitempty"`
	Revoked   []Revoked `json:",omitempty"`
	// Valid and Authorities have the tokens and CAs that remain. They also end what was given up before version 3.
	Valid, Authorities []Hash
	Endorsements       []Endorsement `json:",omitempty"`
	// Tokens and Admin say what the valid tokens are still good for. The rest are wallet tokens.
	Tokens []NamedToken `json:",omitempty"`
	Admin  []Hash
}

// RevocationList returns nil for a file of version 1 or 2, which has none.
func (c *Cluster) RevocationList() *RevocationList {
	if len(c.History) == 0 {
		return nil
	}
	r := revocations{Cluster: c.ID, lineage: c.lineage(), Withdrawn: c.Withdrawn, Revoked: c.Revoked}
	r.Valid, r.Authorities, r.Endorsements = c.tokenHashes(), c.Authorities, c.Endorsements
	r.Tokens, r.Admin = c.Clone().NamedTokens, c.AdminTokens
	text, _ := json.Marshal(r) // It holds only numbers and text.
	return &RevocationList{r, append([]byte(c.Signature+"\n"), text...)}
}

func (c *Cluster) sign(authority pki.Pair) error {
	_, text, _ := bytes.Cut(c.RevocationList().encoded, []byte("\n"))
	signature, err := authority.Sign(text)
	c.Signature = base64.StdEncoding.EncodeToString(signature)
	return err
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

func signedByAny(signers pki.Bundle, text []byte, signature string) bool {
	raw, err := base64.StdEncoding.DecodeString(signature)
	return err == nil && slices.ContainsFunc(signers, func(ca *x509.Certificate) bool { return pki.Signed(ca, text, raw) })
}

// Bytes returns the list as it is sent and stored. The caller must not change them.
func (l *RevocationList) Bytes() []byte { return l.encoded }

// ParseRevocationList reads what Bytes gave, and keeps pointers into it. It checks no signature.
func ParseRevocationList(encoded []byte) (*RevocationList, error) {
	l := &RevocationList{encoded: encoded}
	_, text, _ := bytes.Cut(encoded, []byte("\n"))
	if err := json.Unmarshal(text, &l.revocations); err != nil {
		return nil, fmt.Errorf("revocation list: %w", err)
	}
	return l, nil
}

// Verify checks that one of the CAs has signed the list, or a later one that they have endorsed.
func (l *RevocationList) Verify(trusted pki.Bundle) error {
	head, text, _ := bytes.Cut(l.encoded, []byte("\n"))
	signers := slices.Clone(trusted)
	for _, e := range l.Endorsements {
		raw, _ := base64.StdEncoding.DecodeString(e.Certificate) // What cannot be decoded is no certificate.
		if ca, err := x509.ParseCertificate(raw); err == nil && signedByAny(signers, endorsed(e.Certificate), e.Signature) {
			signers = append(signers, ca)
		}
	}
	if !signedByAny(signers, text, string(head)) {
		return errors.New("no CA that this node trusts has signed the revocation list")
	}
	return nil
}

// Follows reports whether the list is of the same revision as another, or of one made from it.
func (l *RevocationList) Follows(earlier *RevocationList) bool { return l.follows(earlier.lineage) }

// Forks reports whether the list and a configuration are of revisions of which neither came from the other.
func (l *RevocationList) Forks(c *Cluster) bool {
	return !l.follows(c.lineage()) && !c.lineage().follows(l.lineage)
}

// CheckFork refuses a configuration that left the list's line before version 3. What was
// withdrawn until then is on no list, so the configuration could bring it back.
func (l *RevocationList) CheckFork(c *Cluster) error {
	if l.Forks(c) && c.lineage().beforeIDs() < l.beforeIDs() {
		return fmt.Errorf("the cluster has a revision that it does not come from: %w", ErrForked)
	}
	return nil
}

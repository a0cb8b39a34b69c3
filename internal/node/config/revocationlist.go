package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// RevocationList is the part of a revision that says who is let in. In a folder that b12e7723 made, the CA signs this
// and not the whole file, until `upgrade finalize` signs a Roster. Nodes of either release pass it on, so
// one that a copy has missed refuses the same as the rest. It never changes.
type RevocationList struct {
	// Cluster has only the revision, its tokens, its CAs and what it has withdrawn.
	*Cluster
	// encoded is the signature in base64, a line end, and the revocations in JSON.
	encoded []byte
}

// revocations is what the CA signs. Its encoding is b12e7723's, and cannot change.
type revocations struct {
	Cluster   string
	Revision  uint64
	History   cell.Ancestry
	Withdrawn []Hash    `json:",omitempty"`
	Revoked   []Revoked `json:",omitempty"`
	// Valid has every token. Those that are not in Tokens or Admin are wallet tokens.
	Valid, Authorities []Hash
	Endorsements       []Endorsement `json:",omitempty"`
	Tokens             []NamedToken  `json:",omitempty"`
	Admin              []Hash
}

func (c *Cluster) revocationsText() ([]byte, error) {
	return json.Marshal(revocations{
		c.ID, c.Revision, c.History, c.Withdrawn, c.Revoked, c.tokenHashes(), c.Authorities, c.Endorsements, c.NamedTokens, c.AdminTokens,
	})
}

// RevocationList returns the configuration's, or nil unless that is what one of the CAs has signed.
func (c *Cluster) RevocationList(trusted pki.Bundle) *RevocationList {
	text, err := c.revocationsText()
	if err != nil {
		return nil
	}
	list, err := ParseRevocationList(append([]byte(c.Signature+"\n"), text...))
	if err != nil || list.Verify(trusted) != nil {
		return nil
	}
	return list
}

// Bytes returns the list as it is sent and stored. The caller must not change them.
func (l *RevocationList) Bytes() []byte { return l.encoded }

// ParseRevocationList reads what Bytes gave. It checks no signature.
func ParseRevocationList(encoded []byte) (*RevocationList, error) {
	var r revocations
	_, text, _ := bytes.Cut(encoded, []byte("\n"))
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, fmt.Errorf("revocation list: %w", err)
	}
	c := &Cluster{
		ID: r.Cluster, Revision: r.Revision, History: r.History, Withdrawn: r.Withdrawn,
		Authorities: r.Authorities, Endorsements: r.Endorsements, NamedTokens: r.Tokens, AdminTokens: r.Admin,
	}
	others := c.tokenHashes()
	c.WalletTokens = slices.DeleteFunc(r.Valid, func(h Hash) bool { return slices.Contains(others, h) })
	for _, revoked := range r.Revoked {
		// A list names no routers, so a gateway goes on using one that has left. Only the file ends its last generation.
		if revoked.Drains && revoked.Role == cell.RoleRouter {
			revoked.Before, revoked.Drains = revoked.Before-1, false
		}
		if revoked.Before > 0 {
			c.Revoked = append(c.Revoked, revoked)
		}
	}
	return &RevocationList{c, bytes.Clone(encoded)}, nil
}

// Verify checks that one of the CAs has signed the list, or a later one that they have endorsed.
func (l *RevocationList) Verify(trusted pki.Bundle) error {
	signature, text, _ := bytes.Cut(l.encoded, []byte("\n"))
	if !signedByAny(l.withEndorsed(trusted), text, string(signature)) {
		return errors.New("no CA that is trusted here has signed the revocation list")
	}
	return nil
}

package config

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// TokenKind says what a bearer token is good for: it is one of the two below, or
// the name of a NamedToken. No token is of two kinds.
type TokenKind string

// The kinds of token.
const (
	WalletToken TokenKind = "wallet"
	AdminToken  TokenKind = "admin"
)

// Hash is the SHA-256 of a token, or of a CA's certificate. Nodes hold only tokens' hashes, so
// a machine's files give nobody a way in. Tokens are random, so a fast hash is enough.
type Hash [sha256.Size]byte

// errBadHash is a type error so that decoding goes on, and its line is found.
var errBadHash = &yaml.TypeError{Errors: []string{"not a SHA-256 hash"}}

// MarshalText gives the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalYAML reads a hash in hexadecimal.
func (h *Hash) UnmarshalYAML(n *yaml.Node) error { return h.UnmarshalText([]byte(n.Value)) }

// UnmarshalText reads a hash in hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return errBadHash
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return errBadHash
	}
	return nil
}

// TokenKinds lists the cluster's kinds of token.
func (c *Cluster) TokenKinds() []TokenKind {
	kinds := []TokenKind{WalletToken, AdminToken}
	for _, t := range c.NamedTokens {
		kinds = append(kinds, t.Name)
	}
	return kinds
}

// HasToken reports whether the cluster has a kind of token.
func (c *Cluster) HasToken(kind TokenKind) bool { return slices.Contains(c.TokenKinds(), kind) }

// hashes returns an empty list for a kind that the cluster lacks.
func (c *Cluster) hashes(kind TokenKind) *[]Hash {
	switch kind {
	case WalletToken:
		return &c.WalletTokens
	case AdminToken:
		return &c.AdminTokens
	}
	if t := c.namedToken(kind); t != nil {
		return &t.Hashes
	}
	return new([]Hash)
}

// tokenHashes lists the valid tokens of every kind.
func (c *Cluster) tokenHashes() (all []Hash) {
	for _, kind := range c.TokenKinds() {
		all = append(all, *c.hashes(kind)...)
	}
	return all
}

// OlderTokens counts the valid tokens of a kind, besides the newest.
func (c *Cluster) OlderTokens(kind TokenKind) int { return len(*c.hashes(kind)) - 1 }

// Identify returns the kind of a valid token, or "", and its scopes if it is a named one.
func (c *Cluster) Identify(token []byte) (kind TokenKind, scopes []string) {
	kind, named := c.Find(token)
	if named != nil {
		scopes = named.Scopes
	}
	return kind, scopes
}

// Find returns the kind of a valid token, or "", and its entry if it is a named one, which may have expired.
// Its time does not depend on how nearly a token matches, and it allocates nothing.
func (c *Cluster) Find(token []byte) (TokenKind, *NamedToken) {
	return c.FindHash(sha256.Sum256(token))
}

// FindHash is Find for a token's hash.
func (c *Cluster) FindHash(sum Hash) (TokenKind, *NamedToken) {
	switch {
	case sum.isAmong(c.WalletTokens):
		return WalletToken, nil
	case sum.isAmong(c.AdminTokens):
		return AdminToken, nil
	}
	for i := range c.NamedTokens {
		if t := &c.NamedTokens[i]; sum.isAmong(t.Hashes) {
			return t.Name, t
		}
	}
	return "", nil
}

func (h *Hash) isAmong(hashes []Hash) bool {
	matches := 0
	for i := range hashes {
		matches |= subtle.ConstantTimeCompare(h[:], hashes[i][:])
	}
	return matches == 1
}

// Accepts reports whether token is a valid one of this kind.
func (c *Cluster) Accepts(kind TokenKind, token []byte) bool {
	found, _ := c.Identify(token)
	return found != "" && found == kind
}

// AcceptsHeader is Accepts for the value of an Authorization header.
func (c *Cluster) AcceptsHeader(kind TokenKind, authorization string) bool {
	scheme, token, _ := strings.Cut(authorization, " ")
	return strings.EqualFold(scheme, "Bearer") && c.Accepts(kind, []byte(strings.TrimSpace(token)))
}

// TokenFile is where Init keeps the newest token of a kind.
func (c *Cluster) TokenFile(kind TokenKind) string {
	return filepath.Join(c.KeyDir, secretsDir, string(kind)+".token")
}

// Token returns a token for a tool to send: the one in the cluster's folder, or
// failing that in CELLGATE_WALLET_TOKEN or CELLGATE_ADMIN_TOKEN. The file comes
// first so that one cluster's token is not sent to another. Nodes never need it.
func (c *Cluster) Token(kind TokenKind) (string, error) {
	token, err := c.readToken(kind)
	if err == nil {
		return token, c.checkTokenFile(kind, token)
	}
	variable := "CELLGATE_" + strings.ToUpper(string(kind)) + "_TOKEN"
	if token := strings.TrimSpace(os.Getenv(variable)); token != "" {
		return token, nil
	}
	return "", fmt.Errorf("no %s token: %s is not set, and %w", kind, variable, err)
}

func (c *Cluster) readToken(kind TokenKind) (string, error) {
	text, err := os.ReadFile(c.TokenFile(kind))
	return strings.TrimSpace(string(text)), err
}

// checkTokenFile passes a token that the cluster accepts, and any other that is well formed.
func (c *Cluster) checkTokenFile(kind TokenKind, token string) error {
	if err := kind.check(token); err != nil && !slices.Contains(*c.hashes(kind), hashOf(token)) {
		return fmt.Errorf("%s: %w", c.TokenFile(kind), err)
	}
	return nil
}

const (
	// minTokenBytes keeps an emptied or mistyped token file from becoming valid.
	minTokenBytes = 20
	// drawnBytes is the length of rand.Text, which follows the prefix of a token that Init draws.
	drawnBytes = 26
)

func (kind TokenKind) prefix() string { return "cg_" + string(kind) + "_" }

func hashOf(token string) Hash { return sha256.Sum256([]byte(token)) }

// planToken keeps the token's file and the last of its kind's hashes alike. A token
// that someone has written to the file takes the place of the one that it overwrote.
// A lost file alone changes nothing.
func (p *Plan) planToken(kind TokenKind, rotate, retire bool) error {
	c := p.Cluster
	hashes := *c.hashes(kind)
	token, err := c.readToken(kind)
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case rotate || missing && len(hashes) == 0:
		token = kind.prefix() + rand.Text()
		if f := (file{c.TokenFile(kind), []byte(token + "\n"), secretMode}); len(hashes) == 0 {
			p.firstTokens = append(p.firstTokens, f)
		} else {
			p.tokens = append(p.tokens, f)
		}
	case missing && !retire:
		return nil
	case err != nil:
		return fmt.Errorf("%s token: %w", kind, err)
	default:
		if err := c.checkTokenFile(kind, token); err != nil {
			return err
		}
		if slices.Contains(c.Withdrawn, hashOf(token)) {
			return fmt.Errorf("%s holds a token that was withdrawn, and can never be valid again: "+
				"write the present one there, or pass --rotate-token %s", c.TokenFile(kind), kind)
		}
		hashes = hashes[:max(len(hashes)-1, 0)]
		if slices.Contains(hashes, hashOf(token)) { // The folder has missed a rotation, and would undo it.
			return c.errOldTokenFile(kind)
		}
	}
	if retire {
		hashes = nil
	}
	*c.hashes(kind) = append(hashes, hashOf(token))
	return nil
}

func (c *Cluster) errOldTokenFile(kind TokenKind) error {
	return fmt.Errorf("%s is not the cluster's newest %s token: copy that from the folder that made it, or delete this file", c.TokenFile(kind), kind)
}

// check refuses a file's content that no client would send. Taking it for a new
// token would end the one that clients have.
func (kind TokenKind) check(token string) error {
	drawn, ours := strings.CutPrefix(token, kind.prefix())
	switch {
	case strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }):
		return errors.New("a token must be one line of ASCII, with no space and no byte order mark")
	case len(token) < minTokenBytes:
		return fmt.Errorf("a token must have at least %d characters", minTokenBytes)
	case ours && len(drawn) < drawnBytes:
		return fmt.Errorf("the token is cut short: one that starts with %s has at least %d characters more", kind.prefix(), drawnBytes)
	}
	return nil
}

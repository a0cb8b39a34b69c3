package gateway

import (
	"bytes"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// anyToken is the kind for an endpoint that takes every valid token. No token can have this name.
const anyToken config.TokenKind = "*"

// need is what an endpoint asks of a caller: nothing if token is empty, and otherwise
// a token of that kind, or a named token with one of the scopes.
type need struct {
	token  config.TokenKind
	scopes []string
	// outOfScope is the answer to any other named token.
	outOfScope *problem
}

func newNeed(kind config.TokenKind, scopes []string) need {
	if len(scopes) == 0 {
		return need{kind, nil, errForbidden.because("this request takes the " + string(kind) + " token, and no named one")}
	}
	return need{kind, scopes, errForbidden.because("this request needs a token with the scope " + strings.Join(scopes, " or "))}
}

// authorize also returns the kind of a valid token, whether or not it will do.
func (g *gateway) authorize(authorization []byte, n need) (config.TokenKind, *problem) {
	if n.token == "" {
		return "", nil
	}
	switch kind, scopes := g.identify(authorization); {
	case kind == "":
		return "", errUnauthorized
	case n.token == kind || n.token == anyToken || slices.ContainsFunc(scopes, func(s string) bool { return slices.Contains(n.scopes, s) }):
		return kind, nil
	case scopes != nil:
		return kind, n.outOfScope
	default:
		return kind, errForbidden
	}
}

func (g *gateway) identify(authorization []byte) (config.TokenKind, []string) {
	scheme, token, _ := bytes.Cut(authorization, []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return "", nil
	}
	return g.config().Identify(bytes.TrimLeft(token, " "))
}

func (g *gateway) hasToken(authorization []byte) bool {
	kind, _ := g.identify(authorization)
	return kind != ""
}

package gateway

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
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

var (
	errExpired      = errUnauthorized.because("the token has expired")
	errOtherAccount = errForbidden.because("the token is limited to other accounts")
	errOneTenant    = errForbidden.because("this request takes only a token of the tenant main, since the application does not keep tenants' keys apart")
	errNoTenants    = (*problem)(cellgate.NotFinalized("a tenant other than main"))
	errNoRates      = (*problem)(cellgate.NotFinalized("a token with a rate"))
	errUnheard      = refusals[route.Unavailable].because("this gateway has yet to hear from its cluster, and the request was not applied")
)

// identity is whose a token is. Its kind is empty if the token is not the cluster's, and named is nil unless it is a named one.
type identity struct {
	kind  config.TokenKind
	named *config.NamedToken
}

func (g *gateway) identify(authorization []byte) (who identity) {
	if scheme, token, _ := bytes.Cut(authorization, []byte(" ")); bytes.EqualFold(scheme, []byte("Bearer")) {
		who.kind, who.named = g.config().Find(bytes.TrimLeft(token, " "))
	}
	return who
}

func (g *gateway) hasToken(authorization []byte) bool {
	return g.identify(authorization).meets(need{token: anyToken}, time.Now()) == nil
}

// rate is zero for a token that has none.
func (who identity) rate() int {
	if who.named == nil {
		return 0
	}
	return who.named.Rate
}

// meets returns nil if the token will do.
func (who identity) meets(n need, now time.Time) *problem {
	switch {
	case n.token == "":
		return nil
	case who.kind == "":
		return errUnauthorized
	case who.named != nil && who.named.Expired(now):
		return errExpired
	case n.token == who.kind || n.token == anyToken:
		return nil
	case who.named == nil:
		return errForbidden
	case slices.ContainsFunc(who.named.Scopes, func(s string) bool { return slices.Contains(n.scopes, s) }):
		return nil
	}
	return n.outOfScope
}

// callerOf returns what the application may know of a token, and so may send to a store.
// unheard must have been read first: once it is false, the version is known.
func (g *gateway) callerOf(who identity, unheard bool) (c cellgate.Caller, _ *problem) {
	if who.named != nil {
		c.Tenant = who.named.Tenant
	}
	switch {
	case g.version() >= cellgate.V2:
		c.Name = string(who.kind)
	case unheard && (c.Tenant != "" || who.rate() > 0):
		// The cluster may well be at V2, where such a request must not be called not_finalized.
		return c, errUnheard
	case c.Tenant != "":
		return c, errNoTenants
	case who.rate() > 0:
		return c, errNoRates
	}
	return c, nil
}

// mayAsk returns nil if the token will also do for the command that a request has turned out to be.
func (who identity) mayAsk(r *request, now time.Time) *problem {
	switch {
	case who.named != nil && !who.named.Reaches(r.command.ID):
		return errOtherAccount
	case r.caller.Tenant != "" && r.endpoint.Kind == cellgate.KeyedWrite && !r.callerTaken:
		return errOneTenant
	}
	for scope := range strings.FieldsSeq(r.command.Scope) {
		if p := who.meets(newNeed(r.endpoint.token, []string{scope}), now); p != nil {
			return p
		}
	}
	return nil
}

// mayUse returns nil if the cluster had the feature that a command needs, when its caller was named.
func mayUse(r *request, unheard bool) *problem {
	switch {
	case r.command.Feature == "" || r.caller.Name != "":
		return nil
	case unheard:
		return errUnheard
	}
	return (*problem)(cellgate.NotFinalized(r.command.Feature))
}

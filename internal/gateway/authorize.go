package gateway

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate"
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
)

// identity is whose a token is. Its kind is empty if the token is not the cluster's, and named is nil unless it is a named one.
type identity struct {
	kind  config.TokenKind
	named *config.NamedToken
	// hash is the token's, and roster the configuration in which it was looked up.
	hash   config.Hash
	roster *config.Cluster
}

func (g *gateway) identify(authorization []byte) (who identity) {
	if scheme, token, _ := bytes.Cut(authorization, []byte(" ")); bytes.EqualFold(scheme, []byte("Bearer")) {
		who.hash = sha256.Sum256(bytes.TrimLeft(token, " "))
		who.lookUp(g.config())
	}
	return who
}

func (who *identity) lookUp(roster *config.Cluster) {
	who.roster = roster
	who.kind, who.named = roster.FindHash(who.hash)
}

// hasToken looks at a request's token before its body has come.
func (x *exchange) hasToken(authorization []byte) bool {
	x.who = x.gateway.identify(authorization)
	return x.who.meets(need{token: anyToken}, time.Now()) == nil
}

// rate is zero for a token that has none.
func (who *identity) rate() int {
	if who.named == nil {
		return 0
	}
	return who.named.Rate
}

// meets returns nil if the token will do.
func (who *identity) meets(n need, now time.Time) *problem {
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

// callerAt returns what the application may know of a token at a version of the cluster, and so may send to a store.
func (who *identity) callerAt(v cellgate.Version) (c cellgate.Caller, _ *problem) {
	if who.named != nil {
		c.Tenant = who.named.Tenant
	}
	switch {
	case v >= cellgate.V2:
		c.Name = string(who.kind)
	case c.Tenant != "":
		return c, errNoTenants
	case who.rate() > 0:
		return c, errNoRates
	}
	return c, nil
}

// rights is what a command asks of a token, beyond its endpoint's need.
type rights struct{ account, scopes string }

// has returns nil if the token will also do for the command that a request has turned out to be.
func (who *identity) has(wanted rights, e *endpoint, now time.Time) *problem {
	if who.named != nil && !who.named.Reaches(wanted.account) {
		return errOtherAccount
	}
	for scope := range strings.FieldsSeq(wanted.scopes) {
		if p := who.meets(newNeed(e.token, []string{scope}), now); p != nil {
			return p
		}
	}
	return nil
}

// mayUse returns nil if the application and the cluster can take a command from its caller.
func mayUse(r *request) *problem {
	switch {
	case r.caller.Tenant != "" && r.endpoint.Kind == cellgate.KeyedWrite && !r.callerTaken:
		return errOneTenant
	case r.command.Feature != "" && r.caller.Name == "":
		return (*problem)(cellgate.NotFinalized(r.command.Feature))
	}
	return nil
}

// reauthorize checks an accepted request's token again, since a request may last a minute. It returns the token's
// present entry, which is nil unless it is a named one, or else the problem to answer. A token that has failed once
// stays refused. Only whoever has the exchange may call it.
func (x *exchange) reauthorize() (*config.NamedToken, *problem) {
	who := &x.who
	switch roster := x.gateway.config(); {
	case x.denial != nil:
	case roster != who.roster:
		who.lookUp(roster)
		now := time.Now()
		x.denial = who.meets(x.endpoint.need, now)
		if x.denial == nil && who.kind != x.caller { // The secret has passed to another name, and perhaps another tenant.
			x.denial = errUnauthorized
		}
		if x.denial == nil && x.endpoint.needsCell() {
			x.denial = who.has(x.wanted, x.endpoint, now)
		}
	case who.named != nil && !who.named.Expires.IsZero() && who.named.Expired(time.Now()):
		x.denial = errExpired
	}
	return who.named, x.denial
}

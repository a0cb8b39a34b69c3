package gateway

import (
	"bytes"
	"strings"

	"github.com/ferrowise/cellgate/internal/config"
	"github.com/ferrowise/cellgate/wallet"
)

// anyToken is the need of an endpoint that takes a token of either kind.
const anyToken config.TokenKind = "any"

// An endpoint is one method on one path.
type endpoint struct {
	// name labels it in metrics.
	name   string
	method string
	// path is split at its slashes. "*" stands for an account id or a key.
	path []string
	// token is empty if none is needed.
	token config.TokenKind
	// op is zero if the gateway answers by itself.
	op wallet.Op
}

func segments(path string) []string { return strings.Split(path, "/") }

// has reports whether the endpoint's path has an id or a key at that place.
func (e *endpoint) has(segment int) bool { return segment < len(e.path) && e.path[segment] == "*" }

// maxSegments is one more than in the longest path, so that a longer one matches none.
const maxSegments = 8

// endpoints is the whole API, the busiest first.
var endpoints = []endpoint{
	{"account", "GET", segments("/v1/accounts/*"), config.WalletToken, wallet.OpAccount},
	{"transfer", "POST", segments("/v1/accounts/*/transfers"), config.WalletToken, wallet.OpTransfer},
	{"entries", "GET", segments("/v1/accounts/*/entries"), config.WalletToken, wallet.OpEntries},
	{"deposit", "POST", segments("/v1/accounts/*/deposits"), config.WalletToken, wallet.OpDeposit},
	{"withdrawal", "POST", segments("/v1/accounts/*/withdrawals"), config.WalletToken, wallet.OpWithdraw},
	{"transfer_status", "GET", segments("/v1/accounts/*/transfers/*"), config.WalletToken, wallet.OpTransferStatus},
	{"key_status", "GET", segments("/v1/accounts/*/keys/*"), config.WalletToken, wallet.OpKeyStatus},
	{"cancel", "POST", segments("/v1/accounts/*/keys/*/cancel"), config.WalletToken, wallet.OpCancel},
	{"open", "PUT", segments("/v1/accounts/*"), config.WalletToken, wallet.OpOpen},
	{"import", "POST", segments("/v1/admin/import"), config.AdminToken, wallet.OpImport},
	{"cells", "GET", segments("/v1/cells"), anyToken, 0},
	{"healthz", "GET", segments("/healthz"), "", 0},
	{"readyz", "GET", segments("/readyz"), "", 0},
}

// path is a request's path, split before it is decoded and never cleaned, so
// that "/", "." and ".." are ids like any other.
type path struct {
	segments [maxSegments][]byte
	n        int
	query    []byte
	// fragment says that the target has a "#", which no client should send.
	fragment bool
}

// The places of the account id and the key.
const (
	idSegment  = 3
	keySegment = 5
)

// splitPath takes a request's target, which may name a scheme and a host.
func splitPath(target []byte) (p path) {
	raw, _, fragment := bytes.Cut(target, []byte("#"))
	p.fragment = fragment
	raw, p.query, _ = bytes.Cut(raw, []byte("?"))
	if !bytes.HasPrefix(raw, []byte("/")) {
		_, raw, _ = bytes.Cut(raw, []byte("://"))
		raw = raw[max(bytes.IndexByte(raw, '/'), 0):]
	}
	for more := true; more && p.n < maxSegments; p.n++ {
		p.segments[p.n], raw, more = bytes.Cut(raw, []byte("/"))
	}
	return p
}

func (p *path) fits(e *endpoint) bool {
	if p.n != len(e.path) {
		return false
	}
	for i, want := range e.path {
		if want != "*" && want != string(p.segments[i]) {
			return false
		}
	}
	return true
}

// find returns the endpoint for a method on the path, or nil.
func (p *path) find(method []byte) *endpoint {
	head := string(method) == "HEAD"
	for i := range endpoints {
		if e := &endpoints[i]; (e.method == string(method) || head && e.method == "GET") && p.fits(e) {
			return e
		}
	}
	return nil
}

// methods lists the methods that the path has.
func (p *path) methods() string {
	var methods []string
	for i := range endpoints {
		if e := &endpoints[i]; p.fits(e) {
			methods = append(methods, e.method)
		}
	}
	return strings.Join(methods, ", ")
}

package gateway

import (
	"fmt"
	"net/http"

	"github.com/ferrowise/cellgate/internal/route"
	"github.com/ferrowise/cellgate/wallet"
)

// problem is an error answer, as RFC 9457 lays it out.
type problem struct {
	status       int
	code, detail string
}

func (p problem) because(detail string) *problem {
	p.detail = detail
	return &p
}

func invalid(format string, args ...any) *problem {
	return errInvalid.because(fmt.Sprintf(format, args...))
}

var (
	errInvalid      = &problem{400, "invalid_request", ""}
	errUnauthorized = &problem{401, "unauthorized", "the Authorization header must be Bearer and a valid token"}
	errForbidden    = &problem{403, "forbidden", "the token is of the wrong kind: wallet and admin calls have separate tokens"}
	errNoRoute      = &problem{404, "not_found", "the API has no such path; a / in an id must be sent as %2F"}
	errMethod       = &problem{405, "method_not_allowed", "the Allow header lists this path's methods"}
	errSlow         = &problem{408, "request_timeout", "the request did not arrive within " + transferTimeout.String()}
	errTooLarge     = &problem{413, "too_large", "the body must be at most 1 MiB"}
	errOverloaded   = &problem{429, "overloaded", "the request was not applied; send it again later"}
	errLongHeader   = &problem{431, "too_large", "the request line and headers must be at most 4 KiB"}
	errInternal     = &problem{500, "internal_error", "the gateway failed, and the request was not applied"}
	errNotReady     = &problem{503, "not_ready", "this gateway is stopping, or can reach too few homes"}
	errUnknown      = &problem{504, "outcome_unknown", "the write may have been applied, or may yet be; send it again with the same key, or cancel the key"}
)

// refusals has the answer for each outcome but route.Served.
var refusals = [...]*problem{
	route.Unknown:      errUnknown,
	route.StaleEpoch:   {409, "stale_epoch", "the cell has left that epoch; the Cellgate-Epoch header gives the current one"},
	route.UnknownEpoch: {409, "unknown_epoch", "the cell has not reached the epoch in the request's Cellgate-Epoch header"},
	route.Overloaded:   errOverloaded,
	route.Unavailable:  {503, "cell_unavailable", "the account's cell is not serving, and the request was not applied"},
	route.CutOff:       {503, "cell_unavailable", "this gateway's site is cut off from the others, and the request was not applied; try another site"},
}

const finalAnswer = "; POST /v1/accounts/{id}/keys/{key}/cancel gives the final answer"

// declines has the answer for each of the wallet's codes that carries no detail.
var declines = map[wallet.Code]*problem{
	wallet.AccountNotFound:    {404, wallet.AccountNotFound.String(), "the account does not exist"},
	wallet.TransferNotFound:   {404, wallet.TransferNotFound.String(), "the account has sent no transfer with this key so far: it may be on its way, or declined or cancelled" + finalAnswer},
	wallet.KeyUnused:          {404, wallet.KeyUnused.String(), "the key has no result so far, and a write may still be on its way" + finalAnswer},
	wallet.PreconditionFailed: {412, wallet.PreconditionFailed.String(), "the account's version was not the one in If-Match; try again with a new key"},
	wallet.KeyCancelled:       {422, wallet.KeyCancelled.String(), "the Idempotency-Key was cancelled, and no request with it is ever applied"},
	wallet.InsufficientFunds:  {422, wallet.InsufficientFunds.String(), "the balance is less than the amount"},
	wallet.BalanceLimit:       {422, wallet.BalanceLimit.String(), "the balance could pass 2^53 - 1"},
	wallet.KeyReused:          {422, wallet.KeyReused.String(), "the Idempotency-Key was used for another request"},
	wallet.Overloaded:         errOverloaded,
}

func (p *problem) write(a *answer) {
	a.status = p.status
	a.header("Content-Type", "application/problem+json")
	switch p.status {
	case http.StatusUnauthorized:
		a.header("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		a.header("Retry-After", "1")
	}
	a.body = a.body.text(`{"title":`, http.StatusText(p.status)).number(`,"status":`, int64(p.status)).
		text(`,"code":`, p.code).text(`,"detail":`, p.detail).raw("}")
}

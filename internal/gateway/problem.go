package gateway

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
)

// problem is an error answer, the gateway's own or the application's.
type problem cellgate.Problem

func (p problem) because(detail string) *problem {
	p.Detail = detail
	return &p
}

func invalid(format string, args ...any) *problem {
	return (*problem)(cellgate.Invalid(fmt.Sprintf(format, args...)))
}

var (
	errUnauthorized = &problem{401, "unauthorized", "the Authorization header must be Bearer and a valid token"}
	errForbidden    = &problem{403, "forbidden", "the token is of the wrong kind: admin calls have a token of their own"}
	errNoRoute      = &problem{404, "not_found", "the API has no such path; a / in an id must be sent as %2F"}
	errMethod       = &problem{405, "method_not_allowed", "the Allow header lists this path's methods"}
	errSlow         = &problem{408, "request_timeout", "the request did not arrive within " + transferTimeout.String()}
	errTooLarge     = &problem{413, "too_large", "the body must be at most 1 MiB"}
	errOverloaded   = (*problem)(cellgate.Overloaded)
	errUnread       = errOverloaded.because("too many of this connection's answers are unread")
	errLongHeader   = &problem{431, "too_large", "the request line and headers must be at most 16 KiB"}
	errInternal     = &problem{500, "internal_error", "the gateway failed, and the request was not applied"}
	errHalted       = &problem{503, "not_ready", "one of this gateway's loops is halted"}
	errNotReady     = &problem{503, "not_ready", "this gateway is stopping, can reach too few homes, or is at a site with slow links"}
	errUnknown      = &problem{504, "outcome_unknown", "the write may have been applied, or may yet be; send it again with the same key"}
)

// refusals has the answer for each outcome but route.Served.
var refusals = [...]*problem{
	route.Unknown:      errUnknown,
	route.StaleEpoch:   {409, "stale_epoch", "the cell has left that epoch; the Cellgate-Epoch header gives the current one"},
	route.UnknownEpoch: {409, "unknown_epoch", "the cell has not reached the epoch in the request's Cellgate-Epoch header"},
	route.Overloaded:   errOverloaded,
	route.Unavailable:  {503, "cell_unavailable", "the cell is not serving, and the request was not applied"},
	route.CutOff:       {503, "cell_unavailable", "this gateway's site is cut off from the others, and the request was not applied; try another site"},
	route.DiskFull:     {503, "cell_unavailable", "a disk that holds the cell is full or too slow, and the request was not applied; reads still work"},
	route.NoHistory:    {503, "history_unavailable", "the request needs old history, which its storage has not given in time, and was not applied"},
	route.Quarantined:  errQuarantined,
	route.Denied:       errUnauthorized,
	route.NoRepeat:     errGarbledKey,
	route.TooLarge:     errTooLarge.because("the request would read, change or return more than a cell allows, and was not applied"),
}

func (p *problem) write(a *answer) {
	a.status = p.Status
	a.header("Content-Type", "application/problem+json")
	switch p.Status {
	case http.StatusUnauthorized:
		a.header("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		a.header("Retry-After", "1")
	}
	b := appendText(a.body, `{"title":`, http.StatusText(p.Status))
	b = strconv.AppendInt(append(b, `,"status":`...), int64(p.Status), 10)
	b = appendText(appendText(b, `,"code":`, p.Code), `,"detail":`, p.Detail)
	a.body = append(append(b, a.members...), '}')
}

// appendText appends before as it is, and text as a JSON string.
func appendText(b []byte, before, text string) []byte {
	b, _ = jsontext.AppendQuote(append(b, before...), text) // It repairs invalid UTF-8, which is its only error.
	return b
}

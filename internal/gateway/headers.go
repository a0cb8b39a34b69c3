package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/net/http/httpguts"

	"github.com/ferrowise/cellgate"
)

// The API's headers.
const (
	headerKey      = "Idempotency-Key"
	headerReplayed = "Idempotent-Replayed"
	headerTimeout  = "Cellgate-Timeout-Ms"
	headerEpoch    = "Cellgate-Epoch"
	headerCell     = "Cellgate-Cell"
	headerRegion   = "Cellgate-Region"
	headerSite     = "Cellgate-Site"
	headerServedBy = "Cellgate-Served-By"
	// These repeat the path's {id} and {key}.
	headerAccount = "Cellgate-Account"
	headerPathKey = "Cellgate-Key"
	// headerKeyAgain repeats headerKey.
	headerKeyAgain = "Cellgate-Idempotency-Key"
	// These two let a client tell a gateway's trouble from a cell's, and find another site.
	headerGatewaySite = "Cellgate-Gateway-Site"
	headerReady       = "Cellgate-Ready"
)

// reservedHeaders are those of an answer that an application may not set.
var reservedHeaders = []string{
	headerReplayed, headerEpoch, headerCell, headerRegion, headerSite, headerServedBy, headerGatewaySite, headerReady,
	"Cache-Control", "Connection", "Content-Encoding", "Content-Length", "Content-Type", "Date", "Keep-Alive",
	"Retry-After", "Trailer", "Transfer-Encoding", "Upgrade", "Www-Authenticate",
}

// checkHeaders keeps an application from splitting an answer, or contradicting the gateway.
func checkHeaders(headers []cellgate.Header) error {
	for _, h := range headers {
		if !httpguts.ValidHeaderFieldName(h.Name) || !httpguts.ValidHeaderFieldValue(h.Value) || slices.Contains(reservedHeaders, http.CanonicalHeaderKey(h.Name)) {
			return fmt.Errorf("the application's header %q is not valid HTTP, or is one that the gateway sets", h.Name)
		}
	}
	return nil
}

// slot is the place of a header that some endpoint honours.
type slot int

const (
	slotKey slot = iota
	slotTimeout
	slotEpoch
	slotAccount
	slotPathKey
	slotKeyAgain
	ownSlots
	// The application's follow.
	slots = ownSlots + cellgate.MaxHeaders
)

var ownHeaders = [ownSlots]string{headerKey, headerTimeout, headerEpoch, headerAccount, headerPathKey, headerKeyAgain}

// headers has those of a request that change what it asks. It points into the
// parsed request.
type headers struct {
	names   []string
	values  [slots][]byte
	present [slots]bool
	// authorization is that header's value, if authorized.
	authorization []byte
	authorized    bool
	plainOffer    bool
	// problem is the first header that no endpoint would honour.
	problem *problem
}

// add sorts a header, whose name is in its canonical form.
func (h *headers) add(name, value []byte, ids *requestIDs) {
	switch string(name) {
	case "Host", "Content-Length", "Content-Type", "Transfer-Encoding":
	case "Authorization":
		h.refuseIf(h.authorized, name, onlyOnce)
		if !h.authorized {
			h.authorization, h.authorized = value, true
		}
	case "Connection":
		h.plainOffer = string(value) == plainOffer
	case "X-Request-Id":
		ids.request = keepID(ids.request, value)
	case "Traceparent":
		ids.trace = keepID(ids.trace, value)
	case "Content-Encoding":
		h.refuseIf(!bytes.EqualFold(value, []byte("identity")), name, unsupported)
	case "Expect":
		h.refuseIf(!bytes.EqualFold(value, []byte("100-continue")), name, "must be 100-continue, or absent")
	case "If", "Range", "Content-Range", "X-Http-Method", "X-Http-Method-Override", "X-Method-Override":
		h.refuseIf(true, name, unsupported)
	default:
		h.keep(name, value)
	}
}

const (
	// Of two values, a proxy on the way might have believed the other.
	onlyOnce    = "must be given only once"
	unsupported = "is not a header of this API"
)

// keep puts a header in its slot. Proxies and tracers add headers of their own,
// so the only others refused are preconditions and misspellings of ours.
func (h *headers) keep(name, value []byte) {
	for slot, known := range h.names {
		if known == string(name) {
			h.refuseIf(h.present[slot], name, onlyOnce)
			h.values[slot], h.present[slot] = value, true
			return
		}
	}
	h.refuseIf(bytes.HasPrefix(name, []byte("If-")) || bytes.HasPrefix(name, []byte("Cellgate")), name, unsupported)
}

func (h *headers) refuseIf(bad bool, name []byte, complaint string) {
	if bad && h.problem == nil {
		h.problem = invalid("%s %s", shorten(name), complaint)
	}
}

// take returns a header to the code that honours it, and empties its slot.
func (h *headers) take(s slot) (value []byte, present bool) {
	present, h.present[s] = h.present[s], false
	return h.values[s], present
}

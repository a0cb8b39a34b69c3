// Package commerce is the workload that uses all of the wallet: currencies, holds, fees, refunds, several payees,
// freezing and closing, waiting and statements. Package judge, beneath it, has the rules.
//
// It knows the wallet only by its HTTP API, and has no clock or socket. So the load generator and
// the simulator send the same requests, and are judged by the same code.
package commerce

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/client"
)

// Op is a kind of request.
type Op string

// The requests.
const (
	Open          Op = "open"
	Deposit       Op = "deposit"
	Withdraw      Op = "withdraw"
	Transfer      Op = "transfer"
	Pay           Op = "pay"
	ReadPayment   Op = "read payment"
	PlaceHold     Op = "place hold"
	SetStatus     Op = "set status"
	Release       Op = "release"
	Cancel        Op = "cancel"
	LookUp        Op = "look up"
	ReadAccount   Op = "read account"
	ReadEntries   Op = "read entries"
	Search        Op = "search"
	ReadStatement Op = "read statement"
	ReadTransfer  Op = "read transfer"
	ReadHold      Op = "read hold"
	ReadHolds     Op = "read holds"
)

// routes has each request's method, and its path beneath the account.
var routes = map[Op]struct{ method, path string }{
	Open:          {http.MethodPut, ""},
	Deposit:       {http.MethodPost, "/deposits"},
	Withdraw:      {http.MethodPost, "/withdrawals"},
	Transfer:      {http.MethodPost, "/transfers"},
	Pay:           {http.MethodPost, "/payments"},
	ReadPayment:   {http.MethodGet, "/payments/{key}"},
	PlaceHold:     {http.MethodPost, "/holds"},
	SetStatus:     {http.MethodPost, "/status"},
	Release:       {http.MethodPost, "/holds/{key}/release"},
	Cancel:        {http.MethodPost, "/keys/{key}/cancel"},
	LookUp:        {http.MethodGet, "/keys/{key}"},
	ReadAccount:   {http.MethodGet, ""},
	ReadEntries:   {http.MethodGet, "/entries"},
	Search:        {http.MethodGet, "/entries"},
	ReadStatement: {http.MethodGet, "/statement"},
	ReadTransfer:  {http.MethodGet, "/transfers/{key}"},
	ReadHold:      {http.MethodGet, "/holds/{key}"},
	ReadHolds:     {http.MethodGet, "/holds"},
}

// Pays reports whether the request can add an entry to its account.
func (op Op) Pays() bool { return op == Deposit || op == Withdraw || op == Transfer }

// Keyed reports whether the request has an idempotency key of its own.
func (op Op) Keyed() bool { return op.Pays() || op == Pay || op == PlaceHold || op == SetStatus }

// Request is what a client asks, the same in each of its attempts.
type Request struct {
	Op      Op     `json:"op"`
	Account string `json:"account"`
	// Key is the request's idempotency key, or the key in its path.
	Key string `json:"key,omitzero"`
	Body
	IfVersion *uint64 `json:"if_version,omitzero"`
	Wait      bool    `json:"wait,omitzero"`
	// Edited marks a request that has the key of another, whose result was known by then.
	Edited bool `json:"edited,omitzero"`
	// After and Limit select a page, and From and Until a statement.
	After uint64    `json:"after,omitzero"`
	Limit int       `json:"limit,omitzero"`
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Sought is the reference of a search, which has a page too.
	Sought string `json:"sought,omitzero"`
}

// Body is a request's JSON.
type Body struct {
	Currency  string               `json:"currency,omitzero"`
	To        string               `json:"to,omitzero"`
	Amount    int64                `json:"amount,omitzero"`
	Seconds   int64                `json:"seconds,omitzero"`
	Status    client.AccountStatus `json:"status,omitzero"`
	Reference string               `json:"reference,omitzero"`
	Hold      string               `json:"hold,omitzero"`
	Fee       client.Fee           `json:"fee,omitzero"`
	RefundOf  uint64               `json:"refund_of,omitzero"`
	Override  bool                 `json:"override,omitzero"`
	Mode      client.Mode          `json:"mode,omitzero"`
	// Legs is a pointer so that bodies can be compared.
	Legs *[]client.Leg `json:"legs,omitzero"`
}

// Message is a request in HTTP's terms. Its Pattern has {id} and {key} in place of the names.
type Message struct {
	Method, Pattern string
	Query           url.Values
	Header          http.Header
	Body            []byte
}

// Message returns what is sent.
func (r *Request) Message() Message {
	route := routes[r.Op]
	m := Message{Method: route.method, Pattern: "/v1/accounts/{id}" + route.path, Header: http.Header{}}
	switch r.Op {
	case ReadEntries, Search:
		m.Query = url.Values{"after": {strconv.FormatUint(r.After, 10)}, "limit": {strconv.Itoa(r.Limit)}}
		if r.Op == Search {
			m.Query.Set("reference", r.Sought)
		}
	case ReadStatement:
		m.Query = url.Values{"from": {r.From.Format(time.RFC3339Nano)}, "until": {r.Until.Format(time.RFC3339Nano)}}
	}
	if r.Op.Keyed() {
		m.Header.Set("Idempotency-Key", r.Key)
	}
	if r.IfVersion != nil {
		m.Header.Set("If-Match", fmt.Sprintf(`"%d"`, *r.IfVersion))
	}
	if r.Wait {
		m.Header.Set("Cellgate-Wait", "settled")
	}
	if r.Body != (Body{}) {
		m.Body, _ = json.Marshal(r.Body) // Strings and numbers cannot fail.
	}
	return m
}

// Target returns the path and the query of the request's message.
func (r *Request) Target(m Message) string {
	path := strings.NewReplacer("{id}", url.PathEscape(r.Account), "{key}", url.PathEscape(r.Key)).Replace(m.Pattern)
	return strings.TrimSuffix(path+"?"+m.Query.Encode(), "?")
}

func (r *Request) String() string {
	m := r.Message()
	return strings.TrimSpace(fmt.Sprintf("%s %s %v %s", m.Method, r.Target(m), m.Header, m.Body))
}

// Answer is what came back.
type Answer struct {
	// Status is zero if nothing came. Unsent then says that the request cannot have arrived.
	Status int  `json:"status,omitzero"`
	Unsent bool `json:"unsent,omitzero"`
	// Code is an error's, and Text the body of any other answer.
	Code client.Code `json:"code,omitzero"`
	Text string      `json:"text,omitzero"`
	// Transfer and Epoch are the headers Cellgate-Transfer and Cellgate-Epoch.
	Transfer client.Status `json:"transfer,omitzero"`
	Epoch    uint64        `json:"epoch,omitzero"`
}

// OK reports whether the request succeeded.
func (a *Answer) OK() bool { return a.Status == http.StatusOK || a.Status == http.StatusCreated }

// Unknown reports whether the client cannot tell if the request was applied.
func (a *Answer) Unknown() bool {
	return a.Status == 0 && !a.Unsent || a.Status == http.StatusGatewayTimeout
}

// Failed reports whether the answer says nothing of the account, so that the request should be repeated.
func (a *Answer) Failed() bool {
	return a.Unknown() || a.Unsent || a.Code == client.ErrOverloaded || a.Code == client.ErrCellUnavailable || a.Code == client.ErrHistoryUnavailable ||
		a.Code == client.ErrNotIndexed
}

// Call is one attempt at a request. Whatever the wallet did for it lies between its two times,
// unless its outcome is unknown.
type Call struct {
	Request
	Answer   Answer        `json:"answer"`
	Sent     time.Duration `json:"sent"`
	Received time.Duration `json:"received"`
}

// Record is all that was sent to a market's accounts.
type Record struct {
	Accounts []string `json:"accounts"`
	Calls    []Call   `json:"calls"`
}

// ParseRecord reads a Record's JSON.
func ParseRecord(data []byte) (*Record, error) {
	r := new(Record)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, err
	}
	foreign := func(c Call) bool {
		return routes[c.Op].method == "" || !slices.Contains(r.Accounts, c.Account) ||
			c.Op == Transfer && !slices.Contains(r.Accounts, c.To) || c.Fee.Amount > 0 && !slices.Contains(r.Accounts, c.Fee.To) ||
			(c.Op == Pay) != (len(c.AllLegs()) > 0) || slices.ContainsFunc(c.AllLegs(), func(l client.Leg) bool { return !slices.Contains(r.Accounts, l.To) })
	}
	if len(r.Accounts) != MarketSize || slices.ContainsFunc(r.Calls, foreign) {
		return nil, errors.New("it is damaged")
	}
	return r, nil
}

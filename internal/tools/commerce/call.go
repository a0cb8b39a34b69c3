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

	// These are only in a card market.
	Adjust      Op = "adjust"
	SetPolicy   Op = "set policy"
	Move        Op = "move"
	ReadPockets Op = "read pockets"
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
	Adjust:        {http.MethodPost, "/holds/{key}/adjust"},
	SetPolicy:     {http.MethodPost, "/policy"},
	Move:          {http.MethodPost, "/moves"},
	ReadPockets:   {http.MethodGet, "/pockets"},
}

// Pays reports whether the request can add an entry to its account.
func (op Op) Pays() bool { return op == Deposit || op == Withdraw || op == Transfer }

// Keyed reports whether the request has an idempotency key of its own.
func (op Op) Keyed() bool {
	return op.Pays() || op == Pay || op == PlaceHold || op == SetStatus || op == Adjust || op == SetPolicy || op == Move
}

// Request is what a client asks, the same in each of its attempts.
type Request struct {
	Op      Op     `json:"op"`
	Account string `json:"account"`
	// InPocket is the pocket in its path, or the one that a move leaves.
	InPocket string `json:"in_pocket,omitzero"`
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
	Legs     *[]client.Leg `json:"legs,omitzero"`
	Force    bool          `json:"force,omitzero"`
	Final    *bool         `json:"final,omitzero"`
	Pocket   string        `json:"pocket,omitzero"`
	ToAmount int64         `json:"to_amount,omitzero"`
	// A DailyLimit of NoLimit is sent as null, which a record could not tell from none.
	CreditLimit *int64 `json:"credit_limit,omitzero"`
	DailyLimit  *int64 `json:"daily_limit,omitzero"`
}

// Message is a request in HTTP's terms. Its Pattern has {id}, {name} and {key} in place of the names.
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
	if r.InPocket != "" && r.Op != Move {
		m.Pattern = "/v1/accounts/{id}/pockets/{name}" + route.path
	}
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
		m.Body, _ = json.Marshal(r.sentBody()) // Strings and numbers cannot fail.
	}
	return m
}

func (r *Request) sentBody() any {
	switch r.Op {
	case Adjust:
		return Body{Amount: r.Amount, Seconds: r.Seconds}
	case SetPolicy:
		return r.Policy()
	case Move:
		return struct {
			Body
			From string `json:"from"`
			To   string `json:"to"`
		}{r.Body, r.InPocket, r.To}
	}
	return r.Body
}

// NoLimit is the DailyLimit that removes one.
const NoLimit = -1

// Policy returns the change that a SetPolicy asks for.
func (b *Body) Policy() client.PolicyChange {
	c := client.PolicyChange{CreditLimit: b.CreditLimit}
	if b.DailyLimit != nil {
		c.DailyLimit = &client.Limit{Amount: max(*b.DailyLimit, 0), Set: *b.DailyLimit != NoLimit}
	}
	return c
}

// Name returns what stands in the request's path for id, name or key.
func (r *Request) Name(part string) string {
	switch {
	case part == "id":
		return r.Account
	case part == "name":
		return r.InPocket
	case r.Op == Adjust:
		return r.Hold
	}
	return r.Key
}

// Target returns the path and the query of the request's message.
func (r *Request) Target(m Message) string {
	path := strings.NewReplacer("{id}", url.PathEscape(r.Account), "{name}", url.PathEscape(r.InPocket), "{key}", url.PathEscape(r.Name("key"))).Replace(m.Pattern)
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
	// Cards says that it is a card market's.
	Cards bool `json:"cards,omitzero"`
}

// ParseRecord reads a Record's JSON.
func ParseRecord(data []byte) (*Record, error) {
	r := new(Record)
	if err := json.Unmarshal(data, r); err != nil {
		return nil, err
	}
	foreign := func(c Call) bool {
		return routes[c.Op].method == "" || !slices.Contains(CardPockets[:], c.InPocket) || c.Op == Move && !slices.Contains(CardPockets[:], c.To) ||
			!slices.Contains(r.Accounts, c.Account) ||
			c.Op == Transfer && !slices.Contains(r.Accounts, c.To) || c.Fee.Amount > 0 && !slices.Contains(r.Accounts, c.Fee.To) ||
			(c.Op == Pay) != (len(c.AllLegs()) > 0) || slices.ContainsFunc(c.AllLegs(), func(l client.Leg) bool { return !slices.Contains(r.Accounts, l.To) })
	}
	if len(r.Accounts) != MarketSize || slices.ContainsFunc(r.Calls, foreign) {
		return nil, errors.New("it is damaged")
	}
	return r, nil
}

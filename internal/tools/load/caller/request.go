package caller

import (
	"context"
	"strconv"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

var opPaths = [...]string{
	history.ReadBalance: "",
	history.ReadPage:    "/entries?limit=" + strconv.Itoa(history.PageSize),
	history.Deposit:     "/deposits",
	history.Withdraw:    "/withdrawals",
	history.Transfer:    "/transfers",
	history.LookUp:      "",
	history.Cancel:      "/cancel",
}

func (e *Endpoint) appendAccount(b []byte, account history.Account) []byte {
	return account.Append(append(b, "/v1/accounts/"...), e.regions)
}

func appendHeader(b []byte, name string, value uint64) []byte {
	return append(strconv.AppendUint(append(append(b, name...), ": "...), value, 10), "\r\n"...)
}

func methodOf(r *history.Request) string {
	if r.Op.Writes() || r.Op == history.Cancel {
		return "POST"
	}
	return "GET"
}

func (e *Endpoint) appendPath(b []byte, run history.Run, r *history.Request) []byte {
	b = e.appendAccount(b, r.Account)
	if r.Op.OfKey() {
		b = run.AppendKey(append(b, "/keys/"...), r.Key)
	}
	return append(b, opPaths[r.Op]...)
}

func (e *Endpoint) appendBody(b []byte, r *history.Request) []byte {
	b = strconv.AppendInt(append(b, `{"amount":`...), r.Amount, 10)
	if r.Op == history.Transfer {
		b = append(r.Other.Append(append(b, `,"to":"`...), e.regions), '"')
	}
	return append(b, '}')
}

// AppendRequest appends a request as it is sent. If hold is not zero, it limits
// how long the gateway may keep the request through a switch.
func (e *Endpoint) AppendRequest(b []byte, run history.Run, r *history.Request, hold time.Duration) []byte {
	b = append(e.appendPath(append(append(b, methodOf(r)...), ' '), run, r), e.preamble...)
	if r.Op == history.Cancel {
		b = appendHeader(b, "Content-Length", 0)
	}
	if r.Stamp != 0 {
		b = appendHeader(b, "Cellgate-Epoch", uint64(r.Stamp))
	}
	if hold != 0 {
		b = appendHeader(b, "Cellgate-Timeout-Ms", uint64(hold.Milliseconds()))
	}
	var space [96]byte
	body := space[:0]
	if r.Op.Writes() {
		body = e.appendBody(body, r)
		b = run.AppendKey(append(b, "Idempotency-Key: "...), r.Key)
		b = appendHeader(append(b, "\r\nContent-Type: application/json\r\n"...), "Content-Length", uint64(len(body)))
	}
	return append(append(b, "\r\n"...), body...)
}

// Send makes one attempt at a request, with AppendRequest's arguments.
func (c *Conn) Send(ctx context.Context, run history.Run, r *history.Request, hold time.Duration) (*Response, error) {
	c.out = c.to.AppendRequest(c.out[:0], run, r, hold)
	return c.exchange(ctx)
}

// Open creates an account, unless it exists.
func (c *Conn) Open(ctx context.Context, account history.Account) (*Response, error) {
	c.out = append(append(c.to.appendAccount(append(c.out[:0], "PUT "...), account), c.to.preamble...), "Content-Length: 0\r\n\r\n"...)
	return c.exchange(ctx)
}

// Entries asks for an account's entries below a version, or its newest if before is zero.
func (c *Conn) Entries(ctx context.Context, account history.Account, limit int, before uint64) (*Response, error) {
	b := c.to.appendEntriesPath(append(c.out[:0], "GET "...), account, limit, before)
	c.out = append(append(b, c.to.preamble...), "Connection: "+http2Offer+"\r\n\r\n"...)
	return c.exchange(ctx)
}

func (e *Endpoint) appendEntriesPath(b []byte, account history.Account, limit int, before uint64) []byte {
	b = strconv.AppendInt(append(e.appendAccount(b, account), "/entries?limit="...), int64(limit), 10)
	if before != 0 {
		b = strconv.AppendUint(append(b, "&before="...), before, 10)
	}
	return b
}

// Ready asks whether the gateway is of use at present.
func (c *Conn) Ready(ctx context.Context) (*Response, error) {
	c.out = append(append(append(c.out[:0], "GET /readyz"...), c.to.preamble...), "\r\n"...)
	return c.exchange(ctx)
}

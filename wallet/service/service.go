// Package service is the wallet as a Cellgate application: its HTTP API, joined to the
// machine and the audit of package wallet.
package service

import (
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// The scopes of named tokens. A token that may write may also settle a write in doubt.
const (
	scopeRead        = "read"
	scopePay         = "pay"
	scopeCreateMoney = "create-money"
	scopeManage      = "manage"
	// These allow nothing by themselves: see furtherScopes.
	scopeOverdraw = "overdraw"
	scopeExchange = "exchange"
)

// App is the wallet. docs/openapi.yaml describes its endpoints.
var App = cellgate.Regional(cellgate.App{
	Name: "wallet",
	Open: func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		return wallet.Open(id, state)
	},
	Schema:      wallet.Schema,
	AccessHints: wallet.AccessHints,
	Endpoints: endpoints([]route{
		endpoint("account", "GET", "/v1/accounts/{id}", wallet.OpAccount, scopeRead),
		endpoint("transfer", "POST", "/v1/accounts/{id}/transfers", wallet.OpTransfer, scopePay),
		endpoint("entries", "GET", "/v1/accounts/{id}/entries", wallet.OpEntries, scopeRead),
		endpoint("deposit", "POST", "/v1/accounts/{id}/deposits", wallet.OpDeposit, scopeCreateMoney),
		endpoint("withdrawal", "POST", "/v1/accounts/{id}/withdrawals", wallet.OpWithdraw, scopePay),
		endpoint("transfer_status", "GET", "/v1/accounts/{id}/transfers/{key}", wallet.OpTransferStatus, scopeRead, scopePay),
		endpoint("key_status", "GET", "/v1/accounts/{id}/keys/{key}", wallet.OpKeyStatus, scopeRead, scopePay, scopeCreateMoney, scopeManage),
		endpoint("cancel", "POST", "/v1/accounts/{id}/keys/{key}/cancel", wallet.OpCancel, scopePay, scopeCreateMoney, scopeManage),
		endpoint("open", "PUT", "/v1/accounts/{id}", wallet.OpOpen, scopePay, scopeCreateMoney),
		endpoint("hold", "POST", "/v1/accounts/{id}/holds", wallet.OpHold, scopePay),
		endpoint("release", "POST", "/v1/accounts/{id}/holds/{key}/release", wallet.OpRelease, scopePay),
		endpoint("hold_status", "GET", "/v1/accounts/{id}/holds/{key}", wallet.OpHoldStatus, scopeRead, scopePay),
		endpoint("holds", "GET", "/v1/accounts/{id}/holds", wallet.OpHolds, scopeRead, scopePay),
		endpoint("payment", "POST", "/v1/accounts/{id}/payments", wallet.OpPayment, scopePay),
		endpoint("payment_status", "GET", "/v1/accounts/{id}/payments/{key}", wallet.OpPaymentStatus, scopeRead, scopePay),
		endpoint("statement", "GET", "/v1/accounts/{id}/statement", wallet.OpStatement, scopeRead),
		endpoint("status", "POST", "/v1/accounts/{id}/status", wallet.OpSetStatus, scopeManage),
		endpoint("adjust", "POST", "/v1/accounts/{id}/holds/{key}/adjust", wallet.OpAdjust, scopePay),
		endpoint("policy", "POST", "/v1/accounts/{id}/policy", wallet.OpSetPolicy, scopeManage),
		endpoint("pockets", "GET", "/v1/accounts/{id}/pockets", wallet.OpPockets, scopeRead),
		endpoint("move", "POST", "/v1/accounts/{id}/moves", wallet.OpMove, scopePay),
		endpoint("import", "POST", "/v1/admin/import", wallet.OpImport),
		endpoint("name_currency", "PUT", "/v1/admin/currency", wallet.OpNameCurrency),
		endpoint("currency", "GET", "/v1/admin/currency", wallet.OpCurrency),
	}),
	FurtherScopes: []string{scopeOverdraw, scopeExchange},
	Headers:       []string{headerIfMatch, headerWait},
	Final:         wallet.Lasting,
	Inquiry:       wallet.Inquiry,
	Describe:      describeCommand,
	CheckID:       wallet.CheckName,
	Tables:        wallet.Tables,
	Reports:       []cellgate.Report{wallet.TotalsReport},
	Audit:         &cellgate.Audit{Summarize: summarize, Checkpoint: checkpoint, SummarizeSince: summarizeSince, Reconcile: reconcile},
})

// endpointNames has each operation's, once App is made.
var endpointNames = map[wallet.Op]string{}

func describeCommand(body []byte) (operation, subject string) {
	var c wallet.Command
	if c.Decode(body) != nil {
		return "", ""
	}
	subject = "of " + strconv.Quote(c.Account)
	if c.Key != "" {
		subject += " with key " + strconv.Quote(c.Key)
	}
	if c.Op == wallet.OpSearch {
		return "search", subject
	}
	return endpointNames[c.Op], subject
}

// route is an endpoint with its operation.
type route struct {
	cellgate.Endpoint
	op wallet.Op
}

const accountPath = "/v1/accounts/{id}"

// endpoints lists the routes, and then again those of an account that work beneath a pocket.
func endpoints(routes []route) []cellgate.Endpoint {
	var own, beneath []cellgate.Endpoint
	for _, rt := range routes {
		own = append(own, rt.Endpoint)
		if rest, ok := strings.CutPrefix(rt.Path, accountPath); ok && rt.op != wallet.OpPockets && rt.op != wallet.OpMove {
			rt.Name, rt.Path = "pocket_"+rt.Name, accountPath+"/pockets/{name}"+rest
			rt.Parse = func(r cellgate.Request) cellgate.Command { return parse(rt.op, true, r) }
			beneath = append(beneath, rt.Endpoint)
		}
	}
	return append(own, beneath...)
}

func endpoint(name, method, path string, op wallet.Op, scopes ...string) route {
	endpointNames[op] = name
	kind := cellgate.Read
	if op.Keyed() {
		kind = cellgate.KeyedWrite
	} else if op.Writes() {
		kind = cellgate.Write
	}
	return route{cellgate.Endpoint{
		Name: name, Method: method, Path: path, Kind: kind, Admin: forAdmin(op), Scopes: scopes,
		Parse:  func(r cellgate.Request) cellgate.Command { return parse(op, false, r) },
		Render: render,
	}, op}
}

// forAdmin reports whether an operation is an operator's, and so names no account.
func forAdmin(op wallet.Op) bool {
	return op == wallet.OpImport || op == wallet.OpNameCurrency || op == wallet.OpCurrency
}

package service

import (
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

const (
	headerKey      = "Idempotency-Key"
	headerIfMatch  = "If-Match"
	headerWait     = "Cellgate-Wait"
	headerTransfer = "Cellgate-Transfer"
)

// commands spares an allocation of several cache lines, since whatever is encoded is on the heap.
var commands = sync.Pool{New: func() any { return new(wallet.Command) }}

// oneCell has every id in the same cell. Only Command.Check can tell whether an import's accounts really are.
var oneCell = cellgate.Regions{{Cells: 1}}

// parse makes a valid command, or fails the request.
func parse(op wallet.Op, inPocket bool, r cellgate.Request) cellgate.Command {
	cmd := commands.Get().(*wallet.Command)
	defer commands.Put(cmd)
	*cmd = wallet.Command{Op: op}
	if !forAdmin(op) {
		cmd.Account = r.Path("id")
	}
	if inPocket {
		cmd.Pocket = r.Path("name")
		if cmd.Pocket == "" {
			r.Fail("the pocket's name must not be empty")
		}
	}
	// A command has only what it needs of its caller, so that the others' equal requests have equal bodies.
	caller := r.Caller()
	if op.UsesKey() {
		cmd.Tenant = caller.Tenant
	}
	if op.Keyed() || op == wallet.OpImport {
		cmd.Caller = caller.Name
	}
	var await []byte
	switch op {
	case wallet.OpDeposit:
		depositBody(r, keyed(r, cmd))
	case wallet.OpWithdraw:
		withdrawalBody(r, keyed(r, cmd))
	case wallet.OpTransfer:
		transferBody(r, keyed(r, cmd))
		await = settlement(r, cmd, wallet.OpTransferStatus)
		cmd.Wait = await != nil && caller.Name != "" // A caller has a name from V2 on.
	case wallet.OpPayment:
		paymentBody(r, keyed(r, cmd))
		await = settlement(r, cmd, wallet.OpPaymentStatus)
		cmd.Wait = await != nil
	case wallet.OpHold:
		holdBody(r, keyed(r, cmd))
	case wallet.OpAdjust:
		adjustBody(r, keyed(r, cmd))
	case wallet.OpMove:
		moveBody(r, keyed(r, cmd))
	case wallet.OpSetPolicy:
		policyBody(r, keyed(r, cmd))
	case wallet.OpSetStatus:
		statusBody(r, keyed(r, cmd))
	case wallet.OpTransferStatus, wallet.OpKeyStatus, wallet.OpCancel, wallet.OpHoldStatus, wallet.OpRelease, wallet.OpPaymentStatus:
		cmd.Key = keyOf(r.Path("key"))
	case wallet.OpEntries:
		page(r, cmd)
	case wallet.OpStatement:
		cmd.From, cmd.Until = unixMicro(r, "from"), unixMicro(r, "until")
	case wallet.OpImport:
		cmd.Accounts, cmd.Key = openings(r), nonce()
	case wallet.OpOpen:
		cmd.Key = nonce()
		if r.HasBody() {
			cmd.Currency = currencyBody(r)
		}
	case wallet.OpNameCurrency:
		cmd.Currency = currencyBody(r)
		await = (&wallet.Command{Op: wallet.OpCurrency, Wait: true}).Encode(nil)
	}
	if err := cmd.ValidateIn(oneCell); err != nil {
		r.Fail("%v", err)
		return cellgate.Command{}
	}
	const framingBytes = 24
	body := cmd.Encode(make([]byte, 0, len(cmd.Tenant)+len(cmd.Caller)+len(cmd.Account)+len(cmd.Key)+len(cmd.To)+framingBytes))
	command := cellgate.Command{Cell: cmd.Cell(), ID: cmd.ID(), Body: body, Cost: cmd.Cost(), Items: cmd.Items(), Await: await, Urgent: cmd.Op == wallet.OpCancel}
	command.AtStandby, command.Scope, command.Feature = cmd.Op.AtStandby(), furtherScopes(cmd), cmd.Feature()
	if op == wallet.OpTransfer {
		command.Payee = cmd.To
	}
	if op == wallet.OpImport {
		command.Check = new(*cmd).ValidateIn // cmd goes back to the pool.
		for _, o := range cmd.Accounts {
			command.Amount += uint64(o.Balance)
		}
	}
	return command
}

// furtherScopes returns those that a command needs beside its endpoint's.
func furtherScopes(cmd *wallet.Command) (scopes string) {
	if cmd.Override {
		scopes += " " + scopeManage
	}
	if cmd.Force || cmd.Policy.CreditLimit > 0 {
		scopes += " " + scopeOverdraw
	}
	if cmd.ToAmount != 0 {
		scopes += " " + scopeExchange
	}
	return scopes
}

// nonce names one HTTP request, through all of the gateway's attempts at it.
func nonce() string { return strconv.FormatUint(rand.Uint64(), 36) }

// keyOf returns the idempotency key that some text stands for. HTTP drops spaces and tabs from
// the ends of a header before any server sees it, so they are no part of a key in a path either.
func keyOf(text string) string { return strings.Trim(text, " \t") }

// keyed fills in the headers of a write that has an idempotency key, and returns cmd.
func keyed(r cellgate.Request, cmd *wallet.Command) *wallet.Command {
	key, ok := r.Header(headerKey)
	if !ok {
		r.Fail("the %s header is required", headerKey)
	}
	cmd.Key, cmd.IfVersion = keyOf(string(key)), ifMatch(r)
	return cmd
}

// settlement returns the query that a transfer's or a payment's answer is to wait for, or nil.
func settlement(r cellgate.Request, transfer *wallet.Command, status wallet.Op) []byte {
	wait, ok := r.Header(headerWait)
	if !ok {
		return nil
	}
	if string(wait) != "settled" {
		r.Fail(`%s must be "settled", without the quotes`, headerWait)
	}
	return (&wallet.Command{Op: status, Tenant: transfer.Tenant, Account: transfer.Account, Key: transfer.Key, Wait: true}).Encode(nil)
}

// ifMatch reads the version that a write insists on, with or without the quotes
// of an entity tag. "*" asks only that the account exist, as every write does.
func ifMatch(r cellgate.Request) *uint64 {
	tag, ok := r.Header(headerIfMatch)
	if !ok || string(tag) == "*" {
		return nil
	}
	if n := len(tag); n > 1 && tag[0] == '"' && tag[n-1] == '"' {
		tag = tag[1 : n-1]
	}
	version, err := strconv.ParseUint(string(tag), 10, 64)
	if err != nil {
		r.Fail(`%s must be one version of the account, such as "7"`, headerIfMatch)
	}
	return &version
}

func page(r cellgate.Request, cmd *wallet.Command) {
	cmd.Limit = wallet.DefaultPage
	if limit, ok := r.QueryNumber("limit"); ok {
		cmd.Limit = int(min(limit, math.MaxInt32))
	}
	if before, ok := r.QueryNumber("before"); ok {
		cmd.Before = max(before, 1)
	}
	if after, ok := r.QueryNumber("after"); ok {
		cmd.After = new(after)
	}
	if reference, ok := r.Query("reference"); ok {
		cmd.Op, cmd.Reference = wallet.OpSearch, string(reference)
	}
}

// unixMicro reads a parameter that is a time. It rounds up, since an entry dated in the same microsecond is earlier.
func unixMicro(r cellgate.Request, name string) int64 {
	text, _ := r.Query(name)
	t, ok := parseTime(strings.ToUpper(string(text))) // The RFC allows a small t and z.
	if !ok {
		r.Fail("%s must be a time in RFC 3339, such as 2027-01-31T00:00:00Z, with any + written as %%2B", name)
	}
	return t.Add(time.Microsecond - 1).UnixMicro()
}

// Package time refuses the first, which RFC 3339 allows, and takes the second, which it does not.
var leapSecond, wrongOffset = regexp.MustCompile(`(T\d\d:\d\d):60(\.\d+)?`), regexp.MustCompile(`[+-](24:\d\d|\d\d:60)$`)

// parseTime takes a leap second for the moment at which it ends, since no entry is dated within one.
func parseTime(text string) (time.Time, bool) {
	plain := leapSecond.ReplaceAllString(text, "$1:59")
	t, err := time.Parse(time.RFC3339, plain)
	if plain != text {
		t = t.Add(time.Second)
	}
	return t, err == nil && !wrongOffset.MatchString(text)
}

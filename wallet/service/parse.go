package service

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

const (
	headerKey     = "Idempotency-Key"
	headerIfMatch = "If-Match"
)

// parse makes a valid command, or fails the request.
func parse(op wallet.Op, r cellgate.Request) cellgate.Command {
	cmd := wallet.Command{Op: op}
	if op != wallet.OpImport {
		cmd.Account = r.Path("id")
	}
	switch op {
	case wallet.OpDeposit, wallet.OpWithdraw, wallet.OpTransfer:
		payment(r, &cmd)
	case wallet.OpTransferStatus, wallet.OpKeyStatus, wallet.OpCancel:
		cmd.Key = keyOf(r.Path("key"))
	case wallet.OpEntries:
		page(r, &cmd)
	case wallet.OpImport:
		cmd.Accounts, cmd.Key = openings(r), nonce()
	case wallet.OpOpen:
		cmd.Key = nonce()
	}
	if err := cmd.Validate(); err != nil {
		r.Fail("%v", err)
		return cellgate.Command{}
	}
	const framingBytes = 24
	body := cmd.Encode(make([]byte, 0, len(cmd.Account)+len(cmd.Key)+len(cmd.To)+framingBytes))
	return cellgate.Command{Cell: cmd.Cell(), Body: body, Cost: cmd.Cost(), Items: cmd.Limit}
}

// nonce names one HTTP request, through all of the gateway's attempts at it.
func nonce() string { return strconv.FormatUint(rand.Uint64(), 36) }

// keyOf returns the idempotency key that some text stands for. HTTP drops spaces and tabs from
// the ends of a header before any server sees it, so they are no part of a key in a path either.
func keyOf(text string) string { return strings.Trim(text, " \t") }

func payment(r cellgate.Request, cmd *wallet.Command) {
	key, ok := r.Header(headerKey)
	if !ok {
		r.Fail("the %s header is required", headerKey)
	}
	cmd.Key, cmd.IfVersion = keyOf(string(key)), ifMatch(r)
	// An absent or null field stays zero, which Command.Validate refuses by name.
	if cmd.Op == wallet.OpTransfer {
		var body struct {
			To     string `json:"to"`
			Amount int64  `json:"amount"`
		}
		r.JSON(&body)
		cmd.To, cmd.Amount = body.To, body.Amount
		return
	}
	var body struct {
		Amount int64 `json:"amount"`
	}
	r.JSON(&body)
	cmd.Amount = body.Amount
}

// ifMatch reads the version that a payment insists on, with or without the quotes
// of an entity tag. "*" asks only that the account exist, as every payment does.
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
}

func openings(r cellgate.Request) []wallet.Opening {
	var body struct {
		Accounts []struct {
			ID      string `json:"id"`
			Balance *int64 `json:"balance"`
		} `json:"accounts"`
	}
	r.JSON(&body)
	openings := make([]wallet.Opening, len(body.Accounts))
	for i, row := range body.Accounts {
		if row.Balance == nil {
			r.Fail("accounts/%d/balance is required", i)
			return nil
		}
		openings[i] = wallet.Opening{ID: row.ID, Balance: *row.Balance}
	}
	return openings
}

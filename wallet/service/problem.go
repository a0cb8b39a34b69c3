package service

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

const finalAnswer = "; POST /v1/accounts/{id}/keys/{key}/cancel gives the final answer"

// declines has the answer for each of the wallet's codes that carries no detail.
var declines = map[wallet.Code]*cellgate.Problem{
	wallet.AccountNotFound:    problem(404, wallet.AccountNotFound, "the account does not exist"),
	wallet.TransferNotFound:   problem(404, wallet.TransferNotFound, "the account has sent no transfer with this key so far: it may be on its way, or declined or cancelled"+finalAnswer),
	wallet.KeyUnused:          problem(404, wallet.KeyUnused, "the key has no result so far, and a write may still be on its way"+finalAnswer),
	wallet.PreconditionFailed: problem(412, wallet.PreconditionFailed, "the account's version was not the one in If-Match; try again with a new key"),
	wallet.KeyCancelled:       problem(422, wallet.KeyCancelled, "the Idempotency-Key was cancelled, and no request with it is ever applied"),
	wallet.InsufficientFunds:  problem(422, wallet.InsufficientFunds, "the balance is less than the amount"),
	wallet.BalanceLimit:       problem(422, wallet.BalanceLimit, "the balance could pass 2^53 - 1"),
	wallet.KeyReused:          problem(422, wallet.KeyReused, "the Idempotency-Key was used for another request"),
	wallet.Overloaded:         cellgate.Overloaded,
}

func problem(status int, code wallet.Code, detail string) *cellgate.Problem {
	return &cellgate.Problem{Status: status, Code: code.String(), Detail: detail}
}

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
	wallet.PaymentNotFound:    problem(404, wallet.PaymentNotFound, "the account has made no payment with this key so far: it may be on its way, or declined or cancelled"+finalAnswer),
	wallet.KeyUnused:          problem(404, wallet.KeyUnused, "the key has no result so far, and a write may still be on its way"+finalAnswer),
	wallet.PreconditionFailed: problem(412, wallet.PreconditionFailed, "the account's version was not the one in If-Match; try again with a new key"),
	wallet.KeyCancelled:       problem(422, wallet.KeyCancelled, "the Idempotency-Key was cancelled, and no request with it is ever applied"),
	wallet.InsufficientFunds:  problem(422, wallet.InsufficientFunds, "the balance is less than the amount"),
	wallet.BalanceLimit:       problem(422, wallet.BalanceLimit, "the balance could pass 2^53 - 1"),
	wallet.KeyReused:          problem(422, wallet.KeyReused, "the Idempotency-Key was used for another request"),
	wallet.HoldNotFound:       problem(404, wallet.HoldNotFound, "the account has made no hold with this key so far"),
	wallet.EntryNotFound:      problem(404, wallet.EntryNotFound, "the account has no entry with the version in refund_of so far"),
	wallet.CurrencyMismatch:   problem(409, wallet.CurrencyMismatch, "the currency is already another, and cannot change"),
	wallet.AccountFrozen:      problem(422, wallet.AccountFrozen, "the account is frozen"),
	wallet.AccountClosed:      problem(422, wallet.AccountClosed, "the account is closed"),
	wallet.AccountNotEmpty:    problem(422, wallet.AccountNotEmpty, "the account has a balance, an open hold, or a pending transfer, fee or payment; try again with a new key"),
	wallet.HoldNotOpen:        problem(422, wallet.HoldNotOpen, "the hold has been captured or released, or has expired"),
	wallet.OverCapture:        problem(422, wallet.OverCapture, "the amount is more than the hold's"),
	wallet.HoldLimit:          problem(422, wallet.HoldLimit, "the account has 100 open holds"),
	wallet.NotRefundable:      problem(422, wallet.NotRefundable, "the entry in refund_of is not a transfer_in from this recipient"),
	wallet.OverRefund:         problem(422, wallet.OverRefund, "the refunds of the entry would together pass its amount"),
	wallet.LimitExceeded:      problem(422, wallet.LimitExceeded, "the open holds and the debits of the last 24 hours would pass the daily limit"),
	wallet.TooManyEntries:     problem(422, wallet.TooManyEntries, "a first daily limit counts the last 24 hours, and those have over 4,000 entries; try again later, with a new key"),
	wallet.PocketLimit:        problem(422, wallet.PocketLimit, "the account has 100 pockets"),
	wallet.ToAmountMissing:    cellgate.Invalid("to_amount is required, since the two currencies differ"),
	wallet.ToAmountSurplus:    cellgate.Invalid("to_amount is only for a move between two currencies"),
	wallet.Settling:           problem(503, wallet.Settling, "the account's cell has yet to hear how its last transfers ended, and the request was not applied"),
	wallet.NotIndexed:         problem(503, wallet.NotIndexed, "the account's entries from before the upgrade are being indexed; ask again"),
	wallet.TooLarge:           problem(413, wallet.TooLarge, "too many legs with long names are in the payer's own cell; split the payment"),
	wallet.Overloaded:         cellgate.Overloaded,
}

func problem(status int, code wallet.Code, detail string) *cellgate.Problem {
	return &cellgate.Problem{Status: status, Code: code.String(), Detail: detail}
}

var errUndecided = &cellgate.Problem{Status: 504, Code: "outcome_unknown",
	Detail: "the name takes effect once every cell has said that it has no other; send it again"}

var errPayeeSilent = problem(503, wallet.Settling, "only the payee's cell can tell whether the transfer has completed, and it did not answer")

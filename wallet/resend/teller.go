package resend

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/wallet"
)

// teller is a client that names ledgers as package wallet does: in its calls, and in each entry's Counterparty.
// So the rest of this package treats a pocket as one more account, but for the keys and the status that they share.
type teller struct{ client *client.Client }

func ownerOf(ledger string) string {
	account, _ := wallet.SplitLedger(ledger)
	return account
}

// at returns the client and the id by which to reach a ledger.
func (t teller) at(ledger string) (*client.Client, string) {
	id, pocket := wallet.SplitLedger(ledger)
	if pocket == "" {
		return t.client, id
	}
	return t.client.InPocket(pocket), id
}

func nameCounterparty(e *client.Entry) {
	e.Counterparty, e.CounterpartyPocket = wallet.LedgerName(e.Counterparty, e.CounterpartyPocket), ""
}

func named(r client.KeyResult, err error) (client.KeyResult, error) {
	nameCounterparty(&r.Entry)
	return r, err
}

func allNamed(page []client.Entry, err error) ([]client.Entry, error) {
	for i := range page {
		nameCounterparty(&page[i])
	}
	return page, err
}

func (t teller) open(ctx context.Context, ledger, currency string) (client.Account, error) {
	c, id := t.at(ledger)
	if currency == "" {
		return c.Open(ctx, id)
	}
	return c.OpenIn(ctx, id, currency)
}

func (t teller) account(ctx context.Context, ledger string) (client.Account, error) {
	c, id := t.at(ledger)
	return c.Account(ctx, id)
}

func (t teller) entries(ctx context.Context, ledger string, page client.Page) ([]client.Entry, error) {
	c, id := t.at(ledger)
	return allNamed(c.Entries(ctx, id, page))
}

func (t teller) entriesAfter(ctx context.Context, ledger string, version uint64) ([]client.Entry, error) {
	c, id := t.at(ledger)
	return allNamed(c.EntriesAfter(ctx, id, version, wallet.MaxPage))
}

func (t teller) hold(ctx context.Context, ledger, key string) (client.Hold, error) {
	c, id := t.at(ledger)
	return c.Hold(ctx, id, key)
}

func (t teller) release(ctx context.Context, ledger, key string) (client.Hold, error) {
	c, id := t.at(ledger)
	return c.Release(ctx, id, key)
}

func (t teller) transferStatus(ctx context.Context, ledger, key string) (client.Transfer, error) {
	return t.client.TransferStatus(ctx, ownerOf(ledger), key)
}

func (t teller) lookUp(ctx context.Context, ledger, key string) (client.KeyResult, error) {
	return named(t.client.LookUp(ctx, ownerOf(ledger), key))
}

func (t teller) cancel(ctx context.Context, ledger, key string) (client.KeyResult, error) {
	return named(t.client.Cancel(ctx, ownerOf(ledger), key))
}

func optionsOf(c *wallet.Command) []client.Option {
	options := []client.Option{client.WithKey(c.Key)}
	_, toPocket := wallet.SplitLedger(c.To)
	captures := c.Hold != "" && c.Op != wallet.OpAdjust
	for _, o := range []struct {
		wanted bool
		option client.Option
	}{
		{c.Reference != "", client.WithReference(c.Reference)}, {captures, client.Capturing(c.Hold)}, {c.Override, client.WithOverride()},
		{c.Fee != wallet.Fee{}, client.WithFee(c.Fee.To, c.Fee.Amount)}, {c.RefundOf != 0, client.RefundOf(c.RefundOf)},
		{c.Force, client.WithForce()}, {captures && c.Partial, client.LeavingRest()}, {c.ToAmount != 0, client.ExchangedFor(c.ToAmount)},
		{c.Op == wallet.OpTransfer && toPocket != "", client.ToPocket(toPocket)},
	} {
		if o.wanted {
			options = append(options, o.option)
		}
	}
	return options
}

func policyOf(p wallet.PolicyChange) (change client.PolicyChange) {
	if p.SetsCredit {
		change.CreditLimit = &p.CreditLimit
	}
	if p.SetsDaily {
		change.DailyLimit = &client.Limit{Amount: p.DailyLimit, Set: p.Limited}
	}
	return change
}

// write makes a keyed write, and returns what its key then has: a decline is no error.
func (t teller) write(ctx context.Context, c wallet.Command) (result client.KeyResult, err error) {
	to, id := t.at(c.Account)
	_, pocket := wallet.SplitLedger(c.Account)
	payee, toPocket := wallet.SplitLedger(c.To)
	options, lasts := optionsOf(&c), time.Duration(c.Seconds)*time.Second
	result = client.KeyResult{Key: c.Key, Status: client.Applied, Pocket: pocket}
	switch c.Op {
	case wallet.OpDeposit:
		result.Entry, err = to.Deposit(ctx, id, c.Amount, options...)
	case wallet.OpWithdraw:
		result.Entry, err = to.Withdraw(ctx, id, c.Amount, options...)
	case wallet.OpTransfer:
		result.Entry, err = to.Transfer(ctx, id, payee, c.Amount, options...)
	case wallet.OpPayment:
		mode, legs := asked(&c)
		result.Payment = new(client.Payment)
		*result.Payment, err = to.Pay(ctx, id, mode, legs, options...)
	case wallet.OpMove:
		result.Entry, err = to.Move(ctx, id, pocket, toPocket, c.Amount, options...)
	case wallet.OpHold:
		result.Hold, err = to.PlaceHold(ctx, id, c.Amount, lasts, options...)
	case wallet.OpAdjust:
		result.Hold, err = to.AdjustHold(ctx, id, c.Hold, c.Amount, lasts, options...)
	case wallet.OpSetPolicy:
		result.Account, err = to.SetPolicy(ctx, id, policyOf(c.Policy), options...)
	default:
		result.Account, err = to.SetStatus(ctx, id, client.AccountStatus(c.Status.String()), options...)
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && !refusal.Unknown && refusal.Status == http.StatusUnprocessableEntity {
		return t.lookUp(ctx, c.Account, c.Key)
	}
	if err != nil {
		return client.KeyResult{}, err
	}
	return named(result, nil)
}

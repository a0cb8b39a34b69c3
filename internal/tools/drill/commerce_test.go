package drill

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
)

func TestCommerce(t *testing.T) {
	d := commerceDrills[0]
	d.prepare = (*run).shopWithTheClient
	pass(t, d)
}

// shopWithTheClient makes each of the Go client's calls that the workload does not, as that speaks HTTP itself.
func (r *run) shopWithTheClient() {
	c, err := client.New(client.Config{Gateways: []string{r.node(gateway("a")).URL}, Token: r.info.Token})
	r.must(err)
	defer c.Close()
	ctx, began := r.ctx, time.Now().Add(-time.Minute)
	done := func(_ any, err error) { r.must(err) }
	for _, id := range []string{"ann", "shop", "platform"} {
		done(c.OpenIn(ctx, id, "KES"))
	}
	_, err = c.OpenIn(ctx, "ann", "USD")
	r.demand(errors.Is(err, client.ErrCurrencyMismatch), "another currency gave %v", err)
	done(c.Deposit(ctx, "ann", 2000))

	hold, err := c.PlaceHold(ctx, "ann", 1200, time.Hour)
	r.must(err)
	holds, err := c.Holds(ctx, "ann")
	r.demand(err == nil && len(holds) == 1 && holds[0].Key == hold.Key, "the holds are %+v, %v", holds, err)
	_, status, err := c.TransferAndWait(ctx, "ann", "shop", 1000, client.Capturing(hold.Key), client.WithFee("platform", 30), client.WithReference("order 7"))
	r.demand(status == client.Completed, "the payment is %q, %v", status, err)
	hold, err = c.Release(ctx, "ann", hold.Key)
	r.demand(hold.Status == client.HoldCaptured && hold.Captured == 1000, "the hold is %+v, %v", hold, err)

	sale, err := c.EntriesAfter(ctx, "shop", 0, 0)
	r.demand(len(sale) == 2 && sale[0].Reference == "order 7" && sale[1].FeeOf == 1, "the shop has %+v, %v", sale, err)
	done(c.SetStatus(ctx, "ann", client.AccountFrozen))
	refund, status, err := c.TransferAndWait(ctx, "shop", "ann", 600, client.RefundOf(sale[0].Version))
	r.demand(status == client.Returned, "the refund is %q, %v", status, err)
	returned, err := c.TransferStatus(ctx, "shop", refund.Key)
	r.demand(returned.Reason == client.ErrAccountFrozen, "the refund is %+v, %v", returned, err)

	done(c.Withdraw(ctx, "ann", 1000, client.WithOverride()))
	done(c.SetStatus(ctx, "ann", client.AccountClosed))
	period, err := c.Statement(ctx, "shop", began, began.Add(time.Hour))
	r.demand(period == client.Statement{Closing: client.Boundary{Version: 4, Balance: 970}}, "the statement is %+v, %v", period, err)
}

func TestCards(t *testing.T) {
	d := commerceDrills[1]
	d.prepare = (*run).payByCardWithTheClient
	pass(t, d)
}

func (r *run) payByCardWithTheClient() {
	c, err := client.New(client.Config{Gateways: []string{r.node(gateway("a")).URL}, Token: r.info.Token})
	r.must(err)
	defer c.Close()
	ctx, usd := r.ctx, c.InPocket("US $")
	done := func(_ any, err error) { r.must(err) }
	for _, id := range []string{"ann", "hotel"} {
		done(c.OpenIn(ctx, id, "KES"))
		done(usd.OpenIn(ctx, id, "USD"))
	}
	done(c.Withdraw(ctx, "ann", 1, client.WithForce()))
	done(c.SetPolicy(ctx, "ann", client.PolicyChange{CreditLimit: new(int64(2000)), DailyLimit: new(client.LimitOf(1300))}))
	_, err = c.Move(ctx, "ann", "", "US $", 1300, client.ExchangedFor(10))
	r.demand(errors.Is(err, client.ErrLimitExceeded), "a move past the limit gave %v", err)
	done(c.SetPolicy(ctx, "ann", client.PolicyChange{DailyLimit: new(client.Limit)}))
	done(c.Move(ctx, "ann", "", "US $", 1300, client.ExchangedFor(10)))

	hold, err := usd.PlaceHold(ctx, "ann", 5, time.Hour)
	r.must(err)
	done(usd.AdjustHold(ctx, "ann", hold.Key, 9, 0))
	_, status, err := usd.TransferAndWait(ctx, "ann", "hotel", 4, client.Capturing(hold.Key), client.LeavingRest(), client.ToPocket("US $"))
	r.demand(status == client.Completed, "the capture is %q, %v", status, err)
	all, err := c.Pockets(ctx, "ann")
	r.demand(len(all) == 2 && all[0].Balance == -1301 && all[0].Spendable == 699 && all[1].Balance == 6 && all[1].Held == 5, "the pockets are %+v, %v", all, err)
}

package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// payers make payments, and keep what callers would know of them.
type payers struct {
	*cluster
	mu sync.Mutex
	callersRecords
}

func (c *payers) open(id string) {
	must(c.wallet.Open(c.t.Context(), id))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opened = append(c.opened, id)
}

func (c *payers) pay(account, to string, amount int64) *payment {
	return c.record(&payment{account: account, to: to, amount: amount})
}

func (c *payers) record(p *payment) *payment {
	p.key = client.NewKey()
	entry, err := p.send(c.t.Context(), c.wallet)
	if p.entry, p.declined, p.answeredAt = entry, errors.Is(err, client.ErrInsufficientFunds), time.Now(); !p.declined {
		must(0, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.records = append(c.records, p)
	return p
}

// spend pays as soon as the money is there.
func (c *payers) spend(account, to string, amount int64) (p *payment) {
	for p == nil || p.declined {
		p = c.pay(account, to, -amount)
	}
	return p
}

// chain has Ann pay Bob, who withdraws. The rest comes back to her through Cat, after a transfer to Cat that came too early.
func (c *payers) chain(n int) {
	ann, bob, cat := fmt.Sprint("ann", n), fmt.Sprint("bob", n), fmt.Sprint("cat", n)
	c.open(ann)
	c.open(bob)
	c.pay(ann, "", 100)
	c.spend(ann, cat, 100).returned = true
	c.spend(ann, bob, 100)
	c.spend(bob, "", 40)
	c.open(cat)
	c.spend(bob, cat, 60)
	c.spend(cat, ann, 55)
	c.spend(ann, "", 50)
}

// The cut is taken in the midst of chains, and of several callers who pass a little money around the same accounts.
func TestLostWritesAreSentAgainAsTheManualSays(t *testing.T) {
	t.Parallel()
	long.Test(t)
	const chains, shared, sharers = 60, 6, 8
	url, old := "file://"+t.TempDir(), &payers{cluster: newCluster(t, lab.Options{Stores: 1})}
	old.run("backup", "start", "--to", url)
	for i := range shared {
		old.open(account(i))
		old.pay(account(i), "", 10)
	}
	var wg sync.WaitGroup
	at := time.Now().Add(2 * time.Second)
	for n := range chains {
		wg.Go(func() { time.Sleep(time.Duration(n) * 50 * time.Millisecond); old.chain(n) })
	}
	for range sharers {
		wg.Go(func() {
			for range 40 {
				from := rand.IntN(shared)
				old.pay(account(from), account((from+1+rand.IntN(shared-1))%shared), -1-rand.Int64N(12))
			}
		})
	}
	wg.Wait()
	want := old.settledBalances(old.opened)
	old.destroy()

	c := newCluster(t, lab.Options{Stores: 1})
	var cut struct {
		Before   time.Time              `json:"acknowledged_before"`
		InFlight struct{ Rows [][]any } `json:"in_flight"`
	}
	exported := exportedFlights(c, url, at)
	must(0, json.Unmarshal([]byte(c.run("restore", "--json", "--from", url, "--at", at.Format(time.RFC3339Nano))), &cut))
	var listed []string
	for _, row := range cut.InFlight.Rows {
		listed = append(listed, row[1].(string))
	}
	if slices.Sort(listed); !slices.Equal(listed, exported) {
		t.Errorf("the restore lists the keys %q in flight, and the export %q", listed, exported)
	}
	t.Logf("%d were in flight", len(exported))
	c.settledBalances(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c.sendLostWritesAgain(&old.callersRecords, cut.Before)
	if got := c.settledBalances(old.opened); !slices.Equal(got, want) {
		t.Errorf("the balances of %q are %v, and were %v", old.opened, got, want)
	}
	var all errgroup.Group
	all.SetLimit(32)
	lost := 0
	for _, p := range old.records {
		if p.entry.Time.After(at) {
			lost++
		}
		all.Go(func() error {
			if r, err := c.wallet.LookUp(ctx, p.account, p.key); err != nil || !p.returned && (r.Status == client.Applied) == p.declined {
				return fmt.Errorf("%+v now has the result %+v, %w", p, r, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil || lost < chains {
		t.Errorf("of %d lost payments: %v", lost, err)
	}
	t.Logf("%d requests, of which at least %d were applied and then lost", len(old.records), lost)
}

func exportedFlights(c *cluster, url string, at time.Time) (keys []string) {
	export := exec.CommandContext(c.t.Context(), labtest.Binary(c.t), "export", "in-flight", "--format", "jsonl", "--from", url, "--at", at.Format(time.RFC3339Nano))
	for line := range bytes.Lines(must(export.Output())) {
		var row struct{ Key string }
		must(0, json.Unmarshal(line, &row))
		keys = append(keys, row.Key)
	}
	slices.Sort(keys)
	return keys
}

// settledBalances waits until no transfer is in flight.
func (c *cluster) settledBalances(ids []string) []int64 {
	c.settledTotal()
	var wg sync.WaitGroup
	balances := make([]int64, len(ids))
	for i, id := range ids {
		wg.Go(func() { balances[i] = must(c.wallet.Account(c.t.Context(), id)).Balance })
	}
	wg.Wait()
	return balances
}

func (c *payers) hold(account string, amount int64, lasts time.Duration) *hold {
	h := &hold{account: account, key: client.NewKey(), amount: amount, lasts: lasts, status: client.HoldOpen}
	must(0, h.send(c.t.Context(), c.wallet))
	c.placed = append(c.placed, h)
	return h
}

// release notes how the hold has ended, as the card payment of docs/payments.md does even after a capture.
func (c *payers) release(h *hold) {
	h.status = must(c.wallet.Release(c.t.Context(), h.account, h.key)).Status
}

func (c *payers) setStatus(account string, status client.AccountStatus) {
	s := statusChange{account, client.NewKey(), status}
	must(0, s.send(c.t.Context(), c.wallet))
	c.statuses = append(c.statuses, s)
}

func TestLostHoldsRefundsAndClosingsAreSentAgainAsTheManualSays(t *testing.T) {
	t.Parallel()
	long.Test(t)
	const brief = 30 * time.Second
	url, old := "file://"+t.TempDir(), &payers{cluster: newCluster(t, lab.Options{Stores: 1})}
	old.run("backup", "start", "--to", url)
	for _, id := range []string{"card", "brief", "buyer", "shop", "platform", "thawed", "suspect", "leaver", "doubter", "friend"} {
		old.open(id)
		old.pay(id, "", 100)
	}
	old.setStatus("thawed", client.AccountFrozen)
	captured, released, lapsing := old.hold("card", 40, time.Hour), old.hold("card", 60, time.Hour), old.hold("brief", 100, brief)
	old.run("backup", "stop")

	old.record(&payment{account: "brief", amount: -90, hold: lapsing})
	old.release(lapsing)
	old.record(&payment{account: "card", to: "shop", amount: -30, hold: captured})
	old.release(captured)
	old.release(released)
	late := old.hold("card", 50, time.Hour)
	old.record(&payment{account: "card", to: "shop", amount: -45, hold: late})
	old.release(late)
	old.hold("card", 20, time.Hour)
	order := old.record(&payment{account: "buyer", to: "shop", amount: -100, options: []client.Option{client.WithFee("platform", 3)}})
	old.record(&payment{account: "shop", to: "buyer", amount: -60, refunds: order})
	old.spend("buyer", "", 60)
	old.setStatus("thawed", client.AccountOpen)
	old.pay("thawed", "shop", -100)
	old.setStatus("suspect", client.AccountFrozen)
	old.setStatus("suspect", client.AccountOpen)
	old.setStatus("leaver", client.AccountFrozen)
	old.record(&payment{account: "leaver", to: "platform", amount: -100, options: []client.Option{client.WithOverride()}})
	// Of two requests with no answer, the first never arrived, and the second funded a payment.
	old.records = append(old.records, &payment{account: "doubter", key: "never-arrived", amount: -100})
	old.pay("friend", "doubter", -50).answeredAt = time.Time{}
	old.spend("doubter", "", 150)
	old.settledTotal()
	old.setStatus("leaver", client.AccountClosed)
	old.setStatus("platform", client.AccountFrozen)
	want := old.describe(old.opened)
	old.destroy()

	c := newCluster(t, lab.Options{Stores: 1})
	c.run("restore", "--from", url)
	ctx, cancel := context.WithTimeout(t.Context(), brief+time.Minute)
	defer cancel()
	for must(c.wallet.Hold(ctx, "brief", lapsing.key)).Status == client.HoldOpen { // Gathering the requests takes longer.
		clock.Sleep(ctx, time.Second)
	}
	c.sendLostWritesAgain(&old.callersRecords, time.Time{})
	if got := c.describe(old.opened); !slices.Equal(got, want) {
		t.Errorf("the accounts are\n%+v, and were\n%+v", got, want)
	}
}

func (c *cluster) describe(ids []string) (accounts []client.Account) {
	for _, id := range ids {
		accounts = append(accounts, must(c.wallet.Account(c.t.Context(), id)))
	}
	return accounts
}

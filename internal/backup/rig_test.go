package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

const accounts, opening = 2000, 1_000_000

func TestMain(m *testing.M) { labtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func account(i int) string { return fmt.Sprintf(`=user,"%d"`, i) }

// cluster is a lab, used as an operator and a caller would.
type cluster struct {
	*lab.Lab
	t      *testing.T
	wallet *client.Client
}

func newCluster(t *testing.T, options lab.Options) *cluster {
	c := &cluster{Lab: labtest.Up(t, options), t: t}
	info := must(c.Info())
	config := client.Config{Token: info.Token, RetryFor: 20 * time.Second}
	for _, gateway := range info.Gateways() {
		config.Gateways = append(config.Gateways, gateway.URL)
	}
	c.wallet = must(client.New(config))
	t.Cleanup(c.wallet.Close)
	return c
}

func command(ctx context.Context, t testing.TB, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, labtest.Binary(t), args...)
}

// try runs a command, and returns its output, or an error with what it said.
func try(t *testing.T, args ...string) (string, error) {
	out, err := command(t.Context(), t, args...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%v: %w: %s%s", args, err, out, exit.Stderr)
	}
	return string(out), err
}

func (c *cluster) try(args ...string) (string, error) {
	return try(c.t, append(args, "--dir", c.Dir())...)
}

func (c *cluster) run(args ...string) string {
	c.t.Helper()
	out, err := c.try(args...)
	if err != nil {
		c.t.Fatal(err)
	}
	return out
}

func (c *cluster) refuses(why string, args ...string) {
	c.t.Helper()
	if out, err := c.try(args...); err == nil || !strings.Contains(err.Error(), why) {
		c.t.Fatalf("%v should fail with %q: %s%v", args, why, out, err)
	}
}

func (c *cluster) openAccounts() {
	file := bytes.NewBufferString("id,balance\n")
	for i := range accounts {
		fmt.Fprintf(file, "\"%s\",%d\n", strings.ReplaceAll(account(i), `"`, `""`), opening)
	}
	cmd := command(c.t.Context(), c.t, "import", "--verbatim-ids", "--expect-count", fmt.Sprint(accounts), "--expect-total", fmt.Sprint(accounts*opening), "--dir", c.Dir(), "-")
	cmd.Stdin = file
	if out, err := cmd.CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %s", err, out)
	}
}

// destroy kills every process at once.
func (c *cluster) destroy() {
	var wg sync.WaitGroup
	for _, n := range must(c.Info()).Nodes {
		if n.PID != 0 {
			wg.Go(func() { must(0, syscall.Kill(n.PID, syscall.SIGKILL)) })
		}
	}
	wg.Wait()
	must(0, c.Down())
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("waited in vain for", what)
		}
	}
}

// awaitCut waits until all that has been written so far is in the backup.
func (c *cluster) awaitCut() {
	c.t.Helper()
	now := time.Now()
	await(c.t, "a cut", func() bool {
		s, err := c.Status(c.t.Context())
		return err == nil && s.FromLeader() && s.Backup.Time.After(now)
	})
}

// transfer is one that was acknowledged at a time.
type transfer struct {
	from, to string
	debit    client.Entry
	at       time.Time
}

// transferAtRandom keeps callers busy until stop, which returns what they were told.
// One transfer in twenty is to nobody, and comes back.
func (c *cluster) transferAtRandom(callers int) (stop func() (done []transfer, failed int)) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var (
		wg     sync.WaitGroup
		mu     sync.Mutex
		done   []transfer
		failed int
	)
	for range callers {
		wg.Go(func() {
			for ctx.Err() == nil {
				i := rand.IntN(accounts)
				from, to := account(i), account((i+1+rand.IntN(accounts))%(accounts+accounts/20))
				debit, err := c.wallet.Transfer(ctx, from, to, 1+rand.Int64N(9))
				mu.Lock()
				if err == nil {
					done = append(done, transfer{from, to, debit, time.Now()})
				} else if ctx.Err() == nil {
					failed++
				}
				mu.Unlock()
			}
		})
	}
	return func() ([]transfer, int) { cancel(); wg.Wait(); return done, failed }
}

// repeatPending follows the manual for the transfers that were in flight at an archive's last cut: it repeats
// those with no payee, which are in doubt. The others must land by themselves.
func (c *cluster) repeatPending(url string) {
	c.t.Helper()
	ctx, rows, ended := c.t.Context(), exportEntries(c.t, url), map[string]bool{}
	for _, r := range rows {
		ended[r.Key] = ended[r.Key] || r.Amount > 0
	}
	for _, r := range rows {
		if r.Kind != client.KindTransferOut || ended[r.Key] {
			continue
		}
		if _, err := c.wallet.Account(ctx, r.Counterparty); !errors.Is(err, client.ErrAccountNotFound) {
			continue
		}
		await(c.t, r.Key+" to be returned", func() bool {
			must(c.wallet.Transfer(ctx, r.Account, r.Counterparty, -r.Amount, client.WithKey(r.Key)))
			return must(c.wallet.TransferStatus(ctx, r.Account, r.Key)).Status == "returned"
		})
	}
}

// checkBooks waits for the transfers in flight to land, and demands that all the money is there.
func (c *cluster) checkBooks() {
	c.t.Helper()
	if total := c.settledTotal(); total != fmt.Sprint(accounts*opening) {
		c.t.Fatal("the money adds up to", total)
	}
}

// settledTotal returns the sum of all balances, once no transfer is in flight.
func (c *cluster) settledTotal() (total string) {
	c.t.Helper()
	await(c.t, "sound books with nothing in flight", func() bool {
		var result struct {
			Verdict string
			Books   struct {
				Balances json.Number
				InFlight json.Number `json:"in_flight"`
			}
		}
		out, err := c.try("verify", "--json", "--cpu", "100")
		if json.Unmarshal([]byte(out), &result) != nil || result.Verdict == "faulty" {
			c.t.Fatal(out, err)
		}
		total = result.Books.Balances.String()
		return result.Verdict == "sound" && result.Books.InFlight == "0"
	})
	return total
}

// row is a line of `export entries --format jsonl`.
type row struct {
	Account string
	client.Entry
}

func readRows(t *testing.T, text string) (rows []row) {
	for line := range strings.Lines(text) {
		var r row
		if !strings.HasSuffix(line, "\n") {
			break // The feed is still writing it.
		}
		if err := json.Unmarshal([]byte(line), &r); err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		rows = append(rows, r)
	}
	return rows
}

func exportEntries(t *testing.T, url string, flags ...string) []row {
	return readRows(t, must(try(t, append([]string{"export", "entries", "--format", "jsonl", "--from", url}, flags...)...)))
}

// ledgers demands that no entry comes before the one beneath it, and drops repeats.
func ledgers(t *testing.T, rows []row) map[string][]client.Entry {
	t.Helper()
	all := map[string][]client.Entry{}
	for _, r := range rows {
		switch ledger := all[r.Account]; {
		case int(r.Version) == len(ledger)+1:
			all[r.Account] = append(ledger, r.Entry)
		case int(r.Version) > len(ledger) || ledger[r.Version-1] != r.Entry:
			t.Fatalf("%+v comes after %d entries", r, len(ledger))
		}
	}
	return all
}

func (tr transfer) in(ledgers map[string][]client.Entry) bool {
	ledger := ledgers[tr.from]
	return int(tr.debit.Version) <= len(ledger) && ledger[tr.debit.Version-1].Key == tr.debit.Key
}

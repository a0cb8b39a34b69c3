package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/transport/wire"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestAGatewayThatStartsOnAnOldFileServesNoRetiredToken(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	retired, machine := must(cfg.Token(config.WalletToken)), t.TempDir()
	if err := os.CopyFS(machine, os.DirFS(cfg.KeyDir)); err != nil {
		t.Fatal(err)
	}
	wallet := []config.TokenKind{config.WalletToken}
	must(config.Init(configtest.Spec(1, 1), cfg.KeyDir, config.Changes{RotateTokens: wallet, RetireTokens: wallet}))
	start := func(path, name string, role cell.Role) *node.Node {
		n := must(node.Start(t.Context(), path, name, role, node.Options{Log: io.Discard}))
		t.Cleanup(func() { n.Close() })
		return n
	}
	n := start(filepath.Join(machine, config.FileName), "a-gateway-1", cell.RoleGateway)
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() { _ = Run(ctx, n, service.App, Options{}) })

	client := must(cfg.HTTPClient(cell.RoleGateway))
	defer client.CloseIdleConnections()
	status := func(method, path string) int {
		req := must(http.NewRequestWithContext(ctx, method, cfg.URL(n.Self)+path, nil))
		req.Header.Set("Authorization", "Bearer "+retired)
		req.Header.Set("Cellgate-Timeout-Ms", "60000")
		resp, err := client.Do(req)
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		if body, _ := io.ReadAll(resp.Body); strings.Contains(string(body), "not_ready") {
			t.Errorf("%s got a code that only /readyz may give: %s", path, body)
		}
		return resp.StatusCode
	}
	eventually(t, "the gateway listens", func() bool { return status("GET", "/healthz") == http.StatusOK })
	answer := make(chan int, 1)
	wg.Go(func() { answer <- status("PUT", "/v1/accounts/ada") })
	eventually(t, "it holds the request", func() bool {
		for _, family := range must(n.Metrics.Gather()) {
			if family.GetName() == "cellgate_gateway_waiting" {
				return family.GetMetric()[0].GetGauge().GetValue() > 0
			}
		}
		return false
	})

	cluster := newFakeCluster(cfg.Topology())
	for _, store := range cfg.Stores() {
		n := start(path, store.Name, cell.RoleStore)
		if err := errors.Join(n.Join(7), n.Advance(version.V2)); err != nil {
			t.Fatal(err)
		}
		peers := wire.New(n)
		err := peers.Serve(func(from msg.Addr, batch []msg.Message) {
			for _, m := range batch {
				peers.Send(from, cluster.answer(m))
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { peers.Close() })
	}
	if held, later := <-answer, status("PUT", "/v1/accounts/ada"); held != http.StatusUnauthorized || later != http.StatusUnauthorized {
		t.Errorf("the request that was held got %d, and a later one %d", held, later)
	}
}

func TestPagesThatWaitForRoomAreRefusedLikeThoseThatAreHeld(t *testing.T) {
	t.Run("while the cell stays closed", func(t *testing.T) { refusePages(t, false) })
	t.Run("as it opens", func(t *testing.T) { refusePages(t, true) })
}

func refusePages(t *testing.T, opens bool) {
	r := newRig(t, Options{})
	partner := r.grant(config.NamedToken{Name: "partner"})
	r.move(6, cell.Isolated, false)
	const pages = 16
	request := "GET /v1/accounts/ada/entries?limit=1000 HTTP/1.1\r\nHost: x\r\nCellgate-Timeout-Ms: 60000\r\n" + partner + "\r\n\r\n"
	var answers []func() response
	for range pages {
		answers = append(answers, r.dial(t, request).answer)
	}
	eventually(t, "some are held, and the others wait for room", func() (both bool) {
		for d := range r.shards.Cores {
			queued := d.pages.answering.queue.Len() + d.pages.waiting.queue.Len()
			both = queued > 0 && queued+d.owing() == pages
		}
		return both
	})
	if r.amend(withdraw); opens {
		r.move(7, cell.Serving, false)
	}
	for _, answer := range answers {
		answer().is(401, "unauthorized")
	}
	if r.attempts() != 0 {
		t.Errorf("%d attempts were sent", r.attempts())
	}
}

// amend changes the token that was last granted, in a new revision.
func (r *rig) amend(change func(*config.NamedToken)) {
	cfg := r.config().Clone()
	cfg.Revision++
	change(&cfg.NamedTokens[len(cfg.NamedTokens)-1])
	r.live.Store(cfg)
}

func withdraw(t *config.NamedToken) { t.Hashes = nil }

// meanwhile sends a request, and returns a function that waits for its answer.
func (r *rig) meanwhile(t *testing.T, line, body string, headers ...string) func() response {
	answer := make(chan response, 1)
	go func() {
		defer close(answer)
		answer <- r.do(t, line, body, append(headers, "Cellgate-Timeout-Ms: 60000")...)
	}()
	return func() response { return <-answer }
}

func TestAHeldWriteIsSentOnlyIfItsTokenStillAllowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*config.NamedToken)
		status int
	}{
		"withdrawn":      {withdraw, 401},
		"expired":        {func(t *config.NamedToken) { t.Expires = time.Now() }, 401},
		"renamed":        {func(t *config.NamedToken) { t.Name = "another" }, 401},
		"fewer scopes":   {func(t *config.NamedToken) { t.Scopes = []string{"read"} }, 403},
		"other accounts": {func(t *config.NamedToken) { t.Accounts = []string{"b"} }, 403},
		"fewer accounts": {func(t *config.NamedToken) { t.Accounts = []string{"a"} }, 200},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			partner := r.grant(config.NamedToken{Name: "partner"})
			r.do(t, "PUT /v1/accounts/ada", "").is(201)
			r.move(6, cell.Isolated, false)
			answer := r.meanwhile(t, deposit, five, key, partner)
			r.awaitWaiting(t, 1)
			r.amend(c.change)
			r.move(7, cell.Serving, false)
			answer().is(c.status)
			if applied := r.writesRun() > 1; applied != (c.status == 200) {
				t.Errorf("applied is %v", applied)
			}
		})
	}
}

func TestAHeldWriteEndsAsItsTokenExpires(t *testing.T) {
	r := newRig(t, Options{})
	r.move(6, cell.Isolated, false)
	partner := r.grant(config.NamedToken{Name: "partner", Expires: time.Now().Add(time.Second)})
	r.meanwhile(t, deposit, five, key, partner)().is(401, "expired")
}

func TestAWriteThatWasSentIsNeverCalledUnauthorized(t *testing.T) {
	for _, lost := range []bool{false, true} {
		r := newRig(t, Options{})
		partner := r.grant(config.NamedToken{Name: "partner"})
		r.do(t, "PUT /v1/accounts/ada", "").is(201)
		r.spoil(func(*msg.Reply) bool { r.amend(withdraw); return !lost })
		r.meanwhile(t, deposit, five, key, partner)().is(map[bool]int{false: 200, true: 504}[lost])
		if r.writesRun() != 2 {
			t.Errorf("the write was sent %d times", r.writesRun()-1)
		}
	}
}

func TestWhatIsReadAfterATokenHasEndedIsNotGiven(t *testing.T) {
	r := newRig(t, Options{})
	partner := r.grant(config.NamedToken{Name: "partner"})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.spoil(func(*msg.Reply) bool { r.amend(withdraw); return true })
	r.do(t, "GET /v1/accounts/ada", "", partner).is(401)
}

func TestAWriteThatAwaitsItsEndKeepsItsOwnResultWhenItsTokenEnds(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.do(t, deposit, five, key).is(200)
	partner, before := r.grant(config.NamedToken{Name: "partner"}), r.attempts()
	r.spoil(func(*msg.Reply) bool { r.amend(withdraw); return true })
	r.meanwhile(t, "POST /v1/accounts/ada/transfers", `{"to":"bob","amount":5}`, "Idempotency-Key: pay", "Cellgate-Wait: settled", partner)().
		is(200).has("Cellgate-Transfer", "pending")
	if sent := r.attempts() - before; sent != 1 {
		t.Errorf("%d attempts were sent, and only the write's was due", sent)
	}
}

func TestAWriteThatWaitsForItsRateIsCheckedAgain(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	partner := r.grant(config.NamedToken{Name: "partner", Rate: 1000})
	l := r.limiterOf("partner")
	l.mu.Lock()
	l.counted, l.allowance.Gateways = r.config(), 1_000_000 // Among so many it has no credit, and must wait for a permit.
	l.mu.Unlock()
	r.spoil(func(*msg.Reply) bool { r.amend(withdraw); return true })
	r.do(t, deposit, five, key, partner).is(401)
	if r.writesRun() != 1 {
		t.Error("the write has run")
	}
}

func TestAnAttemptNamesTheRosterThatItHasPassedFromVersion3On(t *testing.T) {
	r := newRig(t, Options{})
	r.grant(config.NamedToken{Name: "partner"})
	named := func() cell.RosterTag {
		r.do(t, "PUT /v1/accounts/ada", "")
		r.cluster.mu.Lock()
		defer r.cluster.mu.Unlock()
		return r.cluster.roster
	}
	r.finalized.Store(uint32(version.V2))
	if tag := named(); tag != 0 {
		t.Errorf("at version 2 it names revision %d", tag.Revision())
	}
	r.finalized.Store(uint32(version.V3))
	for range 2 {
		if got, want := named(), r.config().Tag(); got != want {
			t.Errorf("it names revision %d, and not %d", got.Revision(), want.Revision())
		}
		r.amend(withdraw)
	}
}

func TestAGatewayThatIsNotReadyRefusesNoTokenForGoodThatMayHaveBeenAdded(t *testing.T) {
	r := newRig(t, Options{})
	reader := r.grant(config.NamedToken{Name: "reader", Scopes: []string{"read"}})
	ended := r.grant(config.NamedToken{Name: "ended"})
	r.live.Store(r.config().Without(config.Withdrawals{Withdrawn: r.config().NamedTokens[1].Hashes}))
	const added = "Authorization: Bearer a-token-from-a-later-roster"
	large := five + strings.Repeat(" ", smallBodyBytes)
	expect := func(unknown, lacking int) {
		t.Helper()
		r.do(t, deposit, five, key, added).is(unknown)
		r.do(t, deposit, large, key, added).is(unknown)
		r.do(t, "GET /v1/events?after=now", "", added).is(unknown)
		r.do(t, deposit, five, key, reader).is(lacking)
		r.do(t, deposit, five, key, ended).is(401)
		r.do(t, deposit, five, key, "Authorization: Basic none").is(401)
		r.do(t, deposit, five, key, "Authorization: Bearer "+r.admin).is(403)
	}
	expect(401, 403)
	r.move(6, cell.Isolated, true)
	expect(503, 503)
	r.do(t, deposit, five, key, added).has(headerReady, "false")
}

func TestAGatewayThatWakesFromAPauseRefusesNoTokenForGoodBeforeItHasNews(t *testing.T) {
	r := newRig(t, Options{})
	const added = "Authorization: Bearer a-token-from-a-later-roster"
	r.do(t, deposit, five, key, added).is(401)
	r.cut.Store(true)
	r.shards.First.Step(func(*dispatcher, time.Duration) {}) // It takes the last answers.
	r.shards.First.Step(func(*dispatcher, time.Duration) { time.Sleep(time.Second) })
	r.do(t, deposit, five, key, added).is(503)
}

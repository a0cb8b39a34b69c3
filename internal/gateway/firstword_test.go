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
	if held, later := <-answer, status("PUT", "/v1/accounts/ada"); held != http.StatusServiceUnavailable || later != http.StatusUnauthorized {
		t.Errorf("the request that was held got %d, and a later one %d", held, later)
	}
}

func TestPagesThatWaitForRoomAreRefusedLikeThoseThatAreHeld(t *testing.T) {
	r := newRig(t, Options{})
	r.move(6, cell.Isolated, false)
	const pages = 16
	request := "GET /v1/accounts/ada/entries?limit=1000 HTTP/1.1\r\nHost: x\r\nCellgate-Timeout-Ms: 60000\r\nAuthorization: Bearer " + r.wallet + "\r\n\r\n"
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
	r.refuseHeld()
	for _, answer := range answers {
		answer().is(503, "cell_unavailable", "old configuration")
	}
}

package gateway

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/wire"
	"github.com/ferrowise/cellgate/wallet/service"
)

// TestRunServesHTTPSWithTheControllerDown runs the whole process, with real
// connections to stores that a fakeCluster plays.
func TestRunServesHTTPSWithTheControllerDown(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	start := func(name string, role cell.Role) *node.Node {
		n := must(node.Start(t.Context(), path, name, role, node.Options{Log: io.Discard}))
		t.Cleanup(func() { n.Close() })
		return n
	}
	cluster := newFakeCluster(cfg.Topology())
	for _, store := range cfg.Stores() {
		peers := wire.New(start(store.Name, cell.RoleStore))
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

	n := start("a-gateway-1", cell.RoleGateway)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, n, service.App, Options{}) }()

	client := must(cfg.HTTPClient(cell.RoleGateway))
	status := func(method, path string) int {
		req := must(http.NewRequestWithContext(t.Context(), method, cfg.URL(n.Self)+path, nil))
		req.Header.Set("Authorization", "Bearer "+must(cfg.Token(config.WalletToken)))
		resp, err := client.Do(req)
		if err != nil || resp.Body.Close() != nil || resp.TLS == nil {
			return 0
		}
		return resp.StatusCode
	}
	eventually(t, "the gateway is ready", func() bool { return status("GET", "/readyz") == http.StatusOK })
	if got := status("PUT", "/v1/accounts/ada"); got != http.StatusCreated {
		t.Errorf("opening an account gave %d", got)
	}
	if _, err := n.Metrics.Gather(); err != nil {
		t.Error(err)
	}
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

package controller

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("net/http.(*conn).closeWriteAndWait"))
}

// group is five members in this process, with real disks and sockets, and no stores.
type group struct {
	t      *testing.T
	cfg    *config.Cluster
	path   string
	client *admin.Client
	nodes  map[string]*node.Node
	stop   map[string]func()
}

func startGroup(t *testing.T) *group {
	g := &group{t: t, nodes: map[string]*node.Node{}, stop: map[string]func(){}}
	g.cfg, g.path = configtest.New(t, 1, 1)
	g.client = must(admin.NewClient(g.cfg))
	t.Cleanup(g.client.Close)
	for _, m := range g.cfg.Members() {
		g.start(m.Name)
	}
	return g
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (g *group) start(name string) {
	ctx, cancel := context.WithCancel(g.t.Context())
	n := must(node.Start(ctx, g.path, name, cell.RoleController, node.Options{Log: io.Discard}))
	var running sync.WaitGroup
	running.Go(func() {
		defer n.Close()
		if err := Run(ctx, n); err != nil {
			g.t.Errorf("%s: %v", name, err)
		}
	})
	g.nodes[name], g.stop[name] = n, func() { cancel(); running.Wait() }
	g.t.Cleanup(g.stop[name])
}

// leaderStatus waits for a leader, and returns its status.
func (g *group) leaderStatus() *admin.Status {
	g.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if s, err := g.client.Status(g.t.Context()); err == nil && s.FromLeader() {
			return s
		}
	}
	g.t.Fatal("no leader was elected")
	return nil
}

func TestStatusOutlastsAFrozenLeaderAndAnEmptyDisk(t *testing.T) {
	long.Test(t)
	g := startGroup(t)
	first := g.leaderStatus()
	if c := first.Cells[0]; c.Wait != failover.WaitFirstBoot || len(first.Stores) != celltest.Sites {
		t.Errorf("with no store up, cell 0 is %+v, and the stores are %+v", c, first.Stores)
	}

	// A frozen process takes connections and never answers.
	g.stop[first.Leader]()
	self := g.nodes[first.Leader].Self
	frozen := must(new(net.ListenConfig).Listen(t.Context(), "tcp", self.HTTP))
	second := g.leaderStatus()
	frozen.Close()
	if second.Leader == first.Leader || second.Term <= first.Term {
		t.Errorf("%s of term %d followed %s of term %d", second.Leader, second.Term, first.Leader, first.Term)
	}

	if err := os.RemoveAll(self.DataDir); err != nil {
		t.Fatal(err)
	}
	g.start(first.Leader)
	for deadline := time.Now().Add(time.Minute); !g.leaderStatus().Sites[self.Site].MemberAlive; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the member with an empty disk did not rejoin")
		}
	}
}

func TestBadCallsAreRefused(t *testing.T) {
	g := startGroup(t)
	base := g.cfg.URL(g.nodes[g.leaderStatus().Leader].Self)
	token, client := must(g.cfg.Token(config.AdminToken)), must(g.cfg.HTTPClient(cell.RoleController))
	defer client.CloseIdleConnections()
	for _, test := range []struct{ method, path, token, body, code string }{
		{"GET", "/v1/status", "", "", admin.CodeUnauthorized},
		{"GET", "/v1/events", must(g.cfg.Token(config.WalletToken)), "", admin.CodeUnauthorized},
		{"POST", "/v1/changes", "wrong", `{"op":"rebalance"}`, admin.CodeUnauthorized},
		{"GET", "/v1/events?after=-1", token, "", admin.CodeInvalid},
		{"GET", "/v1/events?limit=-1", token, "", admin.CodeInvalid},
		{"GET", "/v1/table", token, "", admin.CodeNotLeader},
		{"POST", "/v1/changes", token, `{"op":"rebalance","dryrun":true}`, admin.CodeInvalid},
		{"POST", "/v1/changes?dry_run=true", token, `{"op":"rebalance"}`, admin.CodeInvalid},
		{"GET", "/v1/events?after=1&after=2", token, "", admin.CodeInvalid},
		{"POST", "/v1/changes", token, `{"op":"rebalance"} {"dry_run":true}`, admin.CodeInvalid},
		{"POST", "/v1/changes", token, `{"op":"hold","store":"a-store-1","reason":"x","for_ns":1000000000}`, admin.CodeInvalid},
		{"POST", "/v1/changes", token, `{"op":"move","cell":256}`, admin.CodeInvalid},
		{"POST", "/v1/changes", token, `{"by":"` + strings.Repeat("x", maxChangeBytes) + `"}`, admin.CodeInvalid},
	} {
		req := must(http.NewRequestWithContext(t.Context(), test.method, base+test.path, strings.NewReader(test.body)))
		req.Header.Set("Authorization", "Bearer "+test.token)
		resp, err := client.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		var p admin.Problem
		if err := json.NewDecoder(resp.Body).Decode(&p); err != nil || p.Code != test.code || p.Status != resp.StatusCode {
			t.Errorf("%s %s %.40s: got %d, %+v, %v; want %s", test.method, test.path, test.body, resp.StatusCode, p, err, test.code)
		}
		resp.Body.Close()
	}
	_, err := g.client.Change(t.Context(), admin.Change{Request: failover.Request{Op: failover.OpRebalance}})
	if !admin.HasCode(err, string(failover.CodeNotNow)) {
		t.Errorf("a rebalance before the first records gave %v", err)
	}
}

func TestNoAnswerOfAMemberMayBeCached(t *testing.T) {
	g := startGroup(t)
	base, client := g.cfg.URL(g.nodes[g.leaderStatus().Leader].Self), must(g.cfg.HTTPClient(cell.RoleController))
	defer client.CloseIdleConnections()
	for _, path := range []string{"/v1/status", "/v1/changes", "/v1/none", "/", "/none"} {
		resp, err := client.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, base+path, nil)))
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		if got := resp.Header.Get("Cache-Control"); got != "no-store" {
			t.Errorf("%s got %d with Cache-Control %q", path, resp.StatusCode, got)
		}
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	g := startGroup(t)
	docs, found := string(must(os.ReadFile("../../docs/monitoring.md"))), 0
	for _, family := range must(g.nodes[g.leaderStatus().Leader].Metrics.Gather()) {
		name, ours := strings.CutPrefix(family.GetName(), metricPrefix)
		if !ours {
			continue
		}
		if found++; !strings.Contains(docs, "`"+name+"`") && !strings.Contains(docs, "`"+name+"{") {
			t.Errorf("docs/monitoring.md does not have %s", name)
		}
	}
	if found == 0 {
		t.Error("the controller has no metrics")
	}
}

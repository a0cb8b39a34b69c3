package main

import (
	"bufio"
	"context"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestStatusSeesRoutersAndTheGatewaysBehindThem(t *testing.T) {
	t.Parallel()
	l := labtest.Up(t, lab.Options{Routers: 1, Gateways: 2, GatewaysPerHost: 2, DelayScale: lab.NoDelay})
	o := operator{t, l.Dir()}
	o.retypes("status --safe-to-restart", 0, `Routers +ready: 1 of 1 at a.*\nHosts' routers +ready: 1 of 1 at a.*\nVersion +\S+ on 30 nodes\n\n`)

	noError(t, errors.Join(l.Kill("gateway-a2"), l.Kill("router-b-host1"), l.Kill("router-c1")))
	o.retypes("status --safe-to-restart", 1, `(?s)router_down: site c has 0 of its 1 routers \(router-c1 is missing\)\n`+
		`.*gateways_missing: not known to be ready: 1 of the 2 gateways at a, 2 of the 2 gateways at c\n`+
		`.*host_router_down: router-b-host1 is missing\n`)
	o.types("status --check", 0, "")

	restore := keepFiles(t, l, "site-c.yaml")
	noError(t, errors.Join(l.Kill("c"), l.UpdateKeys(config.Changes{RotateTokens: []config.TokenKind{config.WalletToken}})))
	restore()
	noError(t, l.Start("c"))
	o.retypes("status", 0, `config_old: .*: controller-c, router-c-host1, router-c1, store-c1\n`)
}

// A router that misses the file without it, and then gets one that has it again, finds its name beside a new id.
func TestARouterThatIsGivenANewIDStartsAgainUnderIt(t *testing.T) {
	t.Parallel()
	const name = "a-router-1"
	spec, binary := configtest.Spec(1, 1), labtest.Binary(t)
	spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.1"}}
	cfg, path := configtest.From(t, spec)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	router := exec.CommandContext(ctx, binary, "router", "--config", path, "--name", name)
	stderr, err := router.StderrPipe()
	noError(t, errors.Join(err, router.Start()))
	log := bufio.NewScanner(stderr)
	awaitLog := func(message string) {
		t.Helper()
		for log.Scan() {
			if strings.Contains(log.Text(), `"msg":"`+message+`"`) {
				return
			}
		}
		t.Fatalf("the router never logged %q", message)
	}

	awaitLog("started")
	cfg.Nodes[slices.IndexFunc(cfg.Nodes, func(n config.Node) bool { return n.Name == name })].ID++
	noError(t, cfg.Save(path))
	awaitLog("started")
	noError(t, router.Process.Signal(syscall.SIGHUP))
	awaitLog("configuration reloaded")
	noError(t, errors.Join(router.Process.Signal(syscall.SIGTERM), router.Wait()))
}

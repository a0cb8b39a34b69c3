// Package rollout tests changes of configuration on real processes, each host with files of its own.
package rollout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

const patience = 90 * time.Second

// cluster has a loopback address and a folder for each host.
type cluster struct {
	*testing.T
	binary, dir, network string
	random               *rand.Rand
	hosts                int
	spec                 *config.Spec
	cfg                  *config.Cluster

	mu sync.Mutex
	// running has each process, by its name and host.
	running map[string]*process
	// caller is what callers have been given: the CAs, and a token.
	caller *http.Client
	token  string
}

type process struct {
	config.Node
	cmd    *exec.Cmd
	exited chan struct{}
	// up says that it has started, so a SIGHUP cannot end it.
	up bool
}

// newCluster returns one with no sites yet.
func newCluster(t *testing.T) *cluster {
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux's loopback addresses")
	}
	c := &cluster{
		T: t, binary: labtest.Binary(t), dir: t.TempDir(), network: fmt.Sprintf("127.%d.%d.", 210+rand.N(40), rand.N(250)),
		random: rand.New(rand.NewPCG(*seed, 0)), running: map[string]*process{}, spec: &config.Spec{DataDir: "data", NoMetrics: true, Backup: config.NoBackup},
	}
	labtest.Reserve(t)
	return c
}

func keyOf(n config.Node) string { return n.Name + "@" + n.Host() }

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) await(what string, check func() error) {
	c.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting for %s: %v", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *cluster) newHost() config.Host {
	c.hosts++
	return config.Host{Host: fmt.Sprint(c.network, c.hosts)}
}

func (c *cluster) nodes() []config.Node {
	return slices.Concat(c.cfg.Members(), c.cfg.Stores(), c.cfg.Routers(), c.cfg.Gateways())
}

func (c *cluster) processes() []*process {
	c.mu.Lock()
	defer c.mu.Unlock()
	var all []*process
	for _, p := range c.running {
		all = append(all, p)
	}
	slices.SortFunc(all, func(a, b *process) int { return strings.Compare(keyOf(a.Node), keyOf(b.Node)) })
	return all
}

// put copies one of the folder's files to a host, and reports whether it was news.
func (c *cluster) put(host, path string) bool {
	text, err := os.ReadFile(path)
	to := filepath.Join(c.dir, host, strings.TrimPrefix(path, c.cfg.KeyDir))
	c.must(errors.Join(err, os.MkdirAll(filepath.Dir(to), 0o700)))
	if was, _ := os.ReadFile(to); bytes.Equal(was, text) {
		return false
	}
	c.must(atomicfile.Write(to, text, 0o600))
	return true
}

// reload spares the test the nodes' poll.
func (c *cluster) reload(host string) {
	for _, p := range c.processes() {
		if p.Host() == host && p.up {
			_ = p.cmd.Process.Signal(syscall.SIGHUP) // It may have exited.
		}
	}
}

// rollOut follows the manual. It makes the cluster, or changes it with `apply` and copies only the files that it lists.
func (c *cluster) rollOut(changes config.Changes) {
	if c.cfg == nil {
		for _, host := range c.prepare(changes) {
			c.configure(host)
		}
	} else if changes.Revoke != nil { // A node that runs on must have its next certificate first.
		c.prepare(changes)
		c.apply()
	} else {
		c.apply(flagsOf(changes)...)
	}
	c.settle()
}

func (c *cluster) configure(host string) {
	c.put(host, filepath.Join(c.cfg.KeyDir, config.FileName))
	c.reload(host)
}

// prepare runs init and copies the certificates. It returns the hosts.
func (c *cluster) prepare(changes config.Changes) (hosts []string) {
	plan, err := admin.PlanInit(c.Context(), c.spec, filepath.Join(c.dir, "prod"), changes)
	c.must(err)
	c.cfg, err = plan.Apply()
	c.must(err)
	for _, n := range c.nodes() {
		hosts = append(hosts, n.Host())
		if news := []bool{c.put(n.Host(), c.cfg.CAFile()), c.put(n.Host(), c.cfg.CertFile(n))}; slices.Contains(news, true) {
			c.reload(n.Host())
		}
	}
	for _, p := range c.processes() {
		hosts = append(hosts, p.Host())
	}
	return slices.Compact(slices.Sorted(slices.Values(hosts)))
}

// settle waits for the processes that were removed to exit, starts the new ones, and waits until all have the files.
func (c *cluster) settle() {
	for _, p := range c.processes() {
		if slices.ContainsFunc(c.nodes(), func(n config.Node) bool { return keyOf(n) == keyOf(p.Node) }) {
			continue
		}
		if p.Role == cell.RoleStore || p.Role == cell.RoleController { // An operator stops these.
			c.must(p.cmd.Process.Signal(syscall.SIGTERM))
		}
		c.awaitExit(p)
	}
	for _, n := range c.nodes() {
		if c.running[keyOf(n)] == nil {
			c.start(n)
		}
	}
	if c.caller == nil {
		c.found()
	}
	c.awaitStatus("a clean status", func(s *admin.Status) error {
		for _, f := range s.Findings {
			if f.Severity == admin.Outage || slices.Contains([]string{"config_old", "reload_failed", "gateways_missing", "router_down", "unreported"}, f.Code) {
				return errors.New(f.Detail)
			}
		}
		return nil
	})
	for _, p := range c.processes() {
		p.up = true
	}
	caller, err1 := c.cfg.HTTPClient(cell.RoleGateway)
	token, err2 := c.cfg.Token(config.WalletToken)
	c.must(errors.Join(err1, err2))
	c.Cleanup(caller.CloseIdleConnections)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.caller, c.token = caller, token
}

func (c *cluster) found() {
	if out, err := exec.CommandContext(c.Context(), c.binary, "found", "--dir", c.cfg.KeyDir, "--timeout", patience.String()).CombinedOutput(); err != nil {
		c.Fatalf("found: %v: %s", err, out)
	}
}

func (c *cluster) awaitSafeToRestart() {
	c.awaitStatus("every cell to have three copies", (*admin.Status).SafeToRestart)
}

func (c *cluster) awaitStatus(what string, check func(*admin.Status) error) {
	client, err := admin.NewClient(c.cfg)
	c.must(err)
	defer client.Close()
	c.await(what, func() error {
		s, err := client.Status(c.Context())
		if err != nil {
			return err
		}
		return check(s)
	})
}

func (c *cluster) start(n config.Node) {
	log, err := os.Create(filepath.Join(c.dir, keyOf(n)+".log"))
	c.must(err)
	defer log.Close()
	p := &process{Node: n, exited: make(chan struct{})}
	p.cmd = exec.CommandContext(c.Context(), c.binary, string(n.Role), "--config", filepath.Join(c.dir, n.Host(), config.FileName), "--name", n.Name)
	p.cmd.Dir, p.cmd.Stderr, p.cmd.Env = filepath.Join(c.dir, n.Host()), log, append(os.Environ(), "GOMAXPROCS=2")
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // As in a lab. Linux may share its cores out by session.
	c.must(p.cmd.Start())
	go func() {
		_ = p.cmd.Wait() // awaitExit reads the code.
		close(p.exited)
	}()
	c.Cleanup(func() {
		<-p.exited
		if text, _ := os.ReadFile(log.Name()); c.Failed() { // The folder is about to go.
			c.Logf("%s ends:\n%s", keyOf(n), text[max(len(text)-1000, 0):])
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[keyOf(n)] = p
}

func (c *cluster) awaitExit(p *process) {
	select {
	case <-p.exited:
	case <-time.After(patience):
		c.Fatalf("%s was removed, and does not exit", keyOf(p.Node))
	}
	if code := p.cmd.ProcessState.ExitCode(); code != 0 {
		c.Errorf("%s exited with %d, so its unit would restart it", keyOf(p.Node), code)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.running, keyOf(p.Node))
}

// call makes one request of a gateway, and returns its status, or 0 and the error.
func (c *cluster) call(ctx context.Context, p *process, method, path string) (int, string) {
	c.mu.Lock()
	token := c.token
	c.mu.Unlock()
	return c.callWith(ctx, token, p, method, path)
}

func (c *cluster) callWith(ctx context.Context, token string, p *process, method, path string) (int, string) {
	c.mu.Lock()
	caller := c.caller
	c.mu.Unlock()
	request, err := http.NewRequestWithContext(ctx, method, "https://"+p.HTTP+path, nil)
	if err != nil {
		return 0, err.Error()
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := caller.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // It is only for the report.
	return response.StatusCode, string(body)
}

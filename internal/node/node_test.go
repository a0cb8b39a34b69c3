package node

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"go.uber.org/goleak"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, path, name string, role cell.Role, o Options) *Node {
	t.Helper()
	o.Log = io.Discard
	n, err := Start(t.Context(), path, name, role, o)
	must(t, err)
	t.Cleanup(func() { must(t, n.Close()) })
	return n
}

func TestNodeNeedsOnlyItsOwnFiles(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	store, _ := cfg.Named("b-store-1")
	machine := t.TempDir()
	must(t, os.Mkdir(filepath.Join(machine, "certs"), 0o700))
	for _, file := range []string{path, cfg.CAFile(), cfg.CertFile(store)} {
		must(t, os.Link(file, strings.Replace(file, cfg.KeyDir, machine, 1)))
	}
	start(t, filepath.Join(machine, config.FileName), store.Name, store.Role, Options{})
}

func TestStartRefusals(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	store, _ := cfg.Named("b-store-1")
	must(t, os.Rename(cfg.CertFile(cfg.Gateways()[0]), cfg.CertFile(store)))
	for name, want := range map[string]string{
		"nobody": "has no node named", "a-controller": "is a controller, not a store", store.Name: `belongs to gateway "a-gateway-1"`,
	} {
		if _, err := Start(t.Context(), path, name, cell.RoleStore, Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", name, err, want)
		}
	}
}

func TestReload(t *testing.T) {
	long.Test(t)
	cfg, path := configtest.New(t, 1, 1)
	n := start(t, path, "a-gateway-1", cell.RoleGateway, Options{})
	foreign, _ := configtest.New(t, 1, 1)
	renumbered := cfg.Clone()
	renumbered.Nodes[1].ID += 100
	for name, write := range map[string]func() error{
		"a torn file":     func() error { return os.WriteFile(path, []byte("nodes: ["), 0o600) },
		"another cluster": func() error { return foreign.Save(path) },
		"a changed id":    func() error { return renumbered.Save(path) },
	} {
		before := n.Config()
		must(t, write())
		if n.Reload() == nil || n.Config() != before || testutil.ToFloat64(n.reloadFailed) != 1 {
			t.Errorf("%s was not refused and reported", name)
		}
	}

	for name, cause := range map[string]func() error{
		"a changed file": func() error { return cfg.Save(path) },
		"SIGHUP":         func() error { return errors.Join(cfg.Save(path), syscall.Kill(os.Getpid(), syscall.SIGHUP)) },
	} {
		changed := n.Changed()
		must(t, cause())
		select {
		case <-changed:
		case <-time.After(time.Minute):
			t.Fatalf("no reload after %s", name)
		}
	}
	if testutil.ToFloat64(n.reloadFailed) != 0 {
		t.Error("the failure is still reported")
	}
}

func get(t *testing.T, client *http.Client, url string) (*http.Response, string) {
	t.Helper()
	defer client.CloseIdleConnections()
	response, err := client.Get(url)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return response, string(body)
}

func TestHTTPSFollowsRenewal(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	n := start(t, path, "a-gateway-1", cell.RoleGateway, Options{})
	listener, err := n.ListenHTTP()
	must(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.NotFoundHandler()}}
	server.Start()
	defer server.Close()
	client, err := cfg.HTTPClient(cell.RoleGateway)
	must(t, err)

	before, _ := get(t, client, cfg.URL(n.Self)) //nolint:bodyclose // get closes it.
	_, err = config.Init(configtest.Spec(1, 1), cfg.KeyDir, config.Changes{RenewCerts: true})
	must(t, errors.Join(err, n.Reload()))
	after, _ := get(t, client, cfg.URL(n.Self)) //nolint:bodyclose // get closes it.
	if after.TLS.PeerCertificates[0].Equal(before.TLS.PeerCertificates[0]) {
		t.Error("the old certificate is still served")
	}
}

func TestMetricsAndProfiles(t *testing.T) {
	cfg, path := configtest.New(t, 1, 1)
	address := configtest.FreeAddress(t)
	n := start(t, path, "a-store-1", cell.RoleStore, Options{Metrics: address})
	_, text := get(t, &http.Client{Transport: new(http.Transport)}, "http://"+address+"/metrics") //nolint:bodyclose // get closes it.
	for _, want := range []string{`cellgate_certificate_expiry_timestamp_seconds{certificate="ca"}`, `node="a-store-1"`} {
		if !strings.Contains(text, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}

	admin, err1 := cfg.Token(config.AdminToken)
	wallet, err2 := cfg.Token(config.WalletToken)
	must(t, errors.Join(err1, err2))
	for _, tc := range []struct {
		from, token string
		want        int
	}{{"127.0.0.1:1", "", http.StatusOK}, {"192.0.2.1:1", admin, http.StatusForbidden}, {"192.0.2.1:1", wallet, http.StatusForbidden}} {
		request, answer := httptest.NewRequest(http.MethodGet, "/debug/pprof/heap", nil), httptest.NewRecorder()
		request.RemoteAddr = tc.from
		request.Header.Set("Authorization", "Bearer "+tc.token)
		if n.metricsHandler().ServeHTTP(answer, request); answer.Code != tc.want {
			t.Errorf("a profile for %s: status %d, want %d", tc.from, answer.Code, tc.want)
		}
	}
}

func TestClaim(t *testing.T) {
	self := config.Node{Name: "a-store-1", Role: cell.RoleStore, ID: 10}
	dir := filepath.Join(t.TempDir(), "new", "folder")
	expect := func(what, cluster string, n config.Node, want error) {
		t.Helper()
		claim, err := Claim(dir, cluster, n)
		if err == nil {
			must(t, claim.Close())
		}
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	held, err := Claim(dir, "ours", self)
	must(t, err)
	expect("in use", "ours", self, ErrInUse)
	must(t, held.Close())
	expect("another cluster", "theirs", self, ErrForeign)
	expect("another node", "ours", config.Node{Name: "a-store-2", Role: cell.RoleStore, ID: 11}, ErrForeign)
	expect("its owner", "ours", self, nil)

	must(t, os.Rename(filepath.Join(dir, StampFile), filepath.Join(dir, "data")))
	expect("data with no stamp", "ours", self, ErrForeign)
	must(t, os.Rename(filepath.Join(dir, "data"), filepath.Join(dir, "lost+found")))
	expect("a fresh file system", "ours", self, nil)
}

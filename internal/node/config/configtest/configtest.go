// Package configtest makes clusters for tests that run nodes in their own process.
package configtest

import (
	"fmt"
	"net"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// Spec describes five sites, a to e, on the loopback address.
func Spec(storesPerSite, gatewaysPerSite int) *config.Spec {
	const host = "127.0.0.1"
	spec := &config.Spec{DataDir: "data", NoMetrics: true}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		site := config.SiteSpec{Name: name, Controller: config.Host{Host: host}, Stores: []config.Host{{Host: host, Count: &storesPerSite}}}
		for i := range gatewaysPerSite {
			site.Gateways = append(site.Gateways, config.Host{Host: host, Name: fmt.Sprintf("%s-gateway-%d", name, i+1)})
		}
		spec.Sites = append(spec.Sites, site)
	}
	return spec
}

// New writes a cluster on free ports to a temporary folder, and returns it and
// the path of its file. Its nodes have names like a-controller, a-store-1 and
// a-gateway-1. It serves HTTPS, and no metrics.
func New(t testing.TB, storesPerSite, gatewaysPerSite int) (*config.Cluster, string) {
	t.Helper()
	return From(t, Spec(storesPerSite, gatewaysPerSite))
}

// From is New for any spec.
func From(t testing.TB, spec *config.Spec) (*config.Cluster, string) {
	t.Helper()
	dir := t.TempDir()
	cfg, err := config.Init(spec, dir, config.Changes{})
	if err != nil {
		t.Fatal(err)
	}
	for i := range cfg.Nodes {
		for _, address := range []*string{&cfg.Nodes[i].Address, &cfg.Nodes[i].HTTP} {
			if *address != "" {
				*address = FreeAddress(t)
			}
		}
	}
	path := filepath.Join(dir, config.FileName)
	if err := cfg.Save(path); err != nil {
		t.Fatal(err)
	}
	return cfg, path
}

// FreeAddress returns a loopback address that is kept for the test: a node can
// listen on it, and the system hands it to nobody else until the test ends.
func FreeAddress(t testing.TB) string {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	// The accepted end of a connection keeps its port taken after the listener
	// has gone, and yet lets a new listener have it.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	dialled, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	check(err)
	t.Cleanup(func() { _ = dialled.Close() })
	accepted, err := listener.Accept()
	check(err)
	// A reset frees both ports at once. A plain close would keep one for a minute, in TIME_WAIT.
	check(accepted.(*net.TCPConn).SetLinger(0))
	t.Cleanup(func() { _ = accepted.Close() })
	return listener.Addr().String()
}

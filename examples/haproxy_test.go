package examples_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// edge runs the example before one stand-in for all the gateways, until stop is called. Settings override its environment.
func edge(t *testing.T, cellMap string, gateway *httptest.Server, settings ...string) (base string, stop func()) {
	address, proxy := startEdge(t, cellMap, gateway, settings...)
	return "http://" + address, func() { _, _ = proxy.Process.Kill(), proxy.Wait() }
}

func startEdge(t *testing.T, cellMap string, gateway *httptest.Server, settings ...string) (address string, proxy *exec.Cmd) {
	haproxy, _, _ := tool(t, "haproxy"), tool(t, "curl"), tool(t, "jq")
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := must(listener.(*net.TCPListener).File())
	defer socket.Close()
	proxy = exec.CommandContext(t.Context(), haproxy, "-f", "haproxy/haproxy.cfg", "-n", "100")
	proxy.Env, proxy.ExtraFiles, proxy.Stderr = []string{"LISTEN=fd@3", "PLAIN_HTTP=yes", "CELL_MAP=" + cellMap}, []*os.File{socket}, t.Output()
	for _, site := range "ABC" {
		proxy.Env = append(proxy.Env, "GATEWAY_"+string(site)+"="+gateway.Listener.Addr().String())
	}
	proxy.Env = append(proxy.Env, settings...)
	must(proxy, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() })
	return listener.Addr().String(), proxy
}

// emptyMap avoids t.TempDir, which has the test's name in it: HAProxy's socket lies beside the map, and its path may have only 97 bytes.
func emptyMap(t *testing.T) string {
	dir := must(os.MkdirTemp("", "map"))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	path := filepath.Join(dir, "cells.map")
	return must(path, os.WriteFile(path, nil, 0o600))
}

// standIn answers checks with a status, and other requests with serve.
func standIn(t *testing.T, readiness int, serve http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			w.WriteHeader(readiness)
		} else {
			serve(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server
}

func says(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(text)) }
}

func updateMap(t *testing.T, args ...string) (exitCode int) {
	update := exec.CommandContext(t.Context(), "haproxy/update-map.sh", args...)
	update.Env, update.Stderr = append(os.Environ(), "CELLGATE_TOKEN=secret"), t.Output()
	_ = update.Run()
	return update.ProcessState.ExitCode()
}

// named gives every gateway a host's name.
func named(gateway *httptest.Server, host string) (settings []string) {
	for _, site := range "ABCDE" {
		settings = append(settings, fmt.Sprintf("GATEWAY_%c=%s:%d", site, host, gateway.Listener.Addr().(*net.TCPAddr).Port))
	}
	return settings
}

// rename makes the saved states those of another name, as if the first had begun or ceased to resolve.
func rename(cellMap, from, to string) {
	path := cellMap + ".state"
	must(path, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte(from), []byte(to)), 0o600))
}

func TestHAProxyCarriesTokensUnencryptedOnlyIfAsked(t *testing.T) {
	haproxy, cert := tool(t, "haproxy"), edgeCertificate(t)
	ca := "CLUSTER_CA=" + strings.TrimPrefix(cert, "EDGE_CERT=")
	for _, c := range []struct {
		settings []string
		valid    bool
	}{{nil, false}, {[]string{cert}, false}, {[]string{ca}, false}, {[]string{"PLAIN_HTTP=no"}, false}, {[]string{cert, ca}, true}, {[]string{"PLAIN_HTTP=yes"}, true}} {
		check := exec.CommandContext(t.Context(), haproxy, "-c", "-f", "haproxy/haproxy.cfg", "-n", "100")
		check.Env = append(c.settings, "LISTEN=127.0.0.1:1", "CELL_MAP="+emptyMap(t), "GATEWAY_A=127.0.0.1:2", "GATEWAY_B=127.0.0.1:3", "GATEWAY_C=127.0.0.1:4")
		if out, err := check.CombinedOutput(); (err == nil) != c.valid || bytes.Contains(out, []byte("unencrypted")) == c.valid {
			t.Errorf("with %v: %v\n%s", c.settings, err, out)
		}
	}
}

func TestHAProxysMapComesFromAGatewayThatIsReady(t *testing.T) {
	_, _ = tool(t, "curl"), tool(t, "jq")
	cutOff := standIn(t, http.StatusServiceUnavailable, says(`{"cells":[{"cell":0,"home":"a"}]}`))
	ready := standIn(t, http.StatusOK, says(`{"cells":[{"cell":0,"home":"b"},{"cell":1,"home":""}],`+
		`"regions":`+string(must(json.Marshal(cell.NewRegions(cell.Region{Name: "eu", Cells: 100}))))+`}`))
	cellMap := emptyMap(t)
	if code := updateMap(t, cellMap, cutOff.URL); code != 1 {
		t.Errorf("with no gateway ready, the script exits with %d", code)
	}
	code := updateMap(t, cellMap, cutOff.URL, ready.URL)
	if got := string(must(os.ReadFile(cellMap))); code != 0 || got != "0 b\neu:first 0\neu:cells 100\n:first 100\n:cells 156\n" {
		t.Errorf("the script exits with %d, and writes %q", code, got)
	}
}

func TestHAProxyKeepsItsAddressesThroughAReloadWhileLookupsFail(t *testing.T) {
	cellMap, gateway := emptyMap(t), standIn(t, http.StatusOK, says("served"))
	for _, host := range []string{"localhost", "-gone"} {
		base, stop := edge(t, cellMap, gateway, named(gateway, host)...)
		if a := call(t, http.MethodGet, base+"/v1/accounts/ann", "secret"); a.body != "served" {
			t.Errorf("with gateways at %s: %+v", host, a)
		}
		updateMap(t, cellMap)
		stop()
		rename(cellMap, "localhost", "-gone")
	}
}

func TestHAProxyIsReloadedOnceANameResolvesAtLast(t *testing.T) {
	long.Test(t)
	cellMap, gateway, source := emptyMap(t), standIn(t, http.StatusOK, says("served")), standIn(t, http.StatusOK, says(`{"cells":[]}`))
	base, stop := edge(t, cellMap, gateway, named(gateway, "-gone")...)
	call(t, http.MethodGet, base+"/v1/accounts/ann", "secret")
	for range 2 {
		if code := updateMap(t, cellMap, source.URL); code != 3 {
			t.Errorf("while the name does not resolve, the script exits with %d", code)
		}
	}
	stop()
	rename(cellMap, "-gone", "localhost")
	if code := updateMap(t, cellMap, source.URL); code != 0 {
		t.Fatalf("once it resolves, the script exits with %d", code)
	}
	base, _ = edge(t, cellMap, gateway, named(gateway, "localhost")...)
	for until := time.Now().Add(20 * time.Second); call(t, http.MethodGet, base+"/v1/accounts/ann", "secret").body != "served"; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("the gateways stay down after the reload")
		}
	}
}

func TestHAProxyFollowsANewAddress(t *testing.T) {
	cellMap := emptyMap(t)
	for _, name := range []string{"old", "new"} {
		base, stop := edge(t, cellMap, standIn(t, http.StatusOK, says(name)))
		if a := call(t, http.MethodGet, base+"/v1/accounts/ann", "secret"); a.body != name {
			t.Errorf("with the %s gateways: %+v", name, a)
		}
		updateMap(t, cellMap) // It has no gateway to ask, and only saves the states.
		must(os.Stat(cellMap + ".state"))
		stop()
	}
}

// The map changes, and HAProxy is reloaded, just when a site is lost, and its names perhaps with it.
func TestHAProxyStartsThoughAGatewaysNameDoesNotResolve(t *testing.T) {
	gateway := standIn(t, http.StatusOK, func(http.ResponseWriter, *http.Request) {})
	base, _ := edge(t, emptyMap(t), gateway, "GATEWAY_C=-gone:1") // The C library asks no resolver for such a name.
	if a := call(t, http.MethodGet, base+"/v1/accounts/ann", ""); a.status != http.StatusOK {
		t.Errorf("got %+v", a)
	}
}

func TestHAProxyPassesOnAHangUp(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	seen := make(chan bool, 1)
	base, _ := edge(t, emptyMap(t), standIn(t, http.StatusOK, func(_ http.ResponseWriter, r *http.Request) {
		hangUp()
		select {
		case <-r.Context().Done():
			seen <- true
		case <-time.After(10 * time.Second): // Before HAProxy's own timeout.
			seen <- false
		}
	}))
	if resp, err := http.DefaultClient.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, base+"/v1/accounts/ann", nil))); err == nil {
		t.Fatalf("it got %s, %v", resp.Status, resp.Body.Close())
	}
	if !<-seen {
		t.Error("the gateway did not see its caller leave")
	}
}

func TestHAProxyUsesGatewaysThatAreNotReadyIfNoneIs(t *testing.T) {
	long.Test(t)
	base, _ := edge(t, emptyMap(t), standIn(t, http.StatusServiceUnavailable, says("served")))
	// Its first checks are spread over a quarter of a second.
	for until := time.Now().Add(2 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if a := call(t, http.MethodGet, base+"/v1/accounts/ann", "secret"); a.body != "served" {
			t.Fatalf("%+v", a)
		}
	}
}

func TestHAProxySendsARequestToANinthSite(t *testing.T) {
	var homes []byte
	for id := range cellgate.Cells {
		homes = fmt.Appendln(homes, id, "i")
	}
	cellMap := emptyMap(t)
	must(cellMap, os.WriteFile(cellMap, homes, 0o600))
	base, _ := edge(t, cellMap, standIn(t, http.StatusOK, says("elsewhere")), "GATEWAY_I="+standIn(t, http.StatusOK, says("home")).Listener.Addr().String())
	if a := call(t, http.MethodGet, base+"/v1/accounts/ann", "secret"); a.body != "home" {
		t.Errorf("%+v", a)
	}
}

func TestHAProxyFindsTheHomeOfAnIDInARegion(t *testing.T) {
	regions := cell.NewRegions(cell.Region{Name: "eu", Cells: 100}, cell.Region{Name: "7", Cells: 50})
	homes := []byte("eu:first 0\neu:cells 100\n7:first 100\n7:cells 50\n:first 150\n:cells 106\n")
	site := func(id cell.ID) string { return string('d' + rune(id%5)) }
	var settings []string
	for id := range cellgate.Cells {
		homes = fmt.Appendln(homes, id, site(cell.ID(id)))
	}
	for id := range cell.ID(5) {
		settings = append(settings, "GATEWAY_"+strings.ToUpper(site(id))+"="+standIn(t, http.StatusOK, says(site(id))).Listener.Addr().String())
	}
	cellMap := emptyMap(t)
	must(cellMap, os.WriteFile(cellMap, homes, 0o600))
	base, _ := edge(t, cellMap, standIn(t, http.StatusOK, says("elsewhere")), settings...)
	for i := range 5 {
		for _, stem := range []string{"eu:ann", "eu:a:b", "7:é ", "ann", "eu", "asia:ann", ":", "eu:a+b/"} {
			id := fmt.Sprint(stem, i)
			if a := call(t, http.MethodGet, base+"/v1/accounts/"+url.PathEscape(id), "secret"); a.body != site(regions.CellOf(id)) {
				t.Errorf("%q, in cell %d: %+v", id, regions.CellOf(id), a)
			}
		}
	}
}

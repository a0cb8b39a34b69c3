package examples_test

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// All the nodes share a host here, so only their roles tell them apart.
func TestTheExamplesSendTokensOnlyToTheRightRole(t *testing.T) {
	long.Test(t)
	haproxy, _ := tool(t, "haproxy"), tool(t, "curl")
	cfg, _ := configtest.New(t, 1, 1)
	for _, name := range []string{"a-gateway-1", "a-controller", "a-store-1"} {
		t.Run(name, func(t *testing.T) {
			n, _ := cfg.Named(name)
			var gotToken atomic.Bool
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Authorization") != "" {
					gotToken.Store(true)
				}
			}))
			server.TLS = &tls.Config{Certificates: []tls.Certificate{*must(cfg.Credentials(n)).Certificate}}
			server.Config.ErrorLog = log.New(io.Discard, "", 0)
			server.StartTLS()
			defer server.Close()

			cellMap := filepath.Join(t.TempDir(), "cells.map")
			update := exec.CommandContext(t.Context(), "haproxy/update-map.sh", cellMap, server.URL)
			update.Env = append(os.Environ(), "CELLGATE_TOKEN=secret", "CURL_CA_BUNDLE="+cfg.CAFile())
			if out, _ := update.CombinedOutput(); gotToken.Swap(false) != (n.Role == cell.RoleGateway) {
				t.Errorf("update-map.sh mistook the role: %s", out)
			}

			listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
			defer listener.Close()
			socket := must(listener.(*net.TCPListener).File())
			defer socket.Close()
			proxy := exec.CommandContext(t.Context(), haproxy, "-f", "haproxy/haproxy.cfg", "-n", "100")
			proxy.Env, proxy.ExtraFiles = []string{"LISTEN=fd@3", "PLAIN_HTTP=yes", "CELL_MAP=" + os.DevNull, "CLUSTER_CA=" + cfg.CAFile()}, []*os.File{socket}
			for _, site := range "ABCDE" {
				proxy.Env = append(proxy.Env, "GATEWAY_"+string(site)+"="+server.Listener.Addr().String())
			}
			must(proxy, proxy.Start())
			t.Cleanup(func() { _ = proxy.Wait() })
			_, _ = socket.Close(), listener.Close() // Or a call would hang if HAProxy had not started.
			a := call(t, http.MethodGet, "http://"+listener.Addr().String()+"/v1/accounts/ann", "secret")
			if a.status == 0 || gotToken.Load() != (n.Role == cell.RoleGateway) {
				t.Errorf("HAProxy mistook the role: %+v", a)
			}
		})
	}
}

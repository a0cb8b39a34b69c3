package examples_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	if err := json.Unmarshal(must(os.ReadFile("grafana/dashboard.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	for _, panel := range dashboard.Panels {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	return queries
}

// startPrometheus has it scrape a lab with labels that clash with the metrics' own, and returns its URL.
func startPrometheus(t *testing.T, info lab.Info) string {
	dir, settings := t.TempDir(), "scrape_configs:\n- job_name: cellgate\n  scrape_interval: 1s\n  static_configs:\n"
	for _, n := range info.Nodes {
		settings += fmt.Sprintf("  - {targets: [%q], labels: {role: %s, site: %s, node: %s}}\n", must(url.Parse(n.MetricsURL)).Host, n.Role, n.Site, n.Name)
	}
	if err := os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(settings), 0o600); err != nil {
		t.Fatal(err)
	}
	// It cannot be given a socket, and does not tell which port it got. No other test has this address, so the port stays free.
	probe, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.9.90:0")
	if err != nil {
		t.Skipf("needs Linux's loopback addresses: %v", err)
	}
	address := probe.Addr().String()
	_ = probe.Close()
	cmd := exec.CommandContext(t.Context(), tool(t, "prometheus"), "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address, "--log.level=warn")
	cmd.Dir, cmd.Stderr = dir, t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return "http://" + address
}

func testDashboard(t *testing.T, info lab.Info) {
	prometheus, account := startPrometheus(t, info), info.Gateways()[0].URL+"/v1/accounts/on-the-dashboard"
	deadline := time.Now().Add(2 * time.Minute)
	for _, query := range dashboardQueries(t) {
		for {
			got := call(t, http.MethodGet, prometheus+"/api/v1/query?query="+url.QueryEscape(query), "")
			if strings.Contains(got.body, `"value":[`) && !strings.Contains(got.body, `"NaN"`) {
				break
			}
			if got.status == http.StatusBadRequest || time.Now().After(deadline) {
				t.Fatalf("%s gives no data: %s", query, got.body)
			}
			call(t, http.MethodPut, account, info.Token)
			call(t, http.MethodGet, account, info.Token)
			time.Sleep(200 * time.Millisecond)
		}
	}
}

package lab_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestEveryRoleAnswersProbes(t *testing.T) {
	l := labtest.Up(t, lab.Options{Routers: 1, DelayScale: lab.NoDelay})
	expect := func(n lab.Node, path string, want int) {
		t.Helper()
		url := strings.TrimSuffix(n.MetricsURL, "/metrics") + path
		for limit := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
			resp, err := http.DefaultClient.Do(got(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
			done(t, err)
			done(t, resp.Body.Close())
			if resp.StatusCode == want {
				return
			} else if time.Now().After(limit) {
				t.Fatalf("%s of %s answers %s", path, n.Name, resp.Status)
			}
		}
	}
	nodes := map[string]lab.Node{}
	for _, n := range got(l.Info()).Nodes {
		nodes[n.Name] = n
		expect(n, "/readyz", http.StatusOK)
	}
	unready := func(name string) {
		t.Helper()
		expect(nodes[name], "/readyz", http.StatusServiceUnavailable)
		expect(nodes[name], "/healthz", http.StatusOK)
	}
	done(t, l.Cut("e"))
	unready("controller-e")
	unready("router-e1")
	unready("gateway-e1")
	done(t, l.Kill("controller-e"))
	unready("store-e1")
	done(t, l.Heal())
	done(t, l.Start("controller-e"))
	for _, n := range nodes {
		expect(n, "/readyz", http.StatusOK)
	}
}

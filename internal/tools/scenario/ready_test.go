package scenario

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestEachGatewayAnswersForItself(t *testing.T) {
	var gateways []Node
	for name, status := range map[string]int{"ready": http.StatusOK, "starting": http.StatusServiceUnavailable, "down": 0} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
		}))
		defer server.Close()
		gateways = append(gateways, Node{Name: name, URL: server.URL})
	}
	left := each(unready(t.Context(), gateways, nil), func(n Node) string { return n.Name })
	if slices.Sort(left); !slices.Equal(left, []string{"down", "starting"}) {
		t.Errorf("still waiting for %q", left)
	}
}

package admin

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

func TestTopAndActionsSayWhatAnUnfinishedUpgradeKeepsFromThem(t *testing.T) {
	cfg, _ := configtest.New(t, 1, 1)
	members := cfg.Members()
	nodes := []Node{{Role: cell.RoleGateway, Site: "a", Reporting: 2, Supports: version.V2}, {Role: cell.RoleGateway, Site: "b", Reporting: 2}}
	for _, m := range members {
		nodes = append(nodes, Node{Name: m.Name, Role: cell.RoleController, TakesPart: true})
	}
	for _, upgraded := range []string{members[3].Name, ""} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			s := Status{Leader: members[0].Name, Nodes: nodes, Cells: make([]Cell, cell.Count)}
			for _, m := range members {
				if strings.HasSuffix(cfg.URL(m), r.Host) {
					s.Member = m.Name
				}
			}
			if s.Member == upgraded {
				s.Version = version.V1
			} else if r.URL.Path != "/v1/status" {
				w.WriteHeader(http.StatusMethodNotAllowed)
			}
			_ = json.NewEncoder(w).Encode(s)
		}))
		t.Cleanup(server.Close)
		c := &Client{http: &http.Client{Transport: toServer{server}}, cfg: cfg}
		s, err := c.Status(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		top, errTop := c.Top(t.Context(), s)
		_, errActions := c.Actions(t.Context(), 0)
		for _, err := range []error{errTop, errActions} {
			if upgraded != "" && err != nil || upgraded == "" && (err == nil || !strings.Contains(err.Error(), "upgrade status")) {
				t.Errorf("with %q upgraded: %v", upgraded, err)
			}
		}
		if upgraded != "" && !slices.Equal(top.Uncounted, []string{"b"}) {
			t.Errorf("the uncounted sites are %q", top.Uncounted)
		}
	}
}

package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/web"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// fullSize is the status of 60 stores, 175 routers and 2,000 gateways, with many of each in trouble.
func fullSize() *admin.Status {
	s := &admin.Status{
		Leader: "frankfurt-controller", Member: "frankfurt-controller", Term: 3, Gateways: admin.Gateways{Count: 1900, Current: 1900},
		Links: []admin.Link{}, Holds: []admin.Hold{}, Operations: []admin.Operation{},
	}
	for i, site := range []string{"frankfurt", "dublin", "stockholm", "milan", "madrid"} {
		s.Sites = append(s.Sites, admin.Site{Name: site, Alive: true, Members: 1, MembersHeard: 1, MemberAlive: true, Load: admin.Load{Homes: 51, Standbys: 51, Spares: 51}})
		node := func(name string, role cell.Role, ofHost bool, configured, ready int) {
			s.Nodes = append(s.Nodes, admin.Node{
				Name: name, Role: role, Site: site, HostRouter: ofHost, Configured: configured, Reporting: ready, Ready: ready, CertificateSeconds: 1 << 30,
			})
		}
		for j := range 12 {
			store := admin.Store{Name: fmt.Sprint(site, "-store-", j+1), Site: site, Alive: true, Health: failover.HealthUp, Mode: failover.ModeActive}
			store.Work, store.CPU, store.Slow = uint64(3000+97*j+41*i), 0.3, i == 1
			if i == 2 && j < 9 {
				store.Alive, store.Health = false, failover.HealthDead
			}
			s.Stores = append(s.Stores, store)
		}
		for j := range 35 {
			node(fmt.Sprint(site, "-router-", j+1), cell.RoleRouter, j >= 6, 1, min(1, (i+j)%7))
		}
		node("gateways of site "+site, cell.RoleGateway, false, 400, 380)
	}
	for id := range cell.Count {
		home, standby := s.Stores[id%60], s.Stores[(id+13)%60]
		s.Cells = append(s.Cells, admin.Cell{
			Cell: cell.ID(id), Epoch: 9, State: cell.Serving, Settled: true, Protected: true, Copies: []admin.Copy{},
			Home: home.Site, HomeStore: home.Name, Standby: standby.Site, StandbyStore: standby.Name, SpareStore: s.Stores[(id+24)%60].Name,
			Work: uint64(500 + 4000/(1+id%100)), EntriesPerSecond: 120,
		})
	}
	s.Waits, s.Findings = s.GroupWaits(), s.Diagnose()
	return s
}

// serveFullSize starts a member that gives the page and the status of fullSize, and has no cluster behind it.
func serveFullSize(t *testing.T, others ...admin.Member) *httptest.Server {
	mux := http.NewServeMux()
	web.Mount(mux)
	for path, answer := range map[string]any{"status": fullSize(), "members": admin.Members{Members: append([]admin.Member{}, others...)}, "traffic": admin.Traffic{}} {
		mux.HandleFunc("GET /v1/"+path, func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(answer) })
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server
}

func TestThePageStaysShortAtFullSize(t *testing.T) {
	t.Parallel()
	b, server := openBrowser(t), serveFullSize(t)

	b.do(chromedp.EmulateViewport(1440, 1500), chromedp.Navigate(server.URL+"/#token=any"))
	b.await(`/stockholm\s+3 \/ 12\s+5 \/ 6\s+25 \/ 29\s+380 \/ 400/.test(text('#machines')) && text('#load').includes('madrid-store-12')`)
	b.shoot("full-size")
	// Nothing lists every machine until it is asked to, and nothing is wider than the screen.
	b.await(`all('#board')[0].offsetHeight < 2000 && [...all('.row')].every(row => row.offsetHeight < 130) && document.documentElement.scrollWidth <= innerWidth`)
	b.do(chromedp.Click(chromedp.CSS("#load summary")), chromedp.EmulateViewport(360, 800))
	b.await(`text('#load details').match(/-store-/g)?.length == 60 && document.documentElement.scrollWidth <= innerWidth`)
	b.shoot("full-size-phone")
}

// The leader fails the lookup, and the one member that answers it is slower than the page's polls allow.
func TestAnAccountIsFoundByAnyMemberThatAnswers(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization")
		switch {
		case r.Method == http.MethodOptions:
		case r.URL.Path == "/v1/locate":
			time.Sleep(2 * time.Second)
			fmt.Fprint(w, `{"cell":17}`)
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(slow.Close)
	leader := serveFullSize(t, admin.Member{Name: "dublin-controller", URL: slow.URL})

	b.do(chromedp.Navigate(leader.URL + "/#token=any"))
	b.await(`text('#board')`)
	b.do(chromedp.SendKeys(chromedp.CSS("#account"), "shop\r"))
	b.await(`text('#cell') || text('#not-found')`)
	if failure := b.text(`document.querySelector('#not-found').textContent`); failure != "" {
		t.Fatal(failure)
	}
	b.await(`text('#cell').startsWith('Cell 17:')`)
}

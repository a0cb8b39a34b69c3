package web_test

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/web"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// script is a cluster of two members whose clock, events and traffic a test sets, so that
// minutes pass at once and every figure is exact. Its callers are at frankfurt, and it has the demo's buttons.
type script struct {
	mu     sync.Mutex
	now    time.Time
	leader string
	// cutOff names a member that hears nobody.
	cutOff  string
	members admin.Members
	events  []admin.Event
	samples []admin.Sample
	// withheld keeps the events from being read while it is locked.
	withheld sync.RWMutex
}

func newScript(t *testing.T) *script {
	s := &script{now: time.Now().Truncate(time.Second), leader: "frankfurt"}
	for _, name := range []string{"frankfurt", "dublin"} {
		mux := http.NewServeMux()
		web.Mount(mux)
		for _, method := range []string{"GET", "OPTIONS"} {
			mux.HandleFunc(method+" /v1/{call}", func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Access-Control-Allow-Origin", "*")
				w.Header().Set("Access-Control-Allow-Headers", "Authorization")
				after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64)
				limit, _ := strconv.Atoi(r.FormValue("limit"))
				_ = json.NewEncoder(w).Encode(s.answer(name, r.PathValue("call"), after, limit))
			})
		}
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		s.members.Members = append(s.members.Members, admin.Member{Name: name, Site: name, URL: server.URL})
	}
	return s
}

func (s *script) answer(member, call string, after int64, limit int) any {
	if call == "events" {
		s.withheld.RLock()
		defer s.withheld.RUnlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch call {
	case "status":
		status := fullSize()
		status.Member, status.Leader, status.LastEvent = member, s.leader, uint64(len(s.events))
		for _, e := range s.events {
			status.Cells[*e.Cell].State, status.Cells[*e.Cell].Closed = e.State, !e.State.Active() && !e.Cause.Routine()
		}
		if member == s.cutOff {
			status.Leader = ""
			for i := range status.Sites {
				status.Sites[i].Alive, status.Sites[i].MembersHeard = false, 0
			}
			for i := range status.Cells {
				status.Cells[i].Closed = true
			}
		}
		status.Findings = status.Diagnose()
		return status
	case "events":
		events := s.events[after:]
		return admin.Events{Events: events[:min(len(events), cmp.Or(limit, len(events)))]}
	case "traffic":
		kept := admin.Traffic{Samples: slices.Clone(s.samples[max(0, len(s.samples)-300):]), Collects: []string{member}}
		kept.Samples = slices.DeleteFunc(kept.Samples, func(s admin.Sample) bool { return s.Time.UnixMilli() <= after })
		if member != "frankfurt" { // It has heard nothing from there.
			for i, sample := range kept.Samples {
				kept.Samples[i] = admin.Sample{Time: sample.Time, Sites: map[string]admin.Flow{}, Silent: []string{"frankfurt"}}
			}
		}
		return kept
	}
	return map[string]any{"members": s.members.Members, "controls": "free"}
}

func (s *script) open(b tab) { b.do(chromedp.Navigate(s.members.Members[0].URL + "/#token=any")) }

// pass lets seconds go by, in each of which so many requests fail.
func (s *script) pass(seconds int, failed float64, silent ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range seconds {
		s.now = s.now.Add(time.Second)
		s.samples = append(s.samples, admin.Sample{Time: s.now, Silent: silent, Sites: map[string]admin.Flow{"frankfurt": {Answered: 100, Failed: failed, SlowestMillis: 700}}})
	}
}

// move takes a cell through some states at once, because of a site's store.
func (s *script) move(id cell.ID, cause meta.Cause, site string, states ...cell.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, state := range states {
		s.events = append(s.events, admin.Event{Seq: uint64(len(s.events) + 1), Time: s.now, Cell: &id, Epoch: 1, State: state, Cause: cause, Store: site + "-store-1"})
	}
}

var wholeMove = []cell.State{cell.Isolated, cell.Open, cell.Serving}

// awaitEpisode waits until an episode whose title matches one regular expression matches another.
func (b tab) awaitEpisode(title, pattern string) {
	b.Helper()
	b.await(`[...all('#episodes > li')].some(li => /^%s/.test(li.innerText) && /%s/.test(li.innerText))`, title, pattern)
}

func TestEachFailureIsCountedOnceWhoeverLeads(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	s.pass(5, 0)
	s.move(1, meta.CauseSiteDead, "milan", wholeMove...)
	s.move(2, meta.CauseSiteDead, "madrid", cell.Isolated)
	s.pass(8, 10)
	s.move(2, meta.CauseReady, "madrid", cell.Open, cell.Serving)
	// The last failures are reported after the failback has begun.
	s.move(1, meta.CauseFailback, "milan", wholeMove...)
	s.pass(2, 10)
	for id := range cell.ID(50) {
		s.move(10+id, meta.CauseFailback, "milan", wholeMove...)
		s.pass(2, 0)
	}
	s.pass(1, 3)
	s.pass(10, 0)
	s.move(7, meta.CauseOperator, "milan", slices.Concat(wholeMove, wholeMove)...)
	s.pass(10, 0, "madrid")

	func() {
		s.withheld.Lock()
		defer s.withheld.Unlock()
		s.open(b)
		b.await(`text('#episodes').startsWith('Loading')`)
	}()
	for _, leader := range []string{"frankfurt", "dublin"} {
		s.mu.Lock()
		s.leader = leader
		s.mu.Unlock()
		s.pass(2, float64(len(leader)))
		b.await(`text('#source').includes('view of %s') && /Failed a second\s+%d\s/.test(text('#figures'))`, leader, len(leader))
		b.awaitEpisode("Failover: sites madrid and milan lost", "held or refused for over 8 s; about 100 failed, in 10 seconds")
		b.awaitEpisode("Failback", "waited up to 700 ms; about 3 failed, in 1 second[^]*Part of its time is counted under")
		b.awaitEpisode("Planned move", `none failed at the sites that reported\s+Not counted: callers at madrid,[^]*\s1 cell, [^]*Same pair: 1`)
		b.await(`all('#episodes > li').length == 3`)
	}
}

func TestAnOutageIsCountedForLongerThanMembersKeepSamples(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), newScript(t)
	s.pass(5, 0)
	s.move(2, meta.CauseSiteDead, "madrid", cell.Isolated)
	s.open(b)
	for i := 1; i <= 4; i++ {
		s.pass(200, 1)
		n := strconv.Itoa(200 * i)
		b.awaitEpisode("Failover", "goes on, after "+n+" s; so far about "+n+" failed")
	}
	b.do(chromedp.Reload())
	b.awaitEpisode("Failover", "after 800 s; so far about 300 failed[^]*Counted only from")
}

package appkit

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestCallsAndMessagesFollowTheClustersRegions(t *testing.T) {
	c := newCluster(t, jobs.In(cellgate.Regions{{Name: "eu", Cells: 1}, {Name: "us", First: 1, Cells: 254}, {First: 255, Cells: 1}}))
	c.work("eu:ada", job{To: []string{"eu:bob", "cy"}, Next: &job{}})
	c.upgrade(c.store) // The message is read back from the state.
	c.expectRuns(2, map[string]int{"eu:ada": 1, "eu:bob": 1, "cy": 1})
	if used := slices.Sorted(maps.Keys(c.states)); !slices.Equal(used, []cellgate.Cell{0, 255}) {
		t.Errorf("cells %v were used", used)
	}
}

func TestRegionsKeepWhatAProgramHasSetOnItsApp(t *testing.T) {
	var opened, parsed bool
	app := jobs
	app.Audit = &cellgate.Audit{Summarize: func(cellgate.Cell, kv.Reader) ([]byte, error) { return []byte("own"), nil }}
	app.Audit.Reconcile = service.App.Audit.Reconcile
	own := fmt.Sprint(*app.Audit)
	app.Endpoints = slices.Clone(jobs.Endpoints)
	app.Open = func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		opened = true
		return jobs.Open(id, state)
	}
	for i, e := range jobs.Endpoints {
		app.Endpoints[i].Admin = true
		app.Endpoints[i].Parse = func(r cellgate.Request) cellgate.Command {
			parsed = true
			return e.Parse(r)
		}
	}
	in := app.In(cellgate.Regions{{Name: "eu", Cells: 1}, {First: 1, Cells: 255}})
	c := newCluster(t, in)
	c.work("eu:ada", job{})
	audited := string(must(in.Audit.Summarize(0, kv.Memory{}))) == "own" && in.Audit.Checkpoint == nil
	rest := *in.Audit
	rest.Summarize = app.Audit.Summarize
	if fmt.Sprint(rest) != own || fmt.Sprint(*app.Audit) != own {
		t.Errorf("the program's Audit was %s, and is %v, or %v with regions", own, *app.Audit, rest)
	}
	if !in.Endpoints[0].Admin || !audited || !opened || !parsed {
		t.Errorf("kept Admin %v, Audit %v, Open %v, Parse %v", in.Endpoints[0].Admin, audited, opened, parsed)
	}
	if used := slices.Sorted(maps.Keys(c.states)); !slices.Equal(used, []cellgate.Cell{0}) {
		t.Errorf("cells %v were used", used)
	}
}

func TestRegionsOutlastAParseThatWrapsItsRequest(t *testing.T) {
	app := jobs
	app.Open = func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		return jobs.Open(id, struct{ kv.Reader }{state})
	}
	app.Endpoints = slices.Clone(jobs.Endpoints)
	for i, e := range jobs.Endpoints {
		app.Endpoints[i].Parse = func(r cellgate.Request) cellgate.Command { return e.Parse(struct{ cellgate.Request }{r}) }
	}
	c := newCluster(t, app.In(cellgate.Regions{{Name: "eu", Cells: 1}, {First: 1, Cells: 255}}))
	c.work("eu:ada", job{})
	if used := slices.Sorted(maps.Keys(c.states)); !slices.Equal(used, []cellgate.Cell{0}) {
		t.Errorf("cells %v were used", used)
	}
}

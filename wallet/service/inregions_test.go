package service

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// euAndRest has every id that begins with "eu:" in cell 0.
var euAndRest = cellgate.Regions{{Name: "eu", Cells: 1}, {First: 1, Cells: 255}}

// importRequest opens accounts with a balance of 5.
type importRequest struct {
	cellgate.Request
	ids     []string
	failure string
}

func (r *importRequest) Caller() cellgate.Caller         { return cellgate.Caller{} }
func (r *importRequest) Fail(format string, args ...any) { r.failure += fmt.Sprintf(format, args...) }

func (r *importRequest) JSON(v any) {
	body := `{"accounts":[{"balance":5,"id":"` + strings.Join(r.ids, `"},{"balance":5,"id":"`) + `"}]}`
	if err := jsonbody.Decode([]byte(body), v); err != nil {
		r.Fail("%v", err)
	}
}

func parseImport(app cellgate.App, ids ...string) (_ cellgate.Command, failure string) {
	r := &importRequest{ids: ids}
	command := app.Endpoints[slices.IndexFunc(app.Endpoints, func(e cellgate.Endpoint) bool { return e.Name == "import" })].Parse(r)
	return command, r.failure
}

func TestRegionsKeepTheEndpointsThatAProgramHasChosen(t *testing.T) {
	app := App
	app.Endpoints = slices.Clone(App.Endpoints[:1])
	app.Endpoints[0].Admin = true
	if in := app.In(euAndRest); len(in.Endpoints) != 1 || !in.Endpoints[0].Admin {
		t.Errorf("there are %d endpoints, and the first has Admin %v", len(in.Endpoints), in.Endpoints[0].Admin)
	}
}

func TestRegionsReachAnEndpointUnderAnotherName(t *testing.T) {
	app, r := App, &importRequest{ids: []string{"eu:ada"}}
	app.Endpoints = slices.DeleteFunc(slices.Clone(App.Endpoints), func(e cellgate.Endpoint) bool { return e.Name != "import" })
	app.Endpoints[0].Name = "old_import"
	if command := app.In(euAndRest).Endpoints[0].Parse(r); command.Cell != 0 || r.failure != "" {
		t.Errorf("it is for cell %d, with the failure %q", command.Cell, r.failure)
	}
}

// wrapped returns the wallet with each function wrapped, and its argument too. They note their names in ran.
func wrapped(ran map[string]bool) cellgate.App {
	through := func(name string, state kv.Reader) kv.Reader {
		ran[name] = true
		return struct{ kv.Reader }{state}
	}
	app := App
	app.Open = func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		return App.Open(id, through("Open", state))
	}
	app.Endpoints = slices.Clone(App.Endpoints)
	for i, e := range App.Endpoints {
		app.Endpoints[i].Parse = func(r cellgate.Request) cellgate.Command {
			ran["Parse"] = true
			return e.Parse(struct{ cellgate.Request }{r})
		}
	}
	app.Audit = &cellgate.Audit{
		Summarize: func(id cellgate.Cell, state kv.Reader) ([]byte, error) {
			return App.Audit.Summarize(id, through("Summarize", state))
		},
		Checkpoint: func(id cellgate.Cell, earlier []byte, state kv.Reader) ([]byte, error) {
			return App.Audit.Checkpoint(id, earlier, through("Checkpoint", state))
		},
		SummarizeSince: func(id cellgate.Cell, earlier []byte, state kv.Reader) ([]byte, error) {
			return App.Audit.SummarizeSince(id, earlier, through("SummarizeSince", state))
		},
		Reconcile: func(summaries []cellgate.Summary) cellgate.Books {
			ran["Reconcile"] = true
			return App.Audit.Reconcile(summaries)
		},
	}
	return app
}

func TestRegionsDropNoCheckThatAProgramHasAdded(t *testing.T) {
	ran, state := map[string]bool{}, kv.Memory{}
	app := wrapped(ran).In(euAndRest)
	command, failure := parseImport(app, "eu:ada", "eu:bob")
	machine, err := app.Open(0, state)
	if failure != "" || command.Cell != 0 || err != nil {
		t.Fatalf("the import is for cell %d, with the failure %q; Open gave %v", command.Cell, failure, err)
	}
	if _, err := machine.Execute(state, cellgate.Stamp{Mark: cellgate.Mark{Epoch: 1, Position: 1}, UnixMicro: 1}, command.Body); err != nil {
		t.Fatal(err)
	}
	whole, err := app.Audit.Summarize(0, state)
	books := app.Audit.Reconcile([]cellgate.Summary{{JSON: whole}})
	if accounts := books.Figures.(wallet.Books).Accounts; err != nil || accounts != 2 || len(books.Problems) > 0 {
		t.Errorf("the audit found %d accounts and the problems %q: %v", accounts, books.Problems, err)
	}
	if next, err := app.Audit.Checkpoint(0, nil, state); next == nil {
		t.Error("there is no checkpoint:", err)
	}
	if since, err := app.Audit.SummarizeSince(0, nil, state); string(since) != string(whole) {
		t.Errorf("SummarizeSince gave %s, %v; want %s", since, err, whole)
	}
	if len(ran) != 6 {
		t.Error("of the program's six functions, only these ran:", ran)
	}
}

func TestAMachineThatKnowsNothingOfTheRegionsIsRefused(t *testing.T) {
	app := App
	app.Open = func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		return wallet.OpenIn(nil, id, state)
	}
	if _, err := app.In(euAndRest).Open(0, kv.Memory{}); err == nil || !strings.Contains(err.Error(), "RegionsOf") {
		t.Error("Open gave", err)
	}
	if _, err := App.In(euAndRest).In(euAndRest).Open(0, kv.Memory{}); err != nil {
		t.Error("an App that was adapted twice is refused:", err)
	}
}

// Release 7952cbfe had no other way to change the wallet in a cluster with regions.
func TestAProgramsOwnWithRegionsIsObeyed(t *testing.T) {
	for _, adapt := range []func(cellgate.Regions) cellgate.App{App.In, App.WithRegions} {
		app := App
		app.WithRegions = func(regions cellgate.Regions) cellgate.App {
			in := adapt(regions)
			in.Endpoints[0].Admin = true
			return in
		}
		in := app.In(euAndRest)
		if command, failure := parseImport(in, "eu:ada", "eu:bob"); !in.Endpoints[0].Admin || command.Cell != 0 || failure != "" {
			t.Errorf("Admin is %t, and the import is for cell %d, with the failure %q", in.Endpoints[0].Admin, command.Cell, failure)
		}
	}
}

package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/tracing/tracingtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

const tracedPayer, tracedPayee, tracedKey = "private-payer", "private-payee", "private-key-"

// payTraced makes a transfer in a trace.
func payTraced(t *testing.T, gateway lab.Node, token, trace string) {
	body := fmt.Sprintf(`{"to":%q,"amount":1}`, tracedPayee)
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.URL+"/v1/accounts/"+tracedPayer+"/transfers", strings.NewReader(body))
	req.Header = http.Header{
		"Authorization": {"Bearer " + token}, "Idempotency-Key": {tracedKey + trace}, "Cellgate-Timeout-Ms": {"60000"},
		"Traceparent": {"00-" + trace + "-00f067aa0ba902b7-01"},
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Error(err)
		return
	}
	defer resp.Body.Close()
	if text, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
		t.Errorf("the transfer got %d %s", resp.StatusCode, text)
	}
}

// checkParts checks the four parts of a transfer's trace.
func checkParts(t *testing.T, c *tracingtest.Collector, id string) {
	t.Helper()
	child := func(name, parent string) tracingtest.Span {
		t.Helper()
		return c.Await(t, name, func(s tracingtest.Span) bool { return s.Trace == id && s.Name == name && s.Parent == parent })
	}
	gateway := child("POST /v1/accounts/{id}/transfers", "00f067aa0ba902b7")
	credit := c.Await(t, "credit", func(s tracingtest.Span) bool { return s.Trace == id && s.Name == "credit" })
	home := c.Await(t, "the credit's parent", func(s tracingtest.Span) bool { return s.ID == credit.Parent })
	standby := child("standby", home.ID)
	if home.Name != "home" || home.Parent != gateway.ID || home.Attributes["cellgate.status"] != "done" || !slices.Contains(home.Events, "standby synced") {
		t.Errorf("the credit's parent is %+v, beneath %+v", home, gateway)
	}
	if !gateway.Start.Before(home.Start) || !home.Start.Before(standby.Start) || !standby.End.Before(home.End) || !home.Start.Before(gateway.End) || !standby.End.Before(credit.Start) {
		t.Errorf("the parts are out of order:\n%+v\n%+v\n%+v\n%+v", gateway, home, standby, credit)
	}
	if home.Attributes["cellgate.site"] == standby.Attributes["cellgate.site"] || standby.Attributes["cellgate.cell"] != int(cell.Of(tracedPayer)) || credit.Attributes["cellgate.cell"] != int(cell.Of(tracedPayee)) {
		t.Errorf("the parts are in the wrong places:\n%+v\n%+v\n%+v", home, standby, credit)
	}
}

func TestATransfersTraceHasItsFourPartsAndShowsAFailover(t *testing.T) {
	c := tracingtest.Start(t)
	t.Setenv("OTEL_TRACES_SAMPLER", "parentbased_always_off")
	l := labtest.Up(t, lab.Options{Routers: 1})
	o, wallet := operator{t, l.Dir()}, clientOf(t, l)
	info, err := l.Info()
	noError(t, err)
	for _, id := range []string{tracedPayer, tracedPayee} {
		_, err := wallet.Open(t.Context(), id)
		noError(t, err)
	}
	_, err = wallet.Deposit(t.Context(), tracedPayer, 10)
	noError(t, err)

	o.types("hold --failover --reason test", 0, "") // The cell is to move only once the second transfer waits for it.
	o.awaits(fmt.Sprint("cell show --json ", cell.Of(tracedPayer)), `"state": *"serving"`)
	was := o.cell(int(cell.Of(tracedPayer)))
	gateways := info.Gateways()
	elsewhere := gateways[slices.IndexFunc(gateways, func(g lab.Node) bool { return g.Site != was.Home })]
	calm, held := strings.Repeat("1", 32), strings.Repeat("2", 32)
	payTraced(t, elsewhere, info.Token, calm)
	checkParts(t, c, calm)

	noError(t, l.Kill(was.HomeStore))
	var paying sync.WaitGroup
	defer paying.Wait()
	paying.Go(func() { payTraced(t, elsewhere, info.Token, held) })
	awaitMetric(t, elsewhere, "cellgate_gateway_waiting 1")
	o.types("release", 0, "")
	gateway := c.Await(t, "the held transfer", func(s tracingtest.Span) bool { return s.Trace == held && strings.HasPrefix(s.Name, "POST") })
	home := c.Await(t, "the next home", func(s tracingtest.Span) bool {
		return s.Parent == gateway.ID && s.Attributes["cellgate.status"] == "done"
	})
	var waits []tracingtest.Span
	for _, s := range c.Spans() { // A gateway sends these before their parent.
		if s.Parent == gateway.ID && (s.Name == "unsent" || s.Name == "earlier attempts") {
			waits = append(waits, s)
		}
	}
	if len(waits) == 0 || gateway.Attributes["cellgate.held"] != true || home.Attributes["service.instance.id"] == was.HomeStore {
		t.Fatalf("the trace shows no failover:\n%+v\n%+v\n%+v", gateway, waits, home)
	}
	longest := slices.MaxFunc(waits, func(a, b tracingtest.Span) int { return cmp.Compare(a.End.Sub(a.Start), b.End.Sub(b.Start)) })
	t.Logf("of %v, %s took %v, and the next home %v", gateway.End.Sub(gateway.Start), longest.Name, longest.End.Sub(longest.Start), home.End.Sub(home.Start))

	for _, s := range c.Spans() {
		if s.Trace != calm && s.Trace != held {
			t.Errorf("a request that was not sampled has the span %+v", s)
		}
	}
	for _, secret := range []string{info.Token, tracedPayer, tracedPayee, tracedKey} {
		if strings.Contains(c.Bytes(), secret) {
			t.Errorf("the spans have %q", secret)
		}
	}
}

package drill

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

// TestContract tests, with plain HTTP on real processes, the promises of the API
// that the checker cannot see in a load's record.
func TestContract(t *testing.T) {
	pass(t, Drill{Name: "contract", script: func(r *run) {
		c := &caller{run: r}
		c.accounts()
		c.badRequests()
		c.keys()
		c.transfers()
		c.limits()
		c.oneKeyFromEverySite()
		c.cancelsInDoubt()
		c.throughFaults()
	}})
}

// caller sends each request to the next gateway.
type caller struct {
	*run
	turn int
}

const key = "Idempotency-Key"

func (c *caller) send(request, body string, headers ...string) answer {
	gateways := c.working(cell.RoleGateway)
	c.turn++
	method, path, _ := strings.Cut(request, " ")
	return c.call(method, gateways[c.turn%len(gateways)].URL+"/v1/accounts/"+path, c.info.Token, body, headers...)
}

// want demands an answer whose status and body match a pattern.
func (c *caller) want(pattern, request, body string, headers ...string) answer {
	a := c.send(request, body, headers...)
	c.demand(regexp.MustCompile("^"+pattern).MatchString(fmt.Sprint(a.status, " ", string(a.body))),
		"%s %.80s %v: got %s, want %s", request, body, headers, a, pattern)
	c.demand(a.ok() || a.header.Get("Content-Type") == "application/problem+json", "%s: an error of type %q", request, a.header.Get("Content-Type"))
	return a
}

func (c *caller) comesTo(text, request string) {
	c.await(10*time.Second, request+" to give "+text, func() error {
		if a := c.send(request, ""); !strings.Contains(string(a.body), text) {
			return fmt.Errorf("got %s", a)
		}
		return nil
	})
}

func (c *caller) accounts() {
	// Each of these is an account of its own.
	for _, id := range []string{"ada", "Ada", "%2F", "%2E", "%2E%2E", "a%2Fdeposits", "%25", "a+b", "a%20b", "%C3%A9", "e%CC%81", "%22%3Cb%3E%5C", strings.Repeat("x", 128)} {
		missing := c.want(`404 .*account_not_found`, "GET "+id, "")
		c.demand(missing.header.Get("Cellgate-Cell") != "" && missing.header.Get("Cellgate-Site") != "", "a 404 with the headers %v", missing.header)
		c.want(`201 .*"balance":0,"version":0`, "PUT "+id, "")
		c.want(`200 `, "PUT "+id, "")
	}
	c.want(`200 {"entries":\[\]}`, "GET ada/entries", "")
	for i := range 22 {
		c.want(fmt.Sprintf(`200 {"version":%d,`, i+1), "POST Ada/deposits", `{"amount":1}`, key, fmt.Sprint(i))
	}
	c.want(`200 {"entries":\[{"version":22,.*{"version":3,[^{]*$`, "GET Ada/entries", "")
	c.want(`200 {"entries":\[{"version":2,[^{]*{"version":1,[^{]*$`, "GET Ada/entries?before=3&limit=1000", "")
	c.want(`200 {"entries":\[\]}`, "GET Ada/entries?before=1", "")
	c.want(`200 {"entries":\[{"version":22,[^{]*$`, "GET Ada/entries?before=999&limit=1", "")
}

func (c *caller) badRequests() {
	for _, amount := range []string{"0", "-1", "1.5", "1e3", `"1"`, "null", "1000000000000001", "18446744073709551617"} {
		c.want(`400 .*amount`, "POST ada/deposits", `{"amount":`+amount+`}`, key, "bad")
	}
	for _, id := range []string{"%00", "%0A", "%7F", "%FF", strings.Repeat("x", 129)} {
		c.want(`400 .*invalid_request`, "PUT "+id, "")
	}
	c.want(`400 .*Idempotency-Key`, "POST ada/deposits", `{"amount":1}`)
	c.want(`400 .*Idempotency-Key`, "POST ada/deposits", `{"amount":1}`, key, strings.Repeat("k", 129))
	c.want(`400 .*to`, "POST ada/transfers", `{"to":"\u0061da","amount":1}`, key, "bad")
	c.want(`400 .*limit`, "GET ada/entries?limit=0", "")
	c.want(`400 .*limit`, "GET ada/entries?limit=1001", "")
	c.want(`400 .*before`, "GET ada/entries?before=x", "")
	c.want(`400 .*Cellgate-Epoch`, "GET ada", "", "Cellgate-Epoch", "soon")
	c.want(`400 .*dry_run`, "POST ada/deposits?dry_run=true", `{"amount":1}`, key, "bad")
	c.want(`400 .*befor`, "GET ada/entries?befor=2", "")
	c.want(`400 .*Cellgate-Account`, "POST ada/deposits", `{"amount":1}`, key, "bad", "Cellgate-Account", "x%2F..%2Fada")
	c.want(`401 .*unauthorized`, "GET ada", "", "Authorization", "Bearer wrong")
	c.want(`403 .*forbidden`, "GET ada", "", "Authorization", "Bearer "+c.info.AdminToken)
	c.want(`200 .*"version":0`, "GET ada", "")
	// A body of exactly the limit is taken, and the refusals left its key unused.
	c.want(`200 {"version":1,`, "POST ada/deposits", strings.Repeat(" ", 1<<20-12)+`{"amount":9}`, key, "bad")
}

func (c *caller) keys() {
	c.want(`404 .*account_not_found`, "POST bo/deposits", `{"amount":5}`, key, "first")
	c.want(`201 `, "PUT bo", "")
	c.want(`422 .*insufficient_funds`, "POST bo/withdrawals", `{"amount":5}`, key, "declined")
	first := c.want(`200 `, "POST bo/deposits", `{"amount":50}`, key, "first")
	again := c.want(`200 `, "POST bo/deposits", " {\n\"amount\" : 50 } ", key, "first")
	c.demand(slices.Equal(first.body, again.body) && again.header.Get("Idempotent-Replayed") == "true", "%s was replayed as %s", first, again)
	c.want(`422 .*insufficient_funds`, "POST bo/withdrawals", `{"amount":5}`, key, "declined")
	c.want(`422 .*key_reused`, "POST bo/withdrawals", `{"amount":50}`, key, "first")
	c.want(`422 .*key_reused`, "POST bo/deposits", `{"amount":5}`, key, "declined")
	c.want(`200 {"version":2,`, "POST bo/deposits", `{"amount":50}`, key, "First")
	c.want(`412 .*precondition_failed`, "POST bo/withdrawals", `{"amount":5}`, key, "stale", "If-Match", `"1"`)
	c.want(`200 {"key":"stale","status":"declined","code":"precondition_failed"}`, "GET bo/keys/stale", "")
	c.want(`200 {"key":"first","status":"applied","entry":{"version":1,`, "POST bo/keys/first/cancel", "")
	c.want(`404 .*key_not_found`, "GET bo/keys/unsent", "")
}

func (c *caller) transfers() {
	c.want(`404 .*transfer_not_found`, "GET bo/transfers/first", "")
	c.want(`200 .*"kind":"transfer_out","amount":-7,`, "POST bo/transfers", `{"to":"/","amount":7}`, key, "t/1")
	c.comesTo(`{"key":"t/1","to":"/","amount":7,"status":"completed"}`, "GET bo/transfers/t%2F1")
	c.want(`200 .*"kind":"transfer_in","amount":7,"balance":7,"key":"t/1","counterparty":"bo"`, "GET %2F/entries", "")
	c.want(`404 .*transfer_not_found`, "GET %2F/transfers/t%2F1", "")
	c.want(`200 .*"balance":8,`, "POST %2F/deposits", `{"amount":1}`, key, "t/1") // A credit does not use up the key.
	c.want(`200 .*"balance":86,`, "POST bo/transfers", `{"to":"nobody","amount":7}`, key, "t2")
	c.comesTo(`"status":"returned"`, "GET bo/transfers/t2")
	c.want(`200 .*"kind":"transfer_return","amount":7,"balance":93,"key":"t2","counterparty":"nobody"`, "GET bo/entries?limit=1", "")
	c.want(`404 `, "GET nobody", "")
}

func (c *caller) limits() {
	c.want(`201 `, "PUT rich", "")
	for i := range 9 {
		c.want(`200 `, "POST rich/deposits", `{"amount":1000000000000000}`, key, fmt.Sprint(i))
	}
	c.want(`200 .*"balance":9007199254740991,`, "POST rich/deposits", `{"amount":7199254740991}`, key, "full")
	c.want(`422 .*balance_limit`, "POST rich/deposits", `{"amount":1}`, key, "over")
	c.want(`200 `, "POST bo/transfers", `{"to":"rich","amount":1}`, key, "t3")
	c.comesTo(`"status":"returned"`, "GET bo/transfers/t3")
}

func (c *caller) oneKeyFromEverySite() {
	var wg sync.WaitGroup
	answers := make([]answer, 50)
	for i := range answers {
		url := c.info.Gateways()[i%geography.UsualSites].URL + "/v1/accounts/a+b/deposits"
		wg.Go(func() { answers[i] = c.call(http.MethodPost, url, c.info.Token, `{"amount":3}`, key, "race") })
	}
	wg.Wait()
	for _, a := range answers {
		c.demand(a.ok() && slices.Equal(a.body, answers[0].body), "one key gave %s and %s", answers[0], a)
	}
	c.want(`200 .*"balance":3,"version":1`, "GET a+b", "")
}

// cancelsInDoubt gives up on deposits that are still crossing the network, and
// cancels each from the next site. The cancels alone must tell the balance.
func (c *caller) cancelsInDoubt() {
	c.want(`201 `, "PUT hasty", "")
	applied := 0
	for i := range 2 * geography.UsualSites {
		k := fmt.Sprint(i)
		c.send("POST hasty/deposits", `{"amount":1}`, key, k, "Cellgate-Timeout-Ms", "2")
		if final := c.want(`200 .*"status":"(applied|cancelled)"`, "POST hasty/keys/"+k+"/cancel", ""); strings.Contains(string(final.body), "applied") {
			applied++
			c.want(`200 `, "POST hasty/deposits", `{"amount":1}`, key, k)
		} else {
			c.want(`422 .*key_cancelled`, "POST hasty/deposits", `{"amount":1}`, key, k)
		}
	}
	c.want(fmt.Sprintf(`200 .*"balance":%d,`, applied), "GET hasty", "")
}

// throughFaults stops a recipient's cell, which the sender's must not need.
func (c *caller) throughFaults() {
	cells := c.status().Cells
	sender := cells[cell.Of("rich")]
	pair := []string{sender.Home, sender.Standby}
	var stopped int
	for slices.Contains(pair, cells[stopped].Home) || slices.Contains(pair, cells[stopped].Standby) {
		stopped++
	}
	recipient, old := cell.Regions{}.Accounts("canary-")[stopped], fmt.Sprint(cells[stopped].Epoch)
	c.want(`200 `, "GET "+recipient, "", "Cellgate-Epoch", old)
	c.want(`409 .*unknown_epoch`, "GET "+recipient, "", "Cellgate-Epoch", "1000000")

	c.want(`200 .*"cancelled"`, "POST "+recipient+"/keys/cancelled/cancel", "")
	c.kill(cells[stopped].HomeStore, cells[stopped].StandbyStore)
	c.waits(failover.WaitPairDown, cells[stopped].Home, cells[stopped].Standby)
	refusal := c.want(`503 .*cell_unavailable`, "POST "+recipient+"/deposits", `{"amount":1}`, key, "refused")
	c.demand(refusal.header.Get("Retry-After") != "", "a 503 without Retry-After")
	c.want(`503 .*cell_unavailable`, "POST "+recipient+"/keys/refused/cancel", "")
	c.want(`200 `, "POST rich/transfers", `{"to":"`+recipient+`","amount":1000}`, key, "t4")
	c.want(`200 .*"status":"pending"`, "GET rich/transfers/t4", "")
	c.want(`422 .*balance_limit`, "POST rich/deposits", `{"amount":1}`, key, "no room for a return")
	c.repair()
	c.whole()

	c.comesTo(`"status":"completed"`, "GET rich/transfers/t4")
	stale := c.want(`409 .*stale_epoch`, "POST "+recipient+"/deposits", `{"amount":1}`, key, "refused", "Cellgate-Epoch", old)
	c.demand(!slices.Contains([]string{"", old}, stale.header.Get("Cellgate-Epoch")), "stale_epoch does not give the present epoch")
	c.want(`200 `, "POST "+recipient+"/deposits", `{"amount":2}`, key, "refused") // No refusal used the key.
	c.want(`422 .*key_cancelled`, "POST "+recipient+"/deposits", `{"amount":2}`, key, "cancelled")
}

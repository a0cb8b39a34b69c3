package drill

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

const (
	// canaryHold is how long a gateway may hold a canary's write.
	canaryHold = "1500"
	// callTimeout is for a node that does not answer at all.
	callTimeout = 10 * time.Second
	maxAnswer   = 8 << 20
)

// answer is the outcome of an HTTP call. Its status is zero if there was none.
type answer struct {
	status int
	header http.Header
	body   []byte
}

func (a answer) ok() bool { return a.status/100 == 2 }

func (a answer) decode(v any) bool { return a.ok() && json.Unmarshal(a.body, v) == nil }

func (a answer) String() string {
	return fmt.Sprintf("%d %.300s", a.status, strings.TrimSpace(string(a.body)))
}

// call makes one request, with headers given as names and values. Any goroutine may use it.
func (r *run) call(method, url, token, body string, headers ...string) answer {
	request, err := http.NewRequestWithContext(r.ctx, method, url, strings.NewReader(body))
	if err != nil {
		return answer{body: []byte(err.Error())}
	}
	request.Header.Set("Authorization", "Bearer "+token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := r.http.Do(request)
	if err != nil {
		return answer{body: []byte(err.Error())}
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil {
		return answer{body: []byte(err.Error())}
	}
	return answer{response.StatusCode, response.Header, text}
}

// canary is a cell as seen from a gateway.
type canary struct {
	via  *node
	cell cell.ID
	// last is the answer to the latest call, and at its time.
	last answer
	at   time.Duration
}

func (r *run) url(c *canary) string { return c.via.URL + "/v1/accounts/" + r.canaries[c.cell] }

func (c *canary) String() string {
	return fmt.Sprintf("cell %d through %s: %s", c.cell, c.via.Name, c.last)
}

func everyCell(gateways ...*node) (all []*canary) {
	for _, via := range gateways {
		for id := range cell.Count {
			all = append(all, &canary{via: via, cell: cell.ID(id)})
		}
	}
	return all
}

// callsAtOnce is ten gateways' worth. Each call takes a connection, and a process has only so many files.
const callsAtOnce = 10 * cell.Count

// callEach makes a call for each canary, all at once up to callsAtOnce.
func (r *run) callEach(all []*canary, call func(*canary) answer) {
	var group errgroup.Group
	group.SetLimit(callsAtOnce)
	for _, c := range all {
		group.Go(func() error {
			c.last, c.at = call(c), r.now()
			return nil
		})
	}
	_ = group.Wait() // Each outcome is in its canary.
}

func (r *run) deposit(c *canary) answer {
	return r.call(http.MethodPost, r.url(c)+"/deposits", r.info.Token, `{"amount":1}`,
		"Idempotency-Key", rand.Text(), "Cellgate-Timeout-Ms", canaryHold)
}

func (r *run) read(c *canary) answer {
	return r.call(http.MethodGet, r.url(c), r.info.Token, "", "Cellgate-Timeout-Ms", canaryHold)
}

// insist makes a call for each canary, and demands that all succeed.
func (r *run) insist(all []*canary, call func(*canary) answer) {
	r.callEach(all, call)
	for _, c := range all {
		r.demand(c.last.ok(), "a call failed in %s", c)
	}
}

// openCanaries goes through every gateway, which leaves connections open. A
// thousand dials just after the first fault would hold up the load's own.
func (r *run) openCanaries() {
	r.insist(everyCell(r.working(cell.RoleGateway)...), func(c *canary) answer { return r.call(http.MethodPut, r.url(c), r.info.Token, "") })
}

func (r *run) balances(all []*canary) (balances [cell.Count]int) {
	r.insist(all, r.read)
	for _, c := range all {
		var account struct{ Balance int }
		r.demand(c.last.decode(&account), "no balance in %s", c)
		balances[c.cell] = account.Balance
	}
	return balances
}

// transfersArrive demands that new transfers are credited once, in both
// directions between some cells and all the others.
func (r *run) transfersArrive(hubs []admin.Cell) {
	all := everyCell(r.working(cell.RoleGateway)[0])
	post := func(c *canary, path, body string) answer {
		return r.call(http.MethodPost, r.url(c)+path, r.info.Token, body, "Idempotency-Key", rand.Text())
	}
	transfer := func(from, to *canary, amount int) answer {
		return post(from, "/transfers", fmt.Sprintf(`{"to":%q,"amount":%d}`, r.canaries[to.cell], amount))
	}
	r.insist(all, func(c *canary) answer { return post(c, "/deposits", `{"amount":1000000}`) })
	want := r.balances(all)
	for _, h := range hubs {
		hub, others := all[h.Cell], slices.Concat(all[:h.Cell], all[int(h.Cell)+1:])
		r.insist(others, func(c *canary) answer { return transfer(c, hub, 1) })
		r.insist(others, func(c *canary) answer { return transfer(hub, c, 2) })
		for _, c := range others {
			want[c.cell]++
			want[hub.cell]--
		}
	}
	r.await(check.Bound, "the transfers to arrive", func() error {
		if got := r.balances(all); got != want {
			return fmt.Errorf("the balances are %v, not %v", got, want)
		}
		return nil
	})
	r.say("transfers between %d cells and all the others arrived once", len(hubs))
}

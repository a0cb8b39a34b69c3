package examples_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// promisedOutage is the longest that a cell may take no writes.
const promisedOutage = 30 * time.Second

// bank is the callers' side of a cluster that runs examples/cards.
type bank struct {
	t        *testing.T
	token    string
	gateways []lab.Node
	client   http.Client
	// paid and payments add up the acknowledged captures, by merchant.
	paid, payments          [10]atomic.Int64
	checked, stale, longest atomic.Int64
	// homes has the site that served each cell and epoch.
	homes sync.Map
}

func newBank(t *testing.T, info lab.Info) *bank {
	b := &bank{t: t, token: info.Token, gateways: info.Gateways()}
	b.client.Transport = &http.Transport{MaxIdleConnsPerHost: 200}
	t.Cleanup(b.client.CloseIdleConnections)
	return b
}

func (b *bank) await(what string, done func() bool) {
	b.t.Helper()
	for deadline := time.Now().Add(2 * promisedOutage); !done(); time.Sleep(50 * time.Millisecond) {
		if b.t.Failed() || time.Now().After(deadline) {
			b.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// request is a read if it has no key.
type request struct {
	path, key, body string
	stamp           uint64
}

type reply struct {
	status     int
	body, site string
	epoch      uint64
	replayed   bool
}

// decided is false for a refusal, or if the outcome is unknown.
func (r reply) decided() bool { return r.status != 0 && r.status != 429 && r.status < 503 }

func (b *bank) send(gateway int, q request) reply {
	req := must(http.NewRequest(http.MethodGet, b.gateways[gateway%len(b.gateways)].URL+q.path, strings.NewReader(q.body)))
	req.Header.Set("Authorization", "Bearer "+b.token)
	req.Header.Set("Cellgate-Timeout-Ms", "1500")
	if q.key != "" {
		req.Method = http.MethodPost
		req.Header.Set("Idempotency-Key", q.key)
	}
	if q.stamp != 0 {
		req.Header.Set("Cellgate-Epoch", fmt.Sprint(q.stamp))
	}
	resp, err := b.client.Do(req)
	if err != nil {
		return reply{}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return reply{}
	}
	r := reply{status: resp.StatusCode, body: string(body), site: resp.Header.Get("Cellgate-Site"), replayed: resp.Header.Get("Idempotent-Replayed") != ""}
	r.epoch, _ = strconv.ParseUint(resp.Header.Get("Cellgate-Epoch"), 10, 64)
	if r.site != "" {
		when := fmt.Sprint("cell ", resp.Header.Get("Cellgate-Cell"), " in epoch ", r.epoch)
		if first, _ := b.homes.LoadOrStore(when, r.site); first != r.site {
			b.t.Errorf("sites %s and %s both served %s", first, r.site, when)
		}
	}
	return r
}

// insist tries each site in turn, the one that is cut off too, until the request is decided.
func (b *bank) insist(gateway int, q request) reply {
	for start := time.Now(); ; gateway++ {
		r := b.send(gateway, q)
		took := time.Since(start)
		if took > promisedOutage {
			b.t.Errorf("%s took %v, and last got %d %s", q.path, took, r.status, r.body)
		} else if !r.decided() {
			time.Sleep(20 * time.Millisecond)
			continue
		}
		if q.key != "" && int64(took) > b.longest.Load() {
			b.longest.Store(int64(took))
		}
		return r
	}
}

// holder is the only user of one card, and so knows what every answer must be.
type holder struct {
	*bank
	card   string
	random *rand.Rand
	// available and reserved are the card's, and hold is its open hold, if amount is not zero.
	available, reserved int64
	hold                struct {
		path     string
		merchant int
		amount   int64
	}
	answers      map[request]reply
	first        reply
	site         atomic.Pointer[string]
	firstSite    atomic.Pointer[string]
	acknowledged atomic.Int64
}

func (b *bank) newHolder(i int) *holder {
	return &holder{bank: b, card: fmt.Sprint("/v1/cards/card-", i), random: rand.New(rand.NewPCG(uint64(i), 0)), answers: map[request]reply{}}
}

func (h *holder) leftSite(site string) bool {
	return *h.firstSite.Load() == site && *h.site.Load() != site
}

func (h *holder) expect(q request, got reply, status int, part string) {
	h.checked.Add(1)
	if got.status != status || !strings.Contains(got.body, part) {
		h.t.Errorf("%+v got %d %s, want %d with %s", q, got.status, got.body, status, part)
	}
}

func (h *holder) balances() string {
	return fmt.Sprintf(`{"available":%d,"reserved":%d,`, h.available, h.reserved)
}

func (h *holder) write(path, body string, status int, part string) {
	q := request{path: path, key: fmt.Sprint("key-", len(h.answers)), body: body}
	got := h.insist(h.random.IntN(100), q)
	h.expect(q, got, status, part)
	if h.answers[q] = got; h.first.epoch == 0 {
		h.first = got
		h.firstSite.Store(&got.site)
	}
	h.site.Store(&got.site)
	h.acknowledged.Add(1)
	if got.epoch > h.first.epoch && h.random.IntN(4) == 0 {
		// The reads that follow show that it was not applied.
		q := request{path: h.card + "/funds", key: "stale-" + q.key, body: `{"amount":1}`, stamp: h.first.epoch}
		if got := h.send(h.random.IntN(100), q); got.decided() {
			h.expect(q, got, 409, "stale_epoch")
			h.stale.Add(1)
		}
	}
}

// step makes one write, and then reads the card at any site.
func (h *holder) step() {
	hold, amount := &h.hold, 1+h.random.Int64N(100)
	switch {
	case hold.amount == 0 && h.available < 50:
		h.available += amount
		h.write(h.card+"/funds", fmt.Sprintf(`{"amount":%d}`, amount), 200, h.balances())
	case hold.amount == 0:
		hold.path, hold.merchant = fmt.Sprint(h.card, "/holds/", len(h.answers)), h.random.IntN(len(h.paid))
		body := fmt.Sprintf(`{"merchant":"m%d","amount":%d,"seconds":3600}`, hold.merchant, amount)
		if amount > h.available {
			h.write(hold.path, body, 422, "insufficient_funds")
			break
		}
		h.write(hold.path, body, 200, `"status":"open"`)
		h.available, h.reserved, hold.amount = h.available-amount, amount, amount
	case amount > 80:
		h.write(hold.path+"/void", "{}", 200, `"status":"voided"`)
		h.available, h.reserved, hold.amount = h.available+hold.amount, 0, 0
	default:
		amount = min(amount, hold.amount)
		h.write(hold.path+"/capture", fmt.Sprintf(`{"amount":%d}`, amount), 200, fmt.Sprintf(`"captured":%d,"status":"captured"`, amount))
		h.paid[hold.merchant].Add(amount)
		h.payments[hold.merchant].Add(1)
		h.available, h.reserved, hold.amount = h.available+hold.amount-amount, 0, 0
	}
	h.read()
}

func (h *holder) read() {
	q := request{path: h.card}
	h.expect(q, h.insist(h.random.IntN(100), q), 200, h.balances())
}

// checkAtEnd sends every write again. Each must get its first answer, and change nothing.
func (h *holder) checkAtEnd() {
	var all sync.WaitGroup
	turns := make(chan struct{}, 4)
	for q, first := range h.answers {
		gateway := h.random.IntN(100)
		turns <- struct{}{}
		all.Go(func() {
			defer func() { <-turns }()
			again := h.insist(gateway, q)
			if h.expect(q, again, first.status, first.body); !again.replayed {
				h.t.Errorf("%+v was acknowledged, and has now run again", q)
			}
		})
	}
	all.Wait()
	h.read()
}

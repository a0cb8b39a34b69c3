package gateway

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// logLines keeps what a gateway logs.
type logLines struct {
	mu    sync.Mutex
	lines []string
}

func (l *logLines) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines = append(l.lines, string(line))
	return len(line), nil
}

func (l *logLines) with(text string) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.lines), func(line string) bool { return !strings.Contains(line, text) })
}

// find waits for the one line that has some text, and checks its fields.
func (l *logLines) find(t *testing.T, text string, want map[string]any) (got map[string]any) {
	t.Helper()
	eventually(t, "the log has "+text, func() bool { return len(l.with(text)) == 1 })
	if err := json.Unmarshal([]byte(l.with(text)[0]), &got); err != nil {
		t.Fatal(err)
	}
	for key, value := range want {
		if fmt.Sprint(got[key]) != fmt.Sprint(value) {
			t.Errorf("%s is %v, want %v, in %v", key, got[key], value, got)
		}
	}
	return got
}

func TestASlowRequestIsLoggedWithWhereItsTimeWent(t *testing.T) {
	const (
		delay       = 60 * time.Millisecond
		traceparent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
	)
	r := newRig(t, Options{Slow: delay})
	home := r.config().Topology().Stores()[1].Name
	r.spoil(func(*msg.Reply) bool { time.Sleep(delay); return true })
	r.do(t, "PUT /v1/accounts/ada", "", "traceparent: "+traceparent).is(201)
	line := r.logged.find(t, traceparent, map[string]any{
		"reason": "slow", "status": 201, "endpoint": "open", "caller": "wallet", "cell": cell.Of("ada"), "store": home, "held": false,
	})
	if line["earlier_attempts_ms"].(float64)+line["last_attempt_ms"].(float64) < float64(delay.Milliseconds()) {
		t.Errorf("the store's delay is not in the attempts: %v", line)
	}

	r.spoil(nil)
	r.move(6, cell.Isolated, false)
	var held sync.WaitGroup
	held.Go(func() { r.do(t, "GET /v1/accounts/ada", "", "x-request-id: in-a-switch").is(200) })
	r.awaitWaiting(t, 1)
	time.Sleep(delay)
	r.move(9, cell.Serving, false)
	held.Wait()
	line = r.logged.find(t, "in-a-switch", map[string]any{"reason": "slow", "held": true, "store": home, "traceparent": nil})
	if line["unsent_ms"].(float64) < float64(delay.Milliseconds()) {
		t.Errorf("the switch is not in the time before the first attempt: %v", line)
	}
}

func TestFailuresAreLoggedAtABoundedRateAndNothingElseIs(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{Slow: time.Hour})
	r.do(t, "PUT /v1/accounts/ada", "", "X-Request-Id: well").is(201)
	r.do(t, "POST /v1/accounts/ada/withdrawals", `{"amount":1}`, "Idempotency-Key: secret-key", "X-Request-Id: well").is(422)
	r.do(t, "GET /v1/accounts/bob", "", "X-Request-Id: well").is(404)

	const flood, odd = 2 * burstLines, `"},{"level":"ERROR\n`
	began := time.Now()
	for range flood {
		r.do(t, "GET /v1/accounts/ada", "", "Authorization: Bearer secret-token", "X-Request-Id: "+odd+strings.Repeat("x", 1000)).is(401)
	}
	eventually(t, "each is logged or counted", func() bool {
		return len(r.logged.with(`"unknown_token"`))+int(testutil.ToFloat64(r.requests.unlogged[reasonUnknownToken])) == flood
	})
	lines := r.logged.with(`"unknown_token"`)
	if most := burstLines + 1 + int(linesPerSecond*time.Since(began).Seconds()); len(lines) < burstLines || len(lines) > most {
		t.Errorf("%d lines were logged, want %d to %d", len(lines), burstLines, most)
	}
	var first map[string]any
	if err := json.Unmarshal([]byte(lines[0]), &first); err != nil || first["request_id"] != odd+strings.Repeat("x", maxIDBytes-len(odd)) {
		t.Errorf("the id did not stay text of a bounded length: %s, %v", lines[0], err)
	}

	// The flood has not used up the lines of other failures.
	r.spoil(func(*msg.Reply) bool { return false })
	r.do(t, "POST /v1/accounts/ada/deposits", `{"amount":1}`, "Idempotency-Key: secret-key-2", "Cellgate-Timeout-Ms: 100", "X-Request-Id: lost").is(504)
	r.logged.find(t, `"lost"`, map[string]any{"reason": "failed", "code": "outcome_unknown", "cell": cell.Of("ada"), "store": r.config().Topology().Stores()[1].Name})
	r.move(6, cell.Isolated, true)
	r.do(t, "GET /v1/accounts/ada", "").is(503)
	r.logged.find(t, `"refused"`, map[string]any{"code": "cell_unavailable", "attempts": 0, "request_id": nil})

	for _, private := range []string{"well", "secret", "ada", r.wallet} {
		if lines := r.logged.with(private); len(lines) > 0 {
			t.Errorf("the log has %q: %s", private, lines[0])
		}
	}
}

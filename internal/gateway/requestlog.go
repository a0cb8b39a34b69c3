package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// DefaultSlow is above a write's time between the two furthest sites on a busy cluster.
	DefaultSlow = 500 * time.Millisecond
	// Each reason has its own budget of lines, so that a flood of one hides no other.
	// The burst is for a failover, in which all that a gateway holds is slow at once.
	linesPerSecond, burstLines = 10, 200
	maxIDBytes                 = 128
)

// requestIDs are a request's X-Request-Id and traceparent. A connection uses their memory again.
type requestIDs struct{ request, trace []byte }

func (ids *requestIDs) reset() { ids.request, ids.trace = ids.request[:0], ids.trace[:0] }

func keepID(buf, value []byte) []byte { return append(buf[:0], value[:min(len(value), maxIDBytes)]...) }

// reason is why a request is logged.
type reason int

const (
	reasonSlow reason = iota
	// reasonFailed is for an unknown outcome or an internal error.
	reasonFailed
	// reasonRefused is for overload, or a cell that is out of reach.
	reasonRefused
	// reasonInvalid is for a caller's mistake.
	reasonInvalid
	// reasonUnknownToken is for a request with none of the cluster's tokens. Anyone can send a flood of those, so
	// they share no budget with reasonDenied, which is for a token that has expired, lacks the right or is past its rate.
	reasonUnknownToken
	reasonDenied
	reasons
)

var reasonNames = [reasons]string{"slow", "failed", "refused", "invalid", "unknown_token", "denied"}

// requestLog writes a line for each slow or failed request, at a bounded rate. The
// line has neither path nor key, as those name a person's account and payment.
type requestLog struct {
	budgets  [reasons]*rate.Limiter
	unlogged [reasons]prometheus.Counter
}

func newRequestLog(m *meters) *requestLog {
	unlogged := m.factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "unlogged_requests_total", Help: "Slow or failed requests that were past the log's rate.",
	}, []string{"reason"})
	l := new(requestLog)
	for r, name := range reasonNames {
		l.budgets[r], l.unlogged[r] = rate.NewLimiter(linesPerSecond, burstLines), unlogged.WithLabelValues(name)
	}
	return l
}

// reasonFor takes a result from a cell, such as a decline, for no failure.
func reasonFor(c *exchange, status int, p *problem, took time.Duration) (r reason, logged bool) {
	switch {
	case c.endpoint != nil && c.endpoint.token == "":
		return 0, false // A health check.
	case (status == http.StatusUnauthorized || p == errTokenUnheard) && c.caller == "":
		return reasonUnknownToken, true
	case p == errRate, (status == http.StatusUnauthorized || status == http.StatusForbidden) && c.trace.Attempts == 0:
		return reasonDenied, true
	case status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable:
		return reasonRefused, true
	case status >= http.StatusInternalServerError:
		return reasonFailed, true
	case status >= http.StatusBadRequest && (c.trace.Attempts == 0 || status == http.StatusConflict):
		return reasonInvalid, len(c.ids.request)+len(c.ids.trace) > 0
	}
	return reasonSlow, took >= c.gateway.options.Slow
}

// maybeLog is called only for a request that is slow, or is answered with a problem.
func (l *requestLog) maybeLog(now time.Time, c *exchange, status int, p *problem) {
	took := c.took(now)
	r, logged := reasonFor(c, status, p, took)
	if !logged {
		return
	}
	if !l.budgets[r].AllowN(now, 1) {
		l.unlogged[r].Inc()
		return
	}
	line := []slog.Attr{slog.String("reason", reasonNames[r]), slog.Int("status", status)}
	text := func(key, value string) {
		if value != "" {
			line = append(line, slog.String(key, value))
		}
	}
	text("request_id", string(c.ids.request))
	text("traceparent", string(c.ids.trace))
	text("caller", string(c.caller))
	if p != nil {
		text("code", p.Code)
	}
	if r == reasonUnknownToken || r == reasonDenied {
		text("detail", p.Detail)
		text("from", c.socket.Peer())
	}
	if c.endpoint != nil {
		text("endpoint", c.endpoint.Name)
	}
	t := c.trace
	if c.request.Body != nil {
		name := func(id cell.NodeID) string {
			n, _ := c.gateway.config().Node(id)
			return n.Name
		}
		line = append(line, slog.Int("cell", int(c.request.Cell)), slog.Int("attempts", int(t.Attempts)), slog.Bool("held", t.Held))
		text("store", name(t.Store))
		if t.Hop != t.Store {
			text("via", name(t.Hop))
		}
	}
	millis := func(key string, d time.Duration) slog.Attr {
		return slog.Int64(key, d.Round(time.Millisecond).Milliseconds())
	}
	line = append(line, millis("total_ms", took), millis("reading_ms", c.reading),
		millis("gateway_ms", max(took-c.reading-t.Unsent-t.Earlier-t.Last, 0)),
		millis("unsent_ms", t.Unsent), millis("earlier_attempts_ms", t.Earlier), millis("last_attempt_ms", t.Last))
	c.gateway.log.LogAttrs(context.Background(), slog.LevelWarn, "request", line...)
}

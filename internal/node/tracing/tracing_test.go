package tracing

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
)

func TestTracingIsOffUnlessItsVariablesAreGood(t *testing.T) {
	const endpoint = "OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:1 " // No span is made, so nothing is sent.
	for variables, want := range map[string]string{
		"":       "",
		endpoint: "tracing is on",
		"OTEL_EXPORTER_OTLP_TRACES_ENDPOINT=https://127.0.0.1:1/spans": "tracing is on",
		endpoint + "OTEL_SDK_DISABLED=TRUE":                            "",
		endpoint + "OTEL_TRACES_EXPORTER=none":                         "",
		endpoint + "OTEL_TRACES_EXPORTER=zipkin":                       "must be otlp or none",
		endpoint + "OTEL_EXPORTER_OTLP_PROTOCOL=grpc":                  "must be http/protobuf",
		endpoint + "OTEL_RESOURCE_ATTRIBUTES=team":                     "OTEL_RESOURCE_ATTRIBUTES",
		"OTEL_EXPORTER_OTLP_ENDPOINT=collector:4318":                   "must be a URL",
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://user:secret@%":             "must be a URL",
		"OTEL_EXPORTER_OTLP_ENDPOINT=http://:4318":                     "must be a URL",
	} {
		t.Run(variables, func(t *testing.T) {
			t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "")
			for variable := range strings.FieldsSeq(variables) {
				name, value, _ := strings.Cut(variable, "=")
				t.Setenv(name, value)
			}
			var logged strings.Builder
			tracer, stop := Start(config.Node{}, slog.New(slog.NewTextHandler(&logged, nil)))
			stop()
			got := logged.String()
			if (tracer != nil) != (want == "tracing is on") || !strings.Contains(got, want) || want == "" && got != "" || strings.Contains(got, "secret") {
				t.Errorf("got the tracer %v and the log %q, want %q", tracer, got, want)
			}
		})
	}
}

func TestABudgetAllowsABurstAndThenItsRate(t *testing.T) {
	b := Budget{PerSecond: 50}
	for _, c := range []struct {
		now  time.Duration
		want int
	}{{0, 50}, {0, 0}, {100 * time.Millisecond, 5}, {50 * time.Millisecond, 0}, {time.Hour, 50}} {
		taken := 0
		for range 100 {
			spent := b.Spent(c.now)
			if b.Take(c.now) == spent {
				t.Fatalf("at %v, Spent and Take disagree", c.now)
			} else if !spent {
				taken++
			}
		}
		if taken != c.want {
			t.Errorf("at %v it allows %d, want %d", c.now, taken, c.want)
		}
	}
}

// lines is a log that any goroutine may write.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestACollectorThatFailsIsLogged(t *testing.T) {
	collector := httptest.NewServer(http.NotFoundHandler())
	defer collector.Close()
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", collector.URL)
	t.Setenv("OTEL_EXPORTER_OTLP_HEADERS", "authorization=secret")
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "1")
	logged := make(lines, 10)
	tracer, stop := Start(config.Node{}, slog.New(slog.NewTextHandler(logged, nil)))
	defer stop()
	<-logged // It is on.
	_, span := tracer.Start(t.Context(), "request")
	span.End()
	if line := <-logged; !strings.Contains(line, "404") || strings.Contains(line, "secret") {
		t.Errorf("the log has %s", line)
	}
}

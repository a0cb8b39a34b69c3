package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

const (
	secret, otherSecret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw", "whsec_C2FVsBQIhrscChlQIMV+b5sSYspob7oD"
	// The fake cluster has so many events, in pages of pageEvents.
	events, pageEvents, accounts = 60, 20, 3
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventJSON(i int) string {
	return fmt.Sprintf(`{"account":"a%d","version":%d}`, i%accounts, i/accounts+1)
}

func cursorAt(i int) string {
	var c event.Cursor
	c.Cells[0] = event.Position{Stage: event.Newer, Row: uint64(i)}
	return c.String()
}

// newRelay reads from a fake gateway, which withdraws the cursor at the end of its events.
func newRelay(t *testing.T, sink Sink) *Relay {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page []string
		at := 0
		if c, err := event.ParseCursor(r.FormValue("after")); err == nil {
			at = int(c.Cells[0].Row)
		}
		if at == events {
			w.WriteHeader(http.StatusGone)
			fmt.Fprintf(w, `{"code":"cursor_withdrawn","cells":[0],"cursor":%q}`, cursorAt(7))
			return
		}
		for ; len(page) < pageEvents; at++ {
			page = append(page, eventJSON(at))
		}
		fmt.Fprintf(w, `{"events":[%s],"cursor":%q,"behind":[]}`, strings.Join(page, ","), cursorAt(at))
	}))
	t.Cleanup(gateway.Close)
	return &Relay{
		Client: must(client.New(client.Config{Gateways: []string{gateway.URL}, Token: "t"})), Query: client.EventQuery{After: client.Start},
		CursorFile: filepath.Join(t.TempDir(), "cursor"), Sink: sink, Log: quiet,
	}
}

func runToTheEnd(t *testing.T, r *Relay) {
	t.Helper()
	if err := r.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "lost events of the cells [0]") {
		t.Fatalf("it ended with %v", err)
	}
	for file, at := range map[string]int{r.CursorFile: events, r.CursorFile + ".withdrawn": 7} {
		if got := string(must(os.ReadFile(file))); got != cursorAt(at)+"\n" {
			t.Errorf("%s has %q", file, got)
		}
	}
}

// checkOrder demands every event once, and each account's in order.
func checkOrder(t *testing.T, got []string) {
	t.Helper()
	var want []string
	for i := range events {
		want = append(want, eventJSON(i))
	}
	for _, list := range [][]string{got, want} {
		slices.SortStableFunc(list, func(a, b string) int { return strings.Compare(firstValue([]byte(a)), firstValue([]byte(b))) })
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestAWebhookGetsEveryEventThroughFailuresAndARestart(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	var mu sync.Mutex
	var got []string
	posts, taken := 0, map[string]bool{}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		for _, s := range []string{secret, otherSecret} {
			if err := must(webhooks.NewWebhook(s)).Verify(body, r.Header); err != nil || r.Method != http.MethodPost {
				t.Errorf("%s %s: %v", r.Method, r.URL, err)
			}
		}
		switch posts++; {
		case posts == 5:
			http.Redirect(w, r, "/elsewhere", http.StatusFound)
		case posts%17 == 0:
			w.WriteHeader(http.StatusInternalServerError)
		case posts == 30:
			interrupt()
			w.WriteHeader(http.StatusServiceUnavailable)
		case !taken[r.Header.Get("webhook-id")]:
			taken[r.Header.Get("webhook-id")], got = true, append(got, string(body))
		}
	}))
	defer receiver.Close()
	hook := must(NewWebhook(receiver.URL, secret+"\n"+otherSecret+"\n", 4, quiet))
	defer hook.Close()
	r := newRelay(t, hook)
	if err := r.Run(ctx); err != nil {
		t.Fatal(err)
	}
	r.Query.After = client.Now // The file comes first.
	runToTheEnd(t, r)
	checkOrder(t, got)
}

// This is the example of the Standard Webhooks libraries' own tests.
func TestTheSignatureIsTheStandardOne(t *testing.T) {
	hook := must(NewWebhook("https://example.com", secret, 1, quiet))
	got := must(hook.signers[0].Sign("msg_p5jXN8AQM9LWM0D4loKWxJek", time.Unix(1614265330, 0), []byte(`{"test": 2432232314}`)))
	if got != "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=" {
		t.Error(got)
	}
}

func TestAWebhookThatIsGoneEndsTheRelayWhereItWas(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) }))
	defer receiver.Close()
	r := newRelay(t, must(NewWebhook(receiver.URL, secret, 4, quiet)))
	if err := r.Run(t.Context()); !errors.Is(err, errGone) {
		t.Errorf("it ended with %v", err)
	}
	if _, err := os.Stat(r.CursorFile); err == nil {
		t.Error("the cursor has moved")
	}
}

func TestKafkaGetsEveryEventByAccount(t *testing.T) {
	broker := must(kfake.NewCluster(kfake.SeedTopics(8, "ledger"), kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "ann", "pw")))
	defer broker.Close()
	config := KafkaConfig{Brokers: broker.ListenAddrs(), Topic: "ledger", SASL: "scram-sha-512", User: "ann", Password: "pw"}
	sink := must(NewKafka(config, quiet))
	defer sink.Close()
	runToTheEnd(t, newRelay(t, sink))

	reader := must(kgo.NewClient(kgo.SeedBrokers(config.Brokers...), kgo.ConsumeTopics("ledger"), kgo.SASL(scram.Auth{User: "ann", Pass: "pw"}.AsSha512Mechanism())))
	defer reader.Close()
	var got []string
	partitions := map[string]int32{}
	for len(got) < events {
		for _, record := range reader.PollFetches(t.Context()).Records() {
			key := string(record.Key)
			if p, seen := partitions[key]; seen && p != record.Partition || key != firstValue(record.Value) || len(record.Headers) != 1 {
				t.Errorf("the record %s has the key %q, in partition %d", record.Value, key, record.Partition)
			}
			got, partitions[key] = append(got, string(record.Value)), record.Partition
		}
	}
	checkOrder(t, got)
}

type sinkFunc func([]Message) error

func (f sinkFunc) Deliver(_ context.Context, m []Message) error { return f(m) }

func TestADamagedOrBusyCursorFileIsRefused(t *testing.T) {
	var r *Relay
	r = newRelay(t, sinkFunc(func([]Message) error { return r.Run(t.Context()) }))
	if err := r.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("a second relay got %v", err)
	}
	for _, text := range []string{"", "now", cursorAt(3)[:8], "\x00\x00\x00\x00"} {
		must(0, os.WriteFile(r.CursorFile, []byte(text), 0o600))
		if err := r.Run(t.Context()); err == nil || !strings.Contains(err.Error(), r.CursorFile) {
			t.Errorf("with %q it got %v", text, err)
		}
	}
}

func TestBadSettings(t *testing.T) {
	for _, c := range [][2]string{{"example.com/hook", secret}, {"ftp://example.com", secret}, {"http://", secret}, {"http://x", " \n"}, {"http://x", "whsec_c2hvcnQ="}, {"http://x", "a password, and not base 64 at all"}} {
		if _, err := NewWebhook(c[0], c[1], 1, quiet); err == nil {
			t.Errorf("%q is taken", c)
		}
	}
	one := []string{"127.0.0.1:1"}
	for _, c := range []KafkaConfig{{Brokers: []string{""}, Topic: "t"}, {Brokers: []string{"a:b"}, Topic: "t"}, {Brokers: one}, {Brokers: one, Topic: "a b"}, {Brokers: one, Topic: "t", SASL: "plain"}, {Brokers: one, Topic: "t", SASL: "x", User: "u", Password: "p"}} {
		if _, err := NewKafka(c, quiet); err == nil {
			t.Errorf("%+v is taken", c)
		}
	}
}

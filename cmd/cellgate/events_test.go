package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/consumer"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/wallet"
)

func clientOf(t *testing.T, l *lab.Lab) *client.Client {
	t.Helper()
	info, err := l.Info()
	noError(t, err)
	config := client.Config{Token: info.Token}
	for _, g := range info.Gateways() {
		config.Gateways = append(config.Gateways, g.URL)
	}
	c, err := client.New(config)
	noError(t, err)
	t.Cleanup(c.Close)
	return c
}

// rowsAfter reads events to their end, as they were sent.
func rowsAfter(t *testing.T, c *client.Client, cursor client.Cursor) (rows []string, _ client.Cursor) {
	t.Helper()
	for {
		page, err := client.ReadEvents[json.RawMessage](t.Context(), c, client.EventQuery{After: cursor})
		noError(t, err)
		cursor = page.Cursor
		for _, e := range page.Events {
			rows = append(rows, string(e))
		}
		if len(page.Events)+len(page.Behind) == 0 {
			slices.Sort(rows)
			return rows, cursor
		}
	}
}

func TestEventsAreTheExportsRowsAndARestoreWithdrawsTheLostOnes(t *testing.T) {
	l, archive := labtest.Up(t, lab.Options{}), "file://"+t.TempDir()
	o, c := operator{t, l.Dir()}, clientOf(t, l)
	o.types("backup start --to "+archive, 0, "")
	blocks := shellBlock.FindAllStringSubmatch(readPage(t, "docs/payments.md"), -1)
	var recipes strings.Builder
	for _, block := range blocks {
		recipes.WriteString(block[1])
	}
	needTools(t, "curl", "jq")
	script(t, l, "{\n"+recipes.String()+"} > /dev/null; echo done", "done")
	o.types("backup stop", 0, "")
	kept, atCut := rowsAfter(t, c, client.Start)
	out, err := exec.CommandContext(t.Context(), labtest.Binary(t), "export", "activity-full", "--format", "jsonl", "--from", archive).Output()
	noError(t, err)
	if exported := slices.Sorted(strings.SplitSeq(strings.TrimSpace(string(out)), "\n")); !slices.Equal(kept, exported) || len(kept) < 10 {
		t.Fatalf("the events are\n%s\nand the export has\n%s", strings.Join(kept, "\n"), strings.Join(exported, "\n"))
	}
	_, err = c.Deposit(t.Context(), "shop", 1)
	noError(t, err)
	_, past := rowsAfter(t, c, atCut)
	checkRelay(t, l, len(kept)+1)
	noError(t, l.Down())

	l = labtest.Up(t, lab.Options{})
	operator{t, l.Dir()}.types("restore --from "+archive, 0, "")
	c = clientOf(t, l)
	_, err = c.Deposit(t.Context(), "shop", 2)
	noError(t, err)
	_, err = c.Events(t.Context(), client.EventQuery{After: past})
	w, _ := client.WithdrawalOf(err)
	if !slices.Equal(w.Cells, []int{int(cell.Of("shop"))}) {
		t.Fatalf("a cursor past the cut gets %v, for the cells %v", err, w.Cells)
	}
	for cursor, want := range map[client.Cursor]int{w.Cursor: 1, atCut: 1, client.Start: len(kept) + 1} {
		rows, _ := rowsAfter(t, c, cursor)
		if len(rows) != want || !slices.ContainsFunc(rows, func(row string) bool { return strings.Contains(row, `"kind":"deposit","amount":2,`) }) {
			t.Errorf("want %d events with the new deposit, and got %q", want, rows)
		}
	}
}

// checkRelay runs the command until a webhook has been given so many signed events.
func checkRelay(t *testing.T, l *lab.Lab, events int) {
	t.Helper()
	const secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"
	signer, err := webhooks.NewWebhook(secret)
	noError(t, err)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var mu sync.Mutex
	ids := map[string]bool{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		if err := signer.Verify(body, r.Header); err != nil {
			t.Error(err)
		}
		if ids[r.Header.Get("webhook-id")] = true; len(ids) == events {
			stop()
		}
	}))
	relay := exec.CommandContext(ctx, labtest.Binary(t), "relay", "--dir", l.Dir(), "--webhook", receiver.URL, "--cursor", filepath.Join(t.TempDir(), "cursor"))
	relay.Env, relay.Cancel = append(os.Environ(), secretVariable+"="+secret), func() error { return relay.Process.Signal(os.Interrupt) }
	out, _ := relay.CombinedOutput()
	receiver.Close()
	if len(ids) != events || !relay.ProcessState.Success() {
		t.Errorf("the relay sent %d of %d events, and ended with %v: %s", len(ids), events, relay.ProcessState, out)
	}
}

func TestEventsComeFromColdHistory(t *testing.T) {
	const users = 300
	dir, place := labtest.Dir(t), "file://"+t.TempDir()
	options := lab.Options{Binary: labtest.Binary(t), Tethered: true, Stores: 1, Gateways: 1, HistoryAt: []string{place + "/a", place + "/b"}, HistoryLocal: 30 * 24 * time.Hour}
	history := wallet.SeedSpec{Users: users, Entries: 6000, Days: 90, UntilMicro: time.Now().UnixMicro()}
	noError(t, lab.Seed(t.Context(), dir, options, history, nil))
	l, err := lab.Up(t.Context(), dir, options)
	noError(t, err)
	c := clientOf(t, l)
	var accounts []string
	for i := range users {
		accounts = append(accounts, wallet.SeedAccount(i))
	}
	for _, id := range accounts[:20] {
		_, err := c.Deposit(t.Context(), id, 1)
		noError(t, err)
	}
	reader := consumer.New(nil)
	noError(t, reader.Compare(t.Context(), c, accounts))
	if reader.Events != history.Entries+20 {
		t.Errorf("%d events came", reader.Events)
	}
}

func TestRelayRefusesBadFlags(t *testing.T) {
	t.Setenv(secretVariable, "")
	for flags, words := range map[string]string{
		"--webhook http://x": "--cursor",
		"--cursor c":         "either --webhook",
		"--cursor c --webhook http://x --kafka k:1":      "either --webhook",
		"--cursor c --webhook http://x":                  "needs a secret",
		"--cursor c --webhook http://x --topic t":        "go with --kafka",
		"--cursor c --kafka k:1":                         "the topic must",
		"--cursor c --kafka k:1 --topic t --cells 3-1":   "--cells",
		"--cursor c --kafka k:1 --topic t --after later": "--after",
	} {
		cmd := relayCommand()
		cmd.SetArgs(strings.Fields(flags))
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		if err := cmd.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("%s gives %v", flags, err)
		}
	}
}

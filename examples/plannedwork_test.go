package examples_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// depositor deposits 1 at a URL until ctx ends, with no retry of its own. It returns "paid" for each that worked, and else the failure.
type depositor func(ctx context.Context, url, token string) (outcomes []string)

func goDepositor(ctx context.Context, url, token string) (outcomes []string) {
	var mu sync.Mutex
	var callers sync.WaitGroup
	deposit := func() string {
		req := must(http.NewRequestWithContext(context.WithoutCancel(ctx), http.MethodPost, url, strings.NewReader(`{"amount":1}`)))
		req.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {rand.Text()}}
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err.Error()
		}
		defer resp.Body.Close()
		if body, err := io.ReadAll(resp.Body); err != nil || resp.StatusCode != http.StatusOK {
			return fmt.Sprint(string(body), err)
		}
		return "paid"
	}
	for range 8 {
		callers.Go(func() {
			for clock.Sleep(ctx, 20*time.Millisecond) {
				outcome := deposit()
				mu.Lock()
				outcomes = append(outcomes, outcome)
				mu.Unlock()
			}
		})
	}
	callers.Wait()
	return outcomes
}

func programDepositor(t *testing.T, runtime, source string) depositor {
	runtime = tool(t, runtime)
	return func(ctx context.Context, url, token string) []string {
		cmd := exec.CommandContext(t.Context(), runtime, source, url)
		cmd.Env, cmd.Stderr = append(os.Environ(), "TOKEN="+token), t.Output()
		input := must(cmd.StdinPipe())
		context.AfterFunc(ctx, func() { _ = input.Close() })
		out, err := cmd.Output()
		if err != nil {
			t.Errorf("%s: %v", cmd, err)
		}
		return strings.Split(strings.TrimSpace(string(out)), "\n")
	}
}

func TestPlannedWorkFailsNoPaymentThroughTheEdge(t *testing.T) {
	depositors := map[string]depositor{"go": goDepositor, "node": programDepositor(t, "node", "testdata/payer.mjs"), "java": programDepositor(t, "java", "testdata/Payer.java")}
	t.Parallel()
	l := labtest.Up(t, lab.Options{})
	info := must(l.Info())
	proxy := startHAProxy(t, info)
	balance := func(name string) int {
		var account struct{ Balance int }
		must(0, json.Unmarshal([]byte(call(t, http.MethodGet, proxy.base+"/v1/accounts/"+name, info.Token).body), &account))
		return account.Balance
	}

	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer running.Wait()
	defer stop()
	running.Go(func() {
		reloads := 0
		for clock.Sleep(ctx, time.Second) {
			if proxy.follow() {
				reloads++
			}
		}
		if reloads < 2 {
			t.Errorf("HAProxy was reloaded %d times", reloads)
		}
	})
	for name, deposit := range depositors {
		call(t, http.MethodPut, proxy.base+"/v1/accounts/"+name, info.Token)
		running.Go(func() {
			counts := map[string]int{}
			for _, outcome := range deposit(ctx, proxy.base+"/v1/accounts/"+name+"/deposits", info.Token) {
				counts[outcome]++
			}
			t.Logf("%s: %v", name, counts)
			if len(counts) != 1 || counts["paid"] != balance(name) {
				t.Errorf("%s has a balance of %d", name, balance(name))
			}
		})
		await(t, name+" to pay", func() bool { return balance(name) > 0 })
	}

	for _, step := range []string{"evacuate", "restore"} {
		run(t, exec.CommandContext(ctx, l.Binary(), "site", step, "b", "--dir", l.Dir()))
	}
	for _, name := range []string{"gateway-a1", "gateway-c1", "store-c1", must(l.Status(ctx)).Leader} {
		await(t, "a restart to be safe", func() bool {
			s, err := l.Status(ctx)
			return err == nil && s.SafeToRestart() == nil
		})
		must(0, l.Stop(name))
		must(0, l.Start(name))
	}
	time.Sleep(3 * time.Second) // The edge takes the last gateway back.
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

package examples_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// runIn runs a program in a folder, and returns all that it printed.
func runIn(dir, program string, args ...string) (string, error) {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func mustRunIn(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	out, err := runIn(dir, program, args...)
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", program, args, err, out)
	}
	return out
}

// buildCards does as docs/applications.md says, with a clone of what is committed.
func buildCards(t *testing.T) string {
	long.Processes(t)
	checkout, dir := must(filepath.Abs("..")), t.TempDir()
	if _, err := os.Stat(filepath.Join(checkout, ".git")); err != nil {
		t.Skip("needs a git checkout to clone")
	}
	clone, own := filepath.Join(dir, "clone"), filepath.Join(dir, "own")
	mustRunIn(t, dir, "git", "clone", "--quiet", "--depth=1", "file://"+checkout, clone)
	if err := os.CopyFS(own, os.DirFS(filepath.Join(clone, "examples", "cards"))); err != nil {
		t.Fatal(err)
	}
	mustRunIn(t, own, "go", "mod", "edit", "-replace", "github.com/ferrowise/cellgate="+clone)
	mustRunIn(t, own, "go", "build")
	mustRunIn(t, own, "go", "test")
	return filepath.Join(own, "cards")
}

func TestCardsKeepThePromisesThroughASiteCut(t *testing.T) {
	cards, dir := buildCards(t), labtest.Dir(t)
	mustRunIn(t, dir, cards, "lab", "up", "--dir", dir, "--stores", "1", "--gateways", "1")
	l := must(lab.Open(dir))
	b := newBank(t, must(l.Info()))

	// Each phase lasts until every holder has made progress in it.
	holders := make([]*holder, 100)
	var load sync.WaitGroup
	var stop atomic.Bool
	for i := range holders {
		holders[i] = b.newHolder(i)
		load.Go(func() {
			for !stop.Load() && !t.Failed() {
				holders[i].step()
			}
		})
	}
	end := func() { stop.Store(true); load.Wait() }
	defer end()
	phase := func(name string, writes int64) {
		before := make([]int64, len(holders))
		for i, h := range holders {
			before[i] = h.acknowledged.Load()
		}
		for i, h := range holders {
			b.await("a card takes writes "+name, func() bool { return h.acknowledged.Load() >= before[i]+writes })
		}
		t.Logf("%s: the longest write took %v", name, time.Duration(b.longest.Swap(0)).Round(time.Millisecond))
	}
	phase("before the cut", 4)
	awaitExpiry := holdBriefly(b)
	defer awaitExpiry()
	mustRunIn(t, dir, cards, "lab", "cut", "c", "--dir", dir)
	phase("during the cut", 8)
	moved := 0
	for _, h := range holders {
		if h.leftSite("c") {
			moved++
		}
	}
	mustRunIn(t, dir, cards, "lab", "heal", "--dir", dir)
	phase("after the heal", 8)
	end()
	awaitExpiry()
	if moved == 0 {
		t.Error("no card's home was in the site that was cut")
	}

	for _, h := range holders {
		load.Go(h.checkAtEnd)
	}
	load.Wait()
	for i := range b.paid {
		want := fmt.Sprintf(`{"balance":%d,"payments":%d}`, b.paid[i].Load(), b.payments[i].Load())
		b.await(fmt.Sprintf("merchant %d has %s", i, want), func() bool {
			return b.send(0, request{path: fmt.Sprint("/v1/merchants/m", i)}).body == want
		})
	}
	checkMerchantsEvents(t, b, must(l.Info()))
	t.Logf("%d answers checked; %d cards failed over; %d stale stamps refused", b.checked.Load(), moved, b.stale.Load())
	if b.stale.Load() == 0 {
		t.Error("no write was stamped with a stale epoch")
	}

	var verified struct{ Verdict string }
	b.await("verify finds every copy equal", func() bool {
		out, _ := runIn(dir, cards, "verify", "--json", "--cpu", "100", "--dir", dir)
		if _ = json.NewDecoder(strings.NewReader(out)).Decode(&verified); verified.Verdict == "faulty" {
			t.Error(out)
		}
		return verified.Verdict == "sound"
	})
	t.Run("the wallet refuses this cluster", func(t *testing.T) { checkRefusals(t, l, cards) })
}

// checkMerchantsEvents demands that each merchant's record has come as it was at every change, and ends as it is now.
func checkMerchantsEvents(t *testing.T, b *bank, info lab.Info) {
	type record struct{ ID, Name, Value string }
	type merchant struct{ Balance, Payments int64 }
	c := must(client.New(client.Config{Gateways: []string{info.Gateways()[0].URL}, Token: info.Token}))
	defer c.Close()
	seen := map[string]merchant{}
	for q, more := (client.EventQuery{After: client.Start}), true; more; {
		page := must(client.ReadEvents[record](t.Context(), c, q))
		for _, r := range page.Events {
			var m merchant
			if json.Unmarshal([]byte(r.Value), &m) != nil || m.Payments == 0 {
				continue
			} else if m.Payments <= seen[r.ID].Payments {
				t.Errorf("the event %+v follows %+v", r, seen[r.ID])
			}
			seen[r.ID] = m
		}
		q.After, more = page.Cursor, len(page.Events)+len(page.Behind) > 0
	}
	for i := range b.paid {
		if got, want := seen[fmt.Sprint("m", i)], (merchant{b.paid[i].Load(), b.payments[i].Load()}); got != want {
			t.Errorf("the events leave merchant %d at %+v, want %+v", i, got, want)
		}
	}
}

// holdBriefly makes a hold on each of enough cards for every site to be home to some. It returns a
// function that waits for them all to expire, with no write, and never early.
func holdBriefly(b *bank) (awaitExpiry func()) {
	const lasts = 4 * time.Second
	var made, expired sync.WaitGroup
	for i := range 20 {
		card := fmt.Sprint("/v1/cards/late-", i)
		made.Add(1)
		expired.Go(func() {
			b.insist(0, request{path: card + "/funds", key: "fund", body: `{"amount":10}`})
			sent := time.Now()
			hold := b.insist(0, request{path: card + "/holds/h", key: "reserve", body: fmt.Sprintf(`{"merchant":"m","amount":7,"seconds":%d}`, lasts/time.Second)})
			made.Done()
			for strings.Contains(hold.body, `"open"`) && time.Since(sent) < lasts+promisedOutage {
				time.Sleep(100 * time.Millisecond)
				hold = b.insist(0, request{path: card + "/holds/h"})
			}
			if took := time.Since(sent); took < lasts || !strings.Contains(hold.body, `"expired"`) {
				b.t.Errorf("after %v, the hold of %s is %s", took, card, hold.body)
			}
			capture := b.insist(0, request{path: card + "/holds/h/capture", key: "capture", body: `{"amount":7}`})
			if got := b.insist(0, request{path: card}); !strings.Contains(capture.body, "hold_not_open") || !strings.HasPrefix(got.body, `{"available":10,"reserved":0`) {
				b.t.Errorf("an expired hold's capture got %s, and left %s", capture.body, got.body)
			}
		})
	}
	made.Wait()
	return expired.Wait
}

func checkRefusals(t *testing.T, l *lab.Lab, cards string) {
	wallet, dir, walletDir := labtest.Binary(t), l.Dir(), t.TempDir()
	nodes := must(l.Info()).Nodes
	store := nodes[slices.IndexFunc(nodes, func(n lab.Node) bool { return n.Name == "store-a1" })]
	mustRunIn(t, dir, cards, "lab", "down", "--dir", dir)
	mustRunIn(t, dir, wallet, "lab", "seed", "--users", "1", "--stores", "1", "--dir", walletDir)
	const ofCards, ofWallet = `runs the application "cards"`, `runs the application "wallet"`
	for _, c := range []struct{ program, line, want string }{
		{wallet, "store --name store-a1 --dir " + dir, ofCards},
		{wallet, "gateway --name gateway-a1 --dir " + dir, ofCards},
		{wallet, "controller --name controller-a --dir " + dir, ofCards},
		{wallet, "verify --dir " + dir, ofCards},
		{wallet, "lab up --dir " + dir, ofCards},
		{wallet, "store --name store-a1 --dir " + walletDir + " --data " + store.DataDir, `of cluster "cards.`},
		{cards, "store --name store-a1 --dir " + walletDir, ofWallet},
		{cards, "store --name store-a1 --dir " + dir + " --data " + filepath.Join(walletDir, "data", "store-a1"), "it is not this node's"},
	} {
		if out, err := runIn(dir, c.program, strings.Fields(c.line)...); err == nil || !strings.Contains(out, c.want) {
			t.Errorf("%s %s gave %v, want %q:\n%s", filepath.Base(c.program), c.line, err, c.want, out)
		}
	}
}

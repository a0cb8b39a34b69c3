package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// patience is for what must happen, however busy the machine.
const patience = 45 * time.Second

// rig is a lab of this application, with one store at each site.
type rig struct {
	*testing.T
	lab  *lab.Lab
	info lab.Info
	// deploy is the file of switchVariable.
	deploy string
	// used has the cells that have been given a bug.
	used *sync.Map
}

func newRig(t *testing.T) rig { return newRigOf(t, "runaway") }

func newRigOf(t *testing.T, application string) rig {
	dir, scratch := labtest.Dir(t), t.TempDir()
	r := rig{T: t, deploy: filepath.Join(scratch, "switch"), used: new(sync.Map)}
	t.Setenv(switchVariable, r.deploy)
	t.Setenv("GOMEMLIMIT", "750MiB")
	binary := filepath.Join(scratch, "runaway")
	out, err := exec.Command("go", "build", "-o", binary, ".").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	r.lab, err = lab.Up(t.Context(), dir, lab.Options{Binary: binary, Application: application, Stores: 1, Gateways: 1, Tethered: true})
	r.must(err)
	r.info, err = r.lab.Info()
	r.must(err)
	t.Cleanup(r.showTroubles)
	return r
}

// showTroubles follows a failure with what the logs say of crashes and restarts.
func (r rig) showTroubles() {
	for _, node := range r.info.Nodes {
		log, _ := os.ReadFile(node.Log)
		for line := range strings.Lines(string(log)) {
			if r.Failed() && (strings.Contains(line, "is quarantined") || strings.HasPrefix(line, "fatal error") || strings.HasPrefix(line, "runaway:")) {
				r.Logf("%s: %.300s", node.Name, line)
			}
		}
	}
}

func (r rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// run is Run, and ends the test if the step fails, since the next would start from its wreck.
func (r rig) run(name string, step func(rig)) {
	if !r.Run(name, func(t *testing.T) { inner := r; inner.T = t; step(inner) }) {
		r.FailNow()
	}
}

func (r rig) await(what string, done func() bool) {
	r.Helper()
	for end := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			r.Fatalf("waited in vain until %s; the findings are %v", what, r.status().Findings)
		}
	}
}

func (r rig) status() *admin.Status {
	r.Helper()
	client, err := r.lab.Admin()
	r.must(err)
	defer client.Close()
	s, err := client.LeaderStatus(r.Context())
	r.must(err)
	return s
}

// finding returns the detail of the finding poison.
func (r rig) finding() string {
	for _, f := range r.status().Findings {
		if f.Code == "poison" {
			return f.Detail
		}
	}
	return ""
}

func (r rig) command(args ...string) (string, error) {
	out, err := exec.Command(r.lab.Binary(), append(args, "--dir", r.lab.Dir())...).CombinedOutput()
	return string(out), err
}

// freshID returns one whose cell has had no bug, and has a whole pair and a spare.
func (r rig) freshID() (id string, c admin.Cell) {
	r.await("every cell serves", func() bool { s := r.status(); return s.Count(cell.Serving) == cell.Count && s.CheckCells() == nil })
	for i := 0; ; i++ {
		id = fmt.Sprint("victim-", i)
		if _, used := r.used.LoadOrStore(cellgate.CellOf(id), true); !used {
			return id, r.status().Cells[cellgate.CellOf(id)]
		}
	}
}

func (r rig) gatewayAt(site string) lab.Node {
	gateways := r.info.Gateways()
	return gateways[max(slices.IndexFunc(gateways, func(n lab.Node) bool { return n.Site == site }), 0)]
}

// put, in the place of a key, makes a request a PUT with no body.
const put = "PUT"

// ask sends a read, or a write if it has a key. The status is zero if there is no answer.
func (r rig) ask(gateway lab.Node, path, key, body string) (status int, answer string) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, gateway.URL+path, nil)
	if key == put {
		req.Method = http.MethodPut
	} else if key != "" {
		req, _ = http.NewRequestWithContext(ctx, http.MethodPost, gateway.URL+path, strings.NewReader(body))
		req.Header.Set("Idempotency-Key", key)
		req.Header.Set("Content-Type", "application/json")
	}
	req.Header.Set("Authorization", "Bearer "+r.info.Token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func asksForRetry(status int) bool {
	return status == 0 || status == 429 || status == 503 || status == 504
}

// insist is ask, repeated as the manual advises.
func (r rig) insist(gateway lab.Node, path, key, body string) (status int, answer string) {
	for end := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		status, answer = r.ask(gateway, path, key, body)
		if !asksForRetry(status) || time.Now().After(end) {
			return status, answer
		}
	}
}

func (r rig) want(gateway lab.Node, path, key, body string, status int, part string) {
	r.Helper()
	if got, answer := r.insist(gateway, path, key, body); got != status || !strings.Contains(answer, part) {
		r.Fatalf("%s %s gave %d %s, want %d with %s", path, body, got, answer, status, part)
	}
}

// hits counts the times that the nodes of a role have started again or crashed.
func (r rig) hits(role cell.Role) (n int) {
	info, err := r.lab.Info()
	r.must(err)
	for _, node := range info.Nodes {
		if node.Role == role {
			log, err := os.ReadFile(node.Log)
			r.must(err)
			n += bytes.Count(log, []byte("this process starts again")) + bytes.Count(log, []byte("fatal error: "))
		}
	}
	return n
}

// bystanders writes to other cells until the result is called. That checks every answer, and returns the longest that one took.
func (r rig) bystanders(bug string, gap time.Duration) (stop func() time.Duration) {
	var wg sync.WaitGroup
	var mu sync.Mutex
	var longest time.Duration
	ctx, cancel := context.WithCancel(context.Background())
	wg.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			time.Sleep(gap)
			id := fmt.Sprintf("bystander-%d", time.Now().UnixNano())
			if _, used := r.used.Load(cellgate.CellOf(id)); used {
				continue
			}
			wg.Go(func() {
				began := time.Now()
				status, answer := r.insist(r.info.Gateways()[i%len(r.info.Gateways())], "/v1/c/"+id+"/add", "k", `{"bug":"`+bug+`"}`)
				if (status != 200 || strings.TrimSpace(answer) != "1") && !r.Failed() {
					r.Errorf("a sound write to %s got %d %s", id, status, answer)
				}
				mu.Lock()
				defer mu.Unlock()
				longest = max(longest, time.Since(began))
			})
		}
	})
	r.Cleanup(func() { cancel(); wg.Wait() })
	return func() time.Duration { cancel(); wg.Wait(); return longest }
}

// contain checks that a bug hits one store, and that status then names its call.
func (r rig) contain(named string, strike func()) {
	r.Helper()
	before, stop := r.hits(cell.RoleStore), r.bystanders("", 10*time.Millisecond)
	strike()
	r.await("status names "+named, func() bool {
		return slices.ContainsFunc(r.status().Quarantine.Calls, func(c admin.QuarantinedCall) bool { return strings.Contains(c.Call+" "+c.Cause, named) })
	})
	time.Sleep(time.Second) // A second store would be hit by now.
	r.Logf("other cells paused for at most %v", stop().Round(time.Millisecond))
	if hit := r.hits(cell.RoleStore) - before; hit != 1 {
		r.Fatalf("%d stores were hit", hit)
	}
}

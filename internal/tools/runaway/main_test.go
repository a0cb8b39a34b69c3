package main

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

func TestARunawayCallStaysInItsCell(t *testing.T) {
	r := newRig(t)
	gateway := r.gatewayAt("a")
	var refused, waiting []string
	write := func(bug, cause string) func(rig) {
		return func(r rig) {
			id, _ := r.freshID()
			refused = append(refused, id)
			r.contain(fmt.Sprintf(`write add of %q with key "k" %s`, id, cause), func() {
				r.want(gateway, "/v1/c/"+id+"/add", "k", `{"bug":"`+bug+`"}`, 500, `"quarantined"`)
			})
			r.want(r.gatewayAt("c"), "/v1/c/"+id+"/add", "k", `{"bug":"`+bug+`"}`, 500, `"quarantined"`)
			r.want(gateway, "/v1/c/"+id+"/add", "other", `{}`, 200, "1")
		}
	}
	r.run("Open loops", func(r rig) {
		id, c := r.freshID()
		r.want(gateway, "/v1/c/"+id+"/add", "k", `{}`, 200, "1")
		r.must(os.WriteFile(r.deploy, []byte("open "+id), 0o600))
		r.contain(fmt.Sprintf("cell %d: open", cellgate.CellOf(id)), func() {
			r.await("the cell is moved", func() bool {
				_, err := r.command("cell", "move", fmt.Sprint(c.Cell), "--home", c.Standby, "--standby", c.Home, "--no-wait")
				return err == nil
			})
		})
		r.must(os.Remove(r.deploy))
		if out, err := r.command("quarantine", "retry", "1"); err != nil {
			r.Fatalf("%v: %s", err, out)
		}
		r.want(gateway, "/v1/c/"+id, "", "", 200, "1")
	})
	r.run("a write loops, and healthz fails meanwhile", func(r rig) {
		failed := r.probeStores()
		write("loop", "did not end")(r)
		if !failed.Load() || !strings.Contains(r.finding(), refused[0]) {
			r.Errorf("healthz failed: %v; the finding is %q", failed.Load(), r.finding())
		}
	})
	r.run("a write allocates", write("allocate", "took too much memory"))
	r.run("a write kills its store at once, and nothing restarts that", func(r rig) {
		r.killMonitors()
		write("huge", "took too much memory")(r)
		r.await("the store starts", func() bool { return r.lab.Start(r.status().Quarantine.Calls[2].Store) == nil })
	})
	r.run("a read loops at the standby", func(r rig) {
		id, c := r.freshID()
		r.contain(fmt.Sprintf("read think of %q did not end", id), func() {
			r.want(r.gatewayAt(c.Standby), "/v1/c/"+id+"/think/sleep", "", "", 500, `"quarantined"`)
		})
		r.Logf("the standby was %s, and %s was hit", c.Standby, r.status().Quarantine.Calls[3].Store)
	})
	r.run("a message recurses", func(r rig) {
		from, _ := r.freshID()
		to, _ := r.freshID()
		waiting = append(waiting, to)
		r.contain(fmt.Sprintf("cell %d: messages from cell %d recursed", cellgate.CellOf(to), cellgate.CellOf(from)), func() {
			r.want(gateway, "/v1/c/"+from+"/send", "k", `{"bug":"recurse","to":"`+to+`"}`, 200, "true")
		})
		r.want(gateway, "/v1/c/"+to, "", "", 200, "0")
	})
	r.run("a timer loops through the store's code", func(r rig) {
		id, _ := r.freshID()
		waiting = append(waiting, id)
		r.contain(fmt.Sprintf("cell %d: timer", cellgate.CellOf(id)), func() {
			r.want(gateway, "/v1/c/"+id+"/later", "k", `{"bug":"reread"}`, 200, "true")
		})
	})
	r.run("every node starts again, with that timer due", func(r rig) {
		before := r.hits(cell.RoleStore)
		for _, act := range []func(string) error{r.lab.Kill, r.lab.Start} {
			for _, site := range r.lab.SiteNames() {
				r.must(act(site))
			}
		}
		r.want(gateway, "/v1/c/"+waiting[1], "", "", 200, "0")
		r.freshID()
		if hit := r.hits(cell.RoleStore) - before; hit != 0 {
			r.Errorf("%d stores were hit", hit)
		}
	})
	r.run("Parse recurses", func(r rig) {
		before := r.hits(cell.RoleStore)
		r.want(gateway, "/v1/c/x/add", "k", `{"parsed":"recurse"}`, 500, `"quarantined"`)
		r.want(gateway, "/v1/c/x/add", "k", `{}`, 200, "1")
		r.await("status names it", func() bool { return len(r.status().Quarantine.AtGateways) == 1 })
		if list, _ := r.command("quarantine", "list"); !strings.Contains(list, "parse add /v1/c/x/add recursed") || r.hits(cell.RoleGateway) != 1 || r.hits(cell.RoleStore) != before {
			r.Errorf("%d gateways were hit, and the list is\n%s", r.hits(cell.RoleGateway), list)
		}
	})
	r.run("Render loops", func(r rig) {
		other := r.gatewayAt("b")
		r.want(other, "/v1/c/unrenderable", "", "", 500, "")
		r.want(other, "/v1/c/x", "", "", 200, "1")
		r.await("status names it", func() bool {
			return slices.Contains(r.status().Quarantine.AtGateways, `render show of "unrenderable" did not end`)
		})
		if hit := r.hits(cell.RoleGateway); hit != 2 {
			r.Errorf("gateways were hit %d times, once by Parse", hit)
		}
	})
	r.run("the caller tries new keys", func(r rig) {
		id, _ := r.freshID()
		before := r.hits(cell.RoleStore)
		for key := range 5 {
			r.want(gateway, "/v1/c/"+id+"/add", fmt.Sprint(key), `{"bug":"allocate"}`, 500, `"quarantined"`)
			r.await("every cell is open", func() bool { return r.status().CheckCells() == nil })
		}
		r.want(gateway, "/v1/c/"+id, "", "", 200, "0")
		r.await("status says so", func() bool {
			return strings.Contains(r.finding(), fmt.Sprint("closed to all callers: write add in cell ", cellgate.CellOf(id)))
		})
		if hit := r.hits(cell.RoleStore) - before; hit != 3 {
			r.Errorf("%d stores were hit", hit)
		}
	})
	r.run("an operator mends the program", func(r rig) {
		list, _ := r.command("quarantine", "list")
		r.Log("\n", list)
		var ids []string
		for _, c := range r.status().Quarantine.Calls {
			ids = append(ids, fmt.Sprint(c.ID))
		}
		if out, err := r.command("quarantine", "drop", ids[4]); err == nil || !strings.Contains(out, "cannot be dropped") {
			r.Errorf("dropping a message gave %v: %s", err, out)
		}
		r.must(os.WriteFile(r.deploy, []byte("mended"), 0o600))
		for _, args := range [][]string{{"quarantine", "drop", ids[1]}, append([]string{"quarantine", "retry", ids[0]}, ids[2:]...)} {
			if out, err := r.command(args...); err != nil {
				r.Fatalf("%v: %s", err, out)
			}
		}
		for _, id := range waiting {
			r.await(id+" has had its write", func() bool { _, count := r.ask(gateway, "/v1/c/"+id, "", ""); return strings.TrimSpace(count) == "1" })
		}
		r.want(gateway, "/v1/c/"+refused[0]+"/add", "k", `{"bug":"loop"}`, 200, "2")
		r.want(gateway, "/v1/c/"+refused[1]+"/add", "k", `{"bug":"allocate"}`, 500, `"quarantined"`)
	})
}

func TestAStoreThatIsSlowToDieIsTheOnlyOneThatACallKills(t *testing.T) {
	r := newRig(t)
	gateway := r.gatewayAt("a")
	id, _ := r.freshID()
	r.want(gateway, "/v1/c/"+id+"/add", "first", `{"bug":"crowd"}`, 200, "1")
	r.contain(fmt.Sprintf(`write add of %q with key "k" took too much memory`, id), func() {
		r.want(gateway, "/v1/c/"+id+"/add", "k", `{"bug":"huge"}`, 500, `"quarantined"`)
	})
}

// killMonitors returns once each store has another.
func (r rig) killMonitors() {
	child := func(store lab.Node) (pid int) {
		all, err := procfs.AllProcs()
		r.must(err)
		for _, p := range all {
			if stat, err := p.Stat(); err == nil && stat.PPID == store.PID {
				return p.PID
			}
		}
		return 0
	}
	was := map[string]int{}
	for _, store := range r.nodes(cell.RoleStore) {
		r.await(store.Name+" has a monitor", func() bool { was[store.Name] = child(store); return was[store.Name] != 0 })
		r.must(syscall.Kill(was[store.Name], syscall.SIGKILL))
	}
	for _, store := range r.nodes(cell.RoleStore) {
		r.await(store.Name+" has another", func() bool { pid := child(store); return pid != 0 && pid != was[store.Name] })
	}
}

// probeStores reports whether any store's /healthz has failed.
func (r rig) probeStores() *atomic.Bool {
	failed := new(atomic.Bool)
	for _, n := range r.nodes(cell.RoleStore) {
		go func() {
			for ; r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				if resp, err := http.Get(strings.TrimSuffix(n.MetricsURL, "/metrics") + "/healthz"); err == nil {
					failed.CompareAndSwap(false, resp.StatusCode == http.StatusServiceUnavailable)
					_ = resp.Body.Close()
				}
			}
		}()
	}
	return failed
}

func (r rig) nodes(role cell.Role) (nodes []lab.Node) {
	info, err := r.lab.Info()
	r.must(err)
	for _, n := range info.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func TestNoFaultGetsASoundCallQuarantined(t *testing.T) {
	r := newRig(t)
	stop := r.bystanders("slow", 10*time.Millisecond)
	stores := r.nodes(cell.RoleStore)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); { // It gets a twentieth of the time.
		r.must(syscall.Kill(stores[0].PID, syscall.SIGSTOP))
		time.Sleep(time.Duration(rand.N(190)) * time.Millisecond)
		r.must(syscall.Kill(stores[0].PID, syscall.SIGCONT))
		time.Sleep(5 * time.Millisecond)
	}
	r.must(r.lab.Pause(stores[1].Name))
	time.Sleep(2 * time.Second)
	r.must(r.lab.Resume(stores[1].Name))
	for _, store := range stores[2:4] {
		time.Sleep(time.Second)
		r.must(r.lab.Kill(store.Name))
		r.must(r.lab.Start(store.Name))
	}
	stop()
	if hit, finding := r.hits(cell.RoleStore), r.finding(); hit > 0 || finding != "" {
		t.Errorf("%d stores restarted: %s", hit, finding)
	}
}

func TestACallThatExitsStaysInItsCell(t *testing.T) {
	if knownbug.Shows(t, `\d stores have ended`) {
		return
	}
	r := newRig(t)
	status, _ := r.ask(r.gatewayAt("a"), "/v1/c/x/add", "k", `{"bug":"exit"}`)
	if ended := slices.DeleteFunc(r.nodes(cell.RoleStore), func(n lab.Node) bool { return n.PID != 0 }); len(ended) > 1 {
		t.Errorf("%d stores have ended, and the caller got %d", len(ended), status)
	}
}

package rollout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// Tests that start processes must not be parallel: until its exec, a child would keep the others' records locked.

// onModel runs a test on a cluster with two stores at each site.
func onModel(t *testing.T, test func(*model)) {
	synctest.Test(t, func(t *testing.T) { test(newModel(t, 2, long.Pick(1, 2))) })
}

// run bounds a rollout, since one that waits for ever takes no time to.
func run(ctx context.Context, o Options) error {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Minute)
	defer cancel()
	return Run(ctx, o)
}

func (m *model) ends(o Options, complaint string) {
	m.Helper()
	if err := run(m.Context(), o); (err == nil) != (complaint == "") || !strings.Contains(fmt.Sprint(err), complaint) {
		m.Fatalf("the rollout ended with %v, and should with %q", err, complaint)
	}
}

// isAllOn also demands that nothing of the rollout is left.
func (m *model) isAllOn(program string, o Options) {
	m.Helper()
	for name, has := range m.program {
		if has != program {
			m.Errorf("%s is on the program %q", name, has)
		}
	}
	if _, err := os.Stat(o.Record); err == nil || len(m.holds) > 0 || m.evacuated != "" {
		m.Errorf("left: the record (%v), %d holds, the evacuation of %q", err, len(m.holds), m.evacuated)
	}
}

func (m *model) harmsOnly(canaries int) {
	m.Helper()
	if len(m.harmed) == 0 || len(m.harmed) > canaries {
		m.Errorf("requests failed in %d cells, with %d canaries", len(m.harmed), canaries)
	}
}

func TestAGoodProgramReachesEveryNodeOnce(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		o := m.options(goodProgram, oldProgram)
		m.ends(o, "")
		m.isAllOn(goodProgram, o)
		if len(m.ran) != len(m.nodes) {
			t.Errorf("the commands were %q", m.ran)
		}
	})
}

func TestFailingWritesTouchOnlyTheNamedCells(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		o, wanted := m.options(failsWrites, oldProgram), m.wanted
		o.Canary = []cell.ID{7, 17, 18} // The last belongs on another store.
		m.ends(o, "has been undone: since the restart of store-c2")
		m.isAllOn(oldProgram, o)
		if len(m.harmed) != 3 || !m.harmed[7] || !m.harmed[17] || !m.harmed[18] || m.wanted != wanted || len(m.ran) != 2 {
			t.Errorf("it harmed %v, ran %q, and left cell 18 on %v", m.harmed, m.ran, m.wanted[18])
		}
	})
}

func TestEveryKindOfBadProgramIsUndone(t *testing.T) {
	t.Parallel()
	complaints := map[string]string{
		runsAway: "a call hung", failsAtGateways: "requests have failed", doesNothing: "not restarted: store-a1",
		neverCatchesUp: "get no further", fallsBehind: "too slow", losesCells: "unable to keep",
		membersStopAfter + "4s": "not up: controller-a1", membersStopAfter + "9s": "have been down", membersStopAfter + "25s": "has had no leader",
	}
	for _, role := range []cell.Role{cell.RoleStore, cell.RoleController, cell.RoleGateway} {
		complaints[crashes+string(role)] = "gone down 2 times"
		complaints[neverStarts+string(role)] = "after 20s, not"
		complaints[wrongCommand+string(role)] = "exit status 127"
	}
	for program, complaint := range complaints {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			onModel(t, func(m *model) {
				o := m.options(program, oldProgram)
				m.ends(o, complaint)
				m.isAllOn(oldProgram, o)
			})
		})
	}
}

func TestAStoreMayCatchUpForLongerThanTheTimeout(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		o := m.options(catchesUpSlowly, oldProgram)
		o.Skip = wave(m.nodes).without(func(n config.Node) bool { return n.Name == "store-a1" }).names()
		m.ends(o, "")
	})
}

func TestOtherFailuresNeitherHideNorCondemn(t *testing.T) {
	t.Parallel()
	hotAccount, everywhere := map[cell.ID]float64{1: 200}, map[cell.ID]float64{}
	for id := range cell.Count {
		everywhere[cell.ID(id)] = 0.2
	}
	for _, noise := range []map[cell.ID]float64{hotAccount, everywhere} {
		onModel(t, func(m *model) {
			m.noise = noise
			time.Sleep(time.Minute)
			m.ends(m.options(failsWrites, oldProgram), "has been undone")
			m.harmsOnly(defaultCanaries)
			m.ends(m.options(goodProgram, oldProgram), "")
		})
	}
}

func TestStrainElsewhereDoesNotLetABadProgramPastTheCanary(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		m.strained = "store-d2"
		o := m.options(failsWrites, oldProgram)
		m.ends(o, "has been undone")
		m.harmsOnly(defaultCanaries)
		o.Run = goodProgram
		m.ends(o, "")
	})
}

func TestFailuresThatBeginInAllCellsAreNotTheCanarys(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		time.AfterFunc(5*time.Second, func() {
			m.change(func() {
				for id := range cell.Count {
					m.noise[cell.ID(id)] = 1
				}
			})
		})
		time.AfterFunc(25*time.Second, func() { m.change(func() { clear(m.noise) }) })
		o := m.options(goodProgram, oldProgram)
		o.Bake = 30 * time.Second
		m.ends(o, "")
	})
}

// strike takes a node down for 2 s in every 5, from a time on. If it goes with its site, that is heard again first.
func (m *model) strike(name string, times int, from time.Duration, site string) {
	for i := range times {
		at := from + time.Duration(i)*5*time.Second
		time.AfterFunc(at, func() { m.change(func() { m.broken[name], m.cutOff = true, site }) })
		time.AfterFunc(at+time.Second, func() { m.change(func() { m.cutOff = "" }) })
		time.AfterFunc(at+2*time.Second, func() { m.change(func() { m.broken[name] = false }) })
	}
}

func TestOrdinaryFaultsDuringAWaveAreToldFromACrashLoop(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		node, site, complaint string
		times                 int
	}{
		"a node that has passed, twice":  {node: "store-a1", times: 2},
		"a node that has passed, thrice": {node: "store-a1", times: 3, complaint: "store-a1 has gone down 3 times"},
		"the wave's node, twice":         {node: "controller-a1", times: 2, complaint: "controller-a1 has gone down 2 times"},
		"the wave's site, thrice":        {node: "controller-a1", site: "a", times: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onModel(t, func(m *model) {
				o := m.options(goodProgram, oldProgram)
				o.Bake = 20 * time.Second
				o.Execute = func(ctx context.Context, program string, n config.Node) error {
					if program == goodProgram && n.Name == "controller-a1" {
						m.strike(test.node, test.times, 3*time.Second, test.site)
					}
					return m.execute(ctx, program, n)
				}
				m.ends(o, test.complaint)
			})
		})
	}
}

// The process dies before its nth change or command, so that nothing which it tries after that has any effect.
func TestARolloutGoesOnAfterItIsKilledAtAnyStep(t *testing.T) {
	t.Parallel()
	for program, end := range map[string]struct{ complaint, program string }{goodProgram: {"", goodProgram}, failsWrites: {"has been undone", oldProgram}} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			for n, killed := 1, true; killed && !t.Failed(); n += long.Pick(3+n/2, 1+n/30) {
				synctest.Test(t, func(t *testing.T) {
					m := newModel(t, 8, 1)
					o := m.options(program, oldProgram)
					o.Canary = []cell.ID{5, 6}
					killed = m.killAt(n, o)
					if killed {
						time.Sleep(10 * time.Second)
						m.ends(o, end.complaint)
					}
					m.isAllOn(end.program, o)
					if len(m.harmed) > 2 {
						t.Errorf("after a kill at step %d, requests failed in %d cells", n, len(m.harmed))
					}
				})
			}
		})
	}
}

func (m *model) killAt(n int, o Options) (killed bool) {
	ctx, kill := context.WithCancel(m.Context())
	defer kill()
	var saved []byte
	m.before = func() (err error) {
		m.change(func() {
			n--
			if n == 0 {
				saved, _ = os.ReadFile(o.Record) // If that failed, so would the next run.
				kill()
			}
			err = ctx.Err()
		})
		return err
	}
	_ = run(ctx, o) // The caller looks at the cluster.
	m.before = nil
	if saved != nil {
		if err := os.WriteFile(o.Record, saved, 0o600); err != nil {
			m.Fatal(err)
		}
	}
	return saved != nil
}

func TestASecondRolloutIsRefused(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		o, first := m.options(goodProgram, oldProgram), make(chan error, 1)
		go func() { first <- run(m.Context(), o) }()
		elsewhere := m.options(failsWrites, oldProgram)
		for time.Sleep(1234 * time.Millisecond); len(first) == 0; time.Sleep(3 * time.Second) {
			for _, second := range []Options{o, elsewhere} {
				if err := run(m.Context(), second); !errors.Is(err, ErrBusy) {
					t.Fatalf("a second rollout ended with %v", err)
				}
			}
		}
		if err := <-first; err != nil {
			t.Fatal(err)
		}
		m.isAllOn(goodProgram, o)
	})
}

func TestAFailureElsewherePausesARolloutAndItsCellsAreNotHeld(t *testing.T) {
	t.Parallel()
	const lost = "store-b1"
	for _, after := range []time.Duration{4 * time.Second, 25 * time.Second, 40 * time.Second} {
		onModel(t, func(m *model) {
			o, ended := m.options(goodProgram, oldProgram), make(chan error, 1)
			go func() { ended <- run(m.Context(), o) }()
			time.Sleep(after)
			var ran int
			m.change(func() { m.broken[lost], ran = true, len(m.ran) })
			time.Sleep(time.Minute) // The controller would now make new spares.
			m.change(func() {
				for id, p := range m.wanted {
					if _, held := m.holds[fmt.Sprint("cell ", id)]; held && (p.Home == lost || p.Standby == lost || p.Spare == lost) {
						t.Errorf("cell %d is held, and lacks a copy", id)
					}
				}
				if len(m.ran) > ran || len(ended) > 0 {
					t.Errorf("it has gone on: %q", m.ran[ran:])
				}
				m.broken[lost] = false
			})
			if err := <-ended; err != nil {
				t.Fatal(err)
			}
			m.isAllOn(goodProgram, o)
		})
	}
}

func TestAnOperatorsHoldPausesARolloutAndIsKept(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		time.AfterFunc(3*time.Second, func() { m.change(func() { m.holds["cell 1"] = admin.Hold{Scope: "cell 1", Who: "bob"} }) })
		o := m.options(goodProgram, oldProgram)
		ctx, cancel := context.WithTimeout(m.Context(), time.Minute)
		defer cancel()
		if err := Run(ctx, o); err == nil || len(m.ran) != 1 || len(m.holds) != 1 || m.holds["cell 1"].Who != "bob" {
			t.Fatalf("it ended with %v, after %q, and left %v", err, m.ran, m.holds)
		}
	})
}

func TestAStoreThatCannotBeUndoneIsEvacuatedUntilTheNextRollout(t *testing.T) {
	t.Parallel()
	for _, next := range []struct{ run, undo, complaint, program string }{
		{goodProgram, "", "", goodProgram}, {failsWrites, oldProgram, "has been undone", oldProgram},
	} {
		onModel(t, func(m *model) {
			o := m.options(failsWrites, "")
			m.ends(o, "there is no --undo")
			time.Sleep(10 * time.Second)
			if m.evacuated != "a" || len(m.holds) > 0 {
				t.Fatalf("it has evacuated %q, and left %d holds", m.evacuated, len(m.holds))
			}
			o.Run, o.Undo = next.run, next.undo
			m.ends(o, next.complaint)
			m.isAllOn(next.program, o)
			m.harmsOnly(defaultCanaries)
		})
	}
}

func TestWavesOfALargeCluster(t *testing.T) {
	m := newModel(t, 5, 400)
	r := rollout{Options: Options{Nodes: m.nodes}, record: &record{Trial: canary{Stores: []string{"store-c2"}}}}
	var sizes []int
	for _, w := range r.waves() {
		sizes = append(sizes, len(w))
		bySite := groupBy(w, siteOf)
		if w.is(cell.RoleStore) && len(bySite) > 1 {
			t.Errorf("stores of two sites restart together: %s", w)
		}
		// A site has 400 gateways, and a host 80.
		if len(slices.MaxFunc(bySite, byLength)) > 50 || len(slices.MaxFunc(groupBy(w, config.Node.Host), byLength)) > 11 {
			t.Errorf("a wave takes over an eighth of a site or a host: %s", w)
		}
	}
	if want := []int{1, 1, 1, 1, 1, 1, 4, 5, 5, 5, 5, 1, 8, 64, 250, 250, 250, 250, 250, 250, 250, 177}; !slices.Equal(sizes, want) {
		t.Errorf("the waves have %v nodes, want %v", sizes, want)
	}
}

func TestShell(t *testing.T) {
	o := Options{Record: filepath.Join(t.TempDir(), "record")}
	n := config.Node{Name: "a-store-1", Role: cell.RoleStore, SiteName: "a", Address: "host.example:7100"}
	err := o.Shell(t.Context(), `seq 9999; echo "$CELLGATE_NODE $CELLGATE_HOST $CELLGATE_ROLE $CELLGATE_SITE" >&2; exit 7`, n)
	if text := fmt.Sprint(err); !strings.HasPrefix(text, "exit status 7\n") || !strings.HasSuffix(text, "9999\na-store-1 host.example store a") || len(text) > 2*quotedBytes {
		t.Errorf("a failed command gave %v", err)
	}
	tooLong := errors.New("too long")
	ctx, cancel := context.WithTimeoutCause(t.Context(), 50*time.Millisecond, tooLong)
	defer cancel()
	if err := o.Shell(ctx, "sleep 600 | cat", n); !errors.Is(err, tooLong) {
		t.Errorf("a command that hangs gave %v", err)
	}
}

func TestARolloutWaitsForTheCommandsOfOneThatWasKilled(t *testing.T) {
	dir := t.TempDir()
	r := rollout{Options: Options{Record: filepath.Join(dir, "record"), Timeout: time.Hour}}
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	// What it leaves running stands for a node, and ends with the folder.
	command := fmt.Sprintf(`cd %q; touch began; while [ -e began ]; do sleep 0.1; done & sleep 0.3; touch ended`, dir)
	ended := make(chan error, 1)
	go func() { ended <- r.Shell(t.Context(), command, config.Node{}) }()
	for !exists("began") && len(ended) == 0 {
		time.Sleep(time.Millisecond)
	}
	r.awaitCommands(t.Context())
	if !exists("ended") {
		t.Error("it has not waited")
	}
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestAnUndoCoversTheRolloutThatWasTakenOver(t *testing.T) {
	t.Parallel()
	onModel(t, func(m *model) {
		o := m.options(failsAtGateways, "")
		m.ends(o, "there is no --undo")
		o.Run, o.Undo = failsWrites, oldProgram
		m.ends(o, "has been undone")
		m.isAllOn(oldProgram, o)
	})
}

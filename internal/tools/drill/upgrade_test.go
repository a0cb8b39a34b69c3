package drill

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

const nextVersion = "v99.0.0"

// nextRelease patches the sources into a later release. Each message, consensus packet, record, result and
// nested value gains a field, and each message follows one of a new kind and a frame of a new kind. It supports one more version.
var nextRelease = []struct{ file, old, new string }{
	{"codec/wire.go", "\tc.leave(start, rest)\n}\n", `	Added(c)
	c.leave(start, rest)
}

func Added(c *Coder) {
	field := "added"
	if String(c, &field); field != "added" && field != "" {
		panic("the added field reads as " + field)
	}
}
`},
	{"internal/protocol/version/version.go", "Newest = ", "Newest = 1 + "},
	{"internal/protocol/cell/code.go", "var flags uint64", "var flags uint64 = firstUnknownFlag"},
	{"internal/protocol/msg/msg.go", "run(m, &c)\n", "run(m, &c)\n\tcodec.Added(&c)\n"},
	{"internal/controller/consensus/packet.go", "p.code(&c)\n", "p.code(&c)\n\tcodec.Added(&c)\n"},
	{"wallet/result.go", "func (r *Result) code(k *codec.Coder) {\n", "func (r *Result) code(k *codec.Coder) {\n\tdefer codec.Added(k)\n"},
	{"internal/transport/wire/frame.go", "\tstart := len(buf)\n", `	if f.message != nil {
		buf = append(buf, 200, 0, 0, 1, 7, byte(frameMessage), 0, 0, 2, 200, 7)
	}
	start := len(buf)
`},
}

func buildNextRelease(t *testing.T) string {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, patch := range nextRelease {
		source, err := filepath.Abs(filepath.Join("../../..", patch.file))
		must(err)
		patched := filepath.Join(dir, strings.ReplaceAll(patch.file, "/", "-"))
		text, err := os.ReadFile(source)
		must(err)
		if !strings.Contains(string(text), patch.old) {
			t.Fatalf("%s no longer has %q", patch.file, patch.old)
		}
		must(os.WriteFile(patched, []byte(strings.ReplaceAll(string(text), patch.old, patch.new)), 0o600))
		replace[source] = patched
	}
	overlay, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "cellgate")
	text, err := json.Marshal(map[string]any{"Replace": replace})
	must(errors.Join(err, os.WriteFile(overlay, text, 0o600)))
	out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", binary,
		"-ldflags", "-X github.com/ferrowise/cellgate/internal/node.release="+nextVersion, "../../../cmd/cellgate").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary
}

func TestALoadedClusterIsUpgradedNodeByNode(t *testing.T) {
	present := labtest.Binary(t)
	t.Parallel()
	next := buildNextRelease(t)
	pass(t, Drill{
		Name: "upgrade", shape: lab.Options{Routers: 2, DelayScale: lab.NoDelay}, traffic: balanced, flawless: true,
		script: func(r *run) {
			r.shape.Binary = next
			r.up()
			upgraded := 0
			// Site by site, so that each role meets the other release in every other role.
			for _, site := range r.sites {
				for _, n := range r.find(site) {
					r.demand(r.wireIsSound(n, site == "e"), "%s has seen a violation, or skipped nothing", n.Name)
					r.stop(n.Name)
					r.start(n.Name)
					upgraded++
					if n.Role.KeepsData() {
						r.whole()
					}
					if n.Role == cell.RoleStore {
						r.protected()
					}
				}
				if site == "b" || site == "e" {
					r.awaitStatus(check.Bound, "status to show the versions", countsVersions(upgraded, len(r.nodes)-upgraded))
				}
			}
			r.stopForProgram(present, "store-a1")
			r.start("store-a1")
			r.protected()
			r.awaitStatus(check.Bound, "the upgrade to wait for the store that went back", waitsFor("store-a1"))
			r.refused(failover.CodeNotNow, failover.Request{Op: failover.OpFinalize})
			r.stopForProgram(next, "store-a1")
			r.start("store-a1")
			r.protected()
			r.awaitStatus(check.Bound, "the upgrade to wait for nobody", waitsFor())
			r.begin(failover.Request{Op: failover.OpFinalize})
			r.awaitStatus(check.Bound, "every node to take the version", func(s *admin.Status) error {
				if behind := s.Behind(version.Newest + 1); behind != "" || s.Version != version.Newest+1 {
					return fmt.Errorf("it is %d, and these are behind: %s", s.Version, behind)
				}
				return nil
			})

			r.stopForProgram(present, "store-a1")
			r.refusesToStart("store-a1", "has been finalized")
			r.wipe("store-a1")
			r.start("store-a1")
			r.finds("machine_refused")
			r.kill("store-a1")
			r.shape.Binary = next
			r.up()
			r.start("store-a1")
			r.whole()
		},
	})
}

// stopForProgram stops a node, whose next start will be of a program.
func (r *run) stopForProgram(binary, name string) {
	r.shape.Binary = binary
	r.up()
	r.stop(name)
}

func waitsFor(names ...string) func(*admin.Status) error {
	return func(s *admin.Status) error {
		u := s.Upgrade()
		if u.Next == 0 || !slices.EqualFunc(u.Waiting, names, func(n admin.WaitingNode, name string) bool { return n.Name == name && !n.Silent }) {
			return fmt.Errorf("it stands at %+v", u)
		}
		return nil
	}
}

// wireIsSound reports whether a node has found nothing malformed and, if it is among the
// last members and stores of the old release, has skipped what it does not know.
func (r *run) wireIsSound(n *node, last bool) bool {
	metrics := r.call(http.MethodGet, strings.TrimSuffix(n.MetricsURL, "/metrics")+"/metrics", "", "").body
	has := func(line string) bool { return regexp.MustCompile(`(?m)^cellgate_wire_` + line + `$`).Match(metrics) }
	return has(`failures_total\{reason="violation"\} 0`) && (!last || !n.Role.KeepsData() || has(`skipped_total [1-9].*`))
}

func countsVersions(next, old int) func(*admin.Status) error {
	return func(s *admin.Status) error {
		counts := map[bool]int{}
		for _, n := range s.Nodes {
			for version, processes := range n.Versions {
				counts[version == nextVersion] += processes
			}
		}
		if counts[true] != next || counts[false] != old {
			return fmt.Errorf("it has %d new and %d old, not %d and %d", counts[true], counts[false], next, old)
		}
		return nil
	}
}

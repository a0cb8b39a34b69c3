package scenario

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestPlanOnALab(t *testing.T) {
	plan, err := ReadPlan(write(t, filepath.Join(t.TempDir(), "plan"), `{
	  "users": 500, "entries": 500, "rate": 100, "probe_every": "3s", "seconds": 9, "steady": [1, 3], "consumer": true,
	  "steps": [
	    {"name": "slow", "do": "starve", "on": "gateway-a1", "share": 0.2, "at": 1, "until": 2},
	    {"name": "site c cut off", "do": "cut", "on": "c-store-1", "lost": ["c"], "at": 3, "until": 8},
	    {"do": "kill", "on": "c-gateway-1", "at": 4, "until": 6},
	    {"do": "wipe", "on": "c-store-1", "at": 7, "until": 8}
	  ]}`))
	if err != nil {
		t.Fatal(err)
	}
	setup := Setup{Dir: labtest.Dir(t), Shape: lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t)}}
	steps, report, err := Follow(t.Context(), setup, plan, 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(steps)
	if !report.Passed() || report.Outages[0].Longest == 0 || report.Outages[0].Fault.InForce == 0 {
		t.Errorf("%s, with the outages %+v", report.Verdict(), report.Outages)
	}
	for _, want := range []string{`starved gateway-a1 at 0\.`, `cut c at 0\.`, `killed gateway-c1 at 1\.`, `moves: .*site_dead \d+`, `cells' longest wait`,
		`longest write [0-9.]+ s`, `short of three copies to`, `wiped store-c1 at`, `events: [1-9]\d*, of which 0 out`} {
		if !regexp.MustCompile(want).MatchString(steps) {
			t.Errorf("the report lacks %s", want)
		}
	}
}

func TestALabRefusesCutsThatItCannotEndApart(t *testing.T) {
	first := Step{Do: "block-push", At: 1, Until: 5}
	for second, fits := range map[[2]int]bool{{3, 5}: true, {6, 8}: true, {3, 8}: false, {2, 4}: false} {
		err := Plan{Steps: []Step{first, {Do: "cut", At: second[0], Until: second[1]}}}.fitsLab()
		if (err == nil) != fits {
			t.Errorf("a cut during %v gave %v", second, err)
		}
	}
}

func TestOnMatchesWholeNames(t *testing.T) {
	nodes := []Node{{Name: "a-store-1"}, {Name: "a-store-10"}, labNode(lab.Node{Name: "controller-a", Role: cell.RoleController, Site: "a"})}
	for on, want := range map[string]int{"a-store-1": 1, "a-store-1|a-store-10": 2, "a-.*": 3, "a-controller": 1, "controller-a": 1, "store": 0, "": 0} {
		if got := (Step{On: on}).targets(nodes); len(got) != want {
			t.Errorf("%q names %v", on, got)
		}
	}
}

func TestRatesSurviveARestart(t *testing.T) {
	at := func(second, cpu, busy float64) sample {
		return sample{second, figures{"ticks": 100 * second, "busy": busy, "in": 50 * second}, map[string]nodeSample{"s": {CPU: cpu}}}
	}
	u, all := usage{at(0, 10, 0), at(2, 11, 100), at(4, 0.5, 290), at(6, 1.5, 490), at(8, 2.5, 500)}, period{0, 9}
	if cpu := u.cpu("s", all); cpu != 100*3.5/8 {
		t.Errorf("the CPU is %v%%", cpu)
	}
	if host := u.host(period{0.5, 1}); host["busy"] != 50 || host["in"] != 50 {
		t.Errorf("between two samples the host has %v", host)
	}
	if when, total := u.full(all, fullPercent); when != (period{2, 6}) || total != 4 {
		t.Errorf("it is full during %v, for %v s", when, total)
	}
}

package drill

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// laptopRate leaves two cores room for the lab's twenty processes.
const laptopRate = 200

func try(t *testing.T, d Drill) Result {
	t.Helper()
	labtest.Reserve(t)
	return d.Run(t.Context(), Options{Dir: t.TempDir(), Binary: labtest.Binary(t), Rate: laptopRate, Progress: t.Output()})
}

func pass(t *testing.T, d Drill) {
	t.Helper()
	if result := try(t, d); result.Outcome != Passed {
		t.Errorf("%s: %s", result.Outcome, result.Reason)
	}
}

func TestQuickDrills(t *testing.T) {
	drills, err := Select(string(Quick))
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range drills {
		t.Run(d.Name, func(t *testing.T) { pass(t, d) })
	}
	d := drills[0]
	d.traffic = func(o *load.Options) { o.HTTP2 = true }
	t.Run(d.Name+"-http2", func(t *testing.T) { pass(t, d) })
}

// A drill that cannot fail shows nothing. This one goes beyond what is promised:
// it takes every store back in time, and then every member.
func TestADrillFailsIfWritesAreLost(t *testing.T) {
	result := try(t, Drill{Name: "amnesia", script: func(r *run) {
		keepers := slices.Concat(r.named("store"), r.named("controller"))
		for _, turn := range []func(string){r.backUp, r.rollBack} {
			r.kill(keepers...)
			for _, name := range keepers {
				turn(name)
			}
			r.kill(r.named("gateway")...) // They would remember later epochs.
			r.start(keepers...)
			r.repair()
			r.whole()
		}
	}})
	if result.Outcome != Failed || !strings.Contains(result.Reason, "write_kept") {
		t.Errorf("got %s: %s", result.Outcome, result.Reason)
	}
}

func TestSelect(t *testing.T) {
	sizes := map[Set]int{}
	for _, set := range sets {
		drills, _ := Select(string(set))
		sizes[set] = len(drills)
	}
	if sizes[Quick] == 0 || sizes[Quick] >= sizes[CI] || sizes[All] != len(Catalog()) {
		t.Errorf("the sets have %v of %d drills", sizes, len(Catalog()))
	}
	for _, d := range Catalog() {
		if drills, err := Select(d.Name); err != nil || len(drills) != 1 {
			t.Errorf("%s names %d drills: %v", d.Name, len(drills), err)
		}
	}
	if _, err := Select("site-cut", "site-cutt"); err == nil {
		t.Error("a misspelt name was accepted")
	}
}

// The manual sends its readers to `drill --list`, which prints the summaries.
func TestEveryDrillIsDocumented(t *testing.T) {
	for _, d := range Catalog() {
		if d.Summary == "" {
			t.Errorf("%s has no summary", d.Name)
		}
	}
}

func TestTheDrillsThatShowTheGuaranteesExist(t *testing.T) {
	page, err := os.ReadFile("../../../docs/guarantees.md")
	if err != nil {
		t.Fatal(err)
	}
	names := regexp.MustCompile("`([a-z]+(?:-[a-z]+)+)`").FindAllStringSubmatch(string(page), -1)
	if len(names) < 50 {
		t.Errorf("found only %d names", len(names))
	}
	for _, name := range names {
		if _, err := Select(name[1]); err != nil {
			t.Errorf("docs/guarantees.md: %v", err)
		}
	}
}

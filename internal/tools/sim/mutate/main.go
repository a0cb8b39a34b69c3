// Command mutate proves the tests by planting bugs. It removes each rule of
// mutants.txt in turn, through go test -overlay, and reports what notices.
//
//	go run ./internal/tools/sim/mutate [-seeds N] [NAME...]
//	go run ./internal/tools/sim/mutate -overlay DIR NAME
//
// Run it from the top of the repository. It exits with 1 if a mutant survives.
// The second form only writes a mutant's overlay, for replaying a seed on it.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// directed lists the packages whose traces and directed tests are tried.
var directed = []string{
	"./internal/store/replica", "./internal/controller/failover/...", "./internal/gateway/route", "./wallet", "./outbox",
	"./internal/controller/consensus", "./internal/controller/member", "./internal/protocol/quarantine", "./internal/protocol/event",
	"./internal/gateway/follow",
}

const (
	// families matches TestSeeds, and the simulator's other tests that reach code which it does not, or only rarely.
	families = "^Test(Seeds|Routers|Cuts|UnfinishedPlans|DamagedFills|WrongRows|Forces|OldPairs|RestoredMembers|LostPromotions|Incarnations|Upgrades|Markets|Cards|ColdHistory|Consumers|Runaways|Regions|Two(Standbys|Members).*|A(Restarted)?Log.*|ACellOutlasts.*|ALeap.*|APlanOnTwoOldDisks.*)$"
	// longLogs matches those that must send more log in time than smaller limits allow.
	longLogs = "^TestA(LogThatStandbysSkipped|LogFillsTheGap|RestartedLogSourceThatIsFarAhead)"
)

var (
	seedFailed = regexp.MustCompile(`replay with .*-seed=(\d+): (\S+) at`)
	testFailed = regexp.MustCompile(`(?m)^\s*--- FAIL: (\S+)`)
)

func main() {
	seeds := flag.Int("seeds", 2000, "the most seeds to try for each mutant")
	dir := flag.String("overlay", "", "write the mutant's overlay.json in this folder, and run nothing")
	flag.Parse()
	log.SetFlags(0)
	mutants, err := choose(flag.Args())
	switch {
	case err != nil:
	case *dir == "":
		err = run(*seeds, mutants)
	case len(mutants) != 1:
		err = errors.New("-overlay needs the name of one mutant")
	default:
		_, err = writeOverlay(mutants[0], *dir)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(seeds int, mutants []*mutant) error {
	// A test that fails without any mutant would seem to catch them all.
	if out, err := goTest(directed...); err != nil {
		return fmt.Errorf("the tests must pass first: %w\n%s", err, out)
	}
	fmt.Println("| rule removed | simulator | directed test |\n|---|---|---|")
	var wrong []error
	for _, m := range mutants {
		bySeed, byTest, err := try(m, seeds)
		if err != nil {
			return err
		}
		fmt.Printf("| %s | %s | %s |\n", m.name, bySeed, byTest)
		switch caught := bySeed != "" || byTest != ""; {
		case caught && m.harmless:
			wrong = append(wrong, fmt.Errorf("%s should have passed", m.name))
		case !caught && !m.harmless:
			wrong = append(wrong, fmt.Errorf("nothing caught %s", m.name))
		}
	}
	return errors.Join(wrong...)
}

// choose returns the named mutants, or all of them.
func choose(names []string) ([]*mutant, error) {
	all, err := parse(mutantsText)
	if err != nil || len(names) == 0 {
		return all, err
	}
	var chosen []*mutant
	for _, name := range names {
		i := slices.IndexFunc(all, func(m *mutant) bool { return m.name == name })
		if i < 0 {
			return nil, fmt.Errorf("mutants.txt has no %q", name)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

// try says which seed and which directed test fail on a mutant, if any do.
func try(m *mutant, seeds int) (bySeed, byTest string, err error) {
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	overlay, err := writeOverlay(m, dir)
	if err != nil {
		return "", "", err
	}

	if rule, _, named := strings.Cut(m.name, "/"); named {
		bySeed, err = tryRule(overlay, rule, seeds)
		return bySeed, "", err
	}
	test, count, packages := families, "-seeds", directed
	var skip string
	if m.harmless {
		skip = longLogs
	}
	if strings.HasPrefix(m.edits[0].file, "store/storage/") {
		test, count, packages = "TestRealEngine", "-engine-seeds", []string{"./internal/store/storage/..."}
	}
	out, failed := goTest("-overlay", overlay, "./internal/tools/sim", "-run", test, "-skip="+skip, "-failfast", "-failures=1", count, strconv.Itoa(seeds))
	if match := seedFailed.FindStringSubmatch(out); match != nil {
		bySeed = fmt.Sprintf("%s, seed %s", match[2], match[1])
	} else if match := testFailed.FindStringSubmatch(out); match != nil {
		return "", match[1], nil
	} else if failed != nil {
		return "", "", fmt.Errorf("mutant %s: %w\n%s", m.name, failed, out)
	}
	if m.harmless {
		return bySeed, "", nil // traces depend on the limits
	}

	out, _ = goTest(append([]string{"-overlay", overlay}, packages...)...)
	for _, match := range testFailed.FindAllStringSubmatch(out, -1) {
		// A subtest comes after its parent, and says more.
		if byTest == "" || strings.HasPrefix(match[1], byTest+"/") && !strings.Contains(byTest, "/") {
			byTest = match[1]
		}
	}
	return bySeed, byTest, nil
}

// writeOverlay puts a mutant's files in dir, and returns the argument of -overlay.
func writeOverlay(m *mutant, dir string) (string, error) {
	files, err := m.apply("internal")
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range files {
		replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		err = errors.Join(err, os.WriteFile(replace[path], []byte(source), 0o600))
	}
	encoded, encodeErr := json.Marshal(map[string]any{"Replace": replace})
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, errors.Join(err, encodeErr, os.WriteFile(overlay, encoded, 0o600))
}

func goTest(args ...string) (string, error) {
	cmd := exec.Command("go", append([]string{"test", "-vet=off", "-timeout=0"}, args...)...)
	cmd.Env = append(os.Environ(), long.Variable+"=1")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

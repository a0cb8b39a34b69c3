// Command mutate proves the tests by planting bugs. It removes each rule of
// mutants.txt in turn, through go test -overlay, and reports what notices.
//
//	go run ./internal/sim/mutate [-seeds N] [NAME...]
//
// Run it from the top of the repository. It exits with 1 if a mutant survives.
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
)

// directed lists the packages whose traces and directed tests are tried.
var directed = []string{"./internal/replica", "./internal/failover", "./internal/route", "./internal/wallet", "./internal/consensus"}

var (
	seedFailed = regexp.MustCompile(`replay with -seed=(\d+): (\S+) at`)
	testFailed = regexp.MustCompile(`(?m)^\s*--- FAIL: (\S+)`)
)

func main() {
	seeds := flag.Int("seeds", 2000, "the most seeds to try for each mutant")
	flag.Parse()
	log.SetFlags(0)
	if err := run(*seeds, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(seeds int, names []string) error {
	mutants, err := choose(names)
	if err != nil {
		return err
	}
	// A test that fails without any mutant would seem to catch them all.
	if out, err := goTest(directed...); err != nil {
		return fmt.Errorf("the tests must pass first: %w\n%s", err, out)
	}
	fmt.Println("| rule removed | simulator | directed test |\n|---|---|---|")
	var survivors []string
	for _, m := range mutants {
		bySeed, byTest, err := try(m, seeds)
		if err != nil {
			return err
		}
		fmt.Printf("| %s | %s | %s |\n", m.name, bySeed, byTest)
		if bySeed == "" && byTest == "" {
			survivors = append(survivors, m.name)
		}
	}
	if survivors != nil {
		return fmt.Errorf("nothing caught %s", strings.Join(survivors, ", "))
	}
	return nil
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

	out, failed := goTest("-overlay", overlay, "./internal/sim", "-run", "TestSeeds", "-failures=1", "-seeds", strconv.Itoa(seeds))
	if match := seedFailed.FindStringSubmatch(out); match != nil {
		bySeed = fmt.Sprintf("%s, seed %s", match[2], match[1])
	} else if failed != nil {
		return "", "", fmt.Errorf("mutant %s: %w\n%s", m.name, failed, out)
	}

	out, _ = goTest(append([]string{"-overlay", overlay}, directed...)...)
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
	out, err := exec.Command("go", append([]string{"test", "-vet=off", "-timeout=0"}, args...)...).CombinedOutput()
	return string(out), err
}

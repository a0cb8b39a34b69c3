package main

import (
	_ "embed"
	"fmt"
	"regexp"
	"strconv"
)

//go:embed wallet.txt
var walletText string

// tryRule returns the first seed whose market breaks this very rule under an overlay, if any does.
func tryRule(overlay, rule string, seeds int) (bySeed string, err error) {
	// A bug often breaks other rules in more seeds than its own, so the first few failures prove nothing.
	out, failed := goTest("-overlay", overlay, "./internal/tools/sim", "-run", "^TestMarkets$", "-failures=20", "-seeds", strconv.Itoa(seeds))
	if match := regexp.MustCompile(`-seed=(\d+): .*\(broken: [^)]*\b` + rule + `\b`).FindStringSubmatch(out); match != nil {
		return rule + ", seed " + match[1], nil
	}
	if failed != nil && !seedFailed.MatchString(out) {
		return "", fmt.Errorf("%w\n%s", failed, out)
	}
	return "", nil
}

package main

import (
	"fmt"
	"slices"
)

// An opening is a list of steps, as a trace prints them. With -from, a search starts where they end, which is
// deeper than it could reach by itself, and where walks seldom go. The steps count against the bounds.
var openings = map[string][]string{
	"two-stale": slices.Concat(writtenOnThree, []string{
		"s1 restarts without its log, on its state at 1", "s2 restarts without its log, on its state at 1",
	}),
	"widened-again": slices.Concat(widenedToS2, []string{
		"s0 appends write 1", "s2 copies entry 2", "s2 restarts on an empty disk (had 2)", "ctl: widens, epoch 3, to home and standby 21",
	}),
	"skipped": skipped,
	"skipped-relayed": slices.Concat(skipped, []string{
		"ctl: isolated, epoch 10, base 1", "ctl: catching up, source s3, next home and standby 21", "s3 learns epoch 11", "s2 learns epoch 11",
		"s2 copies entry 4", "ctl: isolated, epoch 12, base 1", "s2 learns epoch 12", "s3 learns epoch 12", "s3 reports sealed in epoch 12",
		"s3 says that its sealed log ends at 4", "ctl: catching up, source s2, next home and standby 12", "s1 learns epoch 13", "s2 learns epoch 13",
	}),
	// s1 has not applied the write beneath s2's tail, and is to be the standby again.
	"holder-returns": {
		"s0 appends write 1", "s0 syncs through 2", "s1 copies entry 2", "s0 commits and answers entry 2",
		"ctl: isolated, epoch 2, base 2", "ctl: catching up, source s0, next home and standby 02", "s0 learns epoch 3", "s2 learns epoch 3",
		"s0 appends the marker at 3", "s0 syncs through 3", "s2 starts a tail above 2", "s2 copies entry 3", "s0 says its promise has run out, epoch 3",
		"ctl: promoted, epoch 4, home s0", "ctl: open, epoch 5, home s0", "s0 learns epoch 5", "s2 learns epoch 5", "s0 applies the marker at 3",
		"ctl: isolated, epoch 6, base 2", "ctl: catching up, source s0, next home and standby 01", "s0 learns epoch 7", "s1 learns epoch 7",
		"s0 appends the marker at 4", "s0 syncs through 4", "s0 says its promise has run out, epoch 7",
	},
	"promoted":        slices.Concat(caughtUp, []string{"ctl: promoted, epoch 4, home s0"}),
	"copied-promoted": slices.Concat([]string{"s0's disk is copied at 1 entries"}, caughtUp, []string{"ctl: promoted, epoch 4, home s0"}),
	"promotion-rival": slices.Concat(caughtUp, []string{
		"s1 learns epoch 3", "ctl: a backup takes a proposal to follow epoch 3, with home s0",
		"ctl: isolated, epoch 4, base 1", "ctl: catching up, source s0, next home and standby 01",
	}),
	"leapt": slices.Concat(caughtUp, []string{
		"ctl: promoted, epoch 4, home s0", "ctl: leaps from epoch 4, without s1", "ctl: catching up, source s0, next home and standby 02",
	}),
	"narrowing": {"ctl: widens, epoch 2, to home and standby 01", "s0 learns epoch 2"},
	"widened":   widenedAtAll,
	"widened-rival": slices.Concat(widenedAtAll, []string{
		"s0 appends write 1", "s1 copies entry 2", "s0 syncs through 2",
		"ctl: a backup takes a proposal to follow epoch 2, with home s2", "ctl: change of spare, epoch 3, home s0",
	}),
	"three-sealed": slices.Concat([]string{"s3 learns epoch 1", "s3 copies entry 1"}, writtenOnThree, []string{
		"ctl: isolated, epoch 2, base 1", "s0 learns epoch 2", "s1 learns epoch 2", "s2 learns epoch 2", "s3 learns epoch 2",
	}),
	"three-skipped": slices.Concat(writtenOnThree, []string{
		"ctl: isolated, epoch 2, base 1", "ctl: catching up, source s0, next home and standby 03", "s0 learns epoch 3", "s3 learns epoch 3",
		"s0 appends the marker at 3", "s0 syncs through 3", "s3 starts a tail above 2", "s3 copies entry 3", "s0 says its promise has run out, epoch 3",
		"ctl: promoted, epoch 4, home s0", "ctl: open, epoch 5, home s0", "s0 learns epoch 5", "s3 learns epoch 5", "s0 applies the marker at 3",
		"ctl: isolated, epoch 6, base 1", "ctl: catching up, source s0, next home and standby 02", "s0 learns epoch 7", "s2 learns epoch 7",
	}),
	"switched": switchedToS2,
	"switched-restarted": slices.Concat(switchedToS2, []string{
		"s1 crashes, keeping 1 entries", "s2 crashes, keeping 1 entries", "ctl: isolated, epoch 5, base 1",
	}),
	"switched-outsider": slices.Concat(switchedToS2, []string{
		"s0 appends write 1", "s3 learns epoch 2", "s3 copies entry 1", "s3 copies entry 2",
		"s1 crashes, keeping 1 entries", "s2 crashes, keeping 1 entries", "ctl: isolated, epoch 5, base 1",
		"s1 learns epoch 5", "s2 learns epoch 5", "s3 learns epoch 5", "s1 reports sealed in epoch 5", "s2 reports sealed in epoch 5",
		"ctl: catching up, source s3, next home and standby 32",
	}),
	"switched-failed": slices.Concat(switchedToS2, []string{
		"ctl: isolated, epoch 5, base 1", "ctl: catching up, source s2, next home and standby 32",
		"s2 learns epoch 6", "s3 learns epoch 6", "s3 copies entry 1", "s3 appends the marker at 2", "s3 syncs through 2",
		"s2 copies entry 2", "s2 says its promise has run out, epoch 6", "ctl: promoted, epoch 7, home s3",
	}),
}

var (
	// With -filling: s3 takes s2's place, and skips the write that s2 has.
	skipped = []string{
		"s0 applies the marker at 2", "s0 appends write 1", "s0 syncs through 3", "s2 copies entry 3", "s0 commits and answers entry 3",
		"ctl: isolated, epoch 6, base 1", "ctl: catching up, source s0, next home and standby 03", "s0 learns epoch 7", "s3 learns epoch 7",
		"s0 appends the marker at 4", "s0 syncs through 4", "s3 starts a tail above 3", "s3 copies entry 4", "s0 says its promise has run out, epoch 7",
		"ctl: promoted, epoch 8, home s0", "ctl: open, epoch 9, home s0", "s0 learns epoch 9", "s3 learns epoch 9", "s0 applies the marker at 4",
	}
	caughtUp = []string{
		"ctl: isolated, epoch 2, base 1", "ctl: catching up, source s0, next home and standby 02", "s0 learns epoch 3", "s2 learns epoch 3",
		"s0 says its promise has run out, epoch 3", "s0 appends the marker at 2", "s0 syncs through 2", "s2 copies entry 1", "s2 copies entry 2",
	}
	writtenOnThree = []string{"s0 appends write 1", "s0 syncs through 2", "s1 copies entry 2", "s2 copies entry 2", "s0 commits and answers entry 2"}
	widenedToS2    = []string{
		"ctl: widens, epoch 2, to home and standby 21", "s0 learns epoch 2", "s2 learns epoch 2", "s2 copies entry 1",
	}
	widenedAtAll = slices.Concat(widenedToS2, []string{"s1 learns epoch 2"})
	switchedToS2 = slices.Concat(widenedToS2, []string{"ctl: switches, epoch 4, home s2"})
)

// open takes the steps of an opening, and returns the state after them.
func (c Config) open(name string) (*State, error) {
	steps, ok := openings[name]
	if !ok {
		return nil, fmt.Errorf("unknown opening %q", name)
	}
	g, s := &Gen{Config: c}, c.initial()
	for _, text := range steps {
		var next *State
		g.visit = func(t *State, what string, a, b int) {
			if t.bad == 0 && fmt.Sprintf(what, a, b) == text {
				next = new(*t)
			}
		}
		g.successors(s)
		if next == nil {
			return nil, fmt.Errorf("these bounds and rules allow no sound step %q", text)
		}
		s = next
	}
	return s, nil
}

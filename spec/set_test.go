package main

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// These test two standbys, and with -moves a design that the product does not have: moves that widen and then switch.

const (
	twoDeep  = deep + " -standbys 2 -disks 2"
	moveDeep = deep + " -moves 4 -failovers 2"
	bothDeep = moveDeep + " -standbys 2 -disks 2"

	oneMove   = "-moves 1 -failovers 0"
	twoWalks  = "-walks 1000000 -stores 4" + twoDeep
	moveWalks = "-walks 1000000" + moveDeep

	twoStale          = "-from two-stale -standbys 2 -disks 2 -damages 2"
	widenedAgain      = "-from widened-again -moves 2 -failovers 0 -disks 1"
	switchedRestarted = "-from switched-restarted -moves 1 -crashes 2"
	switchedOutsider  = "-from switched-outsider -moves 1 -stores 4 -crashes 2"
	switchedFailed    = "-from switched-failed -moves 1 -stores 4 -disks 1"
	threeSkipped      = "-from three-skipped -skip -standbys 2 -stores 4 -disks 2 -failovers 2"
	threeForced       = "-from three-sealed -forces 1 -standbys 2 -stores 4"
	leapWidened       = "-from widened -leaps 1 -writes 0 " + oneMove
	leapNarrowing     = "-from narrowing -leaps 1 -writes 0 -standbys 2 " + oneMove
	leapRivalSwitch   = "-from widened-rival -leaps 1 -rivals -bumps 1 " + oneMove
)

func TestSetsOfThreeAndWideningHold(t *testing.T) {
	long.Test(t)
	for _, run := range []struct {
		args string
		slow bool
	}{
		{"-standbys 2 -held -trims 1", false},
		{"-standbys 2 -disks 2", false},
		{oneMove, false},
		{oneMove + " -standbys 2 -held", false},
		{oneMove + " -standbys 2 -narrow", false},
		{twoStale, false},
		{widenedAgain, false},
		{switchedRestarted, false},
		{switchedOutsider, false},
		{"-walks 5000 -stores 5 -trims 4 -held -disputes 3" + twoDeep, false},
		{"-walks 5000 -stores 4 -trims 4 -damages 4" + twoDeep, false},
		{"-walks 5000 -stores 4 -trims 4 -held -disputes 3" + moveDeep, false},
		{"-walks 5000 -stores 3 -trims 4 -damages 4" + moveDeep, false},
		{"-walks 5000 -stores 5 -trims 4 -held -disputes 3" + bothDeep, false},
		{"-walks 5000 -stores 4 -trims 4 -narrow -damages 4" + bothDeep, false},
		{leapRivalSwitch, false},
		{"-walks 2000" + leapDeep + bothDeep, false},
		{"-walks 2000 -joint" + leapDeep + twoDeep, false},
		{"-walks 1000 -stores 4 -forces 2" + bothDeep, false},
		{threeForced, true},
		{leapWidened, true},
		{leapNarrowing, true},
		{oneMove + " -cuts", true},
		{"-walks 50000" + leapDeep + bothDeep, true},
		{"-walks 50000" + leapDeep + moveDeep, true},
		{"-walks 50000 -joint" + leapDeep + twoDeep, true},
		{"-walks 20000 -trims 4 -damages 4 " + threeSkipped + twoDeep, true},
		{"-walks 20000 -stores 4 -forces 2" + bothDeep, true},
		{"-from switched -moves 1 -held -bits 27", true},
		{"-standbys 2 -held -crashes 1 -disks 2 -bits 27", true},
		{"-walks 100000 -stores 5 -trims 4 -held -disputes 3" + twoDeep, true},
		{"-walks 100000 -stores 4 -trims 4 -damages 4" + twoDeep, true},
		{"-walks 100000 -stores 4 -trims 4 -held -disputes 3" + moveDeep, true},
		{"-walks 100000 -stores 3 -trims 4 -damages 4" + moveDeep, true},
		{"-walks 100000 -stores 5 -trims 4 -held -disputes 3" + bothDeep, true},
		{"-walks 100000 -stores 4 -trims 4 -narrow -damages 4" + bothDeep, true},
	} {
		t.Run(run.args, func(t *testing.T) { expect(t, run.args, "ok", run.slow) })
	}
}

var setRemovals = []removal{
	{"each-ack", "lost-ack", "-standbys 2", false},
	{"each-lease", "stale-read", "-standbys 2", false},
	{"each-marker", "lost-ack", twoWalks, false},
	{"each-complete", "lost-ack", twoWalks, false},
	{"each-report", "lost-ack", twoStale, false},
	{"open-on-two", "stuck", twoWalks, false},
	{"widen-again", "stuck", "-walks 1000000 -stores 4" + bothDeep, false},
	{"setting-by-move", "lost-ack", "-standbys 2 -narrow " + moveWalks, false},
	{"incoming-ack", "lost-ack", oneMove, false},
	{"incoming-lease", "stale-read", oneMove, false},
	{"incoming-boot", "lost-ack", switchedFailed, false},
	{"incoming-keeps", "lost-ack", oneMove, false},
	{"incoming-ack-afresh", "lost-ack", widenedAgain, false},
	{"incoming-lease-afresh", "stale-read", widenedAgain, false},
	{"incoming-no-source", "lost-ack", moveWalks, false},
	{"widened-home", "lost-ack", oneMove, false},
	{"widened-level", "lost-ack", oneMove, false},
	{"widened-complete", "lost-ack", oneMove + " -disks 1", false},
	{"widened-fresh", "lost-ack", moveWalks, false},
	{"switch-set", "lost-ack", moveWalks, false},
	{"switch-unpromoted", "stale-applied", oneMove, false},
	{"switch-waits", "stale-read", oneMove, false},
	{"switch-read", "stale-read", oneMove, false},
	{"switch-serves", "stuck", moveWalks, false},
	{"restart-waits", "stale-read", switchedRestarted, false},
	{"outsider-waits", "stale-read", switchedOutsider, false},
	{"each-holder", "lost-ack", threeSkipped, false},
	{"each-unverified", "member-lacks", threeForced, false},
	{"joint-each", "applied-dropped", jointWalks + " -standbys 2 -stores 4", false},
	{"widened-each", "member-lacks", leapNarrowing, false},
	{"widened-halts", "member-lacks", leapWidened, false},
	{"widened-halts-old", "member-lacks", leapRivalSwitch, false},
	{"widened-waits", "member-lacks", leapRivalSwitch, false},
	{"switch-whole", "member-lacks", leapWidened, false},
	{"switch-term", "torn-cut", oneMove + " -cuts", false},
	{"switch-remembered", "torn-cut", "-from switched -moves 1 -writes 0 -cuts", false},
}

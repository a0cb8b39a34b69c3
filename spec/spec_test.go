package main

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

var slow = flag.Bool("slow", false, "also make the runs that take minutes and gigabytes")

const (
	// deep is bounds that only walks can reach.
	deep = " -writes 6 -failovers 8 -crashes 5 -disks 1 -old -bumps 2 -refill"
	// walks is as many as it takes: they stop at the first violation.
	walks         = " -walks 1000000" + deep
	jointWalks    = "-joint -walks 1000000 -failovers 8 -writes 6"
	skipWalks     = "-skip -filling -stores 4" + walks
	holderReturns = "-skip -from holder-returns"
	relayed       = "-skip -filling -stores 4 -failovers 3 -writes 2 -from skipped-relayed"

	forceTwin = "-forces 1 -disks 1 -twins"

	leapPromoted = "-leaps 1 -writes 0 -from promoted"
	leapBadDisk  = leapPromoted + " -disks 1 -old"
	leapAlone    = "-leaps 1 -writes 0 -disks 1 -old -unattended -from copied-promoted"
	leapHole     = leapPromoted + " -disks 1 -damages 1 -holes"
	leapRival    = "-leaps 1 -writes 0 -joint -rivals -failovers 2 -from promotion-rival"
	leapAgain    = "-leaps 2 -writes 0 -joint -from leapt"
	leapDeep     = " -stores 4 -trims 4 -held -skip -disputes 3 -cuts -leaps 3 -rivals"
)

func expect(t *testing.T, args, verdict string, isSlow bool) {
	if isSlow && !*slow {
		t.Skip("needs -slow")
	}
	c, err := parse(strings.Fields(args))
	if err != nil {
		t.Fatal(err)
	}
	r := c.run()
	if r.Verdict != verdict {
		t.Fatalf("go run ./spec %s: want %s, got\n%v", args, verdict, r)
	}
	t.Logf("%s: %s, %d steps", r.Verdict, r.Extent, len(r.Trace))
}

func TestProtocolHolds(t *testing.T) {
	long.Test(t)
	for _, run := range []struct {
		args string
		slow bool
	}{
		{"-trims 1", false},
		{"-x wipe-both -disks 1", false},
		{"-x old-both -disks 1", false},
		{"-x old-both -walks 3000 -trims 4" + deep, false},
		{"-walks 3000 -stores 4 -trims 4" + deep, false},
		{"-walks 3000 -trims 4 -disputes 3" + deep, false},
		{"-walks 3000 -trims 4 -filling -damages 4" + deep, false},
		{"-joint", false},
		{"-joint -walks 3000 -stores 4 -trims 4 -disputes 3" + deep, false},
		{"-joint -walks 3000 -trims 4 -filling -damages 4" + deep, false},
		{"-held -joint", false},
		{"-held -x old-both -disks 1", false},
		{"-held -joint -walks 3000 -stores 4 -trims 4 -disputes 3" + deep, false},
		{"-held -joint -walks 3000 -trims 4 -filling -damages 4" + deep, false},
		{"-skip -held -joint -walks 3000 -stores 4 -trims 4 -filling -damages 4" + deep, false},
		{"-skip -held -joint -walks 3000 -stores 5 -trims 4 -disputes 3" + deep, false},
		{holderReturns + " -joint -walks 3000 -trims 4 -damages 4" + deep, false},
		{"-skip -joint -walks 3000 -stores 4 -trims 4 -filling -damages 4 -from skipped" + deep, false},
		{"-eager -writes 0 -crashes 1", false},
		{"-eager -held -joint -walks 3000 -stores 4 -trims 4 -disputes 3" + deep, false},
		{"-eager -joint -walks 2000" + leapDeep + deep, false},
		{"-eager -crashes 1 -bits 26", true},
		{leapPromoted, false},
		{leapBadDisk, false},
		{leapAlone, false},
		{leapHole, true},
		{"-held -joint -walks 3000 -trims 4 -filling -damages 4 -holes" + deep, false},
		{"-joint -walks 2000 -unattended -damages 4 -holes" + leapDeep + deep, false},
		{"-joint -walks 2000" + leapDeep + deep, false},
		{"-joint -walks 1000 -stores 4 -forces 2" + deep, false},
		{forceTwin, false},
		{"-joint -walks 1000 -stores 4 -forces 2 -twins" + deep, false},
		{leapRival, true},
		{"-joint -cuts", true},
		{"-joint -walks 50000" + leapDeep + deep, true},
		{"-joint -walks 20000 -from leapt" + leapDeep + deep, true},
		{relayed, true},
		{"-skip -held -joint -walks 100000 -stores 4 -trims 4 -filling -damages 4" + deep, true},
		{"-skip -held -joint -walks 100000 -stores 5 -trims 4 -filling -disputes 3" + deep, true},
		{"-skip -joint -walks 100000 -stores 5 -trims 4 -filling -damages 4 -disputes 3 -from skipped" + deep, true},
		{"-held -joint -walks 20000 -trims 4 -disputes 3" + deep, true},
		{"-joint -crashes 1 -disputes 1 -bits 28", true},
		{"-joint -walks 100000 -stores 3 -trims 4 -disputes 3" + deep, true},
		{"-joint -walks 100000 -stores 4 -trims 4 -disputes 3" + deep, true},
		{"-filling -writes 0 -crashes 1 -disks 1 -damages 2 -bits 27", true},
		{"-crashes 1 -disputes 1 -bits 27", true},
		{"-crashes 1 -disks 1 -old -bits 28", true},
		{"-writes 2 -crashes 1 -trims 1 -bits 28", true},
		{"-crashes 1 -disks 1 -bumps 1 -bits 28", true},
		{"-disks 1 -first -bits 28", true},
		{"-failovers 2 -bits 29", true},
		{"-walks 300000 -stores 3 -trims 4" + deep, true},
		{"-walks 300000 -stores 3 -trims 4 -disputes 3" + deep, true},
		{"-walks 300000 -stores 4 -trims 4" + deep, true},
		{"-walks 300000 -stores 5 -first" + deep, true},
		{"-walks 300000 -stores 3 -trims 4 -filling -damages 4" + deep, true},
		{"-walks 300000 -stores 4 -trims 4 -filling -damages 4" + deep, true},
	} {
		t.Run(run.args, func(t *testing.T) { expect(t, run.args, "ok", run.slow) })
	}
}

// A removal has bounds within which the protocol fails without a rule.
type removal struct {
	rule, breaks, bounds string
	slow                 bool
}

var removals = []removal{
	{"boot-home", "two-writers", "-failovers 0 -crashes 1 -writes 2", false},
	{"boot-standby", "lost-ack", "-crashes 1 -disks 1", true},
	{"boot-verified", "lost-ack", "-disks 1", false},
	{"boot-source", "lost-ack", "-disks 1", false},
	{"boot-plan", "two-writers", "-crashes 1 -writes 2", false},
	{"ack-term", "lost-ack", walks, false},
	{"durable-record", "lost-ack", "-crashes 1 -disks 1", true},
	{"fence", "lost-ack", "", false},
	{"seal-on-skip", "lost-ack", walks, false},
	{"home-sync", "not-durable", "", false},
	{"follower-sync", "not-durable", "", false},
	{"standby-ack", "not-durable", "", false},
	{"apply-committed", "applied-dropped", "", false},
	{"apply-matched", "stale-applied", "", false},
	{"apply-first", "stale-read", "", false},
	{"unknown-on-seal", "stale-applied", "", false},
	{"bump-keeps-writes", "stale-applied", "-failovers 0 -bumps 1", false},
	{"read-lease", "stale-read", "", false},
	{"lease-wait", "stale-read", "", false},
	{"promise-survives", "stale-read", walks, false},
	{"lease-ends-at-seal", "stale-read", walks, false},
	{"both-report", "lost-ack", walks, false},
	{"greater-last", "lost-ack", walks, false},
	{"epoch-first", "stuck", walks, true},
	{"reach-marker", "lost-ack", "-x wipe-both,reach-floor" + walks, false},
	{"fresh-reports", "stuck", walks, false},
	{"marker", "stale-applied", "-x reach-marker,reach-floor" + walks, true},
	{"marker-first", "applied-dropped", walks, false},
	{"home-marker", "stuck", walks, false},
	{"standby-marker", "lost-ack", walks, false},
	{"pair-at-promoted", "lost-ack", walks, false},
	{"commit-at-promoted", "applied-dropped", walks, false},
	{"complete-home", "lost-ack", walks, false},
	{"serving-complete", "lost-ack", walks, false},
	{"divergence", "lost-ack", walks, false},
	{"tail-from-base", "stuck", walks, false},
	{"keep-copies", "lost-ack", walks, false},
	{"reach", "applied-dropped", "-walks 300000 -stores 4 -failovers 4 -writes 6", false},
	{"snapshot-keeps", "lost-ack", walks, false},
	{"dispute-term", "lost-ack", "-walks 1000000 -failovers 8 -writes 6 -disputes 6", false},
	{"dispute-uncommitted", "lost-ack", "-disputes 1", false},
	{"relay", "stuck", "-filling -damages 4" + walks, false},
	{"reach-floor", "lost-ack", "-x old-both -disks 1", false},
	{"joint-home", "lost-ack", jointWalks, false},
	{"joint-standby", "lost-ack", jointWalks, false},
	{"joint-next", "lost-ack", jointWalks, false},
	{"joint-verified", "applied-dropped", "-joint -stores 4" + walks, true},
	{"joint-read", "stale-read", jointWalks + " -stores 4 -failovers 3", false},
	{"joint-served", "stuck", "-joint -filling -trims 4 -stores 4" + walks, false},
	{"joint-forgets", "lost-ack", jointWalks + " -disputes 3 -failovers 3", true},
	{"standby-first", "unchecked", "-held", false},
	{"spare-last", "unchecked", "-held" + walks, false},
	{"held-dropped", "unchecked", "-held", false},
	{"held-promoted", "unchecked", "-held" + walks, false},
	{"plan-term", "lost-ack", walks, false},
	{"holders-keep", "stuck", holderReturns + walks, false},
	{"holder-settles", "stuck", holderReturns + walks, false},
	{"holder-covered", "stuck", skipWalks + " -from skipped", false},
	{"bridge", "stuck", skipWalks, false},
	{"chain", "stuck", skipWalks, false},
	{"chain-covers", "applied-dropped", skipWalks, false},
	{"chain-lease", "stale-read", relayed, false},
	{"leap-waits", "member-lacks", leapBadDisk, false},
	{"leap-halts", "member-lacks", leapPromoted, false},
	{"leap-halts-old", "member-lacks", leapRival, false},
	{"halt-lasts", "member-lacks", leapAgain, false},
	{"leap-boot", "member-lacks", leapBadDisk, false},
	{"blank-is-missing", "member-lacks", leapBadDisk, false},
	{"damaged-is-blank", "member-lacks", leapHole, false},
	{"restarted-is-missing", "member-lacks", leapAlone, false},
	{"promotion-on-both", "member-lacks", leapBadDisk, false},
	{"force-lease", "stale-read", "-forces 1", false},
	{"force-fence", "stale-read", forceTwin, false},
	{"force-unverifies", "member-lacks", "-forces 1", false},
	{"cut-backed", "torn-cut", "-joint -cuts", false},
	{"cut-passed", "torn-cut", "-joint -cuts", false},
	{"later-copy", "lost-ack", "-x old-both -disks 1", false},
	{"own-end", "lost-ack", "-x old-both" + walks, false},
	{"judge-again", "lost-ack", "-x old-both -disks 1", false},
}

func TestEachRuleIsNeeded(t *testing.T) {
	long.Test(t)
	tested := []string{"wipe-both", "old-both"}
	for _, r := range slices.Concat(removals, setRemovals) {
		tested = append(tested, r.rule)
		t.Run(r.rule, func(t *testing.T) { expect(t, "-x "+r.rule+" -only "+r.breaks+" "+r.bounds, r.breaks, r.slow) })
	}
	if slices.Sort(tested); !slices.Equal(tested, slices.Sorted(slices.Values(ruleNames))) {
		t.Errorf("the rules are %v, and those tested are %v", ruleNames, tested)
	}
}

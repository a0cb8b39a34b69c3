package founding

import (
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/spec/explore"
)

func checkSearch[S comparable](t *testing.T, first S, steps func(S, func(S)), sound func(S) bool, want bool) {
	t.Helper()
	states, got := explore.All(first, steps, sound)
	t.Log(states, "states")
	if got != want {
		t.Errorf("sound: %t", got)
	}
}

func TestOnlyTheLastHistoryHasAQuorum(t *testing.T) {
	long.Test(t)
	for name, test := range map[string]struct {
		rules historyRules
		sound bool
	}{
		"every rule":                         {historyRules{3, true, true, true, true}, true},
		"two answers are taken":              {historyRules{2, true, true, true, true}, false},
		"offers outlive a boot":              {historyRules{3, false, true, true, true}, false},
		"answers outlive a boot":             {historyRules{3, true, false, true, true}, false},
		"any later history is followed":      {historyRules{3, true, true, false, true}, false},
		"a disk says which history was left": {historyRules{3, true, true, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSearch(t, test.rules.first(), test.rules.steps, group.sound, test.sound)
		})
	}
}

func TestOneLostDiskHidesNoCommittedEntryFromAFounder(t *testing.T) {
	for name, test := range map[string]struct {
		rules seedRules
		sound bool
	}{
		"every rule":              {seedRules{3, true}, true},
		"no fourth is heard":      {seedRules{2, true}, false},
		"answers may be old ones": {seedRules{3, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSearch(t, test.rules.first(), test.rules.steps, test.rules.sound, test.sound)
		})
	}
}

func TestNoBarrenHistoryErasesATrueFolder(t *testing.T) {
	for name, test := range map[string]struct {
		rules barrenRules
		sound bool
	}{
		"every rule":                   {barrenRules{true, true}, true},
		"any history is joined":        {barrenRules{false, true}, false},
		"a barren log can be the best": {barrenRules{true, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			checkSearch(t, homecoming{barren: everyMember}, test.rules.steps, homecoming.sound, test.sound)
		})
	}
}

func TestNoOldLogSeedsAFoundingAsTrueFoldersReturn(t *testing.T) {
	for _, awaitsFifth := range []bool{true, false} {
		checkSearch(t, remounting{}, remountRules{awaitsFifth}.steps, remounting.sound, awaitsFifth)
	}
}

func TestAMembersOldMachineIsInNoSecondQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		rules moveRules
		sound bool
	}{
		"every rule":               {moveRules{1, 3}, true},
		"two members move at once": {moveRules{2, 3}, false},
		"two answers are taken":    {moveRules{1, 2}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, move{}, test.rules.steps, test.rules.sound, test.sound) })
	}
}

func TestNoLeapMissesANewStore(t *testing.T) {
	for name, test := range map[string]struct {
		rules growthRules
		sound bool
	}{
		"every rule":                                   {growthRules{sites: 4}, true},
		"every rule, on three sites":                   {growthRules{sites: 3}, true},
		"retired stores return, and a node has heard":  {growthRules{sites: 4, retiredReturn: true, rumoured: true}, true},
		"retired stores return, and no node has heard": {growthRules{sites: 3, retiredReturn: true}, false},
		"the same, though two sites have the file":     {growthRules{sites: 3, retiredReturn: true, twoWitnesses: true}, false},
		"a retired store's silence is overlooked":      {growthRules{sites: 3, retiredReturn: true, rumoured: true, retiredAreHeard: true}, false},
		"two sites may lack the file":                  {growthRules{sites: 3, twoMayLag: true}, false},
		"two sites that have the file are enough":      {growthRules{sites: 4, twoWitnesses: true}, false},
		"members leap on the word of one site":         {growthRules{sites: 3, oneSiteLeaps: true}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, growth{}, test.rules.steps, growth.sound, test.sound) })
	}
}

func TestNoForkHidesANewStore(t *testing.T) {
	for name, test := range map[string]struct {
		rules forkRules
		sound bool
	}{
		"every rule":                        {forkRules{4, true, true, true}, true},
		"every rule, on three sites":        {forkRules{3, true, true, true}, true},
		"a leap goes by numbers alone":      {forkRules{3, false, true, true}, false},
		"a store on a fork is a witness":    {forkRules{3, true, false, true}, false},
		"any higher number makes a witness": {forkRules{3, true, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, test.rules.first(), test.rules.steps, split.sound, test.sound) })
	}
}

func TestNoWriteGoesInOnceItsTokenIsReportedWithdrawn(t *testing.T) {
	for name, test := range map[string]struct {
		rules withdrawalRules
		sound bool
	}{
		"every rule":                 {withdrawalRules{true, true, true}, true},
		"a token is checked once":    {withdrawalRules{false, true, true}, false},
		"the home trusts the check":  {withdrawalRules{true, false, true}, false},
		"a sent write may get a 401": {withdrawalRules{true, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, withdrawal{}, test.rules.steps, withdrawal.sound, test.sound) })
	}
}

func TestNoRetiredStoreThatRestartsHidesANewOne(t *testing.T) {
	for name, test := range map[string]struct {
		rules growthRules
		sound bool
	}{
		"every rule":                 {growthRules{sites: 4, retiredReturn: true, restartedIsMissing: true, retiredAreSilent: true}, true},
		"every rule, on three sites": {growthRules{sites: 3, retiredReturn: true, restartedIsMissing: true, retiredAreSilent: true}, true},
		"a restarted store counts beside a silent one":   {growthRules{sites: 3, retiredReturn: true, retiredAreSilent: true}, false},
		"to retire the silent one ends the wait":         {growthRules{sites: 3, retiredReturn: true, restartedIsMissing: true}, false},
		"one that runs is retired, and a node has heard": {growthRules{sites: 3, retiredRunOn: true, rumoured: true}, true},
		"a store is retired while it runs":               {growthRules{sites: 3, retiredRunOn: true, restartedIsMissing: true, retiredAreSilent: true}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, growth{}, test.rules.steps, growth.sound, test.sound) })
	}
}

func TestNoEmptyOrOldDisksHideARecordFromALeap(t *testing.T) {
	for name, test := range map[string]struct {
		rules witnessRules
		sound bool
	}{
		"every rule":                                {witnessRules{4, false, true, true, true}, true},
		"every rule, on old folders":                {witnessRules{4, true, true, true, true}, true},
		"every rule, on three sites":                {witnessRules{3, false, true, true, true}, true},
		"a blank store counts beside a missing one": {witnessRules{3, false, false, true, true}, false},
		"an old folder counts beside a missing one": {witnessRules{3, true, false, true, true}, false},
		"two blank stores count if none is missing": {witnessRules{3, false, true, false, true}, false},
		"a leader vouches for any process":          {witnessRules{3, true, true, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, test.rules.first(), test.rules.steps, trail.sound, test.sound) })
	}
}

func TestNoOldDisksHideAWriteThatTheBackupHas(t *testing.T) {
	for name, test := range map[string]struct {
		rules archiveRules
		sound bool
	}{
		"every rule":                    {archiveRules{true, true, true, true, true, true, true, true}, true},
		"the archive is only a floor":   {archiveRules{false, true, true, true, true, true, true, true}, false},
		"the cut is no floor":           {archiveRules{true, false, true, true, true, true, true, true}, false},
		"the archive is not waited for": {archiveRules{true, true, false, true, true, true, true, true}, false},
		"it holds up running stores":    {archiveRules{true, true, true, false, true, true, true, true}, false},
		"an earlier reading counts":     {archiveRules{true, true, true, true, false, true, true, true}, false},
		"the backup ends in the wait":   {archiveRules{true, true, true, true, true, false, true, true}, false},
		"no backup is no obstacle":      {archiveRules{true, true, true, true, true, true, false, true}, false},
		"a backup begins in the wait":   {archiveRules{true, true, true, true, true, true, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, witnessed{}, test.rules.steps, witnessed.sound, test.sound) })
	}
}

func TestALostHistoryStopsACellUntilAForceAndHidesNoCommit(t *testing.T) {
	for name, test := range map[string]struct {
		rules commitRules
		sound bool
	}{
		"every rule":                       {commitRules{true, true, true}, true},
		"only the latest commit is kept":   {commitRules{false, true, true}, false},
		"a force ends nothing":             {commitRules{true, false, true}, false},
		"a force ends later histories too": {commitRules{true, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, memory{}, test.rules.steps, memory.sound, test.sound) })
	}
}

func TestNoOldDisksHideARecordThatAGatewayKnows(t *testing.T) {
	for name, test := range map[string]struct {
		rules hearsayRules
		sound bool
	}{
		"every rule":                       {hearsayRules{4, true, true, true, true}, true},
		"every rule, on three sites":       {hearsayRules{3, true, true, true, true}, true},
		"gateways are ignored":             {hearsayRules{3, false, true, true, true}, false},
		"gateways are not waited for":      {hearsayRules{3, true, false, true, true}, false},
		"gateways overrule running stores": {hearsayRules{3, true, true, false, true}, false},
		"members in doubt replace routes":  {hearsayRules{3, true, true, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) { checkSearch(t, rumour{}, test.rules.steps, rumour.sound, test.sound) })
	}
}

func TestEachLeapPassesEveryEarlierOne(t *testing.T) {
	for name, test := range map[string]struct {
		rules leapRules
		sound bool
	}{
		"every rule":                    {leapRules{1, true, true, 4, 0}, true},
		"three sites":                   {leapRules{1, true, true, 3, 0}, true},
		"two sites":                     {leapRules{1, true, true, 2, 0}, false},
		"four sites and a lost disk":    {leapRules{1, true, true, 4, 1}, true},
		"three sites and a lost disk":   {leapRules{1, true, true, 3, 1}, false},
		"two sites may be missing":      {leapRules{2, true, true, 4, 0}, false},
		"a store takes any reservation": {leapRules{1, false, true, 4, 0}, false},
		"another history's one counts":  {leapRules{1, true, false, 4, 0}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSearch(t, cluster{history: 1}, test.rules.steps, cluster.sound, test.sound)
		})
	}
}

func TestALeapPassesTheLastOnEmptiedDisksAndAcrossChangesOfSites(t *testing.T) {
	const a, b, c, d, e set = 1, 2, 4, 8, 16
	var (
		three    = []set{a | b | c}
		replaced = []set{a | b | c, a | b | c | d, b | c | d}
		grown    = []set{a | b | c, a | b | c | d, a | b | c | d | e}
	)
	search := func(name string, files []set, without func(*siteRules)) {
		m := siteModel{siteRules{true, true, true, true, true, true}, files}
		t.Run(name, func(t *testing.T) {
			if files[len(files)-1]&e != 0 {
				long.Test(t)
			}
			t.Parallel()
			if without != nil {
				without(&m.siteRules)
			}
			checkSearch(t, m.first(), m.steps, network.sound, without == nil)
		})
	}
	search("three sites", three, nil)
	search("a site is replaced", replaced, nil)
	search("two sites are replaced in turn", slices.Concat(replaced, []set{b | c | d | e, c | d | e}), nil)
	search("three grow to five, and the first two leave", slices.Concat(grown, []set{b | c | d | e, c | d | e}), nil)
	search("an emptied store counts", three, func(r *siteRules) { r.blankIsMissing = false })
	search("a voucher outlives a boot", three, func(r *siteRules) { r.voucherNamesBoot = false })
	search("any leader may vouch", three, func(r *siteRules) { r.leaderConfirms = false })
	search("a later configuration is ignored", replaced, func(r *siteRules) { r.heedFiles = false })
	search("a site may leave at any time", replaced, func(r *siteRules) { r.saveFirst = false })
	search("two changes overlap", replaced, func(r *siteRules) { r.oneAtATime = false })
}

func TestNothingOfOneIncarnationCountsInAnother(t *testing.T) {
	sound := [maxFoundings]uint8{1, 2, 3}
	for name, test := range map[string]struct {
		rules incarnationRules
		sound bool
	}{
		"every rule":                     {incarnationRules{true, true, true, true, true, true, sound}, true},
		"every rule, on wrong clocks":    {incarnationRules{true, true, true, true, true, true, [...]uint8{3, 1, 2}}, true},
		"names are not compared":         {incarnationRules{false, true, true, true, true, true, sound}, false},
		"any first boot is applied":      {incarnationRules{true, false, true, true, true, true, sound}, false},
		"a name is used for two":         {incarnationRules{true, true, false, true, true, true, sound}, false},
		"a gateway keeps its routes":     {incarnationRules{true, true, true, false, true, true, sound}, false},
		"empty folders are enough":       {incarnationRules{true, true, true, true, true, false, sound}, false},
		"a restart forgets a later name": {incarnationRules{true, true, true, true, false, true, sound}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSearch(t, fleet{}, test.rules.steps, fleet.sound, test.sound)
		})
	}
}

func TestAnUpgradeJoinsNoFoldersFromBothSidesOfARestore(t *testing.T) {
	long.Test(t)
	for name, test := range map[string]struct {
		rules upgradeRules
		sound bool
	}{
		"every rule":                     {upgradeRules{true, true, true, true, true, true, true}, true},
		"unstamped folders all agree":    {upgradeRules{false, true, true, true, true, true, true}, false},
		"the majority wins":              {upgradeRules{true, false, true, true, true, true, true}, false},
		"any awaited folder is let in":   {upgradeRules{true, true, false, true, true, true, true}, false},
		"kin is let in at any time":      {upgradeRules{true, true, true, false, true, true, true}, false},
		"the last upgrade wins":          {upgradeRules{true, true, true, true, true, false, true}, false},
		"a gateway joins unstamped ones": {upgradeRules{true, true, true, true, false, true, true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSearch(t, upgrade{}, upgradeCase{test.rules, wholeFolders, false}.steps, upgrade.sound, test.sound)
		})
	}
}

func TestAnUpgradeJoinsNeitherSideThroughALostLogOrACommonKin(t *testing.T) {
	long.Test(t)
	every := upgradeRules{true, true, true, true, true, true, true}
	lax := every
	lax.bootlessStops = false
	checkSearch(t, upgrade{}, upgradeCase{every, lostLogs, true}.steps, upgrade.sound, true)
	checkSearch(t, upgrade{}, upgradeCase{lax, lostLogs, true}.steps, upgrade.sound, false)
	checkSearch(t, upgrade{}, upgradeCase{every, missedRestart, true}.steps, upgrade.sound, true)
}

func TestNoAppliedRosterIsUndone(t *testing.T) {
	every := rosterRules{true, true, true, true, true, true, true}
	for name, weaken := range map[string]func(*rosterRules){
		"every rule":                        func(*rosterRules) {},
		"the later of two proposals stands": func(r *rosterRules) { r.compareAndSet = false },
		"nodes follow a proposal":           func(r *rosterRules) { r.awaitsCommit = false },
		"a seed's roster is kept":           func(r *rosterRules) { r.seedIsDropped = false },
		"no store need report":              func(r *rosterRules) { r.awaitsStores = false },
		"only the members' roster is asked": func(r *rosterRules) { r.asksStores = false },
		"one site is enough":                func(r *rosterRules) { r.twoSites = false },
		"a store speaks before it saves":    func(r *rosterRules) { r.savesFirst = false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules := every
			weaken(&rules)
			if rules == every {
				long.Test(t)
			}
			checkSearch(t, rules.first(), rules.steps, ledger.sound, rules == every)
		})
	}
}

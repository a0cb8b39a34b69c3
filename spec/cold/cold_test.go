package cold

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/spec/explore"
)

func TestGoingColdLosesNoRow(t *testing.T) {
	long.Test(t)
	reached := false
	states, ok := explore.All(cell{}, model{}.steps, func(c cell) bool {
		reached = reached || c.copies[0].inUse == periods && c.copies[0].segments == [periods]row{} && c.setBack
		return c.sound()
	})
	t.Log(states, "states")
	if !ok || !reached {
		t.Errorf("sound is %t, and all has gone cold: %t", ok, reached)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	long.Test(t)
	for name, r := range map[string]rule{
		"read-back": readBack, "same-period": samePeriod, "fresh-name": freshName, "keep-objects": keepObjects, "flush-first": flushFirst,
		"index-first": indexFirst, "start-adds-up": startAddsUp, "one-instant": oneInstant, "archive-first": archiveFirst,
	} {
		t.Run(name, func(t *testing.T) {
			if states, ok := explore.All(cell{}, model{without: r}.steps, cell.sound); ok {
				t.Errorf("nothing goes wrong without it in %d states", states)
			}
		})
	}
}

func TestARestoredCellTakesNoOldKeyForNew(t *testing.T) {
	reached := false
	states, ok := explore.All(restored{}, model{}.restoreSteps, func(c restored) bool {
		reached = reached || c.removed && c.log.inherited && !c.copies[0].kept
		return model{}.restoredSoundly(c)
	})
	t.Log(states, "states")
	if !ok || !reached {
		t.Errorf("sound is %t, and a copy has missed the archive: %t", ok, reached)
	}
}

func TestEachRuleOfARestoreIsNeeded(t *testing.T) {
	for name, r := range map[string]rule{
		"open-last": openLast, "inherit-unwiped": inheritUnwiped, "stay-bound": stayBound,
		"index-or-refuse": indexOrRefuse, "keep-archive": keepArchive, "lend-kept": lendKept,
	} {
		m := model{without: r}
		if states, ok := explore.All(restored{}, m.restoreSteps, m.restoredSoundly); ok {
			t.Errorf("nothing goes wrong without %s in %d states", name, states)
		}
	}
}

func TestWhateverMayGoIsNotNeeded(t *testing.T) {
	long.Test(t)
	for _, wholeOnly := range []bool{false, true} {
		reached := false
		states, ok := explore.All(restoredCluster(wholeOnly), model{}.placesSteps, func(c placed) bool {
			reached = reached || c.revision == 2 && c.named == volumes && c.lostOnce && c.at[0]&oldArchive == 0
			return model{}.losesNothing(c)
		})
		t.Log(states, "states")
		if !ok || reached == wholeOnly {
			t.Errorf("with a place that serves no ranges (%t), sound is %t, and the old copies have gone: %t", wholeOnly, ok, reached)
		}
	}
}

func TestEachRuleOfAChangeOfPlacesIsNeeded(t *testing.T) {
	for name, r := range map[string]rule{
		"silence-is-unknown": silenceIsUnknown, "borrower-counts": borrowerCounts, "present-home": presentHome, "await-named": awaitNamed,
		"all-follow": allFollow, "read-range": readRange, "note-loss": noteLoss, "archive-awaits-word": archiveAwaitsWord,
	} {
		m := model{without: r}
		if states, ok := explore.All(restoredCluster(r == readRange), m.placesSteps, m.losesNothing); ok {
			t.Errorf("nothing goes wrong without %s in %d states", name, states)
		}
	}
}

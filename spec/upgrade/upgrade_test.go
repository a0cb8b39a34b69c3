package upgrade

import (
	"testing"

	"github.com/ferrowise/cellgate/spec/explore"
)

func TestNoOldProgramMeetsWhatIsNew(t *testing.T) {
	states, ok := explore.All(cluster{}, model{}.steps, cluster.sound)
	t.Log(states, "states")
	if !ok {
		t.Error("an old program meets something new, or a node cannot go back before the upgrade is finalized")
	}
}

func TestTheNewReachesEveryStore(t *testing.T) {
	_, never := explore.All(cluster{}, model{}.steps, func(c cluster) bool { return !c.nodes[home].holdsNew || !c.nodes[standby].holdsNew })
	if never {
		t.Error("the rules let nothing new be written")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, r := range map[string]rule{
		"greet-first": greetFirst, "stamp-first": stampFirst, "refuse-folder": refuseFolder,
		"refuse-peer": refusePeer, "writer-knows": writerKnows, "no-guest-word": noGuestWord,
	} {
		if _, ok := explore.All(cluster{}, model{without: r}.steps, cluster.sound); ok {
			t.Errorf("nothing goes wrong without %s", name)
		}
	}
}

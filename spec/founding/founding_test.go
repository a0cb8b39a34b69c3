package founding

import "testing"

func TestOnlyTheLastHistoryHasAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		rules historyRules
		sound bool
	}{
		"every rule":             {historyRules{3, true, true}, true},
		"two answers are taken":  {historyRules{2, true, true}, false},
		"offers outlive a boot":  {historyRules{3, false, true}, false},
		"answers outlive a boot": {historyRules{3, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, sound := search(test.rules.first(), test.rules.steps, group.sound)
			t.Log(states, "states")
			if sound != test.sound {
				t.Errorf("sound: %t", sound)
			}
		})
	}
}

func TestEachLeapPassesEveryEarlierOne(t *testing.T) {
	for name, test := range map[string]struct {
		rules leapRules
		sound bool
	}{
		"every rule":                    {leapRules{1, true, true}, true},
		"two sites may be missing":      {leapRules{2, true, true}, false},
		"a store takes any reservation": {leapRules{1, false, true}, false},
		"another history's one counts":  {leapRules{1, true, false}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, sound := search(cluster{history: 1}, test.rules.steps, cluster.sound)
			t.Log(states, "states")
			if sound != test.sound {
				t.Errorf("sound: %t", sound)
			}
		})
	}
}

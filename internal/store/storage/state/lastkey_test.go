package state

import "testing"

func TestLastKeysRuleOutOnlyWhatIsPastTheirTables(t *testing.T) {
	known := lastKeys{}.with([]byte("o5"), []byte("a9")).with([]byte("o7"), []byte("a1"))
	for key, want := range map[string]bool{"a5": false, "a9": false, "a90": true, "o7": false, "o8": true, "h": true} {
		if known.rulesOut([]byte(key)) != want {
			t.Errorf("%q rule %q out: %v", known, key, !want)
		}
		if lastKeys(nil).with([]byte("o5")).rulesOut([]byte(key)) {
			t.Errorf("%q is ruled out before anything is loaded", key)
		}
	}
}

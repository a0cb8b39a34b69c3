package config

import (
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// A node that starts on its first cluster.yaml, once the others have restarted, dials and listens where nobody is.
func TestAChangeOfPortsListsTheFileForEveryMachine(t *testing.T) {
	if knownbug.Shows(t, `is left with the old ports`) {
		return
	}
	dir := t.TempDir()
	old := must(Init(must(specOf(sample)), dir, Changes{}))
	copies := must(NewPlan(must(specOf("ports: {store: 7300, controller: 7400}\n"+sample)), dir, Changes{})).Copies()
	for _, n := range old.Nodes {
		if !slices.ContainsFunc(copies, func(c Copy) bool { return c.Host == n.Host() && slices.Contains(c.Files, FileName) }) {
			t.Fatalf("%s is left with the old ports", n.Name)
		}
	}
}

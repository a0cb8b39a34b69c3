package config

import (
	"os"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func TestAnInterruptedNewCALeavesRevocationsThatEveryNodeBelieves(t *testing.T) {
	spec, newCA := must(specOf(sample)), Changes{NewCA: true}
	for written, all := 1, 1; written <= all; written++ {
		dir := t.TempDir()
		trusted := must(pki.ReadBundle(must(Init(spec, dir, Changes{})).CAFile()))
		files := slices.Concat(must(NewPlan(spec, dir, newCA)).batches()...)
		all = len(files)
		for _, f := range files[:written] {
			if err := os.WriteFile(f.path, f.text, f.mode); err != nil {
				t.Fatal(err)
			}
		}
		must(Init(spec, dir, newCA))
		later := must(Init(spec, dir, Changes{Revoke: []string{"a-store-1"}}))
		if err := later.RevocationList().Verify(trusted); err != nil {
			t.Errorf("after %d of %d files: %v", written, all, err)
		}
	}
}

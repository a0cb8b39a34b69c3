package config

import (
	"os"
	"path/filepath"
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
		if _, err := later.Roster(trusted); err != nil {
			t.Errorf("after %d of %d files: %v", written, all, err)
		}
	}
}

func TestTheSameSitesAgainChangeNothingWhereverTheDataIs(t *testing.T) {
	for _, data := range []string{"data", "../data", "../cluster/data", "/srv/data"} {
		spec, dir := must(specOf(sample)), filepath.Join(t.TempDir(), "cluster")
		spec.DataDir = data
		must(Init(spec, dir, Changes{}))
		if said := must(NewPlan(spec, dir, Changes{})).Describe(); len(said) > 0 {
			t.Errorf("with the data in %s, init says %q", data, said)
		}
	}
}

package config

import (
	"slices"
	"strings"
	"testing"
)

func TestTwoStandbysNeedFiveSites(t *testing.T) {
	for _, c := range []struct {
		standbys, sites, regionStandbys, regionSites int
		refusal                                      string
		inRegion, outside                            bool
	}{
		{standbys: 2, sites: 5, inRegion: true, outside: true},
		{standbys: 2, sites: 5, regionSites: 5, inRegion: true, outside: true},
		{standbys: 2, sites: 5, regionSites: 3, regionStandbys: 1, outside: true},
		{sites: 5, regionStandbys: 2, inRegion: true},
		{standbys: 1, sites: 5, regionStandbys: 1},
		{standbys: 2, sites: 5, regionSites: 4, refusal: `region "eu" has 4`},
		{standbys: 2, sites: 4, refusal: "two standbys need 5 sites, and there are 4"},
		{standbys: 3, sites: 5, refusal: "must be 1 or 2, not 3"},
		{sites: 5, regionStandbys: -1, refusal: "must be 1 or 2, not -1"},
	} {
		spec, err := LoadSpec("testdata/sites.yaml")
		if err != nil {
			t.Fatal(err)
		}
		names := spec.siteNames()
		if first := &spec.Sites[0]; c.sites == 4 {
			first.Controller, first.Controllers = Host{}, []Host{first.Controller, spec.Sites[4].Controller}
		}
		spec.Standbys, spec.Sites = c.standbys, spec.Sites[:c.sites]
		spec.Regions = []Region{{Name: "eu", Cells: 8, Home: names[:1], Standbys: c.regionStandbys}}
		if c.regionSites > 0 {
			spec.Regions[0].Sites = names[:c.regionSites]
		}
		dir := t.TempDir()
		cluster, err := Init(spec, dir, Changes{})
		if c.refusal != "" || err != nil {
			if err == nil || c.refusal == "" || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("%+v: %v", c, err)
			}
			continue
		}
		if got := cluster.Topology(); got.WantsSecond(0) != c.inRegion || got.WantsSecond(255) != c.outside {
			t.Errorf("%+v gives %v", c, got.TwoStandbys)
		}
	}
}

func TestASecondStandbyIsANewKeyAndOneIsNot(t *testing.T) {
	dir := t.TempDir()
	spec, err := LoadSpec("testdata/sites.yaml")
	if err == nil {
		_, err = Init(spec, dir, Changes{})
	}
	if err != nil {
		t.Fatal(err)
	}
	spec.Standbys = 1
	if plan, err := NewPlan(spec, dir, Changes{}); err != nil || plan.NewKey() != "" || plan.Describe() != nil {
		t.Fatalf("the default, spelt out: %v, %v", plan, err)
	}
	spec.Standbys = 2
	plan, err := NewPlan(spec, dir, Changes{})
	if err != nil || plan.NewKey() != "standbys" || !slices.ContainsFunc(plan.Describe(), func(s string) bool { return strings.Contains(s, "two standbys") }) {
		t.Fatalf("%v, %v", plan, err)
	}
}

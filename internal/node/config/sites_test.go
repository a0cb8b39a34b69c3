package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestSitesComeAndGoOneAtATimeAndKeepTheirIDs(t *testing.T) {
	dir := t.TempDir()
	last := must(initSites(dir, twoAtA, twoAtB, oneAtC))
	_, err := initSites(dir, twoAtA, twoAtB, oneAtC, "", "")
	expectError(t, err, "sites change one at a time")
	change := func(sites string, changes Changes, want ...string) {
		t.Helper()
		spec := must(specOf(sitesWith(twoAtA, twoAtB, oneAtC, "", "", "")))
		spec.Sites = slices.DeleteFunc(spec.Sites, func(s SiteSpec) bool { return !strings.Contains(sites, s.Name) })
		slices.Reverse(spec.Sites)
		next := must(Init(spec, dir, changes))
		if err := last.CheckSuccessor(next); err != nil || !slices.Equal(next.Topology().SiteNames, want) {
			t.Fatalf("with %s the sites are %q: %v", sites, next.Topology().SiteNames, err)
		}
		last = next
	}
	change("abcd", Changes{}, "a", "b", "c", "d")
	change("abcde", Changes{}, "a", "b", "c", "d", "e")
	_, err = initSites(dir, twoAtA, twoAtB, oneAtC, "")
	expectError(t, err, "no longer has e-store-1")
	change("abce", Changes{RemoveStores: []string{"d-store-1"}}, "a", "b", "c", "", "e")
	if kept := last.Keeping([]Node{last.Retired[0].Node()}).Topology(); kept.SiteNameOf(last.Retired[0].ID) != "d" {
		t.Errorf("a store that still holds cells has lost its site: %q", kept.SiteNames)
	}
	change("abcef", Changes{}, "a", "b", "c", "", "e", "f")
	change("abcdef", Changes{}, "a", "b", "c", "d", "e", "f")
}

const euAndUS = `regions:
  - {name: eu, cells: 100, home: [a], near: [b], sites: [a, b, c]}
  - {name: us, cells: 155, home: [d]}
`

func initRegions(dir, regions string) (*Cluster, error) {
	spec, err := specOf(regions + sitesWith(twoAtA, twoAtB, oneAtC, ""))
	if err != nil {
		return nil, err
	}
	return Init(spec, dir, Changes{})
}

func TestWrongRegionsAreRefusedWithTheirLine(t *testing.T) {
	for refusal, edit := range map[string][]string{
		":3: the regions have 256 cells":                  {"155", "156"},
		`:3: region "us" must have 1 to 255 cells, not 0`: {"cells: 155, ", ""},
		`:3: region name "eu" appears twice`:              {"name: us", "name: EU"},
		`:2: region name "eu:" must be`:                   {"name: eu", `name: "eu:"`},
		`:3: region "us" has no home`:                     {"[d]", "[]"},
		`:3: site "z", under home of region "us"`:         {"[d]", "[z]"},
		`:2: site "d", under home of region "eu"`:         {"home: [a]", "home: [d]"},
		`:2: site "d", under near of region "eu"`:         {"near: [b]", "near: [d]"},
		`:2: region "eu" has only a home under near`:      {"near: [b]", "near: [a]"},
		`:2: region "eu" lists 2 sites`:                   {"[a, b, c]", "[a, b]"},
		`:2: region "eu" lists 0 sites`:                   {"[a, b, c]", "[]"},
		`:2: sites has no value`:                          {"[a, b, c]", ""},
		`of region "eu", appears twice`:                   {"[a, b, c]", "[a, b, b]"},
	} {
		_, err := initRegions(t.TempDir(), edited(t, euAndUS, edit...))
		expectError(t, err, refusal)
	}
}

func TestOnlyARegionsSitesCanChange(t *testing.T) {
	dir := t.TempDir()
	first := must(initRegions(dir, euAndUS))
	for _, regions := range []string{"", edited(t, euAndUS, "100", "99"), edited(t, euAndUS, "name: us", "name: am")} {
		_, err := initRegions(dir, regions)
		expectError(t, err, "this one has eu=100,us=155")
	}
	next := must(initRegions(dir, "regions: [{name: us, cells: 155, home: [c]}, {name: eu, cells: 100, home: [b], sites: [b, c, d]}]\n"))
	if l := next.Topology().Locality(99); first.CheckSuccessor(next) != nil || l.Allows(0) || !l.Allows(3) || next.Topology().Regions.Holding(99).Name != "eu" {
		t.Errorf("cell 99 has %+v, in %v", l, next.Topology().Regions)
	}
	text := string(must(os.ReadFile(filepath.Join(dir, FileName))))
	_, err := clusterOf(edited(t, text, "cells: 100", "cells: 90"))
	expectError(t, err, "not the regions that the cluster was made with")

	plain := t.TempDir()
	must(initRegions(plain, ""))
	_, err = initRegions(plain, euAndUS)
	expectError(t, err, "this one has no regions")
}

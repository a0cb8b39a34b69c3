package command

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

func TestCapacityFailsIfALossWouldNotFitOrIsUnknown(t *testing.T) {
	s := &admin.Status{Sites: []admin.Site{
		{Name: "a", IfLost: &admin.Loss{Fits: true}},
		{Name: "b", IfLost: &admin.Loss{Overloaded: []string{"store-a1"}}, Unabsorbed: 7},
	}}
	for _, site := range []string{"a", "a", "b", "b", "c"} {
		s.Nodes, s.Stores = append(s.Nodes, admin.Node{Site: site, TakesPart: true}), append(s.Stores, admin.Store{Site: site, Alive: true})
	}
	losses, err := lossesOf(s)
	if err != nil || checkLosses(losses[:1]) != nil {
		t.Fatalf("%+v, %v", losses, err)
	}
	var out strings.Builder
	printLosses(&out, losses)
	err = checkLosses(losses)
	if err == nil || !strings.HasSuffix(err.Error(), "site b") || !strings.Contains(out.String(), "NO, stores overloaded: 1, cells with no room for a third copy: 7") {
		t.Errorf("%v:\n%s", err, &out)
	}
	for name, up := range map[string]*bool{"member": &s.Nodes[4].TakesPart, "store": &s.Stores[4].Alive} {
		*up = false
		if losses, _ := lossesOf(s); losses[0].Fits || !losses[0].TooFewLeft {
			t.Errorf("with site c's %s down, the loss of a is %+v", name, losses[0])
		}
		*up = true
	}
	s.Sites[0].IfLost = nil
	if _, err := lossesOf(s); err == nil {
		t.Error("a view with no estimate passes")
	}
}

func TestCapacityCountsOnlyTheSitesThatACellCanUse(t *testing.T) {
	confined := []admin.Region{{Sites: []string{"a", "b", "c"}}, {Sites: []string{"b", "d", "e"}}, {}}
	for name, c := range map[string]struct {
		regions             []admin.Region
		down, unused, unfit string
	}{
		"all up":                     {regions: confined},
		"no regions":                 {down: "c"},
		"a region with two sites":    {regions: confined, down: "c", unfit: "ab"},
		"a region's store not added": {regions: confined, unused: "e", unfit: "bd"},
		"stores not added":           {unused: "cde", unfit: "ab"},
	} {
		s := &admin.Status{Regions: c.regions}
		for site := range strings.SplitSeq("abcde", "") {
			s.Sites, s.Nodes = append(s.Sites, admin.Site{Name: site, IfLost: &admin.Loss{Fits: true}}), append(s.Nodes, admin.Node{Site: site, TakesPart: true})
			s.Stores = append(s.Stores, admin.Store{Site: site, Alive: !strings.Contains(c.down, site), Unused: strings.Contains(c.unused, site)})
		}
		losses, err := lossesOf(s)
		if err != nil {
			t.Fatal(err)
		}
		for _, l := range losses {
			if l.Fits == strings.Contains(c.unfit, l.Site) {
				t.Errorf("%s: the loss of %s is %+v", name, l.Site, l)
			}
		}
	}
}

package admin

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestARegionWithNoThirdSiteIsNamed(t *testing.T) {
	s := &Status{Regions: []Region{
		{Region: cell.Region{Name: "eu"}, Sites: []string{"a", "b", "c"}},
		{Region: cell.Region{Name: "us"}, Sites: []string{"b", "d", "e"}},
	}}
	for site := range strings.SplitSeq("abcde", "") {
		s.Sites, s.Stores = append(s.Sites, Site{Name: site}), append(s.Stores, Store{Site: site, Alive: true, Mode: failover.ModeActive})
	}
	if found := noThirdSite(s); found != "" {
		t.Errorf("with every store up: %s", found)
	}
	s.Stores[2].Alive = false
	if found := noThirdSite(s); !strings.Contains(found, "region eu, only a and b") || strings.Contains(found, "region us") {
		t.Errorf("with site c's store down: %q", found)
	}
}

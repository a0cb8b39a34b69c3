package sim_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

var stride = flag.Uint64("stride", 397, "TestLasting runs one case in so many; 1 runs all")

var twoStandbys = flag.Bool("two-standbys", false, "TestLasting asks for two standbys")

const linkCount = geography.UsualSites * (geography.UsualSites - 1) / 2

// twoWay numbers every set of two-way cuts with every site as the leader's. Each
// run checks the cuts alone, and then with a store's death.
func twoWay(n uint64) sim.Lasting {
	l, set := sim.Lasting{Seed: n, StoresPerSite: 1, Leader: cell.Site(n % geography.UsualSites), Kill: true}, n/geography.UsualSites
	for a := range geography.UsualSites {
		for b := range a {
			l.Cuts[a][b], l.Cuts[b][a] = set&1 == 1, set&1 == 1
			set >>= 1
		}
	}
	return l
}

// oneWay draws one-way cuts that leave three sites joined.
func oneWay(n uint64) sim.Lasting {
	random := rand.New(rand.NewPCG(n, 1))
	l, share := sim.Lasting{Seed: n, StoresPerSite: 1, Leader: cell.Site(n % geography.UsualSites), Closing: n%3 != 0, Kill: n%4 == 0}, 0.15+0.5*random.Float64()
	for l.Cuts == (sim.Cuts{}) || len(l.Cuts.Quorums(geography.UsualSites)) == 0 {
		for a := range geography.UsualSites {
			for b := range geography.UsualSites {
				l.Cuts[a][b] = a != b && random.Float64() < share
			}
		}
	}
	return l
}

func paths(n uint64) sim.Lasting {
	return sim.Lasting{Seed: n, StoresPerSite: 1, Leader: cell.Site(n % geography.UsualSites), Paths: 1 + int(n%3/2), Kill: n%2 == 0}
}

func twelveStores(n uint64) sim.Lasting {
	l := [...]func(uint64) sim.Lasting{oneWay, paths, twoWay}[n%3](rand.New(rand.NewPCG(n, 2)).Uint64())
	l.StoresPerSite = 12
	return l
}

// thinSites has so many stores that each has partners at only one or two sites.
func thinSites(n uint64) sim.Lasting {
	return sim.Lasting{Seed: n, StoresPerSite: 8, Cells: cell.Count, Leader: cell.Site(n % geography.UsualSites), Paths: 1, Thin: true}
}

// linkRates sweeps a site's links from 5 kbit/s to 5 Mbit/s, with 1, 2 and 8 stores a site.
func linkRates(n uint64) sim.Lasting {
	l := sim.Lasting{Seed: n, StoresPerSite: [...]int{1, 2, 8}[n%3], Leader: cell.Site(n % geography.UsualSites), Paths: 1, Kbit: 5 << (n % 11)}
	if l.StoresPerSite == 8 {
		l.Cells = cell.Count
	}
	return l
}

// anySites has cuts or spoilt paths on three, four, seven or nine sites.
func anySites(n uint64) sim.Lasting {
	random := rand.New(rand.NewPCG(n, 3))
	l := sim.Lasting{Seed: n, Sites: [...]int{3, 3, 3, 4, 7, 9}[random.IntN(6)], StoresPerSite: 1 + random.IntN(2), Closing: true}
	l.Leader, l.Cells = cell.Site(random.IntN(min(l.Sites, cell.Members))), max(l.Sites*(l.Sites-1), 12*l.StoresPerSite)
	// A quorum may be of two sites, each of which must keep a store.
	l.Kill = (l.StoresPerSite > 1 || l.Sites > 4) && random.IntN(2) == 0
	switch random.IntN(4) {
	case 0:
		l.Paths = 1
	case 1:
		l.Paths, l.Kbit, l.Kill = 1, 5<<random.IntN(11), false
	}
	for share := 0.05 + 0.3*random.Float64(); l.Paths == 0 && (l.Cuts == sim.Cuts{} || l.Cuts.Quorums(l.Sites) == nil); {
		for a := range l.Sites {
			for b := range l.Sites {
				l.Cuts[a][b] = a != b && random.Float64() < share
			}
		}
	}
	return l
}

func cuts(list string) (c sim.Cuts) {
	for link := range strings.FieldsSeq(list) {
		from, to := link[0]-'a', link[2]-'a'
		c[from][to] = true
		c[to][from] = c[to][from] || link[1] == '-'
	}
	return c
}

// TestLasting checks the fourth promise while a fault lasts. To replay a case with
// its trace, name its family with -run and give its number as -seed.
func TestLasting(t *testing.T) {
	long.Test(t)
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	for _, family := range []struct {
		name  string
		cases uint64
		draw  func(uint64) sim.Lasting
	}{
		{"two-way", geography.UsualSites << linkCount, twoWay},
		{"one-way", 20_000, oneWay},
		{"paths", 5_000, paths},
		{"twelve-stores", 1_200, twelveStores},
		{"thin-sites", 800, thinSites},
		{"any-sites", 6_000, anySites},
		{"link-rates", 1_650, linkRates},
	} {
		t.Run(family.name, func(t *testing.T) {
			run := func(n uint64, trace sim.Trace) sim.Result {
				l := family.draw(n)
				l.Routers = n%7 < 2
				l.TwoStandbys = *twoStandbys && (l.Sites == 0 || l.Sites >= geography.UsualSites)
				r := sim.RunLasting(l, trace)
				if r.Violation != nil {
					t.Errorf("replay with -run Lasting/%s -seed=%d: %+v: %v", family.name, n, l, r.Violation)
				}
				return r
			}
			if *seed != 0 {
				run(*seed, sim.Trace{To: os.Stdout, Messages: *messages})
				return
			}
			s := summary{counts: map[string]int{}}
			var taken atomic.Uint64
			var wg sync.WaitGroup
			for range runtime.GOMAXPROCS(0) {
				wg.Go(func() {
					for n := taken.Add(*stride); n <= family.cases; n = taken.Add(*stride) {
						if s.add(n, run(n, sim.Trace{})) >= *failures {
							return
						}
					}
				})
			}
			wg.Wait()
			t.Log(&s)
		})
	}
}

// TestKnownCuts has cuts under which a leader cannot count three accusers, and cuts
// that tempt it to move cells onto two sites that few members hear.
func TestKnownCuts(t *testing.T) {
	long.Test(t)
	for _, l := range []sim.Lasting{
		{Cuts: cuts("c-e c-b d-a d-e d-b"), Kill: true, Victim: "e1"},
		{Cuts: cuts("a>b a>e b>a b>d c>b c>e d>b e>c e>d"), Closing: true},
	} {
		for l.Leader = range cell.Site(geography.UsualSites) {
			t.Run(fmt.Sprint(l.Cuts, " led by ", l.Leader), func(t *testing.T) {
				l.Seed, l.StoresPerSite = uint64(l.Leader), 1
				if v := sim.RunLasting(l, sim.Trace{}).Violation; v != nil {
					t.Error(v)
				}
			})
		}
	}
}

// Site f reaches the members at b and e only through two relays, and the cells at c not at all.
func TestAGatewayAtTheEndOfAChainOfSitesIsNotReady(t *testing.T) {
	long.Test(t)
	l := anySites(4046)
	l.Routers = true
	if v := sim.RunLasting(l, sim.Trace{}).Violation; v != nil {
		t.Error(v)
	}
}

package admin

import (
	"cmp"
	"slices"
)

// WaitGroup is the cells that wait for the same kind of thing.
type WaitGroup struct {
	Wait  string `json:"wait"`
	Stuck bool   `json:"stuck"`
	Cells []int  `json:"cells"`
	// Reason and Remedy are those of the cell Example. The others may name other stores.
	Example int    `json:"example"`
	Reason  string `json:"reason"`
	Remedy  string `json:"remedy,omitempty"`
	// DownStores lists the stores that are down, and in the pair of any of the cells.
	DownStores []string `json:"down_stores,omitempty"`
}

// GroupWaits gathers the cells by what they wait for, the stuck ones first.
func (s *Status) GroupWaits() []WaitGroup {
	down := map[string]bool{}
	for _, store := range s.Stores {
		down[store.Name] = !store.Alive
	}
	groups := []WaitGroup{}
	for _, c := range s.Cells {
		if c.Wait == "" && !c.Stuck {
			continue
		}
		i := slices.IndexFunc(groups, func(g WaitGroup) bool { return g.Wait == c.Wait && g.Stuck == c.Stuck })
		if i < 0 {
			i, groups = len(groups), append(groups, WaitGroup{Wait: c.Wait, Stuck: c.Stuck})
		}
		g := &groups[i]
		if g.Cells == nil || g.Remedy == "" && c.Remedy != "" {
			g.Example, g.Reason, g.Remedy = int(c.Cell), c.Reason, c.Remedy
		}
		g.Cells = append(g.Cells, int(c.Cell))
		for _, store := range c.MemberStores() {
			if down[store] && !slices.Contains(g.DownStores, store) {
				g.DownStores = append(g.DownStores, store)
			}
		}
	}
	for _, g := range groups {
		slices.Sort(g.DownStores)
	}
	slices.SortFunc(groups, func(a, b WaitGroup) int { return cmp.Or(count(b.Stuck)-count(a.Stuck), cmp.Compare(a.Wait, b.Wait)) })
	return groups
}

// BusiestCells returns up to n cells that have work, the busiest first.
func (s *Status) BusiestCells(n int) []Cell {
	return busiest(s.Cells, n, func(c Cell) uint64 { return c.Work })
}

// BusiestStores returns up to n stores that are up and have work, the busiest first.
func (s *Status) BusiestStores(n int) []Store {
	return busiest(s.Stores, n, func(store Store) uint64 { return store.Work * uint64(count(store.Alive)) })
}

func busiest[T any](all []T, n int, work func(T) uint64) []T {
	busy := slices.DeleteFunc(slices.Clone(all), func(v T) bool { return work(v) == 0 })
	slices.SortStableFunc(busy, func(a, b T) int { return cmp.Compare(work(b), work(a)) })
	return busy[:min(n, len(busy))]
}

// MembersHeard counts the members that the one which answered hears, and itself.
func (s *Status) MembersHeard() (n int) {
	for _, site := range s.Sites {
		n += site.MembersHeard
	}
	return n
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

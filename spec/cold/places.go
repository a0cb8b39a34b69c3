package cold

// This models who has a cell's volumes, while an operator replaces its place of history and removes the archive that it was
// restored from. journal/proof-of-history.md has the design. The first volume is inherited, and the second is built at any moment.
// Either of two stores may be the home, and each hears late of a change, of its log and of a move. A leader knows only their reports.

const (
	// A cell of which there is no word is not proven.
	silenceIsUnknown rule = lendKept + 1 + iota
	// Nor is one that still borrows from the archive.
	borrowerCounts
	// Only the word of the present epoch's home counts.
	presentHome
	// A home proves nothing until it has applied each volume that its log named as it heard of the places.
	awaitNamed
	// No word counts while a store that runs has other places, into which it could build.
	allFollow
	// A place holds a volume only if it has given back a range of it.
	readRange
	// A loss is written down in the place, so that it outlasts the store that found it.
	noteLoss
	// The archive stays until a report says that it can go.
	archiveAwaitsWord
)

// These are the bits of a set of sources.
const (
	oldPlace uint8 = 1 << iota
	newPlace
	oldArchive
)

// settings has the places of each revision.
var settings = [...]uint8{oldPlace, oldPlace | newPlace, newPlace}

const volumes, lastEpoch = 2, 2

// word is a store's report of the cell. The zero one is none.
type word struct {
	heard           bool
	revision, epoch uint8
	// home says that the store took itself for that, and holds that the new place has every volume.
	home, holds, borrows bool
}

type keeper struct {
	revision, epoch uint8
	// applied counts the volumes that it knows, and floor those that the log named as it began to tend the cell.
	applied, floor uint8
	tending        bool
	// lost says that it has found the new place to lack the first volume.
	lost   bool
	report word
}

type placed struct {
	revision, epoch, named uint8
	stores                 [2]keeper
	// at has the sources of each volume, and marked the places with its mark.
	at, marked [volumes]uint8
	// noted is the new place's list of what it has lost. wholeOnly says that it serves no ranges, and so no reads.
	noted, lostOnce, wholeOnly bool
}

func restoredCluster(wholeOnly bool) placed {
	return placed{named: 1, stores: [2]keeper{{applied: 1}, {applied: 1}}, at: [volumes]uint8{oldArchive}, wholeOnly: wholeOnly}
}

func (c placed) home() int { return int(c.epoch) % len(c.stores) }

func (m model) wordOf(c placed, i int) word {
	s := c.stores[i]
	places := settings[s.revision]
	w := word{heard: true, revision: s.revision, epoch: s.epoch, home: s.tending, borrows: c.marked[0]&places != places}
	w.holds = s.tending && places&newPlace != 0 && !s.lost && !c.noted && (s.applied >= s.floor || !m.has(awaitNamed))
	for _, marked := range c.marked[:s.applied] {
		w.holds = w.holds && marked&newPlace != 0
	}
	w.holds = w.holds || s.tending && w.borrows && !m.has(borrowerCounts)
	return w
}

// mayGo returns the sources that the product would let go.
func (m model) mayGo(c placed) (sources uint8) {
	proven, denied, follow, borrows := false, false, true, false
	for _, s := range c.stores {
		w := s.report
		counts := w.home && w.revision == c.revision && (w.epoch == c.epoch || !m.has(presentHome))
		proven, denied = proven || counts && w.holds, denied || w.home && !w.holds
		follow = follow && w.heard && w.revision == c.revision
		borrows = borrows || w.borrows || !w.heard && m.has(archiveAwaitsWord)
	}
	if c.revision == 1 && (proven || !denied && !m.has(silenceIsUnknown)) && (follow || !m.has(allFollow)) {
		sources |= oldPlace
	}
	if !borrows {
		sources |= oldArchive
	}
	return sources
}

func (m model) placesSteps(c placed, next func(placed)) {
	try := func(can bool, change func(c *placed)) {
		if changed := c; can {
			change(&changed)
			next(changed)
		}
	}
	try(c.revision == 0, func(c *placed) { c.revision++ })
	try(m.mayGo(c)&oldPlace != 0, func(c *placed) { c.revision++ })
	try(m.mayGo(c)&oldArchive != 0, func(c *placed) { c.at[0] &^= oldArchive })
	try(c.epoch < lastEpoch, func(c *placed) { c.epoch++ })
	for i := range c.stores {
		m.keeperSteps(c, i, try)
	}
}

func (m model) keeperSteps(c placed, i int, try func(bool, func(*placed))) {
	s := c.stores[i]
	places, leads := settings[s.revision], i == c.home() && s.epoch == c.epoch
	try(s.revision < c.revision, func(c *placed) { c.stores[i].revision, c.stores[i].tending = c.revision, false })
	try(s.epoch < c.epoch, func(c *placed) { c.stores[i].epoch, c.stores[i].tending = c.epoch, false })
	try(true, func(c *placed) { c.stores[i].applied = c.named })
	try(leads && !s.tending, func(c *placed) { c.stores[i].tending, c.stores[i].floor = true, c.named })
	try(true, func(c *placed) { c.stores[i].report = m.wordOf(*c, i) })
	try(true, func(c *placed) { c.stores[i].report = word{} })                          // It is too old, or the leader is new.
	try(true, func(c *placed) { c.stores[i].tending, c.stores[i].lost = false, false }) // A restart.
	givesBack := places
	if c.wholeOnly && m.has(readRange) {
		givesBack &^= newPlace
	}
	try(leads && c.named < volumes && givesBack == places, func(c *placed) { // A build.
		c.at[c.named], c.marked[c.named] = places, places
		c.named++
	})
	for v := range s.applied { // The loop gives one place one volume, from any source.
		for _, place := range []uint8{oldPlace, newPlace} {
			try(s.tending && givesBack&place != 0 && c.at[v]&(places|oldArchive) != 0, func(c *placed) {
				c.at[v], c.marked[v] = c.at[v]|place, c.marked[v]|place
				if v == 0 && place == newPlace {
					c.stores[i].lost, c.noted = false, false
				}
			})
		}
	}
	// The new place loses a volume that the old has. No rule can guard against a loss that nobody has met, so the home meets and reports it at once.
	try(leads && s.tending && c.revision == 1 && !c.lostOnce && c.at[0]&settings[1] == settings[1], func(c *placed) {
		c.at[0] &^= newPlace
		c.lostOnce, c.stores[i].lost, c.noted = true, true, m.has(noteLoss)
		c.stores[i].report = m.wordOf(*c, i)
	})
}

// losesNothing says that whenever a copy may go, and ever after, each volume that the log names can be read without it.
func (m model) losesNothing(c placed) bool {
	left := (settings[c.revision] | oldArchive) &^ m.mayGo(c)
	if c.wholeOnly {
		left &^= newPlace
	}
	for _, at := range c.at[:c.named] {
		if at&left == 0 {
			return false
		}
	}
	return true
}

package cold

// This models one cell of a restore that serves first, which journal/restore-first.md describes. The cut has one
// old key, which the cell either loads or inherits. A restore may be abandoned for another, and any copy may lag or be down.

const (
	// A cell opens only once it has loaded the key, or inherited its volume.
	openLast rule = archiveFirst + 1 + iota
	// A cell that has deleted rows inherits none.
	inheritUnwiped
	// A cell that has inherited takes no other restore.
	stayBound
	// A copy that has not indexed all that it inherited says of no key that it is new.
	indexOrRefuse
	// The archive stays while a copy that is up has not fetched it.
	keepArchive
	// A copy that the archive fails takes the volume from another.
	lendKept
)

// restoredLog is what a restored cell's entries add up to.
type restoredLog struct {
	// loaded and deleted are the key's local row, which hides an inherited one.
	loaded, deleted bool
	inherited, open bool
	// other says that the restore is now that of another cut, which lacks the key.
	other bool
}

type heir struct {
	applied             restoredLog
	indexed, kept, down bool
}

type restored struct {
	log     restoredLog
	copies  [3]heir
	removed bool
}

func (m model) restoreSteps(c restored, next func(restored)) {
	try := func(can bool, change func(c *restored)) {
		if changed := c; can {
			change(&changed)
			next(changed)
		}
	}
	l := c.log
	loading := !l.open && !l.inherited && !l.other
	try(loading, func(c *restored) { c.log.loaded, c.log.deleted = true, false })
	try(loading && !l.loaded && (!l.deleted || !m.has(inheritUnwiped)), func(c *restored) { c.log.inherited = true })
	try(!l.open && (!l.inherited || !m.has(stayBound)), func(c *restored) { // Another restore wipes what this one has loaded.
		c.log.loaded, c.log.deleted, c.log.other = false, l.deleted || l.loaded, !l.other
	})
	try(l.loaded || l.inherited || l.other || !m.has(openLast), func(c *restored) { c.log.open = true })
	borrows, seen := false, false
	for i, r := range c.copies {
		try(true, func(c *restored) { c.copies[i].down = !r.down })
		try(true, func(c *restored) { c.copies[i].indexed = false }) // Its index is damaged.
		if r.down {
			continue
		}
		try(true, func(c *restored) { c.copies[i].applied = l })
		try(r.applied.inherited && (r.kept || !c.removed), func(c *restored) { c.copies[i].indexed = true })
		try(r.applied.inherited && m.canFetch(c), func(c *restored) { c.copies[i].kept = true })
		borrows, seen = borrows || r.applied.inherited && !r.kept, seen || r.applied.open
	}
	try(seen && (!borrows || !m.has(keepArchive)), func(c *restored) { c.removed = true })
}

func (m model) canFetch(c restored) bool {
	for _, r := range c.copies {
		if r.kept && !r.down && m.has(lendKept) {
			return true
		}
	}
	return !c.removed
}

// restoredSoundly says that each copy that answers has the cut's keys and no others, and that with all up, each can get their rows.
func (m model) restoredSoundly(c restored) bool {
	allUp := c
	for i := range allUp.copies {
		allUp.copies[i].down = false
	}
	for _, r := range c.copies {
		a := r.applied
		answers := a.open && (!a.inherited || r.indexed || !m.has(indexOrRefuse))
		if found := a.loaded || !a.deleted && r.indexed; answers && found == a.other || c.log.inherited && !r.kept && !m.canFetch(allUp) {
			return false
		}
	}
	return true
}

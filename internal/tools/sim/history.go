package sim

import (
	"bytes"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// history is all that has happened to one cell. It shares no logic with the
// copies: it keeps every entry that any of them wrote, as a tree, and demands
// that what they apply is one branch of it, which every promotion continues.
type history struct {
	w  *world
	id cell.ID

	records map[cell.Epoch]cell.Record
	latest  cell.Record
	forces

	entries map[cell.Mark]*entry
	// neverMade has the marks of writes that were refused as they ran.
	neverMade map[cell.Mark]bool
	// pairMarker is the latest promoted pair's marker.
	pairMarker *entry
	// planMarkers has that of each plan, promoted or not.
	planMarkers []*entry
	// chosen is the branch that has been applied, by position. Its first
	// element is the empty log.
	chosen []*entry

	requests
	exposure exposure
	// unreadable is the position through which reads of a damaged copy's log fail, without proving it lost.
	unreadable cell.Position
}

type entry struct {
	cell.Mark
	beneath         *entry
	changes, digest []byte
	// syncedBy has the stores that have had it on disk, and applied says that one has applied it.
	syncedBy storeSet
	applied  bool
}

type storeSet uint64

func (s *storeSet) add(id cell.NodeID)     { *s |= 1 << (id - cell.FirstStore) }
func (s storeSet) has(id cell.NodeID) bool { return s&(1<<(id-cell.FirstStore)) != 0 }

// under reports whether e is top, or beneath it on its branch.
func (e *entry) under(top *entry) bool {
	for top.Position > e.Position {
		top = top.beneath
	}
	return top == e
}

func newHistory(w *world, id cell.ID) *history {
	root := &entry{}
	return &history{
		w: w, id: id, records: map[cell.Epoch]cell.Record{}, entries: map[cell.Mark]*entry{{}: root}, neverMade: map[cell.Mark]bool{},
		pairMarker: root, chosen: []*entry{root}, requests: requests{byName: map[attemptName]*attempt{}, tags: map[repeatName]int{}},
	}
}

func (h *history) fail(promise, format string, args ...any) {
	h.w.fail(promise, "cell %d: "+format, append([]any{h.id}, args...)...)
}

func (h *history) tip() *entry { return h.chosen[len(h.chosen)-1] }

func (h *history) isChosen(e *entry) bool {
	return int(e.Position) < len(h.chosen) && h.chosen[e.Position] == e
}

// noteRecord takes a record that some member has applied.
func (h *history) noteRecord(r cell.Record) {
	if known, ok := h.records[r.Epoch]; ok && known != r {
		h.fail("two-records", "epoch %d is both %s and %s", r.Epoch, h.w.describe(known), h.w.describe(r))
	}
	h.records[r.Epoch] = r
	if r.Epoch <= h.latest.Epoch {
		return
	}
	h.w.logf("RECORD %s", h.w.describe(r))
	was := h.latest
	h.latest = r
	h.noteForce(was, r)
	h.checkRegion(r)
	switch {
	case r.Marker != h.pairMarker.Mark:
		h.promote(r)
	case r.Marker != cell.Mark{} && (!sameMember(was.Home, r.Home) || !sameMember(was.Standby, r.Standby) || !sameMember(was.Second, r.Second)):
		h.fail("out-of-order", "the pair changed without a promotion in epoch %d", r.Epoch)
	}
	if r.State == cell.Serving && was.State == cell.Open {
		for _, standby := range r.Standbys() {
			h.checkComplete(standby)
		}
	}
}

// sameMember lets a record forget a member's boot id, which only makes it unverified.
func sameMember(was, is cell.Proc) bool { return is == was || is == cell.Proc{Store: was.Store} }

func (h *history) promote(r cell.Record) {
	marker := h.entries[r.Marker]
	if marker == nil || !h.onEachSite(marker, r) {
		h.fail("not-durable", "the pair of epoch %d does not have its marker %v on disk at each of their sites", r.Epoch, r.Marker)
	}
	h.pairMarker = marker
	h.checkKept(marker)
	// A recovery may bring back an earlier pair, whose marker is beneath the tip.
	if !h.tip().under(marker) && !marker.under(h.tip()) {
		h.rewind()
	}
	h.onOldDisks = false
	h.spyOnOldHomes()
}

// rewind gives up the applied entries that the new pair lacks, which only a force or two old disks may do.
func (h *history) rewind() {
	if h.forced != h.pairMarker.Epoch && !h.onOldDisks {
		h.fail("lost-write", "%v was applied, and is not beneath the new marker %v", h.tip().Mark, h.pairMarker.Mark)
	}
	for !h.tip().under(h.pairMarker) {
		h.chosen = h.chosen[:len(h.chosen)-1]
	}
	h.w.logf("cell %d loses what was applied above %v", h.id, h.tip().Mark)
	h.w.count("forces that lost writes")
	h.shown, h.rewound = min(h.shown, h.tip().Position), h.pairMarker.Epoch
	h.w.books.rewind(h.id, h.chosen)
}

func (h *history) onEachSite(e *entry, r cell.Record) bool {
	var sites cell.SiteSet
	for _, member := range r.Members() {
		if e.syncedBy.has(member.Store) {
			sites.Add(h.w.store(member.Store).Site)
		}
	}
	return sites.Count() == len(r.Members())
}

// checkComplete demands that a standby could take over by the time that the others may drop their copies.
func (h *history) checkComplete(standby cell.Proc) {
	if !h.w.verified(h.id, standby) {
		return
	}
	if c := h.w.store(standby.Store).copies[h.id]; !c.span.Contains(c.State().Mark) {
		h.fail("incomplete-standby", "it is serving while %s has a gap beneath its log", c.store.Name)
	}
}

// writers returns a record whose pair is the one that may write in r's epoch, if any may.
func writers(r cell.Record) cell.Record {
	switch {
	case r.State == cell.CatchingUp:
		r.Home, r.Standby, r.Second = r.Plan.Home, r.Plan.Standby, r.Plan.Second
	case !r.State.Active():
		r.Home, r.Standby, r.Second = cell.Proc{}, cell.Proc{}, cell.Proc{}
	}
	return r
}

// write checks a copy that is making an entry as home, for a request with a stamp.
// Messages between cells have none. A next home may write only above its marker, and only what is
// stamped with the epoch that follows its promotion, or anything of its own epoch once it serves jointly.
func (h *history) write(c *copyDisk, at cell.Mark, stamp cell.Epoch) {
	r := h.records[at.Epoch]
	early := (stamp == r.Epoch+2 || (stamp == 0 || stamp == r.Epoch) && h.servesJointly(r.Epoch)) && c.span.Last().Epoch == r.Epoch
	if writers(r).Home != c.self || !r.State.Active() && !early {
		h.fail("two-writers", "%s writes %v for stamp %d, but the record is %s", h.w.procName(c.self), at, stamp, h.w.describe(r))
	}
	c.acts(at.Epoch)
}

// appended takes an entry that a copy has put in its log.
func (h *history) appended(c *copyDisk, beneath cell.Mark, e cell.Entry) *entry {
	mark := cell.Mark{Epoch: e.Epoch, Position: beneath.Position + 1}
	if h.neverMade[mark] {
		h.fail("refused-applied", "a write that was refused is appended as %v", mark)
	}
	known := h.entries[mark]
	if known == nil {
		known = &entry{Mark: mark, beneath: h.entries[beneath], changes: e.Changes, digest: e.Digest}
		h.entries[mark] = known
		if beneath.Epoch != e.Epoch && h.records[e.Epoch].State == cell.CatchingUp {
			h.planMarkers = append(h.planMarkers, known)
		}
	}
	if known.beneath == nil || known.beneath.Mark != beneath || !bytes.Equal(known.changes, e.Changes) {
		h.fail("two-writers", "%s has an entry %v, above %v, that differs from another copy's", c.store.Name, mark, beneath)
	}
	return known
}

// applied checks an entry that a copy adds to its state, and returns its mark.
func (h *history) applied(c *copyDisk, state cell.Mark, e cell.Entry) cell.Mark {
	next := h.appended(c, state, e)
	next.applied = true
	switch r := h.records[e.Epoch]; {
	case h.isChosen(next):
	case next.under(h.pairMarker):
		h.choose(next)
	case e.Epoch < h.forced && h.pairMarker.Epoch >= h.forced:
		// The copy has not heard of the force, and is on the branch that was given up.
	case r.Epoch != h.pairMarker.Epoch && h.jointlyHeld(next):
		h.w.count("entries committed jointly")
		h.choose(next)
	case e.Epoch < h.pairMarker.Epoch || !h.pairMarker.under(next) || !h.tip().under(next):
		h.fail("stale-applied", "%s applies %v, which is not in the log of the pair promoted with %v", c.store.Name, next.Mark, h.pairMarker.Mark)
	case !r.State.Active() && e.Epoch != h.pairMarker.Epoch || !h.onEachSite(next, writers(r)):
		h.fail("not-durable", "%s applies %v before it is committed", c.store.Name, next.Mark)
	default:
		h.choose(next)
	}
	return next.Mark
}

func (h *history) choose(e *entry) {
	if !h.isChosen(e) {
		h.choose(e.beneath)
		h.chosen = append(h.chosen, e)
		h.w.books.apply(h.id, e)
	}
}

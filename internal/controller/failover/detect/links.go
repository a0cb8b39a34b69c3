package detect

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// This file is what a member knows of the links that it is not an end of.
//
// Cuts can leave a leader with a quorum and yet out of earshot of two members, so
// members pass each other's views on. One hop is enough. Any three members that reach
// each other include one of the leader's quorum, which hears the other two.

// passOn returns the views that came straight from their members, and that some
// other member seems to be missing. On a sound network there are none.
func (d *Detector) passOn() (views [cell.Sites]*View) {
	for id := range d.sites {
		s := &d.sites[id]
		if cell.Site(id) == d.self || s.direct == nil || d.now-s.directAt >= viewFresh {
			continue
		}
		for i := range d.sites {
			if v := d.recentView(cell.Site(i)); v != nil && (v.Sites[id] || v.Unheard[id]) {
				views[id] = s.direct
			}
		}
	}
	return views
}

// hearPassed takes the views that another member has passed on, and reports whether
// any opinion changed. They are no sign that this member hears their sites.
func (d *Detector) hearPassed(views *[cell.Sites]*View) (changed bool) {
	for id, v := range views {
		// An older view replaces a stale one, since its machine may have restarted.
		if known := d.recentView(cell.Site(id)); v != nil && cell.Site(id) != d.self && (known == nil || v.Sent > known.Sent) {
			changed = d.sites[id].takeView(d.now, v) || changed
		}
	}
	return changed
}

func (d *Detector) recentView(id cell.Site) *View {
	if s := &d.sites[id]; d.now-s.viewAt < viewStale {
		return s.view
	}
	return nil
}

// judgeLinks finds the cut links, and then the sites that are joined.
func (d *Detector) judgeLinks() {
	for to := range cell.Site(cell.Sites) {
		v := d.recentView(to)
		for from := range d.cut {
			d.cut[from][to] = v != nil && v.Unheard[from]
		}
	}
	linked := func(a, b cell.Site) bool { return !d.cut[a][b] && !d.cut[b][a] }
	var joined [cell.Sites]bool
	for x := range cell.Site(cell.Sites) {
		for y := range x {
			for z := range y {
				if d.recentView(x) == nil || d.recentView(y) == nil || d.recentView(z) == nil || !linked(x, y) || !linked(x, z) || !linked(y, z) {
					continue
				}
				for id := range cell.Site(cell.Sites) {
					joined[id] = joined[id] || linked(id, x) && linked(id, y) && linked(id, z)
				}
			}
		}
	}
	d.joined = joined
}

// Joined reports whether a site and three members, its own included, all reach each
// other. Whichever member leads can then hear its stores, and get records to them.
// If no site is joined then none is worse than another, and all count as joined.
func (d *Detector) Joined(id cell.Site) bool { return d.joined[id] || d.joined == [cell.Sites]bool{} }

// LinkCut reports whether the member at to says that it hears nothing from from.
func (d *Detector) LinkCut(from, to cell.Site) bool { return d.cut[from][to] }

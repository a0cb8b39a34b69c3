package detect

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file is what a member knows of the links that it is not an end of.
//
// Cuts can leave a leader with a quorum and yet out of earshot of two members, so
// members pass each other's views on. One hop is enough. Any three members that reach
// each other include one of the leader's quorum, which hears the other two.

// passOn returns the views that came straight from their members, and that some
// other member seems to be missing. On a sound network there are none.
func (d *Detector) passOn() (views []Passed) {
	var missed cell.SiteSet
	for i := range d.members {
		if v := d.recentView(i); v != nil {
			missed |= v.Sites | v.Unsure | v.Unheard
		}
	}
	for i := range d.members {
		if m := &d.members[i]; missed.Has(m.site) && m.direct != nil && d.now-m.directAt < viewFresh {
			views = append(views, Passed{cell.Member(i), m.direct})
		}
	}
	return views
}

// hearPassed takes the views that another member has passed on, and reports whether
// any opinion changed. They are no sign that this member hears their sites.
func (d *Detector) hearPassed(views []Passed) (changed bool) {
	for _, p := range views {
		i := int(p.Member) - 1
		// An older view replaces a stale one, since its machine may have restarted.
		if known := d.recentView(i); &d.members[i] != d.self && (known == nil || p.Sent > known.Sent) {
			changed = d.members[i].takeView(d.now, p.View) || changed
		}
	}
	return changed
}

func (d *Detector) recentView(member int) *View {
	if m := &d.members[member]; d.now-m.viewAt < viewStale {
		return m.view
	}
	return nil
}

// judgeLinks finds the cut links, and then the sites that are joined.
func (d *Detector) judgeLinks() {
	for id := range d.siteIDs.All {
		d.sites[id].unheard = 0
	}
	// heardAt has the site of each member whose view is recent.
	heardAt := make([]cell.Site, 0, cell.Members)
	for i := range d.members {
		v, at := d.recentView(i), d.members[i].site
		switch {
		case v == nil:
			continue
		case slices.Contains(heardAt, at):
			d.sites[at].unheard &= v.Unheard // What only one of two misses is its own fault.
		default:
			d.sites[at].unheard = v.Unheard
		}
		heardAt = append(heardAt, at)
	}
	d.joined = 0
	for i, x := range heardAt {
		for j, y := range heardAt[:i] {
			for _, z := range heardAt[:j] {
				if common := d.linkedTo(x) & d.linkedTo(y) & d.linkedTo(z); common.Has(x) && common.Has(y) && common.Has(z) {
					d.joined |= common
				}
			}
		}
	}
}

// linkedTo returns a site, and those from which it is not cut off in either direction.
func (d *Detector) linkedTo(id cell.Site) cell.SiteSet {
	linked := d.siteIDs &^ d.sites[id].unheard
	for other := range linked.All {
		linked.Set(other, !d.LinkCut(id, other))
	}
	return linked
}

// Joined reports whether a site and three members, its own included, all reach each
// other. Whichever member leads can then hear its stores, and get records to them.
// If no site is joined then none is worse than another, and all count as joined.
func (d *Detector) Joined(id cell.Site) bool { return d.joined.Has(id) || d.joined == 0 }

// LinkCut reports whether the members at to say that they hear nothing from from.
// It is false if that site has none: only its stores can then tell.
func (d *Detector) LinkCut(from, to cell.Site) bool { return d.sites[to].unheard.Has(from) }

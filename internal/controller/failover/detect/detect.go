// Package detect decides that a site, a store or a link is dead. It is pure.
//
// One stream's silence means little: a lost packet stops a TCP stream for some
// hundreds of milliseconds. But a site has several streams to each member, and
// there are five members. So a member suspects a site only when all of its
// streams are silent together, and the site is dead only when three members
// suspect it together. That takes six or more streams, which lets the wait be
// shorter than the gaps in any one of them.
//
// Silence is timed on a clock that stands still while the member is itself
// stalled or hears no majority. Such a member gains no suspicions, and one that
// stalls often still reaches a verdict. Afterwards it gives the others time to
// connect, and meanwhile only seconds the suspicions of members that stayed.
package detect

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// The least and the most silence before a suspicion. Recent gaps and
	// stalls choose a value between them.
	minSitePatience  = 150 * time.Millisecond
	maxSitePatience  = 1500 * time.Millisecond
	minStorePatience = 600 * time.Millisecond
	maxStorePatience = 4 * time.Second
	// startPatience is for what may be connecting: it has never been heard, or not since a long stall.
	startPatience = 3 * time.Second
	// In a stall of longStall, peers may have closed their connections. What comes within backlogFor
	// of its end may have been sent before they did. As long a time with no majority counts as one.
	longStall, backlogFor = 1500 * time.Millisecond, time.Second
	// linkMargin is how much longer than a site a link must be silent, so that
	// a dead site is not first taken for cut links.
	linkMargin = 250 * time.Millisecond

	// maxStep is the most time that counts between two calls. More is a stall.
	maxStep = 40 * time.Millisecond
	// A member that has heard no majority for deafAfter stops its clock, and
	// after abstainAfter it also takes back its suspicions.
	deafAfter    = 80 * time.Millisecond
	abstainAfter = 500 * time.Millisecond

	// A view counts towards a verdict for viewFresh, and keeps one up for
	// viewStale, so that verdicts do not flicker with gaps in the gossip.
	viewFresh = 200 * time.Millisecond
	viewStale = 2 * time.Second
)

// Detector is one member's share of failure detection.
type Detector struct {
	// siteIDs has the topology's sites.
	siteIDs cell.SiteSet
	// self is one of members.
	self *member
	// now is the caller's clock. awake leaves out this member's stalls, and
	// attentive also leaves out the time in which it heard no majority.
	now, awake, attentive time.Duration
	stalls                Peak
	// wokeAt is when the last long stall ended, on the attentive clock, or nil.
	wokeAt *time.Duration
	// attendedAt is when that clock last ran, on the awake one.
	attendedAt time.Duration
	// reconnectedAt is when Reconnecting ends, on the attentive clock.
	reconnectedAt time.Duration

	members [cell.Members]member
	sites   cell.BySite[site]
	stores  []*store
	byID    map[cell.NodeID]*store
	joined  cell.SiteSet
}

// stream is a source of signs of life. Its times are on the attentive clock.
type stream struct {
	heard bool
	last  time.Duration
	gaps  Peak
}

type site struct {
	// all merges the streams of the site's members and stores.
	all stream
	// lastAwake is all.last on the awake clock.
	lastAwake time.Duration
	// Of its processes, so many had their streams running when it was last heard.
	processes, streams int
	dead               bool
	// unheard has the sites from which its members hear nothing.
	unheard cell.SiteSet
}

type member struct {
	site cell.Site
	stream
	// view is its latest, which arrived at viewAt. One last came straight from it at directAt.
	view             *View
	viewAt, directAt time.Duration
	// direct is the view that arrived at directAt. Only it is passed on: one from before a restart
	// can seem the newer, and would go round for ever.
	direct *View
}

// takeView reports whether the member's opinion has changed.
func (m *member) takeView(now time.Duration, v *View) bool {
	changed := m.view == nil || !m.view.SameOpinion(v)
	m.view, m.viewAt = v, now
	return changed
}

type store struct {
	cell.Node
	stream
	// boot is that of its latest beat.
	boot             cell.BootID
	aggregated, dead bool
}

// New returns a member's detector.
func New(self cell.NodeID, t *cell.Topology, now time.Duration) *Detector {
	d := &Detector{now: now}
	d.self = &d.members[self-1]
	d.SetTopology(t)
	return d
}

// SetTopology changes the nodes that are watched.
func (d *Detector) SetTopology(t *cell.Topology) {
	d.siteIDs = t.Sites()
	for i, n := range t.Members() {
		if d.members[i].site != n.Site {
			d.members[i] = member{site: n.Site}
		}
	}
	for id := range d.sites {
		d.sites[id].processes = 0
	}
	for _, n := range t.Nodes {
		d.sites[n.Site].processes++
	}
	known := d.byID
	d.stores, d.byID = nil, make(map[cell.NodeID]*store)
	for _, n := range t.Stores() {
		s := known[n.ID]
		if s == nil {
			s = &store{stream: stream{last: d.attentive}}
		}
		s.Node, s.aggregated = n, t.Aggregated(n.ID)
		d.stores, d.byID[n.ID] = append(d.stores, s), s
	}
}

// HearStore notes a beat that came straight from a store, or from an aggregator in its site.
func (d *Detector) HearStore(now time.Duration, id cell.NodeID, boot cell.BootID) {
	if s := d.byID[id]; s != nil {
		d.advance(now)
		if boot != s.boot {
			// The time that it took to restart is no gap in its beats, and must not delay the verdict on its next crash.
			s.boot, s.last = boot, d.attentive
		}
		d.hear(&s.stream, maxStorePatience)
		d.hearSite(s.Site)
	}
}

// HearMember takes another member's view, and reports whether any opinion changed.
func (d *Detector) HearMember(now time.Duration, from cell.NodeID, v *View) bool {
	d.advance(now)
	m := &d.members[from-1]
	d.hear(&m.stream, 0)
	d.hearSite(m.site)
	m.direct, m.directAt = v, d.now
	changed := d.hearPassed(v.Passed)
	// A view from the past is late, unless the sender's machine has restarted.
	if m.view != nil && v.Sent < m.view.Sent && d.now-m.viewAt < viewFresh {
		return changed
	}
	return m.takeView(d.now, v) || changed
}

func (d *Detector) hearSite(id cell.Site) {
	d.hear(&d.sites[id].all, maxSitePatience)
	d.sites[id].lastAwake = d.awake
}

// hear learns from the gap that just ended, unless it was so long that it must
// have been an outage: a site that returns is not to be given longer next time.
// Nor is one that was slow to connect.
func (d *Detector) hear(s *stream, longest time.Duration) {
	if gap := d.silence(s); gap < longest/2 && !d.connecting(s, longest) {
		s.gaps.Note(d.now, gap)
	}
	s.heard, s.last = true, d.attentive
}

func (d *Detector) silence(s *stream) time.Duration { return d.attentive - s.last }

func (d *Detector) advance(now time.Duration) {
	step := now - d.now
	if step <= 0 {
		return
	}
	d.now = now
	attends, longDeaf := d.hearsMajority(deafAfter), d.awake-d.attendedAt > longStall
	if step > longStall || longDeaf && attends {
		d.wokeAt = new(d.attentive)
	}
	if longDeaf && (d.reconnectedAt == 0 || d.attentive >= d.reconnectedAt+startPatience) {
		d.reconnectedAt = d.attentive + startPatience
	}
	if step > maxStep {
		d.stalls.Note(now, min(step, minStorePatience))
		step = maxStep
	}
	d.awake += step
	if attends {
		d.attentive, d.attendedAt = d.attentive+step, d.awake
	}
}

// hearsMajority counts the members of the sites that are heard, whichever of their processes is.
func (d *Detector) hearsMajority(within time.Duration) bool {
	heard := 0
	for i := range d.members {
		id := d.members[i].site
		if s := &d.sites[id]; id == d.self.site || s.all.heard && d.awake-s.lastAwake < within {
			heard++
		}
	}
	return heard >= cell.Quorum
}

// usualPatience is the silence allowed to a stream that is connected. This member's own stalls
// count because what stalls it, such as a shared machine, may stall the sender next.
// They at most double the wait: the length of a shared stall is off the clock.
func (d *Detector) usualPatience(s *stream, least, most time.Duration) time.Duration {
	return min(max(least, 2*s.gaps.At(d.now), 2*min(d.stalls.At(d.now), least)), most)
}

// connecting reports whether a stream may be silent for want of a connection.
// One that had been silent for overdue when a long stall began gains nothing by that.
func (d *Detector) connecting(s *stream, overdue time.Duration) bool {
	return !s.heard || d.wokeAt != nil && s.last+overdue > *d.wokeAt && s.last < *d.wokeAt+backlogFor
}

// patience lengthens a stream's usual one while it may be connecting.
func (d *Detector) patience(s *stream, usual time.Duration) time.Duration {
	if d.connecting(s, usual) {
		return max(usual, startPatience)
	}
	return usual
}

func (d *Detector) usualSitePatience(s *site) time.Duration {
	if s.streams < min(2, s.processes) {
		// A site that is down to one process is no more than a lone store. If it never
		// had more, a pause cannot be told from the site's loss, which must not wait.
		return d.usualPatience(&s.all, minStorePatience, maxStorePatience)
	}
	return d.usualPatience(&s.all, minSitePatience, maxSitePatience)
}

// Patience returns the silence after which this member would suspect a site.
func (d *Detector) Patience(id cell.Site) time.Duration {
	return d.patience(&d.sites[id].all, d.usualSitePatience(&d.sites[id]))
}

// Tick brings the verdicts up to date, and returns this member's view.
func (d *Detector) Tick(now time.Duration) *View {
	d.advance(now)
	d.countStreams()
	own := d.self
	own.view, own.viewAt = d.look(), d.now
	own.view.Passed = d.passOn()
	d.judge()
	d.judgeLinks()
	return own.view
}

func (d *Detector) countStreams() {
	count := func(id cell.Site, s *stream) {
		if at := &d.sites[id]; s.heard && at.all.last-s.last < minStorePatience {
			at.streams++
		}
	}
	for id := range d.siteIDs.All {
		d.sites[id].streams = 0
	}
	for i := range d.members {
		count(d.members[i].site, &d.members[i].stream)
	}
	for _, s := range d.stores {
		count(s.Site, &s.stream)
	}
}

func (d *Detector) look() *View {
	v := &View{Sent: d.now, Abstains: !d.hearsMajority(abstainAfter)}
	for id := range d.siteIDs.All {
		if s := &d.sites[id]; id != d.self.site {
			patience, silence := d.Patience(id), d.silence(&s.all)
			v.Sites.Set(id, !v.Abstains && silence > patience)
			v.Unsure.Set(id, !v.Abstains && silence <= patience && silence > d.usualSitePatience(s))
			v.Unheard.Set(id, d.awake-s.lastAwake > patience+linkMargin)
		}
	}
	for _, s := range d.stores {
		usual := d.usualPatience(&s.stream, minStorePatience+s.allowance(), maxStorePatience)
		if !v.Abstains && d.silence(&s.stream) > d.patience(&s.stream, usual) {
			v.Stores = append(v.Stores, s.ID)
		}
	}
	return v
}

func (d *Detector) judge() {
	for id := range d.siteIDs.All {
		s, seconded := &d.sites[id], d.seconded(id)
		s.dead = d.verdict(s.dead, func(v *View) bool { return v.Sites.Has(id) || seconded && v.Unsure.Has(id) })
	}
	for _, s := range d.stores {
		s.dead = d.verdict(s.dead, func(v *View) bool {
			_, suspected := slices.BinarySearch(v.Stores, s.ID)
			return suspected
		})
	}
}

// seconded reports whether members that are unsure of a site count as suspecting it: another does, and none outside the
// site hears it. With fewer than five sites, a verdict may need the members that have only just come back.
func (d *Detector) seconded(id cell.Site) (suspected bool) {
	for i := range d.members {
		switch v := d.recentView(i); {
		case v == nil || v.Abstains || d.members[i].site == id || v.Unsure.Has(id):
		case v.Sites.Has(id):
			suspected = true
		default:
			return false
		}
	}
	return suspected
}

// verdict is the one rule of death: a majority of members suspect at once. It
// is lifted when they no longer do, and some member hears the suspect.
func (d *Detector) verdict(dead bool, suspects func(*View) bool) bool {
	var accuse, accused, vouch int
	for i := range d.members {
		m := &d.members[i]
		switch age := d.now - m.viewAt; {
		case m.view == nil || m.view.Abstains || age >= viewStale:
		case age >= viewFresh:
			if suspects(m.view) {
				accused++
			}
		case suspects(m.view):
			accuse++
		default:
			vouch++
		}
	}
	if dead {
		return accuse+accused >= cell.Quorum || vouch == 0
	}
	return accuse >= cell.Quorum
}

// SiteDead reports whether a majority of members hear nothing from a site.
func (d *Detector) SiteDead(id cell.Site) bool { return d.sites[id].dead }

// Suspects reports whether this member hears nothing from a site, and no longer waits for it to connect.
func (d *Detector) Suspects(id cell.Site) bool {
	v := d.self.view
	return v != nil && (v.Sites.Has(id) || v.Unsure.Has(id) && d.sites[id].dead)
}

// StoreDead reports whether a store is dead, alone or with its site.
func (d *Detector) StoreDead(id cell.NodeID) bool {
	s := d.byID[id]
	return s == nil || s.dead || d.sites[s.Site].dead
}

// Reconnecting reports whether this member has long heard no majority, or has only just heard one again, so
// that a link which is silent may be about to be dialled. It is never so for more than half of the attentive time.
func (d *Detector) Reconnecting() bool { return d.attentive < d.reconnectedAt }

// Attentive returns a clock that runs only while this member is neither stalled
// nor cut off, for timing how long others take.
func (d *Detector) Attentive() time.Duration { return d.attentive }

// Missing lists the stores, not dead, whose beats are not reaching this member.
func (d *Detector) Missing() []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range d.stores {
		if d.overdue(s) > minSitePatience && !d.StoreDead(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

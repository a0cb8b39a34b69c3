package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A read's first attempt goes to the cell's standby if that is nearer than its home. The standby leaves to the home any read
// of a row that is changing, which then costs both trips. So a gateway remembers which subjects are busy, and sends those straight home.
// Only speed depends on this file: a standby decides for itself what it may answer.

const (
	// nearerBy is how much quicker another site must answer to be worth that risk.
	nearerBy = 5 * time.Millisecond
	// One in exploreEvery of the reads for a distant standby goes to the home, so that every site is still timed.
	exploreEvery = 128
	// afterWrite covers a write's way to both stores, and the news of its commit.
	afterWrite = 400 * time.Millisecond
	// A subject that a standby has left to the home stays busy for firstBusy, doubling to longestBusy while that keeps happening.
	firstBusy, longestBusy = time.Second, 32 * time.Second
	// A standby that cannot read is given none of that cell's reads for cellRest. If it can read no other cell's either, or is
	// silent, it is given none at all for a time, which doubles from firstRest. A gateway with few requests learns only so.
	cellRest, firstRest = 2 * time.Second, 250 * time.Millisecond
	busySlots           = 2048
)

// nearness is what a gateway knows of where reads are answered soonest.
type nearness struct {
	// readTime is the smoothed time in which each site answers a read, or zero.
	readTime cell.BySite[time.Duration]
	distant  uint
	busy     [busySlots]busySubject
}

type busySubject struct {
	rest
	subject uint32
}

// rest is a time for which something is kept from standbys.
type rest struct {
	until time.Duration
	// strikes counts the rests in a row.
	strikes uint8
}

// begin starts a rest, unless the setback is of a read that was sent before the present one began.
func (r *rest) begin(now, first time.Duration) {
	if now < r.until {
		return
	}
	r.until = now + min(first<<r.strikes, longestBusy)
	if r.until < now+longestBusy {
		r.strikes++
	}
}

// nearerStandby returns the store that should have a job's first attempt in place of its home, or nil.
func (d *Dispatcher) nearerStandby(j *job, home *link) *link {
	route := &d.routes[j.Cell]
	if !j.AtStandby || j.sent || j.held || j.Stamped || route.State != cell.Serving || d.now < d.cells[j.Cell].standbyFrom {
		return nil
	}
	standby, n := d.nearerThan(home, route.Standby), &d.nearness
	if second := d.nearerThan(home, route.Second); second != nil && (standby == nil || second.site == d.layout.Site ||
		standby.site != d.layout.Site && n.readTime[second.site] < n.readTime[standby.site]) {
		standby = second
	}
	if standby == nil {
		return nil
	}
	if slot := n.slot(j.Subject); slot.subject == j.Subject && d.now < slot.until {
		return nil
	}
	// In an overload, reads meet only their homes' bands. Two would let through what either alone would shed.
	if d.bands.Sheds(d.now, standby.store) || d.bands.Sheds(d.now, home.store) {
		return nil
	}
	if standby.site != d.layout.Site {
		n.distant++
		if n.distant%exploreEvery == 0 {
			return nil
		}
	}
	return standby
}

// nearerThan returns the link to a standby, if there is one that is worth asking before the home.
func (d *Dispatcher) nearerThan(home *link, store cell.NodeID) *link {
	if store == 0 {
		return nil
	}
	standby, n := d.link(store), &d.nearness
	if standby.site == cell.NoSite || home.site == cell.NoSite || home.site == d.layout.Site || standby.addr.Node == 0 || d.now < standby.rest.until {
		return nil
	}
	theirs, homes := n.readTime[standby.site], n.readTime[home.site]
	isLocal := standby.site == d.layout.Site
	if isLocal && homes != 0 && theirs > homes+nearerBy || !isLocal && (theirs == 0 || theirs+nearerBy > homes) {
		// A standby at this site that has been slow is still timed, by the reads of the cells whose homes are here.
		return nil
	}
	return standby
}

func (n *nearness) slot(subject uint32) *busySubject { return &n.busy[subject%busySlots] }

// noteWrite keeps a caller's next reads of what it is changing from the standby.
func (n *nearness) noteWrite(now time.Duration, subject uint32) {
	switch slot := n.slot(subject); {
	case slot.subject == subject:
		slot.until = max(slot.until, now+afterWrite)
	case slot.until < now+afterWrite:
		*slot = busySubject{rest{until: now + afterWrite}, subject}
	}
}

func (n *nearness) noteBusy(now time.Duration, subject uint32) {
	slot := n.slot(subject)
	if slot.subject != subject || now > slot.until+longestBusy {
		*slot = busySubject{subject: subject}
	}
	slot.begin(now, firstBusy)
}

// noteReadTime falls quickly and rises slowly, since a read may also have waited for a disk or a lease.
func (n *nearness) noteReadTime(site cell.Site, took time.Duration) {
	if site == cell.NoSite {
		return
	}
	switch smoothed := &n.readTime[site]; {
	case *smoothed == 0:
		*smoothed = max(took, 1)
	case took < *smoothed:
		*smoothed -= (*smoothed - took) / 4
	default:
		*smoothed += (took - *smoothed) / 32
	}
}

// onStandbySetback sends a read home that its standby has not answered.
func (d *Dispatcher) onStandbySetback(j *job, standby *link, status msg.Status) {
	d.stats.PassedHome++
	if status == msg.AskHome {
		d.nearness.noteBusy(d.now, j.Subject)
	} else if status != msg.Stale {
		d.cells[j.Cell].standbyFrom = d.now + cellRest
		standby.rest.begin(d.now, firstRest)
	}
	d.retry(j)
}

// giveUpOnStandby sends a read home whose standby is slow to answer. Its way there is mended as any other.
func (d *Dispatcher) giveUpOnStandby(j *job, standby *link) {
	d.stats.PassedHome++
	d.way.overdue(standby, j.since)
	standby.rest.begin(d.now, cellRest)
	d.retry(j)
}

// noteDropAtStandby rests a standby that has kept a read for longer than its home would have. A caller with
// a short timeout is gone before the standby is overdue, and no late reply is timed, so nothing else would show it.
func (d *Dispatcher) noteDropAtStandby(j *job) {
	if homes := d.nearness.readTime[d.link(j.current.home).site]; homes != 0 && d.now-j.since > homes {
		d.link(j.current.store).rest.begin(d.now, cellRest)
	}
}

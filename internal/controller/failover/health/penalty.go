package health

import (
	"maps"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file is a member's one memory of what has failed lately. Each failure is
// followed by a probation, which doubles if it comes again. All times are on the attentive clock.

// offence is a way to fail.
type offence uint8

const (
	// offenceDown is a store's death, stall or restart, and offenceCut that of a link between two sites.
	offenceDown offence = iota
	offenceCut
	// offenceSlow is a store's slowness, and offenceOvertaxed its want of room for its share.
	offenceSlow
	offenceOvertaxed
	// offenceSetback is that of two stores whose pair, plan or copy was given up,
	// or of one that failed alone. offenceLag adds that their path was late, which overload seldom causes.
	offenceSetback
	offenceLag
	// offenceUnfitHome is that of a store and a cell; see standdown.go.
	offenceUnfitHome
)

// These stretch a detect.Trust's times. An overtaxed store keeps some of its cells, so there is no hurry to try it again.
const longProbation, overtaxedProbation = 8, 100

// stretch is short for a fault whose end can be seen. Any other shows only under
// work, and each try that fails makes callers wait again.
func (o offence) stretch() time.Duration {
	switch o {
	case offenceDown, offenceCut:
		return 1
	case offenceOvertaxed:
		return overtaxedProbation
	default:
		return longProbation
	}
}

// nodePair is two stores or two sites, the lower id first. One alone is named twice.
type nodePair [2]cell.NodeID

func pairOf(a, b cell.NodeID) nodePair { return nodePair{min(a, b), max(a, b)} }

// charge is an offence, and whose it is.
type charge struct {
	offence
	of nodePair
}

func (o offence) between(a, b cell.NodeID) charge { return charge{o, pairOf(a, b)} }

func (o offence) by(s *store) charge { return o.between(s.ID, s.ID) }

// siteNode lets a whole site be charged as a node is. No store has such an id.
func siteNode(s cell.Site) cell.NodeID { return cell.FirstGuest + cell.NodeID(s) }

func cutBetween(x, y cell.Site) charge { return offenceCut.between(siteNode(x), siteNode(y)) }

// penalties has nothing on those that have never failed.
type penalties struct {
	clock   func() time.Duration
	records map[charge]detect.Trust
}

// read returns a record, and the time on the clock that it goes by.
func (p *penalties) read(c charge) (detect.Trust, time.Duration) {
	return p.records[c], p.clock() / c.stretch()
}

// set records whether the failure is going on.
func (p *penalties) set(c charge, failing bool) {
	if t, now := p.read(c); failing || t != (detect.Trust{}) {
		t.Set(now, failing)
		p.records[c] = t
	}
}

// add records a failure that is already over.
func (p *penalties) add(c charge) {
	t, now := p.read(c)
	t.Blip(now)
	p.records[c] = t
}

// renew is like add, but during a probation it only starts that afresh. It reports whether the failure is a new one.
func (p *penalties) renew(c charge) (isNew bool) {
	t, now := p.read(c)
	if t.Wait(now) == 0 {
		p.add(c)
		return true
	}
	t.Prolong(now)
	p.records[c] = t
	return false
}

func (p *penalties) forget(forgotten func(charge) bool) {
	maps.DeleteFunc(p.records, func(c charge, _ detect.Trust) bool { return forgotten(c) })
}

// left is how much more good health is needed.
func (p *penalties) left(c charge) time.Duration {
	t, now := p.read(c)
	return c.stretch() * t.Wait(now)
}

func (p *penalties) inForce(c charge) bool { return p.left(c) > 0 }

// repeated reports whether a failure is in force, and is not the first.
func (p *penalties) repeated(c charge) bool {
	t, now := p.read(c)
	return t.Flaps(now) > 1 && t.Wait(now) > 0
}

// failingFor is how long the present failure has lasted, or zero.
func (p *penalties) failingFor(c charge) time.Duration {
	t, now := p.read(c)
	return c.stretch() * t.FailingFor(now)
}

// note counts one failure for all the cells that meet it together.
func (j *Judge) note(c charge) {
	if isNew := j.penalties.renew(c); isNew {
		j.blames = nil
		j.generation++
	}
}

// NoteSetback records that two stores have failed to work together.
func (j *Judge) NoteSetback(a, b cell.NodeID) { j.note(offenceSetback.between(a, b)) }

func (j *Judge) noteLag(a, b cell.NodeID) {
	j.NoteSetback(a, b)
	j.note(offenceLag.between(a, b))
}

func (j *Judge) setBack(a, b cell.NodeID) bool {
	return j.penalties.inForce(offenceSetback.between(a, b))
}

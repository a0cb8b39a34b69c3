package state

import (
	"cmp"
	"errors"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// This is for those who read a stretch of a view's history, whether or not that has gone cold.

// Boundary lies between two of a state's segments or volumes. The zero one is beneath them all.
type Boundary struct {
	// Name stands for all the append-only rows up to there.
	segment.Name
	// Periods counts those that end no later. Inherited ones have no positions to tell them apart.
	Periods int
}

// Boundaries returns the ends of the view's periods, which last for ever, and the ends of its segments after those. It leaves out
// any beneath a row that replaces an older one, since a later stretch then takes back some of an earlier one.
func (v *View) Boundaries() (ends, later []Boundary) {
	var last Boundary
	segments := v.Segments()
	take := func(through cell.Position) {
		for ; len(segments) > 0 && segments[0].To <= through; segments = segments[1:] {
			g := segments[0]
			last.To, last.Digest = g.To, last.Digest+g.Digest
			if g.Replaces() {
				ends, later = nil, nil
			}
			if len(segments) == 1 || segments[1].From >= g.To { // Otherwise they are parts of one range.
				later = append(later, last)
			}
		}
	}
	for i, p := range v.Periods() {
		take(p.End.Position)
		if i < v.ColdPeriods() {
			var added integrity.Digests
			p.Volume.AddTo(&added)
			last.Digest += added.Total()
			if p.Volume.Replaces() {
				ends = nil
			}
		}
		last.To, last.Periods = p.End.Position, i+1
		ends, later = append(ends, last), nil
	}
	take(v.Applied().Position)
	return ends, later
}

// ColdPeriods counts those whose rows the copy does not have.
func (v *View) ColdPeriods() int { return v.segments.Beneath().Volumes }

// ScanBetween is like Scan, and sees the append-only rows only between two boundaries.
func (v *View) ScanBetween(after, through Boundary, from, to []byte, visit func(key, value []byte) bool) error {
	return v.noteDamage(v.scanBetween(after, through, from, to, visit))
}

func (v *View) scanBetween(after, through Boundary, from, to []byte, visit visitor) error {
	rows := flushedRows{db: v.db, segments: v.segments.Between(after.To, through.To), header: v.header}
	defer rows.segments.Release()
	if last := min(through.Periods, v.ColdPeriods()); after.Periods < last {
		rows.beneath = v.coldRows(after.Periods, last)
	}
	return rows.scanRows(from, to, visit)
}

// ScanAbove is like Scan, without the append-only rows of the first periods.
func (v *View) ScanAbove(periods int, from, to []byte, visit func(key, value []byte) bool) error {
	return v.noteDamage(v.scanAbove(periods, from, to, visit))
}

func (v *View) scanAbove(periods int, from, to []byte, visit visitor) error {
	p := v.header.periods
	periods = min(periods, len(p.all))
	after := Boundary{segment.Name{To: p.start(periods)}, periods}
	return v.scanBetween(after, Boundary{segment.Name{To: v.Applied().Position}, len(p.all)}, from, to, visit)
}

// PeriodIDs returns a word for each period. Two states whose lists begin alike have the same rows in those.
func (v *View) PeriodIDs() (ids []string) {
	for _, p := range v.Periods() {
		if p.End.Position == 0 {
			ids = append(ids, p.Volume.Folder())
		} else {
			ids = append(ids, p.End.String())
		}
	}
	return ids
}

// GetRecent implements kv.Tiered.
func (v *View) GetRecent(key []byte) ([]byte, error) {
	if !v.header.periods.keying.Grouped(key) {
		return v.Get(key)
	}
	stored, known, err := v.getStored(key)
	if err != nil || !known {
		return nil, v.noteDamage(err)
	}
	value, err := openRow(key, stored)
	return value, v.noteDamage(err)
}

// CheckIndexes is the part of CheckFiles that reads the index of the segments, and that of the cold keys.
func (v *View) CheckIndexes(rest func() error) error {
	if err := v.state.reporting(v.segments.CheckIndex, rest); err != nil {
		return err
	}
	return v.state.reporting(v.segments.AuditCold, rest)
}

// AuditVolumes runs cold.Config.AuditVolume on each that the copy has adopted.
func (v *View) AuditVolumes(rest func() error) (err error) {
	if v.Unindexed() {
		return errIncomplete
	}
	for _, p := range v.Periods()[:v.ColdPeriods()] {
		_, failure := v.Cold().AuditVolume(v.state.folder.ctx, p.Volume, rest)
		if ended := rest(); ended != nil {
			return ended
		} else if errors.Is(failure, cold.ErrDamaged) {
			return failure
		}
		err = cmp.Or(err, failure)
	}
	return err
}

package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// Period is a stretch of the log whose append-only rows go cold together. No segment crosses its end.
type Period struct {
	// End is zero for an inherited one, whose rows no copy of this log ever had, as after a restore.
	End cell.Mark
	// Volume is nil until the log has named one.
	Volume *cold.Volume
	// sealed is what the append-only tables added up to at its end.
	sealed uint64
}

// periods is what the rows of package period say at some entry. The zero one is a new cell's. Its lists never change.
type periods struct {
	keying cold.Keying
	all    []Period
	// volumes has those of the first periods, of which so many are inherited. tables lists the tables that they have.
	volumes   []*cold.Volume
	inherited int
	tables    []byte
}

var noPeriods = new(periods)

// put takes one of those rows. It writes to the lists, so the caller must have called clone.
func (p *periods) put(key, value []byte, schema kv.Schema) error {
	if string(key) == period.Prefix {
		l, err := period.List{}.With(key, value)
		if err == nil {
			p.keying = cold.Keying{Secret: l.Keying.Secret, Numbered: l.Keying.Numbered}
		}
		return err
	}
	row, err := period.Decode(key, value)
	if err != nil {
		return err
	}
	i, next := int(row.Number)-1, Period{End: row.End}
	for table := range integrity.LastTable + 1 {
		if digest := row.Digests.Table(byte(table)); digest != 0 && schema.IsAppendOnly(byte(table)) {
			next.sealed += digest
		}
	}
	inherited := row.End.Position == 0
	if i < len(p.volumes) && p.all[i].End == row.End && bytes.Equal(p.volumes[i].Encode(), row.Volume) {
		return nil // It has been put again as it was.
	} else if i < len(p.volumes) || i > len(p.all) || row.Named() && i != len(p.volumes) || inherited && (!row.Named() || i != p.inherited) {
		return period.ErrMalformed
	}
	if row.Named() {
		next.Volume, err = cold.DecodeVolume(row.Volume)
		if err != nil {
			return fmt.Errorf("%w: %w", period.ErrMalformed, err)
		}
		p.addVolume(next.Volume, inherited)
	}
	p.all = slices.Replace(p.all, i, min(i+1, len(p.all)), next)
	return nil
}

func (p *periods) addVolume(v *cold.Volume, inherited bool) {
	p.volumes = append(p.volumes, v)
	if inherited {
		p.inherited++
	}
	for _, t := range v.Tables {
		if !slices.Contains(p.tables, t.Table) {
			p.tables = append(p.tables, t.Table)
		}
	}
}

func (p *periods) clone() *periods {
	return &periods{p.keying, slices.Clone(p.all), slices.Clip(p.volumes), p.inherited, slices.Clip(p.tables)}
}

// hasCold reports whether a volume has been named with rows of some table from first through last.
func (p *periods) hasCold(first, last byte) bool {
	return slices.ContainsFunc(p.tables, func(t byte) bool { return first <= t && t <= last })
}

// start returns the position above which a period begins.
func (p *periods) start(i int) cell.Position {
	if i == 0 {
		return 0
	}
	return p.all[i-1].End.Position
}

// ends returns those of the periods from the first on.
func (p *periods) ends(first int) (ends []cell.Position) {
	for _, each := range p.all[min(first, len(p.all)):] {
		ends = append(ends, each.End.Position)
	}
	return ends
}

// floor returns what lies beneath the segments of a copy that has adopted a history, which may be nil.
func (p *periods) floor(h *cold.History) *segment.Floor {
	f := &segment.Floor{Volumes: p.inherited}
	if h != nil && len(h.Volumes()) > 0 {
		f.History, f.Volumes = h, max(f.Volumes, len(h.Volumes()))
	}
	f.End = p.start(f.Volumes)
	for _, v := range p.volumes[:f.Volumes] {
		v.AddTo(&f.Digests)
		for _, t := range v.Tables {
			f.Tables[t.Table] = true
		}
	}
	return f
}

// segmentsAt returns those of a set that go with a header. The caller releases them.
func segmentsAt(all *segment.Set, applied cell.Position, p *periods) *segment.Set {
	through := all.Through(applied)
	if p.inherited <= all.Beneath().Volumes {
		return through
	}
	defer through.Release()
	return through.On(p.floor(all.Cold()))
}

// Inherited counts the volumes that a cell's applied state has from a restore, and those of them that are in the copy's index.
func (f *Folder) Inherited(id cell.ID) (volumes, indexed uint32) {
	s := f.Current(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint32(s.mu.periods.inherited), uint32(min(s.mu.periods.inherited, s.mu.segments.Adopted()))
}

// readPeriods reads them from a database.
func (f *Folder) readPeriods(db pebble.Reader) (*periods, error) {
	p := new(periods)
	var wrong error
	err := flushedRows{db: db}.scanRows([]byte(period.Prefix), []byte(period.PrefixEnd), func(key, value []byte) bool {
		wrong = p.put(key, value, f.Schema)
		return wrong == nil
	})
	return p, files.AsDamage(cmp.Or(err, wrong))
}

// coldConfig has no places and no keys.
func (s *State) coldConfig(p *periods) cold.Config {
	f := s.folder
	return cold.Config{Cell: s.name.cell, Keying: p.keying, Dir: index.Dir{FS: s.fs, Path: s.path(), Pool: f.segmentFiles}, Cache: f.coldBlocks, KeptIn: s.path()}
}

// openFloor finds how many volumes the state's folder has adopted. The caller releases the result.
func (s *State) openFloor(p *periods) (_ *segment.Floor, release func(), _ error) {
	if len(p.volumes) == 0 {
		return p.floor(nil), func() {}, nil
	}
	h, err := cold.Open(s.coldConfig(p), p.volumes)
	if err != nil {
		return nil, nil, err
	}
	return p.floor(h), h.Release, nil
}

package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// An object is looked for so many times, so far apart, since shared storage may show it late.
const looks, LookAgain = 3, time.Second

// bundlesAtOnce bounds the memory of a survey, which reads as many cuts side by side as have so many between them.
const bundlesAtOnce = 64

// Patiently looks until nothing is missed, or for as long as an object may take to show.
func Patiently(ctx context.Context, look func() (missed bool, err error)) error {
	for n := 1; ; n++ {
		if missed, err := look(); err != nil || !missed || n == looks {
			return err
		}
		if !clock.Sleep(ctx, LookAgain) {
			return ctx.Err()
		}
	}
}

// Verdict says whether the cut of a time can be restored. Fault is nil if so.
type Verdict struct {
	Time  time.Time
	Fault error
	// Since is Time, or earlier if the cuts between may be lost without a trace.
	Since time.Time
}

// Survey reads the inventory's cuts, oldest first, and every object that they need about once. It visits each cut
// that is still as late as keptSince when it has been read; the others may have lost their objects to retention.
func (inv *Inventory) Survey(ctx context.Context, keptSince func() time.Time, visit func(Verdict)) error {
	s := &survey{Inventory: inv, keptSince: keptSince}
	var last surveyed
	r, since := inv.archive.beginReading(), keptSince()
	defer r.end()
	var ahead []*Manifest
	for i, name := range inv.cuts {
		if len(ahead) == 0 && last.Manifest != nil && len(last.faults) == 0 {
			ahead = r.soundRun(ctx, inv.cuts[i:], last.Manifest)
		}
		next := last
		if len(ahead) > 0 {
			next, ahead = surveyed{Manifest: ahead[0]}, ahead[1:]
		}
		passed := next.Manifest != last.Manifest
		v, err := s.judge(ctx, name, func() (fault, err error) {
			if passed {
				return nil, nil
			}
			next, fault, err = r.surveyCut(ctx, name, last)
			return fault, err
		})
		if err != nil {
			return err
		}
		if next.Manifest != last.Manifest {
			before, err := s.judgeUnlisted(ctx, next.Before)
			if err != nil {
				return err
			}
			if before != nil && before.Fault != nil {
				before.Since = since
				visit(*before)
			}
		} else if v != nil {
			v.Since = since // An unusable manifest cannot name the one before it.
		}
		last = next
		if v != nil {
			since = v.Time.Add(time.Microsecond)
			visit(*v)
		}
	}
	return nil
}

type survey struct {
	*Inventory
	keptSince func() time.Time
	// lost says that the last verdict had a fault. The next then gets no second look.
	lost bool
}

// judge returns the verdict on a manifest's cut, or nil if that is not kept.
func (s *survey) judge(ctx context.Context, name string, read func() (fault, err error)) (*Verdict, error) {
	cut, at, _ := s.archive.parseManifestName(name)
	if at.Before(s.keptSince()) {
		return nil, nil
	}
	var fault error
	var expired bool
	err := Patiently(ctx, func() (missed bool, err error) {
		fault, err = read()
		if err == nil && fault != nil {
			var through uint64
			through, err = s.archive.expiredThrough(ctx)
			expired = cut <= through
		}
		expired = expired || at.Before(s.keptSince())
		return fault != nil && !expired && !s.lost, err
	})
	if err != nil || expired {
		return nil, err
	}
	s.lost = fault != nil
	return &Verdict{at, fault, at}, nil
}

// judgeUnlisted looks for a manifest that another names, unless the inventory has it.
func (s *survey) judgeUnlisted(ctx context.Context, name string) (*Verdict, error) {
	if _, listed := slices.BinarySearchFunc(s.cuts, name, func(x, y string) int { return cmp.Compare(y, x) }); listed || name == "" {
		return nil, nil
	}
	return s.judge(ctx, name, func() (fault, err error) {
		err = s.archive.find(ctx, name)
		if Unusable(err) {
			return err, s.archive.Check(ctx)
		}
		return nil, err
	})
}

// surveyed is a cut that has been read.
type surveyed struct {
	*Manifest
	faults Faults
}

// soundRun reads the next few cuts side by side, each against the one before, and returns those
// up to the first that is in any doubt. They follow a sound cut.
func (r reading) soundRun(ctx context.Context, names []string, sound *Manifest) []*Manifest {
	bundles := map[string]bool{}
	for _, h := range sound.Heads {
		bundles[h.Bundle] = true
	}
	cuts := make([]*Manifest, min(len(names), bundlesAtOnce/len(bundles)))
	var wg sync.WaitGroup
	for i := range cuts {
		wg.Go(func() { cuts[i], _ = r.getManifest(ctx, names[i]) }) // The caller will meet any error again.
	}
	wg.Wait()
	passed := make([]bool, len(cuts))
	for i, m := range cuts {
		if m == nil {
			break
		}
		before := surveyed{Manifest: sound}
		wg.Go(func() {
			faults, err := r.surveyManifest(ctx, m, before)
			passed[i] = err == nil && len(faults) == 0
		})
		sound = m
	}
	wg.Wait()
	if doubted := slices.Index(passed, false); doubted >= 0 {
		return cuts[:doubted]
	}
	return cuts
}

// surveyCut reads what a cut needs beyond the last one. It returns that one again if the manifest is unusable.
func (r reading) surveyCut(ctx context.Context, name string, last surveyed) (next surveyed, fault, err error) {
	m, err := r.getManifest(ctx, name)
	if Unusable(err) {
		return last, err, r.Check(ctx)
	} else if err != nil {
		return last, nil, err
	}
	faults, err := r.surveyManifest(ctx, m, last)
	if err != nil {
		return last, nil, err
	}
	return surveyed{m, faults}, faults.First(), nil
}

func (r reading) surveyManifest(ctx context.Context, m *Manifest, last surveyed) (Faults, error) {
	faults, err := r.faultsThatLast(ctx, m, last)
	if err != nil {
		return nil, err
	}
	var cells []cell.ID
	for id := range m.Heads {
		if faults[cell.ID(id)] == nil {
			cells = append(cells, cell.ID(id))
		}
	}
	var sound []*Manifest
	if last.Manifest != nil {
		sound = append(sound, last.Without(func(id cell.ID) bool { return last.faults[id] != nil }))
	}
	checked, err := r.NewChecker().check(ctx, m, sound, cells, r.access(ctx))
	if err != nil {
		return nil, err
	}
	maps.Copy(faults, checked.faults)
	return faults, nil
}

// faultsThatLast returns the faults of the cells whose logs only go on from those of
// the last cut that were faulty, so that the way back to each fault is not read for every cut.
func (r reading) faultsThatLast(ctx context.Context, m *Manifest, last surveyed) (Faults, error) {
	faults := Faults{}
	cells := slices.DeleteFunc(slices.Collect(maps.Keys(last.faults)), func(id cell.ID) bool { return m.Snapshot(id).Name != last.Snapshot(id).Name })
	if len(cells) == 0 {
		return faults, nil
	}
	checked, err := r.NewChecker().check(ctx, m, []*Manifest{last.Manifest}, cells, r.access(ctx))
	for _, id := range cells {
		if checked.faults[id] != nil {
			faults[id] = checked.faults[id]
		} else if checked.joined[id] == last.Heads[id].Bundle {
			faults[id] = last.faults[id]
		}
	}
	return faults, err
}

// First returns the fault of the lowest cell, or nil.
func (f Faults) First() error {
	if len(f) == 0 {
		return nil
	}
	id := slices.Min(slices.Collect(maps.Keys(f)))
	return fmt.Errorf("cell %d: %w", id, f[id])
}

// Without returns a cut less the heads of some cells, so that it vouches for nothing of theirs.
func (m *Manifest) Without(faulty func(cell.ID) bool) *Manifest {
	rest := new(*m)
	rest.Heads = slices.Clone(m.Heads)
	for id := range rest.Heads {
		if faulty(cell.ID(id)) {
			rest.Heads[id] = msg.Head{}
		}
	}
	return rest
}

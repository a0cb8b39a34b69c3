package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

// SearchStates adds the writes of entries that the stores have trimmed. They are the rows which a state that
// was set aside has, and the cell lacks. That holds only of a table whose rows never change, so for any other
// it does nothing. For each force that needs it, it reads the table twice, but for the periods that both states have.
func (l *Losses) SearchStates(ctx context.Context, cluster Cluster, tables []cellgate.Table) error {
	if len(tables) == 0 || !tables[0].AppendOnly {
		return nil
	}
	status, err := cluster.Status(ctx)
	if err != nil {
		return err
	}
	for i := range l.Forces {
		f := &l.Forces[i]
		for _, store := range f.trimmed {
			if f.Unlisted == 0 {
				break
			}
			s := search{cluster: cluster, status: status, force: f, store: store}
			if err := s.run(ctx); err != nil {
				if f.Unsearched == nil {
					f.Unsearched = map[string]string{}
				}
				f.Unsearched[store] = err.Error()
				continue
			}
			if tables[0].NewestFirst {
				slices.Reverse(s.rows)
			}
			f.Writes = append(l.unlisted(f.Cell, s.rows), f.Writes...)
			searched := audit.Run{Last: s.aside.Position}
			f.listed, f.shown = append(f.listed, searched), append(f.shown, searched)
			unlisted := f.Unlisted
			f.count()
			f.Searched += unlisted - f.Unlisted
		}
	}
	return ctx.Err()
}

// unlisted returns the rows that no force of a cell lists yet.
func (l *Losses) unlisted(id cell.ID, rows []audit.LostWrite) []audit.LostWrite {
	listed := map[string]bool{}
	for _, f := range l.Forces {
		for _, w := range f.Writes {
			if f.Cell == id {
				w = maps.Clone(w)
				delete(w, "mark")
				listed[fmt.Sprintf("%s", w)] = true
			}
		}
	}
	return slices.DeleteFunc(rows, func(w audit.LostWrite) bool { return listed[fmt.Sprintf("%s", w)] })
}

// search compares the state that one store has set aside with the cell's home.
type search struct {
	cluster Cluster
	status  *admin.Status
	force   *Force
	store   string
	// aside is the last entry of that state, and rows has what only it holds.
	aside cell.Mark
	rows  []audit.LostWrite
	// shared counts the periods that both have.
	shared int
}

func (s *search) countShared(ctx context.Context) error {
	old, err := s.ask(ctx, audit.Survey{Aside: true, Periods: true})
	if err != nil || len(old.Periods) == 0 {
		return err
	}
	kept, err := s.ask(ctx, audit.Survey{Periods: true})
	for err == nil && s.shared < min(len(old.Periods), len(kept.Periods)) && old.Periods[s.shared] == kept.Periods[s.shared] {
		s.shared++
	}
	return err
}

func (s *search) run(ctx context.Context) error {
	if err := s.countShared(ctx); err != nil {
		return err
	}
	for from, more := []byte(nil), true; more; more = from != nil {
		old, err := s.ask(ctx, audit.Survey{Aside: true, From: from})
		if err != nil {
			return err
		}
		kept := map[uint64]bool{}
		err = s.askAll(ctx, audit.Survey{From: from, To: old.Next}, func(part *audit.Surveyed) {
			for _, hash := range part.Hashes {
				kept[hash] = true
			}
		})
		if err != nil {
			return err
		}
		for picks := range slices.Chunk(slices.DeleteFunc(old.Hashes, func(hash uint64) bool { return kept[hash] }), audit.MaxPicks) {
			err := s.askAll(ctx, audit.Survey{Aside: true, From: from, To: old.Next, Picks: picks}, func(part *audit.Surveyed) {
				s.rows = append(s.rows, part.Rows...)
			})
			if err != nil {
				return err
			}
		}
		from = old.Next
	}
	return nil
}

// askAll visits each part of a stretch.
func (s *search) askAll(ctx context.Context, q audit.Survey, visit func(*audit.Surveyed)) error {
	for more := true; more; more = q.From != nil {
		part, err := s.ask(ctx, q)
		if err != nil {
			return err
		}
		visit(part)
		q.From = part.Next
	}
	return nil
}

// ask returns the first part of a stretch, once it is sure that the state is on the side of the force that was meant.
func (s *search) ask(ctx context.Context, q audit.Survey) (*audit.Surveyed, error) {
	name := s.store
	q.Cell, q.Above = s.force.Cell, s.shared
	if !q.Aside {
		name = s.status.Cells[q.Cell].HomeStore
	}
	i := slices.IndexFunc(s.status.Stores, func(store admin.Store) bool { return store.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("the configuration has no store %q", name)
	}
	report, err := askOnce(ctx, s.cluster, s.status, s.status.Stores[i], audit.Order{Version: audit.Version, Survey: &q})
	switch found := report.Surveyed; {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", name, err)
	case !q.Aside && found.Applied.Epoch < s.force.Epoch:
		return nil, fmt.Errorf("%s has no state from after the force", name)
	case !q.Aside:
	case found.Applied.Epoch >= s.force.Epoch || !s.force.lineage.Lacks(found.Applied) || s.aside != cell.Mark{} && s.aside != found.Applied:
		return nil, errors.New("the state that it has set aside is not the one that the force gave up")
	default:
		s.aside = found.Applied
	}
	return report.Surveyed, nil
}

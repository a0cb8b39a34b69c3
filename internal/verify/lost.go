package verify

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

// Force is a forced promotion, with what the stores have set aside because of it.
type Force struct {
	Cell cell.ID `json:"cell"`
	cell.Force
	SignedOff bool `json:"signed_off"`
	// Stores names those that held entries after Kept.
	Stores []string `json:"stores"`
	// Unlisted counts the log entries that even the best of them could not list.
	Unlisted uint64 `json:"unlisted"`
	// Writes are in the order of a log, and may include some that were never acknowledged.
	Writes []audit.LostWrite `json:"writes"`
}

// Losses is what forces have lost, as far as the stores that answered know.
type Losses struct {
	Forces []Force `json:"forces"`
	// Unasked has the stores that did not answer, and why. They may hold more.
	Unasked map[string]string `json:"unasked"`
}

// ListLost gathers the lost writes from every store.
func ListLost(ctx context.Context, cluster Cluster) (*Losses, error) {
	status, err := cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	held, errs := make([][]audit.Loss, len(status.Stores)), make([]error, len(status.Stores))
	var wg sync.WaitGroup
	for i, store := range status.Stores {
		wg.Go(func() { held[i], errs[i] = askLosses(ctx, cluster, status, store) })
	}
	wg.Wait()

	l := &Losses{Forces: []Force{}, Unasked: map[string]string{}}
	for _, f := range unsigned(status) {
		l.force(status, f.Cell, f.Force)
	}
	for i, store := range status.Stores {
		if errs[i] != nil && (store.Alive || store.Mode != failover.ModeRetired) {
			l.Unasked[store.Name] = errs[i].Error()
		}
		for _, loss := range held[i] {
			l.force(status, loss.Cell, loss.Force).add(store.Name, loss)
		}
	}
	for i := range l.Forces {
		l.Forces[i].dropRepeats()
	}
	slices.SortFunc(l.Forces, func(a, b Force) int { return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Epoch, b.Epoch)) })
	return l, ctx.Err()
}

// askLosses returns a store's losses, a long one in several parts.
func askLosses(ctx context.Context, cluster Cluster, s *admin.Status, store admin.Store) (parts []audit.Loss, err error) {
	if !store.Alive {
		return nil, fmt.Errorf("the store is %s", store.Health)
	}
	for page := new(audit.Page); ; {
		var report audit.Report
		err := cluster.AskStore(ctx, memberFor(cluster, s, store), store.Name, audit.Order{Version: audit.Version, Lost: page}, &report)
		switch {
		case err != nil:
			return parts, err
		case report.Refusal != "":
			return parts, fmt.Errorf("refused: %s", report.Refusal)
		case report.Loss == nil:
			return parts, nil
		}
		parts, page = append(parts, *report.Loss), &report.Next
	}
}

// force finds or adds a force. A sign-off covers all of a cell's forces so far.
func (l *Losses) force(s *admin.Status, id cell.ID, force cell.Force) *Force {
	i := slices.IndexFunc(l.Forces, func(f Force) bool { return f.Cell == id && f.Force == force })
	if i < 0 {
		i = len(l.Forces)
		l.Forces = append(l.Forces, Force{Cell: id, Force: force, SignedOff: s.Cells[id].Force == nil, Stores: []string{}, Writes: []audit.LostWrite{}})
	}
	return &l.Forces[i]
}

func (f *Force) add(store string, loss audit.Loss) {
	if len(f.Stores) == 0 || loss.Unlisted < f.Unlisted {
		f.Unlisted = loss.Unlisted
	}
	if !slices.Contains(f.Stores, store) {
		f.Stores = append(f.Stores, store)
	}
	f.Writes = append(f.Writes, loss.Writes...)
}

// dropRepeats leaves one of each write, as most are held by two stores.
func (f *Force) dropRepeats() {
	seen := map[string]bool{}
	f.Writes = slices.DeleteFunc(f.Writes, func(w audit.LostWrite) bool {
		text := fmt.Sprintf("%s", w)
		again := seen[text]
		seen[text] = true
		return again
	})
}

// Unsigned is a cell's latest force, which no operator has signed off.
type Unsigned struct {
	Cell cell.ID `json:"cell"`
	cell.Force
}

func unsigned(s *admin.Status) []Unsigned {
	forces := []Unsigned{}
	for _, c := range s.Cells {
		if c.Force != nil {
			forces = append(forces, Unsigned{c.Cell, *c.Force})
		}
	}
	return forces
}

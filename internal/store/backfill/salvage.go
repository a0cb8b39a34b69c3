package backfill

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// These stand in a msg.SegmentQuery for the list of hot tables, and for the entries after a position that lead to a mark.
	lentTables     = "tables"
	lentLogPattern = "log-%d-%d-%d"
	// maxInstallWait is how long a copy has to take up its salvaged state.
	maxInstallWait = 5 * time.Second
)

// salvageHot makes a copy's database again from what is left of every copy's, and from their logs.
func (s *Service) salvageHot(id cell.ID) {
	v := s.engine.States().Salvage(id)
	if v == nil {
		return
	}
	failures := s.gather(v, id)
	snapshot, err := v.Finish()
	if err != nil && s.repairSegments(v.Repair(), id) {
		snapshot, err = v.Finish()
	}
	v.Close()
	if err != nil {
		if s.ctx.Err() == nil {
			s.log.Warn("could not rebuild the hot state from other copies", "cell", id, "error", errors.Join(err, failures))
		}
		return
	}
	s.log.Info("rebuilt the hot state from what is left of all copies", "cell", id, "at", v.At)
	s.engine.Mend(id, snapshot)
	s.workers.Go(func() {
		clock.Sleep(s.ctx, maxInstallWait)
		snapshot.Discard()
	})
}

// gather goes on past any failure, since what it has may be enough.
func (s *Service) gather(v *state.Salvage, id cell.ID) (failures error) {
	var lenders []cell.NodeID
	for _, from := range s.lenders(id) {
		err := s.borrowEach(from, msg.SegmentQuery{Cell: id, File: lentTables, List: true}, func(_ string, contents io.Reader) error { return v.AddTable(contents) })
		v.EndCopy()
		failures = errors.Join(failures, err)
		if !errors.Is(err, errSilent) {
			lenders = append(lenders, from)
		}
	}
	_, own := s.engine.Copy(id)
	beneath := own.Log.Beneath
	if !own.Log.Contains(v.At) {
		beneath = v.At
	}
	for _, from := range lenders {
		failures = errors.Join(failures, addLog(v, beneath, func(after cell.Position) (storage.LogRun, error) {
			file := fmt.Sprintf(lentLogPattern, after, beneath.Epoch, beneath.Position)
			data, err := io.ReadAll(&loan{service: s, from: from, query: msg.SegmentQuery{Cell: id, File: file, List: true}})
			if err != nil {
				return storage.LogRun{}, err
			}
			return storage.DecodeLogRun(data)
		}))
	}
	return errors.Join(failures, addLog(v, v.At, func(after cell.Position) (storage.LogRun, error) {
		return s.engine.LendLog(id, after, v.At), s.ctx.Err()
	}))
}

// addLog adds all that one log has through last.
func addLog(v *state.Salvage, last cell.Mark, read func(after cell.Position) (storage.LogRun, error)) error {
	for after := cell.Position(0); after < last.Position; {
		run, err := read(after)
		end := run.After.Position + cell.Position(len(run.Entries))
		if err != nil || end <= after || end > last.Position {
			return err
		}
		v.AddLog(run.After, run.Entries)
		after = end
	}
	return nil
}

// lendLog answers a query that matches lentLogPattern, and returns nil for any other.
func (s *Service) lendLog(q *msg.SegmentQuery) []byte {
	var after cell.Position
	var last cell.Mark
	if _, err := fmt.Sscanf(q.File, lentLogPattern, &after, &last.Epoch, &last.Position); err != nil {
		return nil
	}
	return s.engine.LendLog(q.Cell, after, last).Encode()
}

package backfill

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A damaged copy that gets no snapshot borrows the segments that it lacks, and the others' hot tables (salvage.go), since the others may be damaged too.
// That is rare, so it takes one cell at a time, and one chunk in each round trip.

const (
	// repairAfter is how long a copy has been unsound, with no snapshot on its way, before the first attempt.
	// The wait doubles with each, up to maxRepairWait.
	repairAfter, maxRepairWait = 5 * time.Second, 5 * time.Minute
	repairPoll                 = time.Second
	// A query is sent borrowTries times, and each waits twice as long as the last.
	borrowWait, borrowTries = time.Second, 3
	// maxLending bounds the queries that are being answered.
	maxLending = 16
)

// repairClock is one cell's wait for its next attempt.
type repairClock struct {
	fetched      uint64
	waited, wait time.Duration
}

func (s *Service) runRepairs() {
	var clocks [cell.Count]repairClock
	for range clock.Every(s.ctx, repairPoll) {
		for i := range clocks {
			id, c := cell.ID(i), &clocks[i]
			if s.engine.States().Current(id).Sound() || s.Fetched(id) != c.fetched {
				*c = repairClock{fetched: s.Fetched(id)}
				continue
			}
			c.waited += repairPoll
			if c.waited >= max(c.wait, repairAfter) {
				c.waited, c.wait = 0, min(2*c.waited, maxRepairWait)
				s.repairKept(id)
				s.rebuildColdIndex(id)
				s.repairSegments(s.engine.States().Repair(id), id)
				s.salvageHot(id)
			}
		}
	}
}

func (s *Service) repairKept(id cell.ID) {
	repaired := s.engine.States().RepairKept(id, func(file string) (loans []io.Reader) {
		for _, from := range s.lenders(id) {
			loans = append(loans, &loan{service: s, from: from, query: msg.SegmentQuery{Cell: id, File: file}})
		}
		return loans
	})
	if repaired > 0 {
		s.log.Info("took lost objects of inherited history from other copies", "cell", id, "objects", repaired)
	}
}

// runLentFetches asks the other copies for the inherited history that the archive does not give. That can take hours, so no repair waits for it.
func (s *Service) runLentFetches() {
	for range clock.Every(s.ctx, repairAfter) {
		for i := range cell.Count {
			id := cell.ID(i)
			for _, from := range s.lenders(id) {
				fetched := s.engine.States().FetchLent(id, func(file string) io.Reader {
					return &loan{service: s, from: from, query: msg.SegmentQuery{Cell: id, File: file}}
				})
				if fetched > 0 {
					s.log.Info("took inherited history from another copy, since the archive does not give it", "cell", id, "volumes", fetched)
				}
			}
		}
	}
}

// lentIndex is the File of a query for the runs of a copy's index of cold keys.
const lentIndex = "index"

// runIndexLoans asks the other copies for the index of inherited history, while the archive does not let one be built. A cell may be waiting for it.
func (s *Service) runIndexLoans() {
	for range clock.Every(s.ctx, repairPoll) {
		silent := map[cell.NodeID]bool{} // Each would hold up every cell for seconds.
		for i := range cell.Count {
			id := cell.ID(i)
			for _, from := range slices.DeleteFunc(s.lenders(id), func(store cell.NodeID) bool { return silent[store] }) {
				borrowed, err := s.engine.States().BorrowIndex(id, func(add func(string, io.Reader) error) error {
					return s.borrowEach(from, msg.SegmentQuery{Cell: id, File: lentIndex, List: true}, add)
				})
				silent[from] = errors.Is(err, errSilent)
				if borrowed {
					s.log.Info("took the index of inherited history from another copy, since the archive does not give it", "cell", id)
				} else if err != nil {
					s.log.Debug("could not take the index of inherited history from another copy", "cell", id, "store", from, "error", err)
				}
			}
		}
	}
}

func (s *Service) rebuildColdIndex(id cell.ID) {
	if rebuilt, err := s.engine.States().RebuildColdIndex(id); rebuilt {
		s.log.Info("rebuilt the index of cold keys from the places of history", "cell", id)
	} else if err != nil && s.ctx.Err() == nil {
		s.log.Warn("could not rebuild the index of cold keys from the places of history", "cell", id, "error", err)
	}
}

// lenders returns the other stores that hold a cell.
func (s *Service) lenders(id cell.ID) []cell.NodeID {
	s.mu.Lock()
	defer s.mu.Unlock()
	others := s.mu.others[id]
	return slices.DeleteFunc(others[:], func(store cell.NodeID) bool { return store == 0 })
}

// repairSegments carries out a repair, which may be nil, and reports whether that worked.
func (s *Service) repairSegments(r *state.Repair, id cell.ID) bool {
	if r == nil {
		return false
	}
	defer r.Close()
	var failures error
	for _, from := range s.lenders(id) {
		errBorrow, err := s.borrowAll(r, id, from), r.Finish()
		if err == nil {
			s.log.Info("rebuilt a lost segment from other copies", "cell", id, "segment", r.Want.String())
			return true
		}
		failures = errors.Join(failures, errBorrow, err)
	}
	if failures != nil && s.ctx.Err() == nil {
		s.log.Warn("could not rebuild a lost segment from other copies", "cell", id, "segment", r.Want.String(), "error", failures)
	}
	return false
}

// borrowAll adds what it can of the segments that a store lends.
func (s *Service) borrowAll(r *state.Repair, id cell.ID, from cell.NodeID) error {
	return s.borrowEach(from, msg.SegmentQuery{Cell: id, File: r.Want.String(), List: true}, func(file string, contents io.Reader) error {
		if n, ok := segment.ParseName(file); ok {
			return r.Add(n, contents)
		}
		return nil
	})
}

// borrowEach gives add each of the files that a query lists, until the store falls silent.
func (s *Service) borrowEach(from cell.NodeID, q msg.SegmentQuery, add func(file string, contents io.Reader) error) error {
	list, err := io.ReadAll(&loan{service: s, from: from, query: q})
	for file := range strings.FieldsSeq(string(list)) {
		if !errors.Is(err, errSilent) {
			err = errors.Join(err, add(file, &loan{service: s, from: from, query: msg.SegmentQuery{Cell: q.Cell, File: file}}))
		}
	}
	return err
}

var errSilent = errors.New("it does not answer")

// loan reads all that a query asks for.
type loan struct {
	service *Service
	from    cell.NodeID
	query   msg.SegmentQuery
	unread  []byte
}

func (l *loan) Read(p []byte) (n int, err error) {
	if len(l.unread) == 0 {
		l.unread, err = l.ask()
		l.query.Offset += uint64(len(l.unread))
	}
	if err == nil && len(l.unread) == 0 {
		return 0, io.EOF
	}
	n = copy(p, l.unread)
	l.unread = l.unread[n:]
	return n, err
}

func (l *loan) ask() ([]byte, error) {
	s := l.service
	l.query.ID = rand.Uint64()
	answer := make(chan *msg.SegmentPart, 1)
	s.loans.Store(l.query.ID, answer)
	defer s.loans.Delete(l.query.ID)
	again := time.After(0)
	for tries := 0; ; {
		select {
		case part := <-answer:
			return part.Data, nil
		case <-again:
			if tries == borrowTries {
				return nil, fmt.Errorf("store %d: %w", l.from, errSilent)
			}
			s.send(msg.To(l.from), new(l.query))
			again, tries = time.After(borrowWait<<tries), tries+1
		case <-s.ctx.Done():
			return nil, s.ctx.Err()
		}
	}
}

// lendLocked answers a query in the background, or drops it.
func (s *Service) lendLocked(to msg.Addr, q *msg.SegmentQuery) {
	if q.Offset > math.MaxInt64 || s.ctx.Err() != nil {
		return
	}
	select {
	case s.lending <- struct{}{}:
	default:
		return
	}
	s.workers.Go(func() {
		defer func() { <-s.lending }()
		s.send(to, &msg.SegmentPart{ID: q.ID, Data: s.readLent(q)})
	})
}

func (s *Service) readLent(q *msg.SegmentQuery) (data []byte) {
	states := s.engine.States()
	switch n, isSegment := segment.ParseName(q.File); {
	case !q.List:
		data, _ = states.ReadLent(q.Cell, q.File, make([]byte, chunkBytes), int64(q.Offset)) // The borrower finds it cut short.
		return data
	case isSegment:
		for _, lent := range states.Lend(q.Cell, n) {
			data = fmt.Appendln(data, lent)
		}
	case q.File == lentIndex:
		data = []byte(strings.Join(states.LendIndex(q.Cell), "\n"))
	case q.File == lentTables:
		data = []byte(strings.Join(states.LendTables(q.Cell), "\n"))
	default:
		data = s.lendLog(q)
	}
	data = data[min(q.Offset, uint64(len(data))):]
	return data[:min(len(data), chunkBytes)]
}

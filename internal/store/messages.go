package store

import (
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// sorter has a batch's messages by worker, so that each inbox is locked once for all of them.
type sorter [maxWorkers][]arrival

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// receive sorts a connection's messages to those who handle them.
func (s *store) receive(from msg.Addr, batch []msg.Message) {
	now := clock.Now()
	sorted := sorters.Get().(*sorter)
	enqueue := func(w *worker, m msg.Message) { sorted[w.index] = append(sorted[w.index], arrival{from, m, now}) }
	for _, m := range batch {
		if a, ok := m.(*msg.Append); ok && a.ToSpare && s.backfill.Refused(a.Cell) {
			continue // To its home it is a lost spare, which the controller replaces.
		}
		if r, ok := m.(*msg.Restore); ok && r.Step == msg.RestoreLoad && s.engine.LogOverrun() {
			s.net.Send(from, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Overloaded})
			continue
		}
		if id, ok := replica.CellOf(m); ok {
			enqueue(s.workerOf(id), m)
			continue
		}
		switch m := m.(type) {
		case *msg.Records:
			for _, w := range s.workers {
				enqueue(w, m)
			}
			s.hurryFor(m.Records...)
			s.controlPlane.hearRecords(from, m)
		case *msg.Reserve:
			for _, w := range s.workers {
				enqueue(w, m)
			}
			select {
			case s.reserves <- m:
			default:
			}
		case *msg.Subscribe:
			s.controlPlane.hearSubscribe(now, from, m)
		case *msg.Bundle:
			s.controlPlane.hearBundle(now, from.Node, m)
		case *msg.BeatRequest:
			s.controlPlane.hearBeatRequest(now)
		case *msg.Ping:
			s.net.Send(from, s.shedder.answer(now, m))
		case *msg.RouteQuery:
			s.net.Send(from, replica.AnswerQuery(m, s.controlPlane.route))
		case *msg.SnapshotQuery, *msg.SnapshotPart, *msg.SnapshotAck:
			if old := s.backfill.Handle(from, m); old != nil {
				s.receive(from, []msg.Message{old})
			}
		case *msg.BackupOrder:
			s.uploader.Hear(m)
		case *msg.Verify:
			go func() { s.net.Send(from, &msg.Verified{ID: m.ID, Report: s.auditor.Take(m.Order)}) }()
		}
	}
	for i, arrivals := range sorted[:len(s.workers)] {
		if len(arrivals) > 0 {
			for _, a := range s.workers[i].inbox.put(arrivals) {
				s.turnAway(a)
			}
			s.workers[i].poke()
			clear(arrivals)
			sorted[i] = arrivals[:0]
		}
	}
	sorters.Put(sorted)
}

// turnAway drops a message for which there is no room.
func (s *store) turnAway(a arrival) {
	s.metrics.dropped.Inc()
	if r, ok := a.m.(*msg.Request); ok {
		refusal := &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Overloaded}
		var t tally
		t.sent(&s.meter, refusal)
		s.count(&t)
		s.net.Send(a.from, refusal)
	}
}

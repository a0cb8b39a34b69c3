package store

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// sorter has a batch's messages by worker, so that each inbox is locked once for all of them.
type sorter struct {
	all      []arrival
	byWorker [maxWorkers + 1][]arrival
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// receive sorts a connection's messages to those who handle them.
func (s *store) receive(from msg.Addr, batch []msg.Message) {
	now := clock.Now()
	sorted := sorters.Get().(*sorter)
	enqueue := func(m msg.Message) { sorted.all = append(sorted.all, arrival{from, m, now}) }
	for _, m := range batch {
		if a, ok := m.(*msg.Append); ok && a.ToSpare && s.backfill.Refused(a.Cell) {
			continue // To its home it is a lost spare, which the controller replaces.
		}
		if r, ok := m.(*msg.Restore); ok && r.Step == msg.RestoreLoad && s.engine.LogOverrun() {
			s.net.Send(from, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Overloaded})
			continue
		}
		if r, ok := m.(*msg.Restore); ok && r.Step == msg.RestoreAsk {
			go func() { s.net.Send(from, &msg.Reply{ID: r.ID, Cell: r.Cell, Body: s.describeInherited(r).Encode()}) }()
			continue
		}
		if r, ok := m.(*msg.Request); ok && r.Permit {
			s.net.Send(from, s.permits.answer(now, r))
			continue
		}
		if r, ok := m.(*msg.Request); ok && s.node.AccessChangedSince(r.Roster) {
			s.net.Send(from, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Unavailable})
			continue
		}
		if _, ok := replica.CellOf(m); ok {
			enqueue(m)
			continue
		}
		switch m := m.(type) {
		case *msg.Health:
			s.node.HearKeys(from.Node, m)
			s.node.Clock.Hear(from.Node, m.Clock)
		case *msg.Records:
			s.node.Clock.Hear(from.Node, m.Clock)
			enqueue(m)
			s.hurryFor(m.Records...)
			s.controlPlane.hearRecords(from, m)
		case *msg.Reserve:
			enqueue(m)
			select {
			case s.reserves <- m:
			default:
			}
		case *msg.Runaways, *msg.Quarantine:
			s.withWarden(func(w *replica.Warden, now time.Duration) { w.Step(now, from.Node, m) })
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
		case *msg.SnapshotQuery, *msg.SnapshotPart, *msg.SnapshotAck, *msg.SegmentQuery, *msg.SegmentPart:
			if old := s.backfill.Handle(from, m); old != nil {
				s.receive(from, []msg.Message{old})
			}
		case *msg.BackupOrder:
			s.uploader.Hear(m)
		case *msg.Verify:
			go func() { s.net.Send(from, &msg.Verified{ID: m.ID, Report: s.auditor.Take(m.Order)}) }()
		}
	}
	s.post(sorted)
}

// forward passes on a message whose cell has left its worker.
func (s *store) forward(a arrival) {
	sorted := sorters.Get().(*sorter)
	sorted.all = append(sorted.all, a)
	s.post(sorted)
}

// post puts each of a sorter's messages in the inbox of its cell's worker, or if it has no cell, in all. It then frees the sorter.
func (s *store) post(sorted *sorter) {
	var refused []arrival
	maxBytes, workers := s.queueBytes(), 0
	s.owners.mu.RLock()
	for _, a := range sorted.all {
		if id, ok := replica.CellOf(a.m); ok {
			i := s.workerOf(id).index
			sorted.byWorker[i], workers = append(sorted.byWorker[i], a), max(workers, i+1)
			continue
		}
		workers = len(s.everyWorker)
		for i := range s.everyWorker {
			sorted.byWorker[i] = append(sorted.byWorker[i], a)
		}
	}
	for i, w := range s.everyWorker[:workers] {
		if arrivals := sorted.byWorker[i]; len(arrivals) > 0 {
			refused = append(refused, w.inbox.put(arrivals, maxBytes)...)
			w.poke()
			clear(arrivals)
			sorted.byWorker[i] = arrivals[:0]
		}
	}
	s.owners.mu.RUnlock()
	for _, a := range refused {
		s.turnAway(a)
	}
	clear(sorted.all)
	sorted.all = sorted.all[:0]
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

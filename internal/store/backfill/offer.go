package backfill

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

const (
	// maxOffers bounds the snapshots held for others. Queries beyond it are lost.
	maxOffers = 2 * cell.Count
	// Snapshots are taken together while their states add up to smallBytes, up to maxExporting
	// of them. A large state's flush computes, and so goes alone. A tiny one's is mostly a wait
	// for some thirty syncs, one after another.
	maxExporting = 16
	// offerIdle is how long a snapshot is kept with no query: the longest break
	// in a link after which its fetch can carry on.
	offerIdle = 2 * time.Minute
	// A query that comes within crossingTime of its chunk's leaving was sent before the fetch had taken that.
	crossingTime = 250 * time.Millisecond
)

var errAbandoned = errors.New("the fetch has been silent for too long")

type offerKey struct {
	to    cell.NodeID
	cell  cell.ID
	fetch uint64
}

// offer is the source's end of a fetch.
type offer struct {
	service *Service
	key     offerKey
	path    *path
	queries chan query
	// ctx ends when the fetch needs no more.
	ctx context.Context
	end context.CancelFunc
	// name is new for each snapshot taken, so a fetch can never mix two.
	name   uint64
	export *state.Export
	// freeAtFirst is the disk's free space when the snapshot was taken.
	freeAtFirst uint64
	// sent has the latest chunks, by their place in the window.
	sent [maxWindow]struct {
		chunk uint64
		// at and serial are those of its last piece.
		at     time.Time
		serial uint64
	}
}

type query struct {
	from msg.Addr
	at   time.Time
	// settled is the path's last settled part when the query came.
	settled uint64
	*msg.SnapshotQuery
}

func (s *Service) queryLocked(from msg.Addr, q *msg.SnapshotQuery) {
	key := offerKey{from.Node, q.Cell, q.Fetch}
	o := s.mu.offers[key]
	if o == nil {
		if q.Done || len(s.mu.offers) >= maxOffers || s.ctx.Err() != nil {
			return
		}
		o = &offer{service: s, key: key, path: s.pathLocked(from.Node), queries: make(chan query, 2*maxWindow), name: rand.Uint64() | 1}
		o.ctx, o.end = context.WithCancel(s.ctx)
		s.mu.offers[key] = o
		s.workers.Go(o.run)
	}
	if q.Done {
		o.end()
		return
	}
	sendOrDrop(o.queries, query{from, time.Now(), o.path.queried(), q})
}

func (o *offer) run() {
	s := o.service
	defer o.end()
	err := o.serve()
	if errors.Is(err, errAbandoned) || errors.Is(err, context.Canceled) {
		err = nil
	}
	if o.export != nil {
		err = errors.Join(err, o.export.Close())
	}
	if err != nil && s.ctx.Err() == nil {
		s.log.Warn("could not send a snapshot", "cell", o.key.cell, "to", o.key.to, "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.mu.offers, o.key)
}

func (o *offer) serve() error {
	for {
		began := time.Now()
		q, err := await(o, o.queries, func() bool { return time.Since(began) < offerIdle })
		if err == nil {
			err = o.answer(q)
		}
		if err != nil {
			return err
		}
	}
}

// await receives from c, unless the offer has to end first.
func await[T any](o *offer, c <-chan T, patient func() bool) (none T, err error) {
	for patient() {
		if o.mustLetGo() {
			return none, errors.New("the disk is filling")
		}
		select {
		case v := <-c:
			return v, o.ctx.Err()
		case <-time.After(time.Second):
		case <-o.ctx.Done():
			return none, o.ctx.Err()
		}
	}
	return none, errAbandoned
}

func (o *offer) answer(q query) error {
	s := o.service
	part := &msg.SnapshotPart{Cell: q.Cell, Fetch: q.Fetch}
	if q.Snapshot == 0 && o.export == nil {
		applied, bytes := s.engine.States().Describe(q.Cell)
		if applied.Position < q.Least {
			return nil
		}
		// A large one is taken only when its turn has come, so that it is fresh.
		if q.Small && bytes > smallBytes {
			part.Status = msg.SnapshotLarge
		} else if err := o.take(state.Point{Position: q.Base, Stamp: q.BaseStamp}, bytes); err != nil {
			return err
		}
	}
	if q.Snapshot != 0 && q.Snapshot != o.name {
		part.Status = msg.SnapshotGone
	}
	if part.Status != msg.SnapshotChunk {
		s.send(q.from, part)
		return nil
	}
	// A fetch cannot tell a slow source or link from a loss, so it asks again. Answering
	// each time would spend all of a busy store's pace, or of a thin link, on repeats.
	last := &o.sent[q.Chunk%maxWindow]
	if q.Chunk <= last.chunk && (q.settled < last.serial || q.at.Before(last.at.Add(crossingTime))) {
		return nil
	}
	if err := o.read(q.Chunk, q.Urgent, part); err != nil {
		return err
	}
	serial, err := o.deliver(q, part)
	last.chunk, last.at, last.serial = q.Chunk, time.Now(), serial
	return err
}

// deliver sends a chunk, and returns the serial of its last piece once that has left.
func (o *offer) deliver(q query, chunk *msg.SnapshotPart) (serial uint64, err error) {
	shipment := o.path.ship(chunk, pieceSet(q.Has))
	defer o.path.cancel(shipment)
	return await(o, shipment.sent, func() bool { return o.path.silence() < offerIdle })
}

// take makes the snapshot of a state of so many bytes, in its turn.
func (o *offer) take(base state.Point, bytes uint64) (err error) {
	s := o.service
	weight := int64(min(max(bytes, smallBytes/maxExporting), smallBytes))
	if err := s.exporting.Acquire(s.ctx, weight); err != nil {
		return err
	}
	began := time.Now()
	o.freeAtFirst = s.engine.Room().Free
	o.export, err = s.engine.States().ExportSince(o.key.cell, base)
	worked := time.Since(began)
	// The rest holds up the next snapshot, and not the sending of this one.
	s.workers.Go(func() {
		s.pace.rest(s.ctx, worked)
		s.exporting.Release(weight)
	})
	return err
}

func (o *offer) read(chunk uint64, urgent bool, part *msg.SnapshotPart) error {
	size := uint64(o.export.Size())
	part.Snapshot, part.Chunk, part.Chunks = o.name, chunk, (size+chunkBytes-1)/chunkBytes
	if chunk >= part.Chunks {
		return errors.New("a chunk past the end was asked for")
	}
	offset := chunk * chunkBytes
	part.Data = make([]byte, min(chunkBytes, size-offset))
	s := o.service
	if err := s.pace.wait(s.ctx, s.pace.push, len(part.Data), urgent); err != nil {
		return err
	}
	_, err := o.export.ReadAt(part.Data, int64(offset))
	return err
}

package backfill

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// This file carries the log that a spare has missed, or a standby has skipped. Each Append travels encoded, in the chunks and pieces of a snapshot,
// under the same pace and on the same path. Nothing is repeated here: the home sends a lost parcel again.

// parcelPatience is how long a store may acknowledge nothing before the parcels for it are dropped.
const parcelPatience = 10 * time.Second

// delivery is a parcel that is being sent.
type delivery struct{ cancel context.CancelFunc }

// partAppend is an encoded Append, as far as it has arrived.
type partAppend struct {
	from cell.NodeID
	id   uint64
	data []byte
}

// SendParcel starts to send a parcel, in place of any other of its cell that is as urgent. It does not wait.
func (s *Service) SendParcel(p replica.Parcel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	d, path := &delivery{cancel}, s.pathLocked(p.To)
	if earlier := s.deliveryOf(p.Cell, p.Urgent).Swap(d); earlier != nil {
		earlier.cancel()
	}
	s.workers.Go(func() {
		defer cancel()
		_ = s.deliverParcel(ctx, path, p) // The home sees for itself whether it has arrived.
		s.deliveryOf(p.Cell, p.Urgent).CompareAndSwap(d, nil)
	})
}

// CarriesParcel reports whether a cell's latest urgent parcel, or its latest other one, is still on its way.
func (s *Service) CarriesParcel(id cell.ID, urgent bool) bool {
	return s.deliveryOf(id, urgent).Load() != nil
}

func (s *Service) deliveryOf(id cell.ID, urgent bool) *atomic.Pointer[delivery] {
	if urgent {
		return &s.urgentDeliveries[id]
	}
	return &s.deliveries[id]
}

// deliverParcel returns once every piece is settled.
func (s *Service) deliverParcel(ctx context.Context, path *path, p replica.Parcel) error {
	var last uint64
	for _, chunk := range chunksOf(p) {
		if !p.Earned && !p.Urgent {
			if err := s.paceParcel(ctx, path, len(chunk.Data)); err != nil {
				return err
			}
		}
		var err error
		last, err = shipChunk(ctx, path, chunk)
		if err != nil {
			return err
		}
	}
	for path.remind() < last {
		if !clock.Sleep(ctx, tick) || path.unanswered() > parcelPatience {
			return errAbandoned
		}
	}
	return nil
}

func chunksOf(p replica.Parcel) (chunks []*msg.SnapshotPart) {
	for _, m := range p.Appends {
		id, parts := rand.Uint64(), slices.Collect(slices.Chunk(msg.Encode(nil, m), chunkBytes))
		for i, data := range parts {
			chunks = append(chunks, &msg.SnapshotPart{Cell: p.Cell, Fetch: id, Status: msg.SnapshotLog, Chunk: uint64(i), Chunks: uint64(len(parts)), Data: data})
		}
	}
	return chunks
}

// paceParcel waits for both stores. A fetch keeps to its own store's pace by asking slowly, but nobody asks for a parcel.
func (s *Service) paceParcel(ctx context.Context, path *path, bytes int) error {
	if err := s.pace.wait(ctx, s.pace.push, bytes, false); err != nil {
		return err
	}
	if path.peerBusy.Load() {
		return path.busyPace.WaitN(ctx, bytes)
	}
	return nil
}

// shipChunk returns the serial of a chunk's last piece, once that has left.
func shipChunk(ctx context.Context, path *path, chunk *msg.SnapshotPart) (uint64, error) {
	shipment := path.ship(chunk, 0)
	defer path.cancel(shipment)
	for {
		select {
		case serial := <-shipment.sent:
			return serial, nil
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(probeAfter):
		}
		path.remind()
		if path.unanswered() > parcelPatience {
			return 0, errAbandoned
		}
	}
}

// gatherLocked takes a piece of a parcel, and returns the encoded Append that it completes, if any.
// Pieces come in order, so after a gap the rest of that Append is of no use.
func (s *Service) gatherLocked(from cell.NodeID, p *msg.SnapshotPart) []byte {
	a := &s.mu.arriving[p.Cell]
	if p.Chunk == 0 && p.Offset == 0 {
		*a = partAppend{from: from, id: p.Fetch}
	}
	if a.from != from || a.id != p.Fetch {
		return nil
	}
	if p.Chunk*chunkBytes+p.Offset != uint64(len(a.data)) || len(a.data)+len(p.Data) > msg.MaxBytes || xxhash.Sum64(p.Data) != p.Sum {
		*a = partAppend{}
		return nil
	}
	a.data = append(a.data, p.Data...)
	s.fetched[p.Cell].Add(uint64(len(p.Data)))
	if p.Chunk+1 < p.Chunks || p.Rest > 0 {
		return nil
	}
	whole := a.data
	*a = partAppend{}
	return whole
}

// decodeAppend returns nil for anything but an Append to a spare, or for a gap.
func decodeAppend(encoded []byte) *msg.Append {
	m, _ := msg.Decode(encoded) // What fails to decode is nil.
	if a, ok := m.(*msg.Append); ok && (a.ToSpare || a.Beneath) {
		return a
	}
	return nil
}

package cold

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
)

// One call has at most readsAtOnce under way, each of up to readBytes.
const readsAtOnce, readBytes = 32, 512 << 10

// Get returns a key's value, or nil. Unless MayHave is true, it calls no place.
func (h *History) Get(ctx context.Context, key []byte) ([]byte, error) {
	values, err := h.GetAll(ctx, [][]byte{key})
	if err != nil {
		return nil, err
	}
	return values[0], nil
}

// GetAll is like Get, for different keys in rising order. It reads them all at once.
func (h *History) GetAll(ctx context.Context, keys [][]byte) ([][]byte, error) {
	spans, values := make([]span, len(keys)), make([][]byte, len(keys))
	for i, key := range keys {
		spans[i] = span{key, above(key)}
	}
	found, err := h.readGroups(ctx, spans, true)
	for i, rows := range found {
		if len(rows) > 0 && len(rows[0].value) > 0 {
			values[i] = rows[0].value
		}
	}
	return values, err
}

// ScanRun is like Scan. In a numbered table it visits only the keys that differ from from in no more than
// their last byte, and reads only the volumes that have those, all at once.
func (h *History) ScanRun(ctx context.Context, from, to []byte, visit func(key, value []byte) bool) error {
	if !h.Grouped(from) {
		return h.Scan(ctx, 0, len(h.volumes), from, to, visit)
	}
	found, err := h.readGroups(ctx, runSpans(from, to), true)
	for _, r := range slices.Concat(found...) {
		if len(r.value) > 0 && !visit(r.key, r.value) {
			break
		}
	}
	return err
}

// WholeGroups widens a run of grouped keys, which is not empty, to the ends of its groups. ScanRun reads no more volumes for that.
func WholeGroups(from, to []byte) (first, end []byte) {
	spans := runSpans(from, to)
	return groupSpan(from).from, slices.MaxFunc([][]byte{groupSpan(spans[len(spans)-1].from).to, to}, bytes.Compare)
}

// runSpans divides a run of grouped keys into its groups.
func runSpans(from, to []byte) (spans []span) {
	stem := slices.Clip(from[:len(from)-1])
	for last := int(from[len(stem)]); last <= math.MaxUint8; last = groupStart(groupOf(byte(last)) + 1) {
		first := append(stem, byte(last))
		if bytes.Compare(first, to) >= 0 {
			break
		}
		spans = append(spans, span{first, slices.MinFunc([][]byte{groupSpan(first).to, to}, bytes.Compare)})
	}
	return spans
}

// readGroups takes spans in order, each of one key or within one group. For each it returns the newest rows, deletes included,
// whose keys are as long as its first. A row's source is the volume in which it was found.
func (h *History) readGroups(ctx context.Context, spans []span, cached bool) ([][]row, error) {
	wanted := map[uint32][]span{}
	for _, s := range spans {
		volumes, err := h.locate(s.from)
		if err != nil {
			return nil, err
		}
		for _, number := range volumes {
			wanted[number] = append(wanted[number], s)
		}
	}
	// Each read has a list of its own, and those of newer volumes come first.
	var lists []*[]row
	var failure error
	all, reading := errgroup.WithContext(ctx)
	all.SetLimit(readsAtOnce)
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(wanted))) {
		r, err := h.openVolume(ctx, h.volumes[number-1])
		if err == nil {
			err = r.plan(ctx, wanted[number], readBytes, func(s stretch) bool {
				list := new([]row)
				lists = append(lists, list)
				all.Go(func() error { return r.readRows(reading, s, cached, collector(list, wanted[number], number)) })
				return reading.Err() == nil
			})
		}
		failure = err
		if failure != nil {
			break
		}
	}
	err := errors.Join(failure, all.Wait())
	if err == nil {
		err = unavailableIfEnded(ctx) // Or a plan may have stopped short.
	}
	if err != nil {
		return nil, err
	}
	found := make([][]row, len(spans))
	for _, list := range lists {
		for _, r := range *list {
			i := firstAbove(spans, r.key)
			found[i] = append(found[i], r)
		}
	}
	for i := range found {
		found[i] = newest(found[i])
	}
	return found, nil
}

// firstAbove returns the first span that ends above a key.
func firstAbove(spans []span, key []byte) int {
	i, atEnd := slices.BinarySearchFunc(spans, key, func(s span, key []byte) int { return bytes.Compare(s.to, key) })
	if atEnd {
		i++
	}
	return i
}

// collector returns a visitor that keeps the wanted rows of a volume.
func collector(list *[]row, wanted []span, volume uint32) func(row) {
	return func(r row) {
		if len(wanted) > 0 && bytes.Compare(wanted[0].to, r.key) <= 0 {
			wanted = wanted[firstAbove(wanted, r.key):]
		}
		if len(wanted) > 0 && len(r.key) == len(wanted[0].from) && bytes.Compare(wanted[0].from, r.key) <= 0 {
			r.source = volume
			*list = append(*list, r.clone())
		}
	}
}

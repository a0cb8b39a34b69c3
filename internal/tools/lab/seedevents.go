package lab

import (
	"math"
	"slices"
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

// withEvents adds the index of events to one cell's records, which are asked for by the periods that have these ends, and
// the rest. Each period has its own part of the index, which so is as cold as its rows. The application's other keys must be lower.
func (r records) withEvents(id cell.ID, ends []int64) records {
	events := r.schema.Events
	if events == nil {
		return r
	}
	bounds := slices.Concat([]int64{math.MinInt64}, ends, []int64{math.MaxInt64})
	index := func(period int, first uint64, put func(key, value []byte) error) (last uint64, _ error) {
		s := event.Seeder{Schema: r.schema, Rows: first, Put: put}
		err := r.of(id, bounds[period], bounds[period+1], 0, func(key, value []byte, _ int64) error { return s.Add(key, value) })
		if err == nil {
			err = s.Flush()
		}
		return s.Rows, err
	}
	counts := make([]func() (uint64, error), len(bounds)-1)
	for period := range counts {
		counts[period] = sync.OnceValues(func() (uint64, error) { return index(period, 0, func(_, _ []byte) error { return nil }) })
	}
	sum := func(counts []func() (uint64, error)) (rows uint64, err error) {
		for i := 0; i < len(counts) && err == nil; i++ {
			var n uint64
			n, err = counts[i]()
			rows += n
		}
		return rows, err
	}
	indexed := r
	indexed.of = func(id cell.ID, after, through int64, earlier int, put func(key, value []byte, unixMicro int64) error) error {
		period, dated := slices.Index(bounds, after), func(key, value []byte) error { return put(key, value, through) }
		before, others := counts[:period], counts[period+1:]
		if events.NewestFirst { // The index is then read backwards.
			before, others = others, before
		}
		rows, err := sum(before)
		if err == nil {
			err = r.of(id, after, through, earlier, put)
		}
		if err == nil {
			rows, err = index(period, rows, dated)
		}
		if err != nil || through != math.MaxInt64 {
			return err
		}
		more, err := sum(others)
		if err != nil {
			return err
		}
		return event.SeedProgress(events, rows+more, dated)
	}
	return indexed
}

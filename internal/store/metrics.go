package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

var statusNames = [...]string{
	msg.Done: "done", msg.Stale: "stale", msg.Behind: "behind",
	msg.Unavailable: "unavailable", msg.Overloaded: "overloaded", msg.Unknown: "unknown", msg.Queued: "queued", msg.Awaiting: "awaiting",
	msg.AskHome: "ask_home", msg.NoHistory: "no_history",
}

type metrics struct {
	replies            [len(statusNames)]prometheus.Counter
	dropped, discarded prometheus.Counter
	disputed           prometheus.Gauge
}

func (s *store) readings() node.Readings {
	return node.Readings{Registry: s.node.Metrics, Prefix: "cellgate_store_"}
}

func (s *store) registerMetrics() {
	with := promauto.With(s.node.Metrics)
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "cellgate", Subsystem: "store", Name: name, Help: help}
	}
	counter := func(name, help string) prometheus.CounterOpts { return prometheus.CounterOpts(opts(name, help)) }
	read := s.readings()

	replies := with.NewCounterVec(counter("replies_total", "Answers to gateways' requests."), []string{"status"})
	for status, name := range statusNames {
		s.metrics.replies[status] = replies.WithLabelValues(name)
	}
	s.metrics.dropped = with.NewCounter(counter("queue_full_total", "Messages turned away by a full queue."))
	s.metrics.discarded = with.NewCounter(counter("copies_discarded_total", "Copies set aside as damaged or diverged."))
	s.metrics.disputed = with.NewGauge(prometheus.GaugeOpts(opts("disputed_cells", "Cells of this home that are closed because their state is in question.")))
	read.Counter("syncs", "Syncs of the log.", func() uint64 { return s.engine.Stats().Syncs })
	read.Gauge("damage_timestamp_seconds", "When damage was last found on the disk, at the start or since; 0 if never.", func() float64 { return float64(s.faults.damaged.Load()) })
	read.Gauge("read_error_timestamp_seconds", "When a read of the disk last failed; 0 if never.", func() float64 { return float64(s.faults.unreadable.Load()) })
	read.Counter("log_written_bytes", "Bytes written to the log.", func() uint64 { return s.engine.Stats().LogWrittenBytes })
	read.Gauge("window_seconds", "How long the loop gathers work at present.", func() float64 { return s.pacer.usualRound().Seconds() })
	read.Gauge("log_bytes", "Size of the log on disk.", func() float64 { return float64(s.engine.Stats().LogBytes) })
	read.Gauge("resident_bytes", "Memory that holds the accounts, checksums and filters of homes and standbys.", func() float64 { return float64(s.engine.Stats().ImageBytes) })
	read.Gauge("stall_seconds", "How long the oldest sync or step of work has waited.", func() float64 {
		v := s.vitals()
		return max(v.SyncStall, v.Stall).Seconds()
	})
	read.Gauge("admitted_ratio", "The part of the work that callers ask for which is let in; 1 unless overloaded.", s.shedder.admitted)
	read.Gauge("pressure", "0 when calm, 1 while messages wait, and 2 while requests are shed. Background work gives way from 1.", func() float64 { return float64(s.pressure()) })
	read.Gauge("pending_transfers", "Transfers from this store's homes that are not yet credited or returned.", func() float64 { return float64(s.outboxTotals().Pending) })
	read.Gauge("transfers_stalled_seconds", "The longest that a home has waited for a cell to take any of its transfers.", func() float64 { return s.outboxTotals().Stalled.Seconds() })
	s.registerHistoryMetrics()
	read.Flag("disk_full", "1 while the disk has too little room for more copies, or is too slow for its writes.", func() bool { return s.engine.Full() })
}

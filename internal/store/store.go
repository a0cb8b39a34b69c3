// Package store is the store process. It connects the pure cores of package
// replica to the disk, the network and the clock, and decides nothing but the
// order in which work is done and how much of it to turn away.
//
// A store works in rounds. It reads the busy connections, gives each worker a turn with its share
// of the copies, starts one sync of the shared log, and writes each connection once. Each core has
// a loop, which takes any of those jobs (loop.go). Beats bypass the loops.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sdk "go.opentelemetry.io/otel/sdk/trace"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/tracing"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/backfill"
	"github.com/ferrowise/cellgate/internal/store/history"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/transport/wire"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

const (
	// A store that is told to stop waits for its cells to be moved, unless
	// none has been for handoverPatience, or maxHandover has passed.
	handoverPatience = 3 * time.Second
	maxHandover      = time.Minute
)

type store struct {
	node     *node.Node
	app      cellgate.App
	self     cell.Proc
	site     cell.Site
	engine   *storage.Engine
	backfill *backfill.Service
	auditor  *audit.Auditor
	uploader *backup.Uploader
	losses   *audit.Losses
	fetcher  *history.Fetcher
	places   *history.Places
	history  *history.Service
	net      *wire.Net
	pump     *wire.Pump
	pacer    *pacer
	spans    *spans
	permits  permits
	grid     gridSwitch
	agenda   agenda
	// everyWorker has the workers, and then aside, which takes no part in rounds.
	workers, everyWorker []*worker
	sets                 workerSets
	aside                *worker
	dealer               dealer
	owners               owners
	// disputed is for each cell's worker.
	disputed     [cell.Count]bool
	memoryBytes  int64
	readers      diskReaders
	meter        loadMeter
	shedder      shedder
	postponer    postponer
	controlPlane controlPlane
	containment  containment
	metrics      metrics
	faults       diskFaults
	// reserves has the reservation that waits to be saved, if any.
	reserves chan *msg.Reserve

	// cut is the backup's latest.
	cut atomic.Uint64
	// synced is the disk's latest durable replica.Ticket.
	synced atomic.Uint64
	// syncEnded says that a worker has waited for that, and no round has begun since.
	syncEnded atomic.Bool
	usage     atomic.Pointer[msg.Usage]
	leaving   atomic.Bool
	// needlessLoops is how many loops would find no core.
	needlessLoops atomic.Int64
	// tickedAt is when the workers were last ticked. It belongs to the loop that starts a round.
	tickedAt time.Duration
}

// Limits sizes a store's storage engine. A field that is zero takes the default.
type Limits struct {
	// MemoryBytes is for the cache, the write buffers and the accounts. The default
	// is three eighths of the node's memory.
	MemoryBytes int64
	// LogBytes is the size above which the log is trimmed, however new its entries are.
	LogBytes int64
}

// Run runs a store until ctx ends, when it first hands its cells over.
func Run(ctx context.Context, n *node.Node, app cellgate.App, limits Limits) error {
	s := newStore(n, app)
	if err := s.startWatch(); err != nil {
		return err
	}
	tracer, stopTracing := tracing.Start(n.Self, n.Log, sdk.WithSampler(sdk.AlwaysSample())) // The gateway has chosen.
	s.spans = newSpans(tracer)
	err := s.run(ctx, limits)
	s.containment.monitor.Stop()
	stopTracing()
	return err
}

func newStore(n *node.Node, app cellgate.App) *store {
	s := &store{node: n, app: guardApp(app), self: cell.Proc{Store: n.Self.ID, Boot: newBootID()}, site: n.Self.Site, net: wire.New(n), pacer: newPacer()}
	s.memoryBytes, s.containment.warden = node.MemoryBytes(), s.newWarden()
	for range workerCount() {
		s.workers = append(s.workers, newWorker(s))
	}
	s.aside = newWorker(s)
	s.aside.poked, s.everyWorker = make(chan struct{}, 1), append(slices.Clone(s.workers), s.aside)
	s.aside.join(new(workerSets), 1)
	s.dealer.start(clock.Now(), len(s.workers))
	for id := range cell.Count {
		s.owners.of[id].Store(s.workers[s.dealer.deal[id].Load()])
	}
	return s
}

func (s *store) run(ctx context.Context, limits Limits) error {
	n, app := s.node, s.app
	cachedFiles, err := s.cachedFiles(limits)
	if err != nil {
		return err
	}
	poller, err := newPoller()
	if err != nil {
		return err
	}
	defer poller.Close()
	s.reserves = make(chan *msg.Reserve, 1)
	s.pump = s.net.Pump(poller, s.pacer.announced)
	s.places = history.NewPlaces(n.Config)
	s.places.Sharing = n.Sharing
	s.engine, err = s.openEngine(ctx, storage.Options{
		History: state.HistoryConfig{Places: s.places.Of, Keys: s.places.Keys, Origins: (&archive.Origins{Keys: s.places.Keys}).Get},
		Log:     n.Log, Schema: app.Schema, AccessHints: app.AccessHints, Interrupt: ctx.Done(),
		Synced: s.onSynced, Damaged: s.onDamaged, Mended: s.onMended, Failed: s.onFailed, Banned: s.banned(), Forgetful: s.becomeBlank,
		MemoryBytes: cmp.Or(limits.MemoryBytes, node.MemoryBytes()/8*3), LogBytes: limits.LogBytes, CachedFiles: cachedFiles,
		ShortOfCores: s.shortOfCores,
	})
	if err != nil {
		return fmt.Errorf("open the data folder: %w", err)
	}
	s.backfill = backfill.New(s.engine, s.net.Send, s.onSnapshot, n.Log)
	s.auditor = audit.NewAuditor(app.Audit, copies{s}, s.openLosses())
	s.auditor.MemoDir, s.auditor.Slowdown = filepath.Join(n.Self.DataDir, "verified"), s.slowdown
	s.auditor.IdleCores, s.auditor.CheckFolder = s.idleCores, s.checkFolder
	err = s.serve(ctx)
	// These wait for other goroutines, so they are not deferred: a panic must end the store at once.
	s.auditor.Close()
	s.backfill.Close()
	return errors.Join(err, s.engine.Close())
}

// banned returns storage.Options.Banned. A cluster without regions can never gain any.
func (s *store) banned() func(cell.ID) bool {
	if len(s.node.Config().Regions) == 0 {
		return nil
	}
	return func(id cell.ID) bool { return !s.node.Config().Topology().Locality(id).Allows(s.node.Self.Site) }
}

// serve is the store's life between the opening of its data folder and the closing.
func (s *store) serve(ctx context.Context) error {
	n := s.node
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	s.uploader = backup.NewUploader(archived{copies{s}}, n.Log)
	s.uploader.Slowdown, s.uploader.IdleCores, s.uploader.Keys, s.uploader.Version = s.slowdown, s.idleCores, n.ArchiveKeys, n.ClusterVersion
	s.startHistory()
	s.registerMetrics()
	s.noteDamage(s.engine.DamagedAtStart())
	s.openCopies()
	n.ReportMended(s.onMended)
	if err := n.UseFile(reservationFile, s.loadReservation); err != nil {
		return fmt.Errorf("open the data folder: %w", err)
	}
	if err := n.Recall(s.savedRecords); err != nil {
		return err
	}
	n.KeepStores(s.controlPlane.route)
	if err := s.net.Serve(s.receive); err != nil {
		return err
	}
	n.ReportReadiness(s.ready)
	n.ReportLiveness(s.healthy)
	n.Log.Info("store started", "boot", s.self.Boot, "workers", len(s.workers))

	var wg sync.WaitGroup
	for range s.loopCount() {
		wg.Go(func() { s.runLoop(running) })
	}
	wg.Go(func() { s.aside.standAside(running) })
	wg.Go(func() { s.tick(running) })
	wg.Go(func() { s.watch(ctx, running) })
	wg.Go(func() { s.pacer.follow(running) })
	wg.Go(func() { s.followCrowding(running) })
	wg.Go(func() { s.tendHeap(running) })
	wg.Go(func() { s.reportUsage(running) })
	wg.Go(func() { s.keepReservations(running) })
	wg.Go(func() { s.keepLosses(running) })
	wg.Go(func() { s.uploader.Run(running) })
	wg.Go(func() { s.history.Run(running) })
	wg.Go(func() { s.tendHistory(running) })
	wg.Go(func() { n.ReportHealth(running, s.net.Connected, s.tellHealth) })
	<-ctx.Done()
	s.handOver()
	stop()
	wg.Wait()
	s.readers.running.Wait()
	s.fetcher.Close()
	s.engine.Flush()
	return s.net.Close()
}

func (s *store) openCopies() {
	s.controlPlane.vitals, s.controlPlane.connected, s.controlPlane.changed = s.vitals, s.net.Connected, make(chan struct{}, 1)
	s.controlPlane.heartbeater = replica.NewHeartbeater(s.self, s.node.Config().Topology(), s.controlPlane.record, s.net.Send)
	s.controlPlane.publisher = replica.NewRoutePublisher(s.node.Config().Topology(), s.controlPlane.route, s.net.Send)
	shares := map[*worker][]replica.Stored{}
	for i := range cell.Count {
		id := cell.ID(i)
		disk, saved := s.engine.Copy(id)
		shares[s.workerOf(id)] = append(shares[s.workerOf(id)], replica.Stored{Cell: id, Disk: disk, Saved: saved, Schema: s.app.Schema, Guesser: s.app.AccessHints.Keys})
	}
	seed := maphash.MakeSeed()
	for _, w := range s.everyWorker {
		w.group = replica.NewGroup(clock.Now(), s.self, w, shares[w])
		w.inUse.Store(true)
		w.group.ScreenWith(w.screen())
		w.group.HashKeysWith(func(key []byte) uint64 { return maphash.Bytes(seed, key) })
	}
}

func (s *store) savedRecords() (records []cell.Record) {
	for id := range cell.Count {
		_, saved := s.engine.Copy(cell.ID(id))
		records = append(records, saved.Record)
	}
	return records
}

func (s *store) vitals() replica.Vitals {
	v := replica.Vitals{SyncStall: s.engine.Stall(), Full: s.engine.Full(), Leaving: s.leaving.Load(), Handshakes: s.net.Handshakes(), Fetched: s.backfill.Fetched}
	v.Exhausted = s.engine.Room().Exhausted()
	now := clock.Now()
	v.Load, v.DiskFault, v.Usage = s.measureLoad(now), s.faults.recent(), s.usage.Load()
	v.ReadStall = s.readers.stall(now)
	v.Unreadable, v.Former = s.engine.States().Unreadable(), s.engine.States().Former
	for _, w := range s.everyWorker {
		v.Stall = max(v.Stall, w.stall(now))
	}
	return v
}

// handOver asks the controller to move this store's cells, and waits for that.
func (s *store) handOver() {
	s.leaving.Store(true)
	left, start := s.controlPlane.duties(), time.Now()
	s.node.Log.Info("handing cells over", "cells", left)
	for moved := start; left > 0; {
		if time.Since(moved) > handoverPatience || time.Since(start) > maxHandover {
			s.node.Log.Warn("stopping with cells that were not handed over", "cells", left)
			return
		}
		time.Sleep(5 * replica.TickInterval)
		if n := s.controlPlane.duties(); n != left {
			left, moved = n, time.Now()
		}
	}
	// Gateways that still route here learn better from a refusal than from silence.
	const lastRefusals = 400 * time.Millisecond
	time.Sleep(lastRefusals)
}

func (s *store) onSynced(t replica.Ticket) {
	s.synced.Store(uint64(t))
	if s.sets.waiting.Load() != 0 {
		s.noteSync()
	}
}

func (s *store) onSnapshot(id cell.ID, snapshot replica.Snapshot) {
	s.workerOf(id).do(task{cell: id, forCell: true, waits: snapshot != nil, run: func(now time.Duration, g *replica.Group) {
		if snapshot == nil {
			g.RejectSnapshot(now, id)
		} else {
			g.Install(now, id, snapshot)
		}
	}})
}

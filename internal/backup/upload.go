// Package backup keeps a cluster's archive current, and fills a cluster or a file from
// one. It works for any application.
//
// One member, the keeper, announces cuts, and writes a manifest once it has found every
// cell's mark of one in the archive (Coordinator). Each home uploads its cells' committed log
// and snapshots (Uploader). Nothing is queued for the archive: an upload reads the
// store's own log, and if that has been trimmed meanwhile a snapshot takes its place.
// So an archive that is slow or down holds no memory, no disk and no write.
//
// Cuts are numbered, and a home logs a mark when it hears a higher number than its own. Messages
// between cells carry their sender's number, and the mark comes before the message. So no cut has
// a transfer that has arrived but not left. A closed cell commits no mark: see standstill.go.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/crew"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// markTime lets a cut's marks commit before they are read, at twice the usual delay too.
	markTime = 400 * time.Millisecond
	// A bundle holds maxBundleBytes, and one more read. An entry counts entryBytes beyond its changes.
	maxBundleBytes, entryBytes = 8 << 20, 48
	// assignedFor is how long a store works on a cell after an order has named it.
	assignedFor = 3 * time.Second
	// uploadPatience is how long a bundle may take before the members are told.
	uploadPatience = 10 * time.Second
)

// View is a copy's state as it was at one entry.
type View interface {
	kv.Reader
	Applied() cell.Mark
	// Provisional reports whether the view's digests come from its own rows, and not from the log.
	Provisional() bool
	// These are as for a state.View.
	Digest() uint64
	SealedDigest() uint64
	Unindexed() bool
	Cold() *cold.History
	Segments() []*segment.Segment
	AuditSegment(g *segment.Segment, visit func(key, value []byte), rest func() error) error
	AuditHot(visit func(key, value []byte), rest func() error) error
	Close() error
}

// Store is a store, as its Uploader sees it.
type Store interface {
	View(id cell.ID) (View, error)
	// Marks returns how far every copy has applied.
	Marks(ctx context.Context) ([cell.Count]cell.Mark, error)
	// Homes returns the cells for which Standstill gives a cut. Those copies have applied every write that was acknowledged.
	Homes(ctx context.Context) ([cell.Count]bool, error)
	// Forces returns each copy's msg.Head.Forced.
	Forces(ctx context.Context) ([cell.Count]cell.Epoch, error)
	// Entries is like replica.Group.AppliedEntries, for a last that Marks has given.
	Entries(ctx context.Context, id cell.ID, after, last cell.Mark) ([]cell.Entry, error)
	// Cut has the homes mark a cut. It does not wait.
	Cut(n uint64)
	// Standstill is like replica.Group.Standstill.
	Standstill(ctx context.Context, id cell.ID) (applied cell.Mark, cut uint64, err error)
	// Now returns the cluster's time of day, by which cuts are marked. The machine's own may be wrong.
	Now() time.Time
	// Tell sends a message to every member.
	Tell(m msg.Message)
}

// Uploader does a store's part. It costs nothing until it gets an order.
type Uploader struct {
	// Slowdown, if set before Run, multiplies the rests of snapshots while callers need the store.
	// The log never waits for it: that bounds what a disaster can lose.
	Slowdown func() time.Duration
	// IdleCores, if set before Run, returns how many cores callers leave to first snapshots.
	IdleCores func() int
	// Keys may be set before the first order.
	Keys archive.Keys
	// Version, if set before Run, returns the cluster's.
	Version func() version.Version

	store Store
	log   *slog.Logger
	// These wake the three goroutines.
	bundleDue, snapshotDue, vouchDue chan struct{}

	// snapshotters take the snapshots.
	snapshotters crew.Crew

	mu  sync.Mutex
	job *job
}

// job is the work for one archive. Uploader.mu guards the fields from cut on.
type job struct {
	*place
	// awaited is what vouch answers next. Only that uses it.
	awaited question
	cut     uint64
	cells   [cell.Count]uploaded
	// probes has the members' latest.
	probes []msg.Probe
	// answered is what the reports answer. It was asked before the last bundle was read.
	answered question
	// seq is the number of the last bundle.
	seq uint64
	// logFailure and snapshotFailure are the errors of the last uploads.
	logFailure, snapshotFailure error
}

// uploaded is what a store knows of one cell in the archive.
type uploaded struct {
	head msg.Head
	// breaks counts the times that head was replaced, and not extended. An upload
	// that began before one is dropped.
	breaks     int
	assignedAt time.Time
	standstill msg.Standstill
	// retryStubsAt is when to look again for the volumes that the last snapshot lacks.
	retryStubsAt time.Time
}

func (c *uploaded) assigned() bool { return time.Since(c.assignedAt) < assignedFor }

// newer orders heads. A home that has been replaced may still upload what it had
// committed, and must not displace its successor.
func newer(h, than *msg.Head) bool {
	return cmp.Or(cmp.Compare(h.Generation, than.Generation), cmp.Compare(h.Last.Epoch, than.Last.Epoch), cmp.Compare(h.Seq, than.Seq)) > 0
}

// without returns a head that lacks some snapshots.
func without(h msg.Head, spoilt []string) msg.Head {
	if len(spoilt) > 0 {
		h.Snapshots = slices.DeleteFunc(slices.Clone(h.Snapshots), func(s msg.Snapshot) bool { return slices.Contains(spoilt, s.Name) })
	}
	return h
}

// NewUploader returns an Uploader, which Run sets going.
func NewUploader(store Store, log *slog.Logger) *Uploader {
	u := &Uploader{store: store, log: log, bundleDue: make(chan struct{}, 1), snapshotDue: make(chan struct{}, 1), vouchDue: make(chan struct{}, 1)}
	u.snapshotters.Spare = u.spareCores
	return u
}

// Hear takes an order without waiting. Every member sends much the same one.
func (u *Uploader) Hear(o *msg.BackupOrder) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.job != nil && !u.job.is(o.Archive, o.URL) {
		u.job.leave()
		u.job = nil
	}
	if o.URL == "" {
		return
	}
	if u.job == nil {
		u.job = &job{place: newPlace(o.Archive, o.URL, u.Keys)}
	}
	j := u.job
	j.probes = withProbes(j.probes, o.Probes)
	for _, h := range o.Heads {
		c := &j.cells[h.Cell]
		c.assignedAt = time.Now()
		if newer(&h, &c.head) {
			c.head = h
			c.breaks++
		}
		c.head = without(c.head, o.Spoilt)
	}
	if o.Cut > j.cut {
		j.cut = o.Cut
		u.store.Cut(o.Cut)
		wake(u.bundleDue)
		if j.logFailure != nil {
			wake(u.vouchDue)
		}
	} else if o.Cut < j.cut {
		wake(u.bundleDue) // The report tells a controller that has restarted where to go on.
	}
}

func wake(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run uploads until ctx ends.
func (u *Uploader) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { u.each(ctx, u.snapshotDue, u.uploadSnapshots) })
	wg.Go(func() { u.each(ctx, u.vouchDue, u.vouch) })
	u.each(ctx, u.bundleDue, u.uploadLog)
	wg.Wait()
}

func (u *Uploader) each(ctx context.Context, due chan struct{}, work func(context.Context, *job)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-due:
		}
		if j := u.current(); j != nil {
			j.use(ctx, func(ctx context.Context) { work(ctx, j) })
		}
	}
}

func (u *Uploader) current() *job {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.job
}

func (u *Uploader) uploadLog(ctx context.Context, j *job) {
	if clock.Sleep(ctx, markTime) {
		u.uploadBundles(ctx, j)
	}
}

var errSlow = fmt.Errorf("reading and uploading its log has taken over %v", uploadPatience)

func (u *Uploader) uploadBundles(ctx context.Context, j *job) {
	for more := true; more && u.current() == j; {
		slow := time.AfterFunc(uploadPatience, func() { u.report(j, &j.logFailure, errSlow) })
		var err error
		more, err = u.uploadBundle(ctx, j)
		slow.Stop()
		if err == nil && !more {
			u.noteStandstills(ctx, j)
		}
		u.report(j, &j.logFailure, err)
		if err == nil {
			wake(u.snapshotDue)
		}
	}
}

// report notes how an upload ended, and tells the members.
func (u *Uploader) report(j *job, failure *error, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case errors.Is(err, context.Canceled):
		return
	case err != nil && *failure == nil:
		u.log.Warn("the backup's upload is held up, and will keep trying", "error", err)
		*failure = err
	case !errors.Is(err, errSlow): // The last try's error says more.
		*failure = err
	}
	u.tellLocked(j)
}

func (u *Uploader) tellLocked(j *job) {
	r := &msg.BackupReport{Archive: j.id, URL: j.url, Cut: j.cut, Probes: j.answered.probes, HeldUp: j.logFailure != nil}
	for _, err := range []error{j.snapshotFailure, j.logFailure} {
		if _, ofPlace := errors.AsType[*archive.PlaceError](err); ofPlace {
			r.Failure = err.Error()
		} else if err != nil {
			r.Delay = err.Error()
		}
	}
	for i := range j.cells {
		if c := &j.cells[i]; c.assigned() && c.head.Seq != 0 {
			r.Heads = append(r.Heads, c.head)
			if j.answered.heldBy(&c.head) {
				r.Whole = append(r.Whole, cell.ID(i))
			}
			if archive.StandsAt(&c.standstill, &c.head) {
				r.Standstills = append(r.Standstills, c.standstill)
			}
		}
	}
	u.store.Tell(r)
}

// extension is a cell's next piece, and the head that it leads to.
type extension struct {
	uploaded
	piece archive.Piece
	// restarted says that the head is that of a new log, which has no piece yet.
	restarted bool
}

// uploadBundle stores what the store's cells have applied, and reports whether more is left.
func (u *Uploader) uploadBundle(ctx context.Context, j *job) (more bool, err error) {
	a, err := j.open(ctx)
	if err != nil {
		return false, err
	}
	asked, err := u.question(ctx, j)
	if err != nil {
		return false, err
	}
	applied := &asked.applied
	forced, err := u.store.Forces(ctx)
	if err != nil {
		return false, err
	}
	all, seq := u.plan(j, applied)
	var pieces []archive.Piece
	room := maxBundleBytes
	for i := range all {
		if room <= 0 {
			all, more = all[:i], true
			break
		}
		e := &all[i]
		if err := u.extend(ctx, e, applied[e.head.Cell], max(room/2, 1)); err != nil {
			return false, err
		}
		e.head.Forced = forced[e.head.Cell]
		room -= int(e.head.LogBytes)
		if len(e.piece.Entries) > 0 {
			pieces, more = append(pieces, e.piece), more || e.head.Last != applied[e.head.Cell]
		}
	}
	var name string
	if pieces != nil {
		name, err = a.PutBundle(ctx, seq, pieces)
		if err != nil {
			return false, err
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	j.extendHeads(all, seq, name)
	j.answered = asked
	return more, nil
}

// extendHeads takes the extensions of a bundle that has been stored.
func (j *job) extendHeads(all []extension, seq uint64, name string) {
	for _, e := range all {
		c := &j.cells[e.head.Cell]
		switch {
		case c.breaks != e.breaks:
		case len(e.piece.Entries) > 0:
			// A snapshot may have been finished meanwhile.
			e.head.Snapshots, e.head.LogBytes = c.head.Snapshots, c.head.LogBytes+e.head.LogBytes
			e.head.Seq, e.head.Bundle = seq, name
			c.head = e.head
		case e.restarted:
			e.head.Seq = seq
			c.head = e.head
			c.breaks++
		}
	}
}

// plan returns the cells whose heads are not where their copies are, those first that have waited longest,
// and a number for their bundle that is above those of the bundles before it.
func (u *Uploader) plan(j *job, applied *[cell.Count]cell.Mark) (all []extension, seq uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	seq = max(j.seq, j.cut*archive.SeqsPerCut)
	for id, c := range &j.cells {
		if c.assigned() && c.head.Last != applied[id] {
			c.head.Cell, c.head.LogBytes = cell.ID(id), 0
			all, seq = append(all, extension{uploaded: c}), max(seq, c.head.Seq)
		}
	}
	slices.SortStableFunc(all, func(a, b extension) int { return cmp.Compare(a.head.Seq, b.head.Seq) })
	j.seq = seq + 1
	return all, j.seq
}

// extend reads about maxBytes of a cell's next entries. If the log does not go on from
// the head, as after a long outage or a forced promotion, it starts a new one. So it does
// at a restore, whose entries hold a state in the order of its keys, and are no history.
func (u *Uploader) extend(ctx context.Context, e *extension, applied cell.Mark, maxBytes int) error {
	h := &e.head
	e.piece = archive.Piece{Cell: h.Cell, Beneath: h.Last, Prev: h.Bundle}
	if applied.Less(h.Last) {
		u.withView(h.Cell, func(view View) {
			if disowns(view, h) {
				e.restart(view, h.Generation+1)
			}
		})
		return nil
	}
	for broken := h.Seq == 0; h.Last != applied && h.LogBytes < uint64(maxBytes); {
		var entries []cell.Entry
		var err error
		if !broken {
			entries, err = u.store.Entries(ctx, h.Cell, h.Last, applied)
			broken = errors.Is(err, replica.ErrTrimmed) || errors.Is(err, replica.ErrNotInLog) ||
				slices.ContainsFunc(entries, func(e cell.Entry) bool { return replica.MetaIn(e.Changes).Closed })
		}
		digest, follows := digestAfter(h.Digest, entries)
		switch {
		case broken:
			u.withView(h.Cell, func(view View) { e.restart(view, h.Generation) })
			return nil
		case err != nil:
			return ctx.Err() // The copy has been replaced or is damaged, and another will be home.
		case !follows:
			u.withView(h.Cell, func(view View) { e.restart(view, h.Generation+1) })
			return nil
		}
		h.Digest = digest
		for _, entry := range entries {
			h.Last = cell.Mark{Epoch: entry.Epoch, Position: h.Last.Position + 1}
			h.LogBytes += uint64(len(entry.Changes)) + entryBytes
			if meta := replica.MetaIn(entry.Changes); meta.Cut > h.Cut {
				h.Cut, h.UnixMicro, h.Origin = meta.Cut, meta.At.UnixMicro, meta.Origin
			}
		}
		e.piece.Entries = append(e.piece.Entries, entries...)
	}
	return nil
}

// withView does nothing if the copy cannot be read, since another will then be home.
func (u *Uploader) withView(id cell.ID, use func(View)) {
	if view, err := u.store.View(id); err == nil {
		defer view.Close()
		use(view)
	}
}

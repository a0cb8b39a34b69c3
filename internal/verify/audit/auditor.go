package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/crew"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// abandonAfter is how long a run outlasts its last order.
	abandonAfter = 30 * time.Second
	// stallAfter is how long one step may take, such as a flush or the read of a table. A call
	// to a disk that hangs cannot be ended, so the run is then given up around it.
	stallAfter = 30 * time.Second
	// maxAtWork bounds the runs that hold views, with those that were given up and still wait for the disk.
	maxAtWork = 3
	// A store's copies have applyPatience in all to reach their targets.
	applyPatience = 10 * time.Second
	applyPoll     = 20 * time.Millisecond
	// maxRolledBytes bounds the changes that a store keeps in memory, each of
	// which costs changeBytes beyond its key and value.
	maxRolledBytes = 256 << 20
	changeBytes    = 64
	maxFindings    = 16
	// pinsPerCore views are opened at once on each idle core, since each mostly waits for a flush's syncs.
	pinsPerCore = 4
)

var (
	errGivenUp = errors.New("the store has given the run up")
	errStalled = fmt.Errorf("the store's disk, its work or the places of history have stalled for %v", stallAfter)
)

// View is a copy's state as it was at one entry.
type View interface {
	kv.Reader
	Applied() cell.Mark
	// Audit gives every row to visit, in order, and then compares their sums with the log's digests.
	// It calls rest between steps, and stops at its error.
	Audit(visit func(key, value []byte), rest func() error) error
	// CheckFiles reads the copy's files past any cache, and rests likewise.
	CheckFiles(rest func() error) error
	Close() error
}

// Copies is a store, as its Auditor sees it.
type Copies interface {
	View(id cell.ID) (View, error)
	// Marks returns how far every copy has applied, as nearly at once as it can.
	Marks(ctx context.Context) ([cell.Count]cell.Mark, error)
	// Entries is like replica.Group.AppliedEntries.
	Entries(ctx context.Context, id cell.ID, after, last cell.Mark) ([]cell.Entry, error)
	// Survey lends a cell's state, or the one that was last set aside.
	Survey(id cell.ID, aside bool, read func(Surveyable) error) error
}

// Auditor does a store's part, for one run at a time. It is safe for concurrent use.
type Auditor struct {
	// MemoDir is where routine runs note what they have read. If it is empty, every run reads everything.
	MemoDir string
	// Slowdown, if set, divides a run's share while callers need the store.
	Slowdown func() time.Duration
	// IdleCores, if set, returns how many cores callers leave to a run that may use them.
	IdleCores func() int
	// CheckFolder, if set, reads the files that all copies share. A run that reads everything calls it with its first copy.
	CheckFolder func(rest func() error) error

	rules  *cellgate.Audit
	copies Copies
	losses *Losses
	wg     sync.WaitGroup

	// mu guards the fields below, and what an audit has to report.
	mu      sync.Mutex
	current *audit
	closed  bool
	// atWork counts the runs whose work has not returned.
	atWork int
	// surveying says that a Survey is being answered.
	surveying bool
}

// audit is one run in one store.
type audit struct {
	*Auditor
	folderChecked atomic.Bool
	first         Order
	stop          context.CancelCauseFunc
	idle          *time.Timer
	// over says why the run has ended, if it has. Its work may still be waiting for the disk.
	over error
	// Each of these takes the first value that is ordered.
	markAt  chan time.Duration
	targets chan []Target

	pinned   int
	marks    []cell.Mark
	unable   []int
	findings []Finding
}

// NewAuditor returns an Auditor, which costs nothing until it gets an order. rules may be nil.
func NewAuditor(rules *cellgate.Audit, copies Copies, losses *Losses) *Auditor {
	return &Auditor{rules: rules, copies: copies, losses: losses}
}

// Close ends any run, and returns when its views are closed.
func (a *Auditor) Close() {
	a.mu.Lock()
	a.closed = true
	if a.current != nil {
		a.current.stop(errGivenUp)
	}
	a.mu.Unlock()
	a.wg.Wait()
}

// Take takes an encoded Order, and returns an encoded Report. Only a Survey waits, for the disk.
func (a *Auditor) Take(order []byte) []byte {
	report, err := a.take(order)
	if err != nil {
		report = Report{Refusal: err.Error()}
	}
	report.Now = clock.Now()
	encoded, _ := json.Marshal(report) // No field can fail.
	return encoded
}

func parseOrder(encoded []byte) (o Order, err error) {
	switch err := json.Unmarshal(encoded, &o); {
	case err != nil:
		return o, fmt.Errorf("the order is malformed: %w", err)
	case o.Version != Version:
		return o, fmt.Errorf("the order is of version %d, and this store takes %d", o.Version, Version)
	case o.Lost != nil, o.Survey != nil:
	case len(o.Cells) > cell.Count || slices.ContainsFunc(o.Cells, func(id int) bool { return id < 0 || id >= cell.Count }),
		o.Share <= 0 || o.Share > 1 || o.Have < 0 || o.Targets != nil && len(o.Targets) != len(o.Cells):
		return o, errors.New("the order is out of range")
	}
	return o, nil
}

func (a *Auditor) take(encoded []byte) (Report, error) {
	o, err := parseOrder(encoded)
	if err != nil {
		return Report{}, err
	}
	if o.Lost != nil {
		loss, next := a.losses.page(*o.Lost)
		return Report{Loss: loss, Next: next}, nil
	}
	if o.Survey != nil {
		found, err := a.survey(*o.Survey)
		return Report{Surveyed: found}, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch run := a.current; {
	case run != nil && run.first.Run == o.Run && slices.Equal(run.first.Cells, o.Cells):
	case run != nil && run.over == nil:
		return Report{}, errors.New("another verify is running")
	case a.closed || o.End || o.MarkAt != 0:
		return Report{}, errors.New("the store has restarted since the run began, or is stopping")
	case a.atWork >= maxAtWork:
		return Report{}, errors.New("earlier runs still wait for the store's disk, which may have stalled")
	default:
		a.startLocked(o)
	}
	return a.current.followLocked(o)
}

func (a *Auditor) startLocked(o Order) {
	ctx, stop := context.WithCancelCause(context.Background())
	run := &audit{
		Auditor: a, first: o, stop: stop, idle: time.AfterFunc(abandonAfter, func() { stop(errGivenUp) }),
		markAt: make(chan time.Duration, 1), targets: make(chan []Target, 1),
	}
	a.current = run
	a.atWork++
	a.wg.Go(func() {
		run.work(ctx)
		run.update(func() { a.atWork-- })
	})
	a.wg.Go(func() {
		<-ctx.Done()
		run.idle.Stop()
		run.update(func() { run.over, run.findings = context.Cause(ctx), nil })
	})
}

func (a *audit) followLocked(o Order) (Report, error) {
	switch {
	case a.over != nil:
		return Report{}, a.over
	case o.End:
		a.stop(errGivenUp)
		a.over = errGivenUp
		return Report{}, nil
	}
	a.idle.Reset(abandonAfter)
	r := Report{Pinned: a.pinned, Findings: a.findings[min(o.Have, len(a.findings)):]}
	r.Findings = r.Findings[:min(len(r.Findings), maxFindings)]
	if o.Targets != nil {
		offer(a.targets, o.Targets)
	} else {
		r.Marks, r.Unable = a.marks, a.unable
		if o.MarkAt != 0 {
			offer(a.markAt, o.MarkAt)
		}
	}
	return r, nil
}

func offer[T any](c chan T, v T) {
	select {
	case c <- v:
	default:
	}
}

func await[T any](p *pacer, c chan T) (v T, ok bool) {
	p.waiting(func() {
		select {
		case v, ok = <-c:
		case <-p.ctx.Done():
		}
	})
	return v, ok
}

func (a *audit) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
}

// subject is a copy under audit. After an error it has no view.
type subject struct {
	id cell.ID
	rolled
	// at is how far it has been rolled.
	at  cell.Mark
	err error
}

func (s *subject) release(err error) {
	if s.view != nil {
		_ = s.view.Close() // Nothing was written through it.
	}
	s.rolled, s.err = rolled{}, err
}

// work goes through the four stages, unless ctx ends first.
func (a *audit) work(ctx context.Context) {
	subjects := make([]subject, len(a.first.Cells))
	defer func() {
		for i := range subjects {
			subjects[i].release(nil)
		}
	}()
	a.eachCopy(ctx, pinsPerCore, func(i int, _ *pacer) {
		s := &subjects[i]
		s.id = cell.ID(a.first.Cells[i])
		s.view, s.err = a.copies.View(s.id)
		a.update(func() { a.pinned++ })
	})
	var targets []Target
	var ok bool
	a.withPacer(ctx, &crew.Crew{Spare: a.spare(1)}, func(pace *pacer) {
		r := &roller{a.copies, pace, maxRolledBytes}
		if a.mark(r, subjects) {
			targets, ok = await(pace, a.targets)
		}
		if ok { // All are rolled before any is read, as the log is kept for only so long.
			r.rollAll(subjects, targets)
		}
	})
	if !ok {
		return
	}
	found := make([]*Finding, len(subjects))
	a.eachCopy(ctx, 1, func(i int, pace *pacer) {
		pace.slowdown = a.Slowdown // Until now, any delay would have added to what must be rolled.
		finding := a.read(&subjects[i], pace, targets[i].Summarize)
		subjects[i].release(nil)
		a.update(func() { // Findings are reported in the order of the cells.
			found[i] = &finding
			for n := len(a.findings); n < len(found) && found[n] != nil && ctx.Err() == nil; n++ {
				a.findings = append(a.findings, *found[n])
			}
		})
	})
}

// spare returns a crew's Spare, with so many workers for each core.
func (a *audit) spare(perCore int) func() int {
	if !a.first.UseIdle || a.IdleCores == nil {
		return nil
	}
	return func() int { return perCore * a.IdleCores() }
}

// eachCopy calls do with the index of each of the run's cells, until ctx ends.
func (a *audit) eachCopy(ctx context.Context, perCore int, do func(i int, pace *pacer)) {
	var taken atomic.Int64
	workers := &crew.Crew{Spare: a.spare(perCore)}
	workers.Run(func(stay func() bool) {
		a.withPacer(ctx, workers, func(pace *pacer) {
			for pace.rest() && stay() {
				i := int(taken.Add(1)) - 1
				if i >= len(a.first.Cells) {
					return
				}
				do(i, pace)
			}
		})
	})
}

// withPacer runs one worker's work, and gives the run up if that stalls.
func (a *audit) withPacer(ctx context.Context, workers *crew.Crew, work func(*pacer)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	pace := &pacer{ctx: ctx, share: a.first.Share, sharers: workers.Sharers, since: time.Now(), processorTime: threadTime, usedBefore: threadTime()}
	pace.watchdog = time.AfterFunc(stallAfter, func() { a.stop(errStalled) })
	defer pace.watchdog.Stop()
	work(pace)
}

// mark notes how far each copy has applied, and whether its view can be brought so far. It cannot if a snapshot has filled the copy meanwhile.
func (a *audit) mark(r *roller, subjects []subject) bool {
	at, ok := await(r.pacer, a.markAt)
	if !ok || !clock.Sleep(r.ctx, at-clock.Now()) {
		return false
	}
	all, err := a.copies.Marks(r.ctx)
	if err != nil {
		return false
	}
	marks := make([]cell.Mark, len(a.first.Cells))
	var unable []int
	for i, id := range a.first.Cells {
		s := &subjects[i]
		marks[i] = all[id]
		if s.err == nil && s.view.Applied().Less(marks[i]) { // One that has been dropped since has gone back.
			r.try(s, marks[i], true)
		}
		if s.err != nil {
			unable = append(unable, id)
		}
	}
	a.update(func() { a.marks, a.unable = marks, unable })
	return true
}

// roller brings views to their targets, within a store's limits.
type roller struct {
	copies Copies
	*pacer
	roomBytes int
}

// rollAll comes back to the copies that are behind. Were it to wait for one, a move
// could take the others away meanwhile.
func (r *roller) rollAll(subjects []subject, targets []Target) {
	deadline := time.Now().Add(applyPatience)
	for again := true; again; again = again && clock.Sleep(r.ctx, applyPoll) {
		again = false
		for i := range subjects {
			again = r.try(&subjects[i], targets[i].Mark, time.Now().Before(deadline)) || again
		}
	}
}

// try rolls a subject, and reports whether to come back to it. It gives up one that has failed, or is behind and may not be waited for.
func (r *roller) try(s *subject, target cell.Mark, mayWait bool) (again bool) {
	if s.err != nil {
		return false
	}
	err := r.roll(s, target)
	again = mayWait && errors.Is(err, replica.ErrNotApplied)
	if err != nil && !again {
		s.release(err)
	}
	return again
}

func (r *roller) roll(s *subject, target cell.Mark) error {
	if s.changes == nil {
		s.changes, s.at = map[string]string{}, s.view.Applied()
	}
	for s.at != target {
		entries, err := r.copies.Entries(r.ctx, s.id, s.at, target)
		for _, e := range entries {
			err = errors.Join(err, kv.Changes(e.Changes).Each(func(key, value []byte) {
				if _, again := s.changes[string(key)]; !again {
					r.roomBytes -= len(key) + len(value) + changeBytes
				}
				s.changes[string(key)] = string(value)
			}))
			s.at = cell.Mark{Epoch: e.Epoch, Position: s.at.Position + 1}
		}
		switch {
		case err != nil:
			return err
		case r.roomBytes < 0:
			return fmt.Errorf("over %d MiB was written while the store pinned its copies; give it more CPU", maxRolledBytes>>20)
		case !r.rest():
			return r.ctx.Err()
		}
	}
	return nil
}

// reading is one way to read a subject: whole, or routine.
type reading interface {
	digest() (Finding, error)
	// summarize returns nil if the application must read everything.
	summarize(*cellgate.Audit) ([]byte, error)
	checkFiles(*Finding) error
}

type whole struct {
	*subject
	pace *pacer
}

func (w whole) digest() (Finding, error) {
	return digest(paced{&rolled{audited{w.view, w.view.Audit}, w.changes}, w.pace}, nil)
}

func (whole) summarize(*cellgate.Audit) ([]byte, error) { return nil, nil }
func (w whole) checkFiles(*Finding) error               { return w.view.CheckFiles(w.pace.pause) }

func (a *audit) read(s *subject, pace *pacer, summarize bool) Finding {
	if s.err != nil {
		return Finding{Skipped: s.err.Error()}
	}
	state := paced{&s.rolled, pace}
	var r reading = whole{s, pace}
	var since *routine
	if view, ok := s.view.(SegmentedView); ok && !a.first.All && a.MemoDir != "" {
		since = &routine{subject: s, view: view, pace: pace, memo: loadMemo(memoPath(a.MemoDir, s.id))}
		defer since.save(memoPath(a.MemoDir, s.id))
		r = since
	} else if ok && view.ColdPeriods() > 0 {
		r = wholeAboveCold{&routine{subject: s, view: view, pace: pace}, summarize}
	}
	f, err := r.digest()
	var meta replica.Meta
	if err == nil {
		meta, err = replica.ReadMeta(state)
	}
	if meta.Closed {
		return Finding{Skipped: "the cell is being restored"}
	}
	if err == nil && summarize && a.rules != nil {
		f.Origin = meta.Origin
		f.Summary, err = a.summarize(s.id, r, state)
		if err == nil && since != nil {
			f.ColdBytes = since.coldBytes(since.summarized)
		}
		err = f.noteCold(err)
	}
	if summarize && since != nil {
		f.Unread += since.coldBytes(0) - f.ColdBytes
	}
	if err == nil {
		err = r.checkFiles(&f)
	}
	if err == nil && a.first.All && a.CheckFolder != nil && !a.folderChecked.Swap(true) {
		err = a.CheckFolder(pace.pause)
	}
	if err != nil {
		return Finding{Unreadable: err.Error()}
	}
	return f
}

func (a *audit) summarize(id cell.ID, r reading, state kv.Reader) ([]byte, error) {
	summary, err := r.summarize(a.rules)
	if err == nil && summary == nil {
		summary, err = a.rules.Summarize(id, state)
	}
	if err != nil {
		return nil, err
	} else if !json.Valid(summary) {
		return nil, errors.New("the application's summary is not JSON")
	}
	return summary, nil
}

package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

const (
	pollEvery = 100 * time.Millisecond
	// markLead lets the instant of marking reach every store before it comes.
	markLead = time.Second
	// A store that has not answered for giveUpAfter is left out.
	giveUpAfter = 10 * time.Second
	endTimeout  = 2 * time.Second
	// clockSamples is the least number of answers that a store's clock is read from.
	clockSamples = 5
	// maxRuns bounds the runs that planned moves can spoil.
	maxRuns = 3
)

// Cluster is the part of an admin.Client that Run uses.
type Cluster interface {
	Status(ctx context.Context) (*admin.Status, error)
	AskStore(ctx context.Context, member, store string, order, report any) error
	CheckFolder(ctx context.Context, member string) (admin.FolderCheck, error)
	MemberAt(site string) string
}

// Options says how to verify.
type Options struct {
	// Share is the part of one core that each store may use, above 0 and up to 1.
	Share float64
	// UseIdle lets a store that has next to no callers use its other cores too, without rests.
	UseIdle bool
	// All has every row read, and not only the hot state and what is new to each store since the last run.
	// Unless Only is set, the members read their files too.
	All bool
	// Only, if set, is the one cell to check. Its transfers with others are then left out.
	Only *cell.ID
	// Progress, if set, is told how many copies have passed a stage.
	Progress func(stage string, done, total int)
}

// party is a store that takes part in a run.
type party struct {
	store, member string
	order         audit.Order
	// err says why the store has dropped out.
	err     error
	heardAt time.Time

	// offset turns the run's time into the store's. It comes from the quickest of
	// the answers, and is wrong by less than half of that round trip.
	offset, quickest time.Duration
	answers          int

	pinned   int
	marks    []cell.Mark
	unable   []int
	findings []audit.Finding
}

type run struct {
	Options
	// rules is nil if the application has no audit.
	rules   *cellgate.Audit
	cluster Cluster
	start   time.Time
	// again, unless it is nil, has the only cells to read: those that an earlier run left in doubt.
	again   []cell.ID
	parties []*party
	// These are the cluster at the start, just after the instant of marking, and at the end.
	first, marked, last *admin.Status
}

func (r *run) skips(id cell.ID) bool {
	return r.Only != nil && *r.Only != id || r.again != nil && !slices.Contains(r.again, id)
}

// Run verifies a cluster. An error means that it has no result: whatever it finds
// wrong, or cannot check, is in the Result.
func Run(ctx context.Context, cluster Cluster, app cellgate.App, options Options) (*Result, error) {
	for runs := 1; ; runs++ {
		r := &run{Options: options, rules: app.Audit, cluster: cluster, start: time.Now()}
		result, err := r.do(ctx)
		if err != nil {
			return nil, err
		}
		// The books are of one instant. If a move has spoilt them, only another whole run will do.
		if runs == maxRuns || !result.spoiltByMove() || result.complete() {
			if err := r.rereadLaggards(ctx, result); err != nil {
				return nil, err
			}
			if err := r.followMoves(ctx, result); err != nil {
				return nil, err
			}
			r.checkMembers(ctx, result)
			return result, ctx.Err()
		}
	}
}

// rereadLaggards gives the application a later summary of each cell that seems to lack a write.
func (r *run) rereadLaggards(ctx context.Context, result *Result) error {
	if len(result.Books.Reread) == 0 {
		return nil
	}
	reread := r.of(result.Books.Reread)
	later, err := reread.do(ctx)
	if err != nil {
		return err
	}
	for _, s := range later.summaries {
		// The home of a cell that is only open may have yet to apply what the last one committed.
		if reread.vouched(int(s.Cell)) && reread.first.Cells[s.Cell].State == cell.Serving {
			if i := slices.IndexFunc(result.summaries, func(first cellgate.Summary) bool { return first.Cell == s.Cell }); i >= 0 {
				result.summaries[i].Later = s.JSON
			}
		}
	}
	result.count(r.rules, result.summaries)
	result.Verdict = result.verdict()
	return nil
}

// of returns a new run, which reads only some cells.
func (r *run) of(cells []cell.ID) *run {
	return &run{Options: r.Options, cluster: r.cluster, start: time.Now(), again: cells}
}

func (r *run) do(ctx context.Context) (_ *Result, err error) {
	r.first, err = r.cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	r.enlist(r.first)
	defer r.end(ctx)

	r.poll(ctx, "pinning copies", func(p *party) int {
		if p.answers < clockSamples {
			return 0
		}
		return p.pinned
	})
	markAt := time.Since(r.start) + markLead
	for _, p := range r.parties {
		p.order.MarkAt = markAt + p.offset
	}
	r.poll(ctx, "choosing an instant", func(p *party) int { return len(p.marks) })
	targets := r.aim()
	r.each(func(p *party) { r.ask(ctx, p) })
	r.marked, err = r.cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	r.poll(ctx, "reading copies", func(p *party) int { return len(p.findings) })
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if !slices.ContainsFunc(r.parties, func(p *party) bool { return len(p.findings) > 0 }) {
		return nil, fmt.Errorf("no store read a copy: %w", r.firstError())
	}
	r.last, err = r.cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	return r.judge(r.start.Add(markAt), targets), nil
}

func (r *run) firstError() error {
	for _, p := range r.parties {
		if p.err != nil {
			return fmt.Errorf("%s: %w", p.store, p.err)
		}
	}
	return errors.New("the controller has placed no copy to read")
}

// memberFor returns the nearest member to a store that is up.
func memberFor(cluster Cluster, s *admin.Status, store admin.Store) string {
	if slices.ContainsFunc(s.Sites, func(site admin.Site) bool { return site.Name == store.Site && site.MemberAlive && site.Members > 0 }) {
		return cluster.MemberAt(store.Site)
	}
	return s.Member
}

// enlist asks each store for the copies that the records give it, but for those
// that a planned move has yet to fill: followMoves comes back to them.
func (r *run) enlist(s *admin.Status) {
	id := rand.Uint64()
	for _, store := range s.Stores {
		p := &party{store: store.Name, member: memberFor(r.cluster, s, store), heardAt: r.start, order: audit.Order{Version: audit.Version, Run: id, Share: r.Share, UseIdle: r.UseIdle, All: r.All}}
		if !store.Alive {
			p.err = fmt.Errorf("the store is %s", store.Health)
		}
		for _, c := range s.Cells {
			if r.skips(c.Cell) {
				continue
			}
			if slices.Contains(c.MemberStores(), store.Name) || c.SpareStore == store.Name && !c.FillingSpare {
				p.order.Cells = append(p.order.Cells, int(c.Cell))
			}
		}
		if len(p.order.Cells) > 0 {
			r.parties = append(r.parties, p)
		}
	}
}

// poll repeats the orders until done has counted every copy of every store that
// is left. Stores that are done are asked too, or they would give the run up.
func (r *run) poll(ctx context.Context, stage string, done func(*party) int) {
	for {
		r.each(func(p *party) { r.ask(ctx, p) })
		passed, total := 0, 0
		for _, p := range r.parties {
			if p.err == nil {
				passed, total = passed+done(p), total+len(p.order.Cells)
			}
		}
		if r.Progress != nil {
			r.Progress(stage, passed, total)
		}
		if passed >= total || !clock.Sleep(ctx, pollEvery) {
			return
		}
	}
}

func (r *run) each(do func(*party)) {
	var wg sync.WaitGroup
	for _, p := range r.parties {
		if p.err == nil {
			wg.Go(func() { do(p) })
		}
	}
	wg.Wait()
}

func (r *run) ask(ctx context.Context, p *party) {
	var report audit.Report
	sent := time.Now()
	err := r.cluster.AskStore(ctx, p.member, p.store, p.order, &report)
	switch {
	case err != nil && time.Since(p.heardAt) > giveUpAfter:
		p.err = err
	case err != nil:
	case report.Refusal != "":
		p.err = fmt.Errorf("refused: %s", report.Refusal)
	default:
		p.heardAt = time.Now()
		if took := p.heardAt.Sub(sent); p.answers == 0 || took < p.quickest {
			p.quickest, p.offset = took, report.Now-sent.Sub(r.start)-took/2
		}
		if len(report.Marks) == len(p.order.Cells) {
			p.marks, p.unable = report.Marks, report.Unable
		}
		p.answers, p.pinned, p.findings = p.answers+1, report.Pinned, append(p.findings, report.Findings...)
		p.order.Have = len(p.findings)
	}
}

// aim gives each cell the furthest of its marks as its target. Of the copies that can be read,
// the furthest audits it, since that is the surest to get there.
func (r *run) aim() (targets [cell.Count]cell.Mark) {
	var furthest [cell.Count]*audit.Target
	var reached [cell.Count]cell.Mark
	for _, p := range r.parties {
		if p.err != nil || p.marks == nil {
			continue
		}
		p.order.Targets = make([]audit.Target, len(p.marks))
		for i, id := range p.order.Cells {
			mark := p.marks[i]
			if targets[id].Less(mark) {
				targets[id] = mark
			}
			// Ties go now one way and now the other, which spreads the work.
			if !slices.Contains(p.unable, id) && (furthest[id] == nil || reached[id].Less(mark) || reached[id] == mark && i%2 == 0) {
				reached[id], furthest[id] = mark, &p.order.Targets[i]
			}
		}
	}
	for _, p := range r.parties {
		for i := range p.order.Targets {
			id, t := p.order.Cells[i], &p.order.Targets[i]
			*t = audit.Target{Mark: targets[id], Summarize: furthest[id] == t}
		}
	}
	return targets
}

// end lets the stores drop their views at once, also after an interrupt.
func (r *run) end(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
	defer cancel()
	r.each(func(p *party) {
		p.order.End = true
		r.ask(ctx, p)
	})
}

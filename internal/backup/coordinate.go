package backup

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const (
	// A cut is announced each cutEvery. A member looks at its log's state each lookEvery.
	cutEvery, lookEvery = archive.CutEvery, 250 * time.Millisecond
	// failureLife outlasts an upload that runs into its time limit.
	failureLife = 75 * time.Second
	// maxPaceThreads can read about 2 GB/s.
	maxPaceThreads = 4
)

// Cluster is what a member knows at one moment.
type Cluster struct {
	failover.Backup
	Version version.Version
	// History is that of the members' log. It changes when most of them restart.
	History uint64
	Self    cell.NodeID
	// Leader is zero if none is known, and Leading says that it is this member.
	Leader  cell.NodeID
	Leading bool
	// Homes and Standbys have each cell's pair, and Members the other members.
	Homes, Standbys [cell.Count]cell.NodeID
	Stores, Members []cell.NodeID
	// Terms has the epoch of the marker of each cell's pair, or zero if its record is in doubt.
	Terms [cell.Count]cell.Epoch
}

// Coordinator does a member's part. Each member hears all that the stores report, so any
// can go on as keeper. Only the setting is in Raft: the rest is in the archive and the cells.
type Coordinator struct {
	// Keys may be set before Run.
	Keys archive.Keys

	log  *slog.Logger
	send func(msg.Addr, msg.Message)
	// wall reads the cluster's time.
	wall func() time.Time
	// manifestDue wakes the goroutine that writes manifests.
	manifestDue chan struct{}
	// questions has the keepers' that this member has yet to answer, and awaited a channel for the answer to each of its own.
	questions chan askedBy
	awaited   sync.Map

	mu      sync.Mutex
	cluster Cluster
	// cut is the highest that has been heard of.
	cut uint64
	// cutDue is when this member may raise that next.
	cutDue   time.Time
	progress *progress
	// started is the last start that an operator asked of this member.
	started start
}

// progress is a member's knowledge of one archive in one place. Coordinator.mu guards the fields from loaded on.
type progress struct {
	*place
	// run names the clock of its probes, which counts from began.
	run   uint64
	began time.Time
	// loaded says that the archive's end has been read.
	loaded bool
	// inherited is the highest cut that a head had marked there. Those heads may be of another history than the cells
	// now have, so no cut up to this one is made from them: it could mix the two.
	inherited uint64
	cells     [cell.Count]reported
	news      msg.BackupNews
	// newsAt is when the cut in that last changed, and newest is the highest that it has been.
	newsAt time.Time
	newest uint64
	// tenure is nil unless this member is the keeper.
	tenure *tenure
	// failures has each store's, and at zero this member's own.
	failures map[cell.NodeID]failure
	access   access
	keeping
}

func newProgress(id, url string, keys archive.Keys) *progress {
	now := time.Now()
	p := &progress{place: newPlace(id, url, keys), run: rand.Uint64(), began: now, newsAt: now, access: access{workedAt: now}}
	p.failures, p.members = map[cell.NodeID]failure{}, map[cell.NodeID]gossip{}
	return p
}

func (p *progress) hear(news msg.BackupNews) {
	switch {
	case news.Cut < p.newest:
		p.newsAt = p.began // The answers that dated it may have been forgotten.
	case news.Cut != p.news.Cut:
		p.newsAt = time.Now()
	}
	p.news, p.newest = news, max(p.newest, news.Cut)
}

// failure has the Failure, Delay and HeldUp of a msg.BackupReport.
type failure struct {
	text, delay string
	heldUp      bool
	// at is when it came, and since when heldUp last changed.
	at, since time.Time
}

// NewCoordinator returns a Coordinator, which Run sets going.
func NewCoordinator(send func(msg.Addr, msg.Message), wall func() time.Time, log *slog.Logger) *Coordinator {
	return &Coordinator{log: log, send: send, wall: wall, manifestDue: make(chan struct{}, 1), questions: make(chan askedBy, maxQuestions)}
}

// Run works until ctx ends. look must fail only then.
func (c *Coordinator) Run(ctx context.Context, look func() (Cluster, error), asLeader Confirm) {
	var wg sync.WaitGroup
	confirm := func(ctx context.Context) (Cluster, error) { return c.confirm(ctx, asLeader) }
	wg.Go(func() { c.answerKeepers(ctx, asLeader) })
	// The next cut has a pace of its own, so that it does not queue behind the reading of a whole archive.
	share := min(max(threads.Most/2, 1), maxPaceThreads)
	wg.Go(func() { c.writeManifests(archive.Paced(ctx, share), confirm) })
	wg.Go(func() {
		c.whileLoaded(archive.Paced(ctx, share), func(ctx context.Context, p *progress, t *tenure) { c.writePartials(ctx, p, t, confirm) })
	})
	wg.Go(func() { c.tryAccess(ctx) })
	upkeep := archive.Paced(ctx, share)
	wg.Go(func() { c.whileKeeping(upkeep, c.audit) })
	wg.Go(func() { c.whileLoaded(upkeep, c.auditPartials) })
	wg.Go(func() { c.whileKeeping(upkeep, c.watchSegments) })
	wg.Go(func() { c.whileKeeping(upkeep, c.listKept) })
	wg.Go(func() { c.whileKeeping(upkeep, c.surveyKept) })
	wg.Go(func() { c.whileKeeping(upkeep, c.probeUnread) })
	wg.Go(func() { c.whileKeeping(upkeep, c.pack) })
	wg.Go(func() {
		c.whileKeeping(upkeep, func(ctx context.Context, p *progress, t *tenure) { c.expire(ctx, p, t, confirm) })
	})
	for clock.Sleep(ctx, lookEvery) {
		if cluster, err := look(); err == nil {
			c.tick(cluster)
		}
	}
	wg.Wait()
}

func (c *Coordinator) tick(cluster Cluster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cluster = cluster
	if p := c.progress; p != nil && (!cluster.On || !p.is(cluster.Archive, cluster.URL)) {
		p.leave()
		c.progress = nil
		for _, store := range cluster.Stores {
			c.send(msg.To(store), &msg.BackupOrder{})
		}
	}
	if !cluster.On {
		return
	}
	if c.progress == nil {
		c.progress = newProgress(cluster.Archive, cluster.URL, c.Keys)
	}
	p := c.progress
	if cluster.Version < version.V2 {
		p.keeper = cluster.Leader
	} else if cluster.Leading {
		p.nameKeeper(&cluster)
	}
	keeps := p.keeps(&cluster)
	if p.seemsToWork(keeps) {
		p.access.workedAt = time.Now()
	}
	if !keeps && p.tenure != nil {
		p.tenure.resign()
		p.tenure = nil
	} else if keeps && p.tenure == nil {
		p.tenure, p.unread = &tenure{kept: kept{unread: p.unread}}, unread{}
		p.tenure.over, p.tenure.resign = context.WithCancel(p.left)
	}
	c.gossipLocked(p)
	if !p.loaded {
		wake(c.manifestDue)
		return
	}
	if !keeps || time.Now().Before(c.cutDue) {
		return
	}
	c.cut++
	if time.Since(c.cutDue) > lookEvery { // Only the lateness of one look is made up for.
		c.cutDue = time.Now()
	}
	c.cutDue = c.cutDue.Add(cutEvery)
	o := &msg.BackupOrder{Archive: p.id, URL: p.url, Cut: c.cut, News: p.news, Probes: withProbes(p.leaderProbe, []msg.Probe{p.probe()})}
	for id := range p.cells {
		o.Spoilt = p.cells[id].appendSpoilt(o.Spoilt)
	}
	for _, member := range cluster.Members {
		c.send(msg.To(member), o)
	}
	c.passOnLocked(c.cut, o.Probes)
}

// passOnLocked tells every store of a cut. All members do, since a home may not hear the keeper.
func (c *Coordinator) passOnLocked(cut uint64, probes []msg.Probe) {
	probes = withProbes(probes, []msg.Probe{c.progress.probe()})
	for _, store := range c.cluster.Stores {
		o := &msg.BackupOrder{Archive: c.progress.id, URL: c.progress.url, Cut: cut, Probes: probes}
		for id, home := range c.cluster.Homes {
			if r := &c.progress.cells[id]; home == store || c.cluster.Standbys[id] == store && c.progress.standsIn(store, home) {
				h := r.head
				h.Cell = cell.ID(id)
				o.Heads, o.Spoilt = append(o.Heads, h), r.appendSpoilt(o.Spoilt)
			}
		}
		c.send(msg.To(store), o)
	}
}

// HearOrder takes the keeper's announcement.
func (c *Coordinator) HearOrder(o *msg.BackupOrder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut = max(c.cut, o.Cut)
	p := c.progress
	if p == nil || !p.loaded || !p.is(o.Archive, o.URL) {
		return
	}
	if p.tenure == nil && c.cluster.Version < version.V2 {
		p.hear(o.News)
	}
	for id := 0; id < cell.Count && o.Spoilt != nil; id++ {
		for _, s := range p.cells[id].head.Snapshots {
			if slices.Contains(o.Spoilt, s.Name) {
				p.cells[id].spoil(s.Name)
			}
		}
	}
	c.passOnLocked(o.Cut, o.Probes)
}

// HearReport takes a store's report, and passes it on, since the keeper or the leader may not hear that store.
func (c *Coordinator) HearReport(from cell.NodeID, r *msg.BackupReport) {
	relay := &msg.BackupRelay{Store: from, Report: *r}
	c.HearRelay(relay)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.progress == nil {
		return
	}
	for _, member := range c.cluster.Members {
		if g := c.progress.members[member]; slices.Contains([]cell.NodeID{c.cluster.Leader, g.Leader, g.Keeper}, member) {
			c.send(msg.To(member), relay)
		}
	}
}

// HearRelay takes a report that another member has passed on.
func (c *Coordinator) HearRelay(relay *msg.BackupRelay) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, r := c.progress, &relay.Report
	c.cut = max(c.cut, r.Cut)
	if p == nil || !p.is(r.Archive, r.URL) {
		return
	}
	last := p.failures[relay.Store]
	if last.heldUp != r.HeldUp {
		last.since = time.Now()
	}
	p.failures[relay.Store] = failure{r.Failure, r.Delay, r.HeldUp, time.Now(), last.since}
	for _, h := range r.Heads {
		if t := p.tenure; t != nil && t.checker != nil && h.Bundle != "" && newer(&h, &p.cells[h.Cell].head) {
			t.checker.Expect(h.Bundle)
			if t.laterPartial() != nil {
				t.partialChecker.Expect(h.Bundle)
			}
		}
	}
	c.takeLocked(p, r.Heads)
	for _, s := range r.Standstills {
		if last := &p.cells[s.Cell].standstill; last.Last.Less(s.Last) || last.Last == s.Last && last.Cut < s.Cut {
			*last = s
		}
	}
	p.noteAnswers(relay.Store, r, &c.cluster.Homes)
	if p.tenure != nil {
		wake(c.manifestDue)
	}
}

func (c *Coordinator) takeLocked(p *progress, heads []msg.Head) {
	for _, h := range heads {
		for _, s := range h.Snapshots {
			c.cut = max(c.cut, s.Cut) // The cell may have marked cuts for an earlier archive.
		}
		c.cut = max(c.cut, h.Cut)
		r := &p.cells[h.Cell]
		if h.Generation == 0 && h.Digest == 0 && h.Seq > r.head.Seq {
			h.Generation = r.head.Generation // A node of an earlier release drops both fields.
		}
		if !newer(&r.head, &h) {
			r.head = h
		}
	}
}

func (c *Coordinator) current() (*progress, Cluster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress, c.cluster
}

// Status describes the backup, or is nil if none was ever started. Only the leader's is current.
func (c *Coordinator) Status(setting failover.Backup, name func(cell.NodeID) string) *admin.Backup {
	if setting.Archive == "" {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &admin.Backup{On: setting.On, URL: setting.URL, Archive: setting.Archive, RetainSeconds: setting.Retain.Seconds(), Since: setting.Since, Behind: []int{}, Failures: []string{}}
	s.AgeSeconds = max(0, time.Since(setting.Since).Seconds())
	p := c.progress
	if p == nil || !p.is(setting.Archive, setting.URL) {
		return s
	}
	since := setting.Since
	if p.news.Cut != 0 {
		s.Cut, s.Time = p.news.Cut, time.UnixMicro(p.news.UnixMicro).UTC()
		since = s.Time
	}
	s.Clock = admin.BackupClock{Run: p.run, Now: p.probe().At, CutHolds: p.holdsBefore(s.Cut)}
	s.AgeSeconds = p.age(s.Clock.CutHolds, since).Seconds()
	if p.damagedUnder(setting) || p.news.Damage != "" && s.Cut == 0 {
		s.Damage, s.DamagedAt = p.news.Damage, time.UnixMicro(p.news.DamagedUnixMicro).UTC()
	}
	_, lacking := p.gather()
	s.WithoutSnapshot = len(lacking)
	for _, id := range lacking {
		s.AwaitingSnapshot = append(s.AwaitingSnapshot, int(id))
	}
	for id := range p.cells {
		if p.isBehind(&p.cells[id]) {
			s.Behind = append(s.Behind, id)
		}
		inUse := p.cells[id].snapshotsFrom(s.Cut)
		if slices.ContainsFunc(inUse, func(s msg.Snapshot) bool { return s.Stubs > 0 }) {
			s.Stubbed = append(s.Stubbed, id)
		}
		if slices.ContainsFunc(inUse, func(s msg.Snapshot) bool { return !s.Digested }) {
			s.Undigested++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.failures)) {
		switch f := p.failures[id]; {
		case time.Since(f.at) >= failureLife:
		case f.text != "":
			s.Failures = append(s.Failures, name(id)+": "+f.text)
		case f.delay != "":
			s.Delays = append(s.Delays, name(id)+": "+f.delay)
		}
	}
	if p.keeper != 0 {
		s.Keeper = name(p.keeper)
	}
	f := p.findings()
	s.Audited, s.ExpiryFailure, s.Kept, s.Checking, s.Throttled = f.AuditedFor.Equal(setting.Since), f.ExpiryFailure, f.Kept, f.Checking, f.Throttled
	s.Partial, s.Pins = f.Partial, f.Pins
	if f.Failure != "" && (p.tenure == nil || p.failures[0].text == "") {
		s.Failures = append(s.Failures, s.Keeper+": "+f.Failure)
	}
	return s
}

package backup

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// A cut is announced after cutEvery, and sooner if a cell has a new home, which learns
	// from the order where its log is to go on. The leader looks for that each lookEvery.
	cutEvery, lookEvery = time.Second, 250 * time.Millisecond
	// Old objects are removed ten times in the time for which they are kept, within these bounds.
	minExpireEvery, maxExpireEvery = time.Second, 10 * time.Minute
	// failureLife outlasts an upload that runs into its time limit.
	failureLife = 75 * time.Second
)

// Cluster is what a member knows at one moment.
type Cluster struct {
	failover.Backup
	Leading bool
	// Homes has each cell's home, and Members the other members.
	Homes           [cell.Count]cell.NodeID
	Stores, Members []cell.NodeID
}

// Coordinator does a member's part. Each member hears all that the stores report, so any
// can go on as leader. Only the setting is in Raft: the rest is in the archive and the cells.
type Coordinator struct {
	log  *slog.Logger
	send func(msg.Addr, msg.Message)
	// manifestDue wakes the goroutine that uses the archive.
	manifestDue chan struct{}

	mu      sync.Mutex
	cluster Cluster
	// cut is the highest that has been heard of.
	cut          uint64
	announcedAt  time.Time
	announcedFor [cell.Count]cell.NodeID
	progress     *progress
}

// progress is a member's knowledge of one archive. Coordinator.mu guards the fields from loaded on.
type progress struct {
	place
	// loaded says that the archive's newest manifest has been read.
	loaded bool
	heads  [cell.Count]msg.Head
	// newest is the last manifest that this member has read or written or, unless it leads, could write.
	newest *archive.Manifest
	// failures has each store's, and at zero this member's own.
	failures map[cell.NodeID]failure
	expiring string
}

type failure struct {
	text string
	at   time.Time
}

// NewCoordinator returns a Coordinator, which Run sets going.
func NewCoordinator(send func(msg.Addr, msg.Message), log *slog.Logger) *Coordinator {
	return &Coordinator{log: log, send: send, manifestDue: make(chan struct{}, 1)}
}

// Run works until ctx ends. look must fail only then.
func (c *Coordinator) Run(ctx context.Context, look func() (Cluster, error)) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { c.writeManifests(ctx) })
	wg.Go(func() { c.expire(ctx) })
	for clock.Sleep(ctx, lookEvery) {
		if cluster, err := look(); err == nil {
			c.tick(cluster)
		}
	}
}

func (c *Coordinator) tick(cluster Cluster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cluster = cluster
	if p := c.progress; p != nil && (!cluster.On || p.id != cluster.Archive || p.url != cluster.URL) {
		c.progress = nil
		for _, store := range cluster.Stores {
			c.send(msg.To(store), &msg.BackupOrder{})
		}
	}
	if !cluster.On {
		return
	}
	if c.progress == nil {
		c.progress = &progress{place: place{id: cluster.Archive, url: cluster.URL}, failures: map[cell.NodeID]failure{}}
	}
	if !c.progress.loaded {
		wake(c.manifestDue)
		return
	}
	if !cluster.Leading || time.Since(c.announcedAt) < cutEvery-lookEvery/2 && c.announcedFor == cluster.Homes {
		return
	}
	c.cut++
	c.announcedAt, c.announcedFor = time.Now(), cluster.Homes
	for _, member := range cluster.Members {
		c.send(msg.To(member), &msg.BackupOrder{Archive: cluster.Archive, URL: cluster.URL, Cut: c.cut})
	}
	c.passOnLocked(c.cut)
}

// passOnLocked tells every store of a cut. All members do, since a home may not hear the leader.
func (c *Coordinator) passOnLocked(cut uint64) {
	for _, store := range c.cluster.Stores {
		o := &msg.BackupOrder{Archive: c.progress.id, URL: c.progress.url, Cut: cut}
		for id, home := range c.cluster.Homes {
			if home == store {
				h := c.progress.heads[id]
				h.Cell = cell.ID(id)
				o.Heads = append(o.Heads, h)
			}
		}
		c.send(msg.To(store), o)
	}
}

// HearOrder takes the leader's announcement.
func (c *Coordinator) HearOrder(o *msg.BackupOrder) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut = max(c.cut, o.Cut)
	if c.progress != nil && c.progress.loaded && c.progress.id == o.Archive {
		c.passOnLocked(o.Cut)
	}
}

// HearReport takes a store's report.
func (c *Coordinator) HearReport(from cell.NodeID, r *msg.BackupReport) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut = max(c.cut, r.Cut)
	p := c.progress
	if p == nil || p.id != r.Archive {
		return
	}
	p.failures[from] = failure{r.Failure, time.Now()}
	c.takeLocked(p, r.Heads)
	if c.cluster.Leading {
		wake(c.manifestDue)
	} else if m, _ := archive.ManifestOf(p.heads[:]); m != nil && r.Failure == "" {
		p.newest = m // The leader will be writing it.
	}
}

func (c *Coordinator) takeLocked(p *progress, heads []msg.Head) {
	for _, h := range heads {
		for _, s := range h.Snapshots {
			c.cut = max(c.cut, s.Cut) // The cell may have marked cuts for an earlier archive.
		}
		c.cut = max(c.cut, h.Cut)
		if !newer(&p.heads[h.Cell], &h) {
			p.heads[h.Cell] = h
		}
	}
}

func (c *Coordinator) current() (*progress, Cluster) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress, c.cluster
}

func (c *Coordinator) writeManifests(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.manifestDue:
		}
		p, _ := c.current()
		if p == nil {
			continue
		}
		var text string
		if err := c.writeManifest(ctx, p); err != nil {
			text = err.Error()
		}
		c.mu.Lock()
		if text != "" && p.failures[0].text == "" && ctx.Err() == nil {
			c.log.Warn("cannot use the backup's archive, and will keep trying", "error", text)
		}
		p.failures[0] = failure{text, time.Now()}
		c.mu.Unlock()
		if text != "" {
			clock.Sleep(ctx, cutEvery)
		}
	}
}

// writeManifest writes one if there is a new cut. Its first call reads the newest, so
// that a cluster which has restarted goes on from there with no new snapshots.
func (c *Coordinator) writeManifest(ctx context.Context, p *progress) error {
	a, err := p.open(ctx)
	if err != nil {
		return err
	}
	c.mu.Lock()
	loaded, last := p.loaded, p.newest
	m, _ := archive.ManifestOf(p.heads[:])
	c.mu.Unlock()
	switch {
	case !loaded:
		m, err = a.Newest(ctx, time.Time{})
		if errors.Is(err, archive.ErrNoCut) || errors.Is(err, archive.ErrDamaged) {
			err = nil
		}
	case m == nil || last != nil && m.Cut <= last.Cut:
		return nil
	default:
		err = a.PutManifest(ctx, m)
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	p.loaded, p.newest = true, m
	if m != nil && !loaded {
		c.takeLocked(p, m.Heads)
	}
	return nil
}

func (c *Coordinator) expire(ctx context.Context) {
	for last := time.Now(); clock.Sleep(ctx, minExpireEvery); {
		p, cluster := c.current()
		if p == nil || !cluster.Leading || time.Since(last) < min(cluster.Retain/10, maxExpireEvery) {
			continue
		}
		last = time.Now()
		a, err := p.open(ctx)
		if err == nil {
			err = a.Expire(ctx, last.Add(-cluster.Retain))
		}
		c.mu.Lock()
		p.expiring = ""
		if err != nil {
			p.expiring = err.Error()
		}
		c.mu.Unlock()
	}
}

// Status describes the backup, or is nil if none was ever started. Only the leader's is current.
func (c *Coordinator) Status(setting failover.Backup, name func(cell.NodeID) string) *admin.Backup {
	if setting.Archive == "" {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &admin.Backup{On: setting.On, URL: setting.URL, Archive: setting.Archive, RetainSeconds: setting.Retain.Seconds(), Behind: []int{}, Failures: []string{}}
	s.AgeSeconds = max(0, time.Since(setting.Since).Seconds())
	p := c.progress
	if p == nil || p.id != setting.Archive {
		return s
	}
	_, lacking := archive.ManifestOf(p.heads[:])
	if m := p.newest; m != nil {
		s.Cut = m.Cut
		s.Time, _ = m.Times()
		s.AgeSeconds = max(0, time.Since(s.Time).Seconds())
	}
	s.WithoutSnapshot, s.ExpiryFailure = len(lacking), p.expiring
	for id, h := range &p.heads {
		if time.Since(time.UnixMicro(h.UnixMicro)) > assignedFor {
			s.Behind = append(s.Behind, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.failures)) {
		if f := p.failures[id]; f.text != "" && time.Since(f.at) < failureLife {
			s.Failures = append(s.Failures, name(id)+": "+f.text)
		}
	}
	return s
}

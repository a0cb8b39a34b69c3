package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/kv"
)

const worldMembers, worldStores, busyCells = 3, 3, 6

// world runs real Coordinators and Uploaders on a folder, in a synctest bubble. The cells, the network and Raft are models.
type world struct {
	// slowness is how far the members' own wall clocks are behind the cluster's time.
	slowness atomic.Int64
	*testing.T
	folder  string
	archive *archive.Archive
	stop    func()

	// mu guards the rest.
	mu        sync.Mutex
	members   [worldMembers]*Coordinator
	uploaders [worldStores]*Uploader
	cells     [cell.Count]history
	homes     [cell.Count]cell.NodeID
	setting   failover.Backup
	leader    int
	// history is that of the members' log, which they found anew at each start.
	history uint64
	version version.Version
	// fitAt is when no member was last better placed to lead.
	fitAt time.Time
	// believes has what a member that is out of touch still takes to be so.
	believes map[int]Cluster
	// deaf has the stores that only one member hears, which is so many after the leader.
	deaf   map[cell.NodeID]bool
	hearer int
	// closed has the cells that take no entries, and homeless those of them whose homes have restarted.
	closed, homeless [cell.Count]bool
	// heard has the latest cut that each store has heard of.
	heard map[cell.NodeID]uint64
	// asConfirmed, if set, changes what a leader learns when a majority confirms it.
	asConfirmed func(*Cluster)
	// cutOff is a member that no message reaches or leaves.
	cutOff cell.NodeID
	// lagging is a store whose reports come five seconds late.
	lagging cell.NodeID
	// frozen has the members that hear nothing until a channel is closed.
	frozen map[cell.NodeID]chan struct{}
	// firstHeard has, for each cut, when any store first heard of it or of a later one.
	firstHeard []time.Time
	// marked has the application's state at each mark of a cut or standstill, on any branch of a cell's log.
	marked [cell.Count]map[cell.Mark]markedState
	// announced has each cut that a leader's status has shown, and its time.
	announced map[uint64]time.Time
	writes    int
}

// markedState stands for the cuts above after, through cut.
type markedState struct {
	after, cut uint64
	state      map[string]string
}

func newWorld(t *testing.T, retain time.Duration) *world {
	return newWorldOf(t, "file://"+filepath.Join(t.TempDir(), "archive"), retain, busyCells)
}

// newWorldOf gives so many cells a row to begin with.
func newWorldOf(t *testing.T, url string, retain time.Duration, filled int) *world {
	w := &world{T: t, folder: strings.TrimPrefix(url, "file://"), believes: map[int]Cluster{}, deaf: map[cell.NodeID]bool{}, announced: map[uint64]time.Time{}}
	w.heard, w.version, w.hearer = map[cell.NodeID]uint64{}, version.Newest, 2
	w.archive = must(archive.Create(t.Context(), url, "app"))
	w.setting = failover.Backup{On: true, Archive: w.archive.ID, URL: w.archive.URL, Retain: retain, Since: time.Now()}
	for id := range w.cells {
		w.cells[id].epoch, w.homes[id], w.marked[id] = 1, cell.FirstStore+cell.NodeID(id%worldStores), map[cell.Mark]markedState{}
		w.cells[id].add(nil)
		if id < filled {
			w.cells[id].put("first", "1")
		}
	}
	w.start()
	t.Cleanup(func() { w.stop() })
	w.run(5 * time.Second)
	return w
}

// start starts every process afresh.
func (w *world) start() {
	ctx, cancel := context.WithCancel(w.Context())
	var wg sync.WaitGroup
	w.stop = func() { cancel(); wg.Wait() }
	log := slog.New(slog.DiscardHandler)
	// send does not wait for the receiver, whose lock the sender's may come before.
	send := func(from cell.NodeID, to msg.Addr, m msg.Message) {
		data := msg.Encode(nil, m)
		go w.deliver(from, to.Node, must(msg.Decode(data)))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history++
	for i := range w.members {
		c := NewCoordinator(func(to msg.Addr, m msg.Message) { send(cell.Member(cell.Site(i)), to, m) }, w.clusterTime, log)
		w.members[i] = c
		wg.Go(func() {
			c.Run(ctx, func() (Cluster, error) { return w.look(i), nil }, func(context.Context) (Cluster, error) { return w.confirm(i) })
		})
	}
	for i := range w.uploaders {
		u := NewUploader(worldStore{w, cell.FirstStore + cell.NodeID(i), send}, log)
		w.uploaders[i] = u
		wg.Go(func() { u.Run(ctx) })
	}
}

func (w *world) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// startBackup does as `backup start` in the same place.
func (w *world) startBackup(retain time.Duration) {
	w.mu.Lock()
	w.setting.On, w.setting.Retain, w.setting.Since = true, retain, time.Now()
	leader, setting, history := w.members[w.leader], w.setting, w.history
	w.mu.Unlock()
	leader.NoteStart(setting, history)
}

func (w *world) look(i int) Cluster {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c, ok := w.believes[i]; ok {
		return c
	}
	c := Cluster{Backup: w.setting, Version: w.version, History: w.history, Self: cell.Member(cell.Site(i)), Leader: cell.Member(cell.Site(w.leader)), Leading: i == w.leader, Homes: w.homes}
	for id, home := range w.homes {
		c.Standbys[id] = cell.FirstStore + (home-cell.FirstStore+1)%worldStores
	}
	for store := range cell.NodeID(worldStores) {
		c.Stores = append(c.Stores, cell.FirstStore+store)
	}
	for other := range worldMembers {
		if other != i {
			c.Members = append(c.Members, cell.Member(cell.Site(other)))
		}
	}
	return c
}

func (w *world) confirm(i int) (Cluster, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i != w.leader {
		return Cluster{}, errors.New("not the leader")
	}
	c := Cluster{Backup: w.setting, Version: w.version, History: w.history}
	for id := range c.Terms {
		c.Terms[id] = w.cells[id].epoch
	}
	if w.asConfirmed != nil {
		w.asConfirmed(&c)
	}
	return c, nil
}

func (w *world) deliver(from, to cell.NodeID, m msg.Message) {
	var late bool
	var thaw chan struct{}
	if w.change(func() { thaw = w.frozen[to] }); thaw != nil {
		<-thaw
	}
	if w.change(func() { late = from == w.lagging && from >= cell.FirstStore }); late && !clock.Sleep(w.Context(), 5*time.Second) {
		return
	}
	w.mu.Lock()
	members, uploaders, lost := w.members, w.uploaders, w.deaf[from] && to != cell.Member(cell.Site((w.leader+w.hearer)%worldMembers))
	apart := from == w.cutOff || to == w.cutOff
	w.mu.Unlock()
	if apart {
		return
	}
	if to >= cell.FirstStore {
		uploaders[to-cell.FirstStore].Hear(m.(*msg.BackupOrder))
	}
	for i, c := range members {
		if lost || to != cell.Member(cell.Site(i)) {
			continue
		}
		switch m := m.(type) {
		case *msg.BackupOrder:
			c.HearOrder(m)
		case *msg.BackupReport:
			c.HearReport(from, m)
		case *msg.BackupRelay:
			c.HearRelay(m)
		case *msg.BackupGossip:
			c.HearGossip(from, m)
		case *msg.BackupConfirm:
			c.HearConfirm(from, m)
		}
	}
}

// depose elects the next member. The old leader goes on as if it led, until believes is cleared.
func (w *world) depose() {
	old := w.look(w.leader)
	w.change(func() {
		clear(w.believes)
		w.believes[w.leader], w.leader = old, (w.leader+1)%worldMembers
	})
}

// elect replaces a leader that has been shut out for 2 s while another member was not, as the members' election does before version 2.
func (w *world) elect() {
	w.mu.Lock()
	members, leader := w.members, w.leader
	w.mu.Unlock()
	heir := slices.IndexFunc(members[:], func(c *Coordinator) bool { return !c.ShutOut() })
	outdone := heir >= 0 && members[leader].ShutOut()
	w.change(func() {
		if !outdone || w.version >= version.V2 {
			w.fitAt = time.Now()
		} else if time.Since(w.fitAt) >= 2*time.Second {
			w.leader = heir
		}
	})
}

// failOver moves a cell. It loses so many entries, as a force may.
func (w *world) failOver(id cell.ID, lose int) {
	w.change(func() {
		h := &w.cells[id]
		kept := max(1, len(h.entries)-lose)
		h.entries, h.epoch = h.entries[:kept:kept], h.epoch+1
		h.trimmed, h.cut = min(h.trimmed, cell.Position(kept)), must(replica.ReadMeta(h.state())).Cut
		h.add(nil)
		w.homes[id] = cell.FirstStore + (w.homes[id]-cell.FirstStore+1)%worldStores
	})
}

// keeper returns the member that the leader has named.
func (w *world) keeper() int {
	return slices.IndexFunc(w.members[:], func(c *Coordinator) bool {
		_, cluster := c.current()
		return fmt.Sprint(cluster.Self) == w.status().Keeper
	})
}

func (w *world) status() *admin.Backup {
	w.mu.Lock()
	leader := w.leader
	w.mu.Unlock()
	return w.statusAt(leader)
}

func (w *world) statusAt(i int) *admin.Backup {
	w.mu.Lock()
	member, setting := w.members[i], w.setting
	w.mu.Unlock()
	return member.Status(setting, func(id cell.NodeID) string { return fmt.Sprint(id) })
}

// run writes to the cells for a time, and notes the cuts that are announced.
func (w *world) run(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		w.change(func() {
			w.writes++
			if id := w.writes % busyCells; !w.closed[id] {
				w.cells[id].put(fmt.Sprint("key", w.writes%50), fmt.Sprint(w.writes))
			}
		})
		w.elect()
		if asked, s := time.Now(), w.status(); s.Cut != 0 {
			w.announced[s.Cut] = s.Time
			w.checkClaim(s, asked)
		}
	}
}

// checkClaim demands that a cut is said to hold no write from after a home could have marked it. The status is no older than asked.
func (w *world) checkClaim(s *admin.Backup, asked time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lacks := s.Clock.Now - s.Clock.CutHolds; s.Clock.CutHolds != 0 && lacks < asked.Sub(w.firstHeard[s.Cut]) {
		w.Errorf("cut %d is said to lack %v, and was heard of %v ago", s.Cut, lacks, asked.Sub(w.firstHeard[s.Cut]))
	}
}

// restore reads a cut as a restore does, and compares each cell with what it was at its mark.
func (w *world) restore(cut uint64) error {
	m, err := w.archive.Numbered(w.Context(), cut)
	if err != nil {
		return err
	}
	return w.restoreCut(m)
}

// restoreCut demands of a lost cell only that it is as it was at the end of its archived log. The cut must lack just the cells named.
func (w *world) restoreCut(m *archive.Manifest, absent ...int) error {
	if !slices.Equal(m.Absent(), absent) {
		return fmt.Errorf("the cut has nothing of the cells %v", m.Absent())
	}
	ctx, cut := w.Context(), m.Cut
	reader := must(w.archive.Read(m))
	defer reader.Close()
	for id := range cell.Count {
		if m.Lacks(cell.ID(id)) {
			continue
		}
		restored := kv.Memory{}
		add := func(key, value []byte) error { return restored.Apply(kv.Changes{}.Add(key, value)) }
		if err := reader.Keys(ctx, cell.ID(id), "", false, add); err != nil {
			return err
		}
		end, err := reader.Log(ctx, cell.ID(id), m.Snapshot(cell.ID(id)).Applied, add)
		if err != nil {
			return err
		}
		w.mu.Lock()
		state, want := appState(restored), w.marked[id][end.Mark]
		if slices.Contains(m.Lost, cell.ID(id)) {
			kept := history{entries: w.cells[id].entries[:m.Heads[id].Last.Position]}
			want = markedState{cut: cut, state: appState(kept.state())}
		}
		w.mu.Unlock()
		if _, latest := m.Times(); cut <= want.after || cut > want.cut || !maps.Equal(state, want.state) || end.Meta.At.UnixMicro > latest.UnixMicro() {
			return fmt.Errorf("cell %d is restored to %+v with %v, but had %+v", id, end, state, want)
		}
	}
	return nil
}

// restoreAll restores every cut that was announced and is within the retention.
func (w *world) restoreAll() {
	w.Helper()
	restored := 0
	for cut, at := range w.announced {
		if time.Since(at) > w.setting.Retain {
			continue
		}
		if err := w.restore(cut); err != nil {
			w.Fatalf("cut %d, which is %v old: %v", cut, time.Since(at), err)
		}
		restored++
	}
	if restored == 0 {
		w.Fatal("no cut is within the retention")
	}
}

// healthy demands a fresh cut, which can be restored.
func (w *world) healthy() {
	w.Helper()
	if s := w.status(); s.Cut == 0 || s.AgeSeconds > 3 {
		w.Fatalf("the backup has not caught up: %+v", s)
	} else if err := w.restore(s.Cut); err != nil {
		w.Fatalf("cut %d is shown as restorable: %v", s.Cut, err)
	}
}

// objects returns the files that match a pattern beneath the archive's id, in order.
func (w *world) objects(pattern string) (paths []string) {
	for _, path := range must(filepath.Glob(filepath.Join(w.folder, w.archive.ID, pattern))) {
		if !strings.HasPrefix(filepath.Base(path), ".") {
			paths = append(paths, path)
		}
	}
	return paths
}

// harm removes or damages an object, and returns what puts it back.
func harm(path string, damage bool) (undo func()) {
	data, err := os.ReadFile(path)
	if err != nil {
		return func() {} // It has just expired.
	}
	if damage {
		_ = os.WriteFile(path, data[1:], 0o600)
	} else {
		_ = os.Remove(path)
	}
	return func() {
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		must(0, os.WriteFile(path, data, 0o600))
	}
}

// away leaves an empty folder in the place of one for a time, as an unmount does.
func (w *world) away(folder string, d time.Duration) {
	time.Sleep(time.Millisecond) // Nothing else is due now, so no call is half done.
	must(0, os.Rename(folder, w.folder+".away"))
	must(0, os.Mkdir(folder, 0o700))
	w.run(d)
	must(0, os.RemoveAll(folder))
	must(0, os.Rename(w.folder+".away", folder))
}

// worldStore is a Store that can read every cell, as an old home can for a while.
type worldStore struct {
	w    *world
	id   cell.NodeID
	send func(from cell.NodeID, to msg.Addr, m msg.Message)
}

func (s worldStore) View(id cell.ID) (v View, _ error) {
	s.w.change(func() { v = must(new(s.w.cells[id]).View(id)) })
	return v, nil
}

func (s worldStore) Marks(context.Context) (marks [cell.Count]cell.Mark, _ error) {
	s.w.change(func() {
		for id := range marks {
			marks[id] = s.w.cells[id].Applied()
		}
	})
	return marks, nil
}

func (s worldStore) Homes(context.Context) (homes [cell.Count]bool, _ error) {
	s.w.change(func() {
		for id := range homes {
			homes[id] = s.w.homes[id] == s.id && (!s.w.closed[id] || !s.w.homeless[id])
		}
	})
	return homes, nil
}

func (worldStore) Forces(context.Context) (forced [cell.Count]cell.Epoch, _ error) {
	return forced, nil
}

func (s worldStore) Entries(ctx context.Context, id cell.ID, after, last cell.Mark) (entries []cell.Entry, err error) {
	s.w.change(func() {
		if h := &s.w.cells[id]; int(last.Position) > len(h.entries) || h.at(last.Position) != last {
			err = errors.New("the copy has been replaced")
		} else {
			entries, err = h.Entries(ctx, id, after, last)
		}
	})
	return entries, err
}

func (s worldStore) Cut(n uint64) {
	s.w.change(func() {
		s.w.heard[s.id] = max(s.w.heard[s.id], n)
		for uint64(len(s.w.firstHeard)) <= n {
			s.w.firstHeard = append(s.w.firstHeard, time.Now())
		}
		for id := range s.w.cells {
			if h := &s.w.cells[id]; s.w.homes[id] == s.id && n > h.cut && !s.w.closed[id] {
				h.Cut(n)
				s.w.marked[id][h.Applied()], h.cut = markedState{h.cut, n, appState(h.state())}, n
			}
		}
	})
}

func (s worldStore) Standstill(_ context.Context, id cell.ID) (applied cell.Mark, cut uint64, _ error) {
	s.w.change(func() {
		h := &s.w.cells[id]
		if applied = h.Applied(); s.w.homes[id] != s.id || s.w.homeless[id] {
			return
		}
		cut = s.w.heard[s.id]
		marked, ok := s.w.marked[id][applied]
		if !ok {
			marked = markedState{after: h.cut, state: appState(h.state())}
		}
		marked.cut = max(marked.cut, cut)
		s.w.marked[id][applied] = marked
	})
	return applied, cut, nil
}

func appState(state kv.Memory) map[string]string {
	app := map[string]string{}
	for key, value := range state {
		if replica.IsAppKey([]byte(key)) {
			app[key] = string(value)
		}
	}
	return app
}

func (s worldStore) Now() (now time.Time) {
	s.w.change(func() { now = s.w.cells[0].Now() })
	return now
}

func (s worldStore) Tell(m msg.Message) {
	for site := range cell.Site(worldMembers) {
		s.send(s.id, msg.To(cell.Member(site)), m)
	}
}

package drill

import (
	"errors"
	"fmt"
	"net/url"
	"os/exec"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

var standbyDrills = []Drill{
	{
		Name: "two-standbys", Set: CI, Summary: "with two standbys, two sites are wiped at once: writes and the backup go on",
		shape: lab.Options{Standbys: 2}, consumes: true, prepare: (*run).startBackup,
		script: func(r *run) {
			r.awaitStandbys(2)
			first := r.leader().Site
			r.loseTwoSites(wipedSites, first, r.busiest(first), 0)
		},
	},
	{
		Name: "change-standbys", Set: All, Summary: "a second standby is added and taken away, and a store is drained between, with no failed request",
		shape: lab.Options{Stores: 2}, flawless: true,
		script: func(r *run) {
			r.noFailover(func() { r.setStandbys(2) })
			r.drainOnThree(store("b"))
			r.noFailover(func() { r.setStandbys(1) })
		},
	},
	eachTwoSites("two-sites-killed", "killed", killedSites),
	eachTwoSites("two-sites-cut", "cut off", cutSites),
	eachTwoSites("two-sites-wiped", "killed, and return with empty disks", wipedSites),
}

// siteLoss is a way to lose sites, all at one time.
type siteLoss struct {
	lose func(r *run, sites ...string)
	// wipes empties their disks before they return.
	wipes bool
}

var (
	killedSites = siteLoss{lose: (*run).kill}
	wipedSites  = siteLoss{lose: (*run).kill, wipes: true}
	cutSites    = siteLoss{lose: func(r *run, sites ...string) {
		for _, site := range sites {
			r.cut(site)
		}
	}}
)

// lossGaps run from no time to well past the first failover.
var lossGaps = []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, 0, 600 * time.Millisecond, 2 * time.Second}

func eachTwoSites(name, how string, loss siteLoss) Drill {
	return Drill{
		Name: name, Set: All, Summary: "with two standbys, each two of the five sites are " + how + ", at once or up to 2 s apart",
		shape: lab.Options{Standbys: 2}, seeded: true, prepare: (*run).startBackup,
		script: func(r *run) {
			r.awaitStandbys(2)
			turn := r.random.IntN(len(lossGaps))
			for i, a := range r.sites {
				for _, b := range r.sites[:i] {
					two := []string{a, b}
					r.random.Shuffle(len(two), func(i, j int) { two[i], two[j] = two[j], two[i] })
					r.loseTwoSites(loss, two[0], two[1], lossGaps[turn%len(lossGaps)])
					turn++
				}
			}
		},
	}
}

// loseTwoSites demands that every cell and the backup go on without them, and that each cell is on three sites again after their return.
func (r *run) loseTwoSites(loss siteLoss, first, second string, gap time.Duration) {
	if gap == 0 {
		loss.lose(r, first, second)
	} else {
		loss.lose(r, first)
		r.sleep(gap)
		loss.lose(r, second)
	}
	r.resumes()
	r.finds("cells_on_two_sites")
	r.backupGoesOn()
	for _, n := range r.find(first, second) {
		if loss.wipes && n.Role.KeepsData() {
			r.wipe(n.Name)
		}
	}
	r.repair()
	r.whole()
	r.awaitStandbys(2)
}

// awaitStandbys waits until each cell has so many, and a complete third copy. A site that keeps failing first sits out a probation of up to 192 s.
func (r *run) awaitStandbys(n int) {
	r.awaitStatus(2*patience, fmt.Sprint("each cell to have ", n, " standbys"), eachCell(func(c admin.Cell) bool {
		return len(c.Standbys) == n && (c.Moving || c.State == cell.Serving && c.Protected)
	}))
	r.changedAt = 0 // Widening has no promised time.
	r.say("every cell has %d standbys", n)
}

func (r *run) setStandbys(n int) {
	r.shape.Standbys = n
	r.up()
	r.awaitStandbys(n)
}

// drainOnThree demands that no cell is on two sites at any look during a drain.
func (r *run) drainOnThree(name string) {
	r.begin(failover.Request{Op: failover.OpDrain, Store: name})
	r.awaitStatus(patience, name+" to be empty", func(s *admin.Status) error {
		narrow := slices.IndexFunc(s.Cells, func(c admin.Cell) bool { return c.OnTwoSites })
		r.demand(narrow < 0, "a drain has left cell %d on two sites", narrow)
		return eachCell(func(c admin.Cell) bool { return c.Settled && !slices.Contains(c.MemberStores(), name) })(s)
	})
	r.changedAt = 0
	r.say("%s is empty, and each cell stayed on three sites", name)
}

func (r *run) startBackup() {
	to := (&url.URL{Scheme: "file", Path: r.path("archive")}).String()
	output, err := exec.CommandContext(r.ctx, r.lab.Binary(), "backup", "start", "--to", to, "--dir", r.lab.Dir()).CombinedOutput()
	r.demand(err == nil, "backup start: %v: %s", err, output)
}

// backupGoesOn demands a cut that has every write so far.
func (r *run) backupGoesOn() {
	since := time.Now()
	r.awaitStatus(patience, "the backup to take a cut", func(s *admin.Status) error {
		if s.Backup == nil || s.Backup.Time.Before(since) {
			return errors.New(s.BackupDelay())
		}
		return nil
	})
	r.say("the backup has taken a cut, after %.1f s", time.Since(since).Seconds())
}

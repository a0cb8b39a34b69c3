package drill

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// restoreDrills start members on old folders and old configurations.
var restoreDrills = []Drill{
	{
		Name: "recover", Set: CI, Summary: "every controller disk is lost, and `recover` rebuilds the records from the stores",
		script: controllerLoses((*run).wipe),
	},
	{
		Name: "recover-from-backup", Set: CI, Summary: "the whole controller is restored from an old backup, and reuses no epoch",
		consumes: true,
		script:   controllerLoses((*run).rollBack),
	},
	{
		Name: "old-controller", Set: CI, Summary: "all five members return on backups before the stores that saw the last failover, and move nothing",
		shape: lab.Options{Stores: 3}, script: func(r *run) {
			members := r.named(cell.RoleController)
			r.backUpRunning(members)
			r.cut("e")
			r.whole()
			r.restoreAfterFailover(members)
		},
	},
	{
		Name: "four-old-members", Set: CI, Summary: "four members return on backups: they doubt their records if the fifth is behind, and it gives way if it is ahead",
		script: fourOldMembers,
	},
	{
		Name: "four-lose-a-move", Set: CI, Summary: "four members return on backups that lack a move which the fifth has, and nothing is held: `recover` loses no write",
		script: func(r *run) {
			four := r.named(cell.RoleController)[:4]
			r.backUpRunning(four)
			r.operate(failover.Request{Op: failover.OpMove, Cell: new(cell.ID), Home: store("d"), Standby: store("e")})
			r.kill(four...)
			r.cut("e")
			r.cellsWaited = true
			for _, name := range four {
				r.rollBack(name)
			}
			r.start(four...)
			r.awaitStatus(check.Bound, "status to report the loss", reportsLoss)
			r.heal()
			r.await(check.Bound, "every member to boot", r.booted)
			r.awaitStatus(check.Bound, "every store to be up", storesUp)
			r.operate(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
			r.whole()
		},
	},
	{
		Name: "one-old-member", Set: CI, Summary: "after a recovery, one member starts on a folder from before it, and overwrites nothing",
		script: func(r *run) {
			members := r.named(cell.RoleController)
			for range 8 { // Each raises the term.
				r.kill(member("e"))
				r.start(member("e"))
				r.await(check.Bound, "every member to boot", r.booted)
			}
			r.whole()
			r.backUpRunning(members[:1])
			r.restartOn(members, (*run).wipe)
			r.recoverAndHold()
			r.restartOn(members[:1], (*run).rollBack)
			r.keepsTheHold()
		},
	},
	{
		Name: "stale-fifth-member", Set: CI, Summary: "four members return on backups beside a fifth that was cut off just after those, and move nothing",
		shape: lab.Options{Stores: 3}, script: func(r *run) {
			four := r.named(cell.RoleController)[:4]
			r.backUpRunning(four)
			r.cut("e")
			r.whole()
			r.sleep(connectionsEnd)
			r.restoreAfterFailover(four)
		},
	},
	{
		Name: "abandoned-fifth-member", Set: CI, Summary: "a member sleeps through a restore of the others, and its log of later terms does not come back",
		script: func(r *run) {
			members := r.named(cell.RoleController)
			four, fifth := members[:4], members[4]
			r.backUpRunning(four)
			for range 2 {
				r.kill(members...)
				r.start(four...)
				r.awaitStatus(check.Bound, "every record to be confirmed", eachCell(func(c admin.Cell) bool { return !c.Unconfirmed && c.Settled }))
				r.start(fifth)
				r.whole()
			}
			r.freeze(fifth)
			r.restartOn(four, (*run).rollBack)
			r.recoverAndHold()
			r.kill(four[:3]...)
			r.wake(fifth)
			r.start(four[:3]...)
			r.keepsTheHold()
		},
	},
	{
		Name: "readded-store", Set: CI, Summary: "the members return on backups that call a store retired which was added again, and wait for it",
		script: func(r *run) {
			members := r.named(cell.RoleController)
			r.kill(store("c"))
			r.whole()
			r.keepStill()
			r.begin(failover.Request{Op: failover.OpRetire, Store: store("c"), ConfirmStopped: true})
			r.backUpRunning(members)
			r.start(store("c"))
			r.begin(failover.Request{Op: failover.OpAdd, Store: store("c")})
			r.kill(members...)
			r.kill(store("b"), store("c"))
			r.restartOn(members, (*run).rollBack)
			r.movesNothing()
		},
	},
	{
		Name: "old-configuration", Set: CI, Summary: "the members return on backups with a cluster.yaml that lacks a store, and wait for the newer file",
		script: func(r *run) {
			members := r.named(cell.RoleController)
			r.keepStill()
			r.backUpRunning(members)
			putBackOld := r.backUpConfiguration()
			r.grow("store-c2")
			putBackNew := r.backUpConfiguration()
			r.kill(members...)
			r.kill(store("b"), "store-c2")
			putBackOld()
			r.restartOn(members, (*run).rollBack)
			r.movesNothing()
			putBackNew()
		},
	},
	{
		Name: "outdated-members", Set: CI, Summary: "one member after another starts on a cluster.yaml that lacks two stores, and no cell leaves them",
		script: func(r *run) {
			members := r.named(cell.RoleController)
			r.backUpRunning(members)
			putBackOld := r.backUpConfiguration()
			r.grow("store-d2", "store-e2")
			r.operate(failover.Request{Op: failover.OpMove, Cell: new(cell.ID), Home: "store-d2", Standby: "store-e2"})
			r.keepStill()
			putBackNew := r.backUpConfiguration()
			putBackOld()
			for _, name := range members {
				r.restartOn([]string{name}, (*run).rollBack)
				r.await(check.Bound, "every member to boot", r.booted)
			}
			r.sleep(3 * time.Second)
			r.resumes()
			putBackNew()
			r.sleep(reloadTime)
			r.whole()
			wanted := r.status().Cells[0].Wanted
			r.demand(wanted.Home == "store-d2" && wanted.Standby == "store-e2", "the moved cell now belongs on %+v", wanted)
			for _, e := range r.events(0) {
				r.demand(e.Cause != failover.CauseStoreDead, "cell %d failed over from %s, which was up", *e.Cell, e.Store)
			}
		},
	},
}

// restartOn starts members again, once something has been done to each one's folder.
func (r *run) restartOn(members []string, spoil func(*run, string)) {
	r.kill(members...)
	for _, name := range members {
		spoil(r, name)
	}
	r.start(members...)
}

// keepStill holds every planned move, and waits for those under way. A restore then loses no record.
func (r *run) keepStill() *admin.Status {
	r.operate(failover.Request{Op: failover.OpHold, Reason: "keep still", For: time.Hour})
	return r.awaitStatus(check.Bound, "every move to end", eachCell(func(c admin.Cell) bool { return c.State == cell.Serving }))
}

func (r *run) recoverAndHold() {
	r.awaitStatus(check.Bound, "status to report the loss", reportsLoss)
	r.begin(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
	r.whole()
	r.keepStill()
}

func reportsLoss(s *admin.Status) error {
	if s.Lost == 0 {
		return errors.New("it reports none")
	}
	return nil
}

func storesUp(s *admin.Status) error {
	if slices.ContainsFunc(s.Stores, func(store admin.Store) bool { return !store.Alive }) {
		return errors.New("some are not")
	}
	return nil
}

// keepsTheHold demands that the members still have the log of recoverAndHold.
func (r *run) keepsTheHold() {
	r.sleep(3 * time.Second)
	r.whole()
	s := r.status()
	r.demand(len(s.Holds) == 1 && s.Lost == 0, "the controller has the holds %v, and has lost the records of %d cells", s.Holds, s.Lost)
}

// movesNothing demands that restored members doubt every record, for longer than they wait for one slow site.
func (r *run) movesNothing() {
	r.cellsWaited = true
	doubted := eachCell(func(c admin.Cell) bool { return c.Unconfirmed && c.Remedy != "" })
	r.awaitStatus(check.Bound, "every record to be doubted", doubted)
	r.sleep(5 * time.Second)
	r.must(doubted(r.status()))
	r.say("no cell has moved: %s", r.status().Cells[0].Reason)
}

// grow gives each site a second store, and adds some of them.
func (r *run) grow(added ...string) {
	r.shape.Stores = 2
	r.up()
	for _, name := range added {
		r.awaitStore(name, "up", func(s admin.Store) bool { return s.Alive })
		r.begin(failover.Request{Op: failover.OpAdd, Store: name})
	}
}

// backUpConfiguration returns a step that gives each site the
// cluster.yaml that it has now. Running nodes do not go back to an older one.
func (r *run) backUpConfiguration() (putBack func()) {
	paths, err := filepath.Glob(filepath.Join(r.lab.Dir(), "site-*.yaml"))
	r.demand(len(paths) > 0, "the lab has no configuration for its sites: %v", err)
	texts := make([][]byte, len(paths))
	for i, path := range paths {
		texts[i], err = os.ReadFile(path)
		r.must(err)
	}
	return func() {
		r.step(func() (err error) {
			for i, path := range paths {
				err = errors.Join(err, atomicfile.Write(path, texts[i], 0o644))
			}
			return err
		}, "put back a copy of each site's configuration")
	}
}

func fourOldMembers(r *run) {
	members := r.named(cell.RoleController)
	four, fifth := members[:4], members[4]
	r.cut("e")
	r.whole()
	// What is sent on a connection that outlasts the cut arrives when it heals.
	r.sleep(connectionsEnd)
	r.operate(failover.Request{Op: failover.OpHold, Reason: "unknown to the fifth", For: time.Second})
	r.operate(failover.Request{Op: failover.OpRelease})
	r.backUpRunning(four)
	r.restoreAfterFailover(four)
	r.forkLog(four, fifth)
}

// forkLog has four members go on from backups that lack an entry of the fifth's, which must then give that up.
func (r *run) forkLog(four []string, fifth string) {
	before := r.keepStill() // A cell whose move was lost would wait for `recover`, as in four-lose-a-move.
	r.backUpRunning(four)
	r.operate(failover.Request{Op: failover.OpHold, Cell: new(cell.ID), Reason: "to be lost", For: time.Hour})
	r.await(check.Bound, fifth+" to apply the hold", func() error {
		var s admin.Status
		err := r.ask(r.node(fifth), "/v1/status", &s)
		if err == nil && len(s.Holds) < 2 {
			err = errors.New("it has not")
		}
		return err
	})
	r.kill(four...)
	r.cut("e")
	for _, name := range four {
		r.rollBack(name)
	}
	r.start(four...)
	r.awaitStatus(check.Bound, "the four to doubt the records, and so fork the log", func(s *admin.Status) error {
		if !s.Cells[0].Unconfirmed && s.Cells[0].Epoch < before.Cells[0].Epoch+1<<20 {
			return errors.New("they have not")
		}
		return nil
	})
	r.resumes()
	r.heal()
	r.await(check.Bound, fifth+" to take the others' log", func() error {
		var s admin.Status
		err := r.ask(r.node(fifth), "/v1/status", &s)
		if err == nil && (s.Leader == "" || len(s.Holds) != 1) {
			err = fmt.Errorf("it has the leader %q, and the holds %v", s.Leader, s.Holds)
		}
		return err
	})
	r.operate(failover.Request{Op: failover.OpRelease})
	r.whole()
}

// connectionsEnd is how long after a cut its connections have been given up.
const connectionsEnd = 6 * time.Second

func (r *run) backUpRunning(members []string) {
	r.freeze(members...)
	for _, name := range members {
		r.backUp(name)
	}
	r.wake(members...)
}

// restoreAfterFailover fails over from site d, while e is cut off. It then starts members on
// their backups, before the stores that saw it, and demands that no cell moves.
func (r *run) restoreAfterFailover(members []string) {
	r.cut("d")
	r.resumesWhereItCan()

	var informed []string
	for _, n := range r.working(cell.RoleStore) {
		informed = append(informed, n.Name)
	}
	r.kill(slices.Concat(members, informed)...)
	for _, name := range members {
		r.rollBack(name)
	}
	r.cellsWaited = true
	r.heal()
	r.start(members...)
	r.awaitStatus(check.Bound, "status to name the missing stores, and take them for dead", func(s *admin.Status) error {
		dead := slices.DeleteFunc(slices.Clone(s.Stores), func(store admin.Store) bool { return store.Health != failover.HealthDead })
		if len(dead) != len(informed) || len(s.Unreported) != len(informed) {
			return fmt.Errorf("%d are dead, and it names %v", len(dead), s.Unreported)
		}
		return nil
	})
	r.sleep(2 * time.Second)
	r.awaitStatus(check.Bound, "every cell to be where the backup has it", func(s *admin.Status) error {
		if !s.Serving() || slices.ContainsFunc(s.Cells, func(c admin.Cell) bool { return !c.Unconfirmed }) {
			return errors.New("some have moved")
		}
		return nil
	})
	r.start(informed...)
	r.awaitStatus(check.Bound, "every store to be up", storesUp)
	r.operate(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
	r.whole()
}

func controllerLoses(spoil func(*run, string)) func(*run) {
	return func(r *run) {
		members := r.named(cell.RoleController)
		r.kill(members...)
		for _, name := range members {
			r.backUp(name)
		}
		r.start(members...)
		r.cut("a")
		r.resumes()
		r.heal()
		r.whole()
		r.settles()
		r.restartOn(members, spoil)
		r.awaitStatus(check.Bound, "status to report the loss", reportsLoss)
		r.resumes()
		r.operate(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
		r.whole()
		r.kill("b")
		r.resumes()
	}
}

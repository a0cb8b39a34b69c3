package drill

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	process "github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/verify"
)

// The files of a store.
const (
	logFiles      = "log/*.log"
	tableFiles    = "state/*/*.sst"
	manifestFiles = "state/*/MANIFEST-*"
)

var diskDrills = []Drill{
	{
		Name: "empty-disk", Set: CI, Summary: "two stores die together, and the first to return has an empty disk: their cells wait for the other",
		consumes: true,
		script:   spoiltDisk((*run).wipe),
	},
	{
		Name: "old-disk", Set: CI, Summary: "the same with an old disk, and with history beneath the logs",
		seeded: true,
		script: func(r *run) {
			r.kill(store("b"))
			r.backUp(store("b"))
			r.start(store("b"))
			r.whole()
			r.settles()
			spoiltDisk((*run).rollBack)(r)
		},
	},
	{
		Name: "damaged-log", Set: CI, Summary: "two stores die together, and one returns with a flipped byte in its log",
		script: func(r *run) {
			r.sleep(2 * time.Second)
			r.kill(store("a"), store("b"))
			r.damage(store("a"), logFiles)
			r.start(store("a"), store("b"))
			r.whole()
			r.logs(store("a"), "damage")
			r.relyOn("a")
		},
	},
	{
		Name: "damaged-blocks", Set: CI, Summary: "a byte is flipped in every table of a store: none is served, and its copies are refilled",
		seeded: true,
		script: func(r *run) {
			r.damage(store("d"), tableFiles)
			r.logs(store("d"), "set aside")
			r.whole()
			r.kill(store("d"))
			r.start(store("d"))
			r.whole()
			r.relyOn("d")
			r.flushOutDamage(store("d"))
		},
	},
	{
		Name: "damaged-manifests", Set: CI, Summary: "a byte is flipped in every manifest of a running store, which then flushes and restarts",
		seeded: true,
		script: func(r *run) {
			r.damage(store("b"), manifestFiles)
			r.stop(store("b"))
			r.start(store("b"))
			r.whole()
			r.awaitStore(store("b"), "having had a disk fault", func(s admin.Store) bool { return s.DiskFault })
			r.relyOn("b")
		},
	},
	{
		Name: "read-errors", Set: CI, Summary: "every store's reads fail for some seconds: no copy is given up, and writes resume",
		seeded: true,
		script: func(r *run) {
			var stores []string
			for _, site := range []string{"a", "b", "c", "d", "e"} {
				stores = append(stores, store(site))
				r.failReads(store(site))
			}
			r.sleep(5 * time.Second)
			for _, name := range stores {
				r.logs(name, "cannot be read")
				r.mend(name)
			}
			r.resumes()
			r.whole()
		},
	},
	{
		Name: "lost-folder", Set: CI, Summary: "a running store's folder goes away, and the store stops",
		script: func(r *run) {
			r.takeFolder(store("d"))
			r.exits(store("d"))
			r.logs(store("d"), "deleted, replaced or unmounted")
			r.resumes()
		},
	},
	{
		Name: "stalled-disk", Set: CI, Summary: "a store's syncs hang while it still answers, with a gateway's routes blocked",
		shape: lab.Options{PushShare: 0.2},
		script: func(r *run) {
			r.blockPush()
			r.stallDisk(store("c"))
			r.resumes()
			r.calm(3 * time.Second)
			r.mend(store("c"))
			r.whole()
			r.begin(failover.Request{Op: failover.OpEvacuate, Site: "b"})
			r.sleepUpTo(2 * time.Second)
			r.stallDisk(store("b"))
			r.resumes()
		},
	},
	{
		Name: "slow-survivor", Set: CI, Summary: "a store's syncs take 1.5 s, and the site of its partner is lost",
		script: func(r *run) {
			r.slowDisk(store("d"), 1500*time.Millisecond)
			r.kill("e")
			r.resumes()
		},
	},
	{
		Name: "failed-sync", Set: CI, Summary: "a store's syncs fail, and then the leader's: each stops at once",
		script: func(r *run) {
			r.failSyncs(store("e"))
			r.exits(store("e"))
			r.resumes()
			r.repair()
			r.whole()
			leader := r.leader()
			r.failSyncs(leader.Name)
			r.kill(store("a"))
			r.exits(leader.Name)
			r.resumes()
		},
	},
	{
		Name: "failed-write", Set: CI, Summary: "a store's writes fail, and it stops and says why",
		script: func(r *run) {
			r.failWrites(store("b"))
			r.exits(store("b"))
			r.logs(store("b"), "file too large")
			r.resumes()
		},
	},
	{
		Name: "full-disk", Set: CI, Summary: "a store's disk fills while another site is away, and it returns once there is room",
		script: func(r *run) {
			r.kill(store("c"))
			r.smallDisk(store("c"))
			r.start(store("c"))
			r.whole()
			r.settles()
			r.kill("a")
			r.whole()
			r.fillDisk(store("c"), 0)
			r.awaitStore(store("c"), "full or dead", func(s admin.Store) bool { return s.Full || !s.Alive })
			r.resumes()
			r.sleep(10 * time.Second)
			r.resumes()
		},
	},
	{
		Name: "refill-interrupted", Set: CI, Summary: "a store that is refilling an empty disk is cut off and killed again and again, and still finishes",
		seeded: true,
		script: func(r *run) {
			r.kill(store("e"))
			r.wipe(store("e"))
			for range 4 {
				r.start(store("e"))
				r.sleepUpTo(2 * time.Second)
				r.cut("e")
				r.sleepUpTo(time.Second)
				r.heal()
				r.sleepUpTo(time.Second)
				r.kill(store("e"))
			}
			r.start(store("e"))
			r.whole()
			r.protected()
		},
	},
	{
		Name: "lost-for-good", Set: All, Summary: "a site stays away, its copies are rebuilt elsewhere unnoticed, and then another site is lost",
		seeded: true,
		script: func(r *run) {
			r.kill("b")
			r.whole()
			r.noFailover(func() {
				r.unnoticed(func() {
					r.awaitStatus(patience, "new spares", eachCell(func(c admin.Cell) bool { return c.Protected && c.Spare != "b" }))
				})
			})
			r.kill("d")
			r.resumes()
		},
	},
	{
		Name: "wrong-folder", Set: CI, Summary: "a data folder that is in use, or belongs to another node or cluster, is refused",
		script: func(r *run) {
			r.noFailover(func() {
				r.refusesToStart(store("a"), "another process is using it")
				r.refusesToStart(member("a"), "another process is using it")
			})
			own := r.node(store("a")).DataDir
			r.kill(store("a"), store("b"))
			r.backUp(store("a"))
			r.must(replaceFolder(own, r.node(store("b")).DataDir))
			r.refusesToStart(store("a"), `belongs to store "store-b1"`)
			r.must(os.RemoveAll(own))
			r.stampAs(store("a"), "another")
			r.refusesToStart(store("a"), `of cluster "another"`)
			r.must(replaceFolder(own, r.path("backups", store("a"))))
		},
	},
}

// spoiltDisk has a store come back, still a member of its pairs, with a disk
// that lacks acknowledged writes.
func spoiltDisk(spoil func(*run, string)) func(*run) {
	return func(r *run) {
		r.kill(store("a"), store("b"))
		spoil(r, store("b"))
		r.start(store("b"))
		r.waits(failover.WaitUnverified, "a", "b")
		r.start(store("a"))
		r.whole()
		r.protected()
	}
}

// relyOn moves homes back to a site that has been repaired, so that the checker
// reads its copies.
func (r *run) relyOn(site string) {
	r.settles()
	homes := slices.DeleteFunc(r.status().Cells, func(c admin.Cell) bool { return c.Home != site })
	r.demand(len(homes) >= cell.Count/len(r.sites), "site %s is home to only %d cells", site, len(homes))
}

// flushOutDamage has verify read the blocks that no client has, and demands that
// whatever it finds is on one store, and is then repaired.
func (r *run) flushOutDamage(name string) {
	r.await(patience, "verify to find every copy sound", func() error {
		result := r.verify()
		r.demand(len(result.Books.Problems) == 0, "verify finds the books wrong: %v", result.Books.Problems)
		for _, c := range result.Differing {
			others := slices.DeleteFunc(slices.Clone(c.Copies), func(c verify.Copy) bool { return c.Store == name && c.Unreadable != "" })
			agree := !slices.ContainsFunc(others, func(c verify.Copy) bool { return c.Digest == "" || c.Digest != others[0].Digest })
			r.demand(agree, "the copies of cell %d differ: %+v", c.Cell, c.Copies)
		}
		if result.Verdict != verify.Sound {
			r.protected()
			return errors.New("it does not")
		}
		return nil
	})
}

// stampAs makes a node's empty folder that of its namesake in another cluster.
func (r *run) stampAs(name, cluster string) {
	own, err := r.lab.Config()
	r.must(err)
	self := own.Nodes[slices.IndexFunc(own.Nodes, func(n config.Node) bool { return n.Name == name })]
	claim, err := process.Claim(self.DataDir, cluster, self)
	r.must(err)
	r.must(claim.Close())
}

// refusesToStart runs a process as a node, and demands that it exits with a complaint.
func (r *run) refusesToStart(name, complaint string) {
	n := r.node(name)
	ctx, cancel := context.WithTimeout(r.ctx, check.Bound)
	defer cancel()
	var output []byte
	var exit error
	r.fault(func() error {
		output, exit = exec.CommandContext(ctx, filepath.Join(r.lab.Dir(), "bin", "cellgate"),
			string(n.Role), "--config", r.lab.ConfigPath(), "--name", name).CombinedOutput()
		return nil
	}, "start %s on a folder that it must refuse", name)
	r.demand(exit != nil && strings.Contains(string(output), complaint), "wanted an exit with %q, but got %v: %s", complaint, exit, output)
	r.say("%s", strings.TrimSpace(string(output)))
}

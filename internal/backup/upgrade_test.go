package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// 37f6551 wrote the data folders of a lab on both sides of a restore. Its accounts u0 to u31 had 100 each in the
// archive. In "before" they have 101, and a failover has raised the epochs. In "present" they have 102.

// released is a lab whose members and stores are down, and have no folders.
type released struct{ *cluster }

func newReleased(t *testing.T) released {
	t.Parallel()
	long.Test(t)
	c := released{newCluster(t, lab.Options{Stores: 1, DelayScale: lab.NoDelay})}
	c.stop(c.keepersExcept()...)
	c.restartGateways()
	return c
}

func (c released) restartGateways() {
	for _, g := range must(c.Info()).Gateways() {
		must(0, c.Kill(g.Name))
		must(0, c.Start(g.Name))
	}
}

func (c released) account(patience time.Duration, id string) (client.Account, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	return c.wallet.Account(ctx, id)
}

// stop kills nodes, and removes their folders.
func (c released) stop(names ...string) {
	for _, name := range names {
		must(0, c.Kill(name))
		must(0, os.RemoveAll(c.folderOf(name)))
	}
}

func (c released) folderOf(name string) string {
	for _, n := range must(c.Info()).Nodes {
		if n.Name == name {
			return n.DataDir
		}
	}
	panic(name)
}

// startOn starts nodes on fresh copies of one side's folders.
func (c released) startOn(side string, names ...string) {
	c.placeFolders(side, names...)
	c.startAll(names...)
}

func (c released) placeFolders(side string, names ...string) {
	from := filepath.Join(strings.TrimPrefix(unpack(c.t, "37f6551-folders"), "file://"), side)
	cluster := must(config.Load(filepath.Join(c.Dir(), "cluster.yaml"))).ID
	for _, name := range names {
		stamp := filepath.Join(from, name, node.StampFile)
		must(0, os.WriteFile(stamp, bytes.Replace(must(os.ReadFile(stamp)), []byte("shzz7fgpvaui3ren"), []byte(cluster), 1), 0o600))
		must(0, os.Rename(filepath.Dir(stamp), c.folderOf(name)))
	}
}

func (c released) startAll(names ...string) {
	for _, name := range names {
		must(0, c.Start(name))
	}
}

// goOnWithoutOne gives the word that members need after everything has restarted but one store.
func (c released) goOnWithoutOne() {
	c.t.Helper()
	await(c.t, "a recovery", func() bool { _, err := c.try("recover", "--accept-loss", "--no-wait"); return err == nil })
}

func (c released) expectPresent() {
	c.t.Helper()
	for i := range 32 {
		if a, err := c.account(time.Minute, fmt.Sprint("u", i)); err != nil || a.Balance != 102 {
			c.t.Fatalf("an account is %+v, %v", a, err)
		}
	}
}

func (c released) awaitWhole() {
	c.t.Helper()
	await(c.t, "every node to take part", func() bool { _, err := c.try("status", "--safe-to-restart"); return err == nil })
	c.expectPresent()
}

func TestAnUpgradeGuessesNothingOfFoldersFromBothSidesOfARestore(t *testing.T) {
	c := newReleased(t)
	most := c.keepersExcept("controller-b", "store-b1")
	c.startOn("present", "controller-b", "store-b1")
	c.startOn("before", most...)
	c.awaitFinding("folders_differ", "")
	c.refuses("", "recover", "--accept-loss")
	c.stop(most...)
	c.startOn("before", "store-c1")
	c.startOn("present", c.keepersExcept("controller-b", "store-b1", "store-c1")...)
	c.awaitFinding("folders_differ", "store-c1")
	if s := must(c.Status(t.Context())); !s.Incarnation.Upgrading {
		t.Fatalf("the upgrade went on: %+v", s.Incarnation)
	}
	c.stop("store-c1")
	c.startOn("present", "store-c1")
	c.awaitWhole()
}

func TestANodeBringsOneFolderThroughAnUpgrade(t *testing.T) {
	c := newReleased(t)
	c.startOn("present", c.keepersExcept("controller-e", "store-e1")...)
	c.goOnWithoutOne()
	await(t, "the upgrade", func() bool {
		s, err := c.Status(t.Context())
		return err == nil && s.FromLeader() && !s.Incarnation.Upgrading
	})

	// A site that was down comes in by itself, but not on folders from before the restore.
	c.startOn("before", "controller-e", "store-e1")
	c.awaitFinding("old_folder", "controller-e, store-e1")
	c.refuses("", "recover", "--accept-loss")
	c.stop("controller-e", "store-e1")
	c.startOn("present", "controller-e", "store-e1")
	c.awaitWhole()

	// No second folder does, from either side. It may be emptied, or an operator may vouch for it.
	for _, side := range []string{"before", "present"} {
		c.stop("store-c1")
		c.startOn(side, "store-c1")
		c.awaitFinding("old_folder", "store-c1")
		c.expectPresent()
	}
	must(0, c.Kill("store-c1"))
	admit := filepath.Join(c.folderOf("store-c1"), node.AdmitFile)
	must(0, os.WriteFile(admit, nil, 0o600))
	must(0, c.Start("store-c1"))
	c.awaitWhole()
	if _, err := os.Stat(admit); err == nil {
		t.Error("the operator's word outlasts its use")
	}

}

func TestFoldersThatAreUpgradedAgainCountOnlyOnceNothingKnowsOfTheFirstTime(t *testing.T) {
	c := newReleased(t)
	c.startOn("present", c.keepersExcept()...)
	c.awaitWhole()
	must(0, c.Kill("store-e1"))
	most := c.keepersExcept("store-e1")
	for _, side := range []string{"before", "present"} {
		c.stop(most...)
		c.startOn(side, most...)
		c.goOnWithoutOne()
		await(t, "the second upgrade", func() bool {
			s, err := c.Status(t.Context())
			return err == nil && s.FromLeader() && !s.Incarnation.Upgrading
		})
		c.awaitFinding("superseded", "gateway")
		if a, err := c.account(2*time.Second, "u0"); err == nil {
			t.Fatalf("the old folders gave %+v", a)
		}
	}
	must(0, c.Start("store-e1"))
	c.awaitFinding("superseded", "store-e1")

	// This is the way in when only such folders are left.
	c.stop("store-e1")
	c.startOn("present", "store-e1")
	c.restartGateways()
	c.awaitWhole()
}

func TestAnUpgradeNeedsNoMembersFolder(t *testing.T) {
	c := newReleased(t)
	members := []string{"controller-a", "controller-b", "controller-c", "controller-d", "controller-e"}
	c.startOn("present", c.keepersExcept(members...)...)
	for _, name := range members {
		must(0, c.Start(name))
	}
	c.awaitFinding("records_lost", "")
	await(t, "a recovery", func() bool { _, err := c.try("recover", "--accept-loss"); return err == nil })
	c.awaitWhole()
}

// The first two releases saved no reservation, and the third none on a disk that was refilled.
func TestAnUpgradeOfFoldersWithNoReservationGoesOnWithoutOneStore(t *testing.T) {
	long.Test(t)
	c := newReleased(t)
	up := c.keepersExcept("store-e1")
	c.placeFolders("present", up...)
	for _, name := range up {
		must(0, os.RemoveAll(filepath.Join(c.folderOf(name), "reservation")))
	}
	c.startAll(up...)
	c.goOnWithoutOne()
	for i, end := 0, time.Now().Add(30*time.Second); time.Now().Before(end); i++ {
		if _, err := c.account(time.Second, fmt.Sprint("u", i%32)); err == nil {
			return
		}
	}
	t.Error("no cell has opened")
}

// The damaged stretch may have had records that only the missing store shares.
func TestAStoreWithADamagedLogIsNoWitnessThoughItKeepsItsReservation(t *testing.T) {
	long.Test(t)
	c := newReleased(t)
	up := c.keepersExcept("store-e1")
	c.placeFolders("present", up...)
	must(os.Stat(filepath.Join(c.folderOf("store-a1"), "reservation")))
	for _, path := range must(filepath.Glob(filepath.Join(c.folderOf("store-a1"), "log", "*"))) {
		log := must(os.ReadFile(path))
		clear(log[min(4096, len(log)):min(8192, len(log))])
		must(0, os.WriteFile(path, log, 0o600))
	}
	c.startAll(up...)
	await(t, "word of the damaged store", func() bool {
		out, _ := c.try("status")
		return strings.Contains(strings.Join(strings.Fields(out), " "), "may have forgotten: store-a1")
	})
}

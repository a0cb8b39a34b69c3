package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The gateways and routers run throughout, and two nodes sleep through the first restore.
func TestNoFolderFromBeforeARestoreCountsAfterIt(t *testing.T) {
	t.Parallel()
	long.Test(t)
	url, c := "file://"+t.TempDir(), newCluster(t, lab.Options{Stores: 1, Routers: 1, DelayScale: lab.NoDelay})
	c.openAccounts()
	c.run("backup", "start", "--to", url)
	c.run("backup", "stop")
	must(0, c.Kill("store-a1")) // Its cells go on in higher epochs than a new cluster's.
	c.depositToMany()
	c.depositToMany()

	all := c.keepersExcept()
	first, second, third, sleepers := t.TempDir(), t.TempDir(), t.TempDir(), []string{"controller-e", "store-e1"}
	for _, name := range sleepers {
		must(0, c.Pause(name))
	}
	c.swapFolders(c.keepersExcept(sleepers...), first, "")
	c.restoreInPlace(url)
	for _, name := range sleepers {
		must(0, c.Resume(name))
	}
	c.awaitFinding("old_folder", strings.Join(sleepers, ", "))
	c.depositToMany()
	c.expectDeposits(1)

	c.swapFolders(sleepers, first, "")
	c.swapFolders(all, second, "")
	c.restoreInPlace(url)
	for i, old := range []string{first, second} {
		c.swapFolders([]string{"store-c1"}, third, old)
		c.awaitFinding("old_folder", "store-c1")
		c.refuses("", "recover", "--accept-loss")
		c.depositToMany()
		c.expectDeposits(i + 1)
		c.swapFolders([]string{"store-c1"}, old, third)
	}

	// One witness is enough, even once it is down. So are the gateways alone.
	most := c.keepersExcept("store-b1")
	c.swapFolders(most, third, first)
	c.awaitFinding("superseded", "more;") // The routers have knocked too, and not all can be named.
	c.awaitFinding("superseded", "store-b1")
	must(0, c.Kill("store-b1"))
	c.swapFolders(most, first, first)
	c.awaitFinding("superseded", "store-b1")
	c.expectNoAnswer()
	c.swapFolders([]string{"store-b1"}, third, first)
	await(t, "the first cluster", func() bool { s, err := c.Status(t.Context()); return err == nil && s.CheckCells() == nil })
	c.awaitFinding("superseded", "router")
	c.expectNoAnswer()

	c.swapFolders(all, first, third)
	c.expectDeposits(2)
}

func TestAClusterThatWasNotEmptiedAtOnceIsNotFoundedAnew(t *testing.T) {
	t.Parallel()
	long.Test(t)
	c := newCluster(t, lab.Options{Stores: 1, DelayScale: lab.NoDelay})
	others := c.keepersExcept("store-e1")
	c.swapFolders(others, t.TempDir(), "")
	c.awaitFinding("records_lost", "")
	c.swapFolders([]string{"store-a1", "store-b1", "store-c1", "store-d1", "store-e1"}, t.TempDir(), "")
	kept := t.TempDir()
	c.swapFolders(others, kept, kept) // The members forget what that store said.
	c.awaitFinding("not_emptied", "")
	c.swapFolders(append(others, "store-e1"), t.TempDir(), "")
	c.run("found")
	await(t, "the new cluster", func() bool { _, err := c.try("status", "--check"); return err == nil })
}

func TestAFolderFromBeforeAnEarlierReleasesRestoreIsShutOut(t *testing.T) {
	t.Parallel()
	long.Test(t)
	c, old, present := newCluster(t, lab.Options{Stores: 1, DelayScale: lab.NoDelay}), t.TempDir(), t.TempDir()
	c.swapFolders(c.keepersExcept(), old, "")
	c.run("found")
	await(t, "the new cluster", func() bool { _, err := c.try("status", "--check"); return err == nil })
	c.swapFolders(c.keepersExcept(), present, "")
	stamped := regexp.MustCompile(`"format":[23](.*),"incarnation".*`)
	for _, place := range []string{old, present} {
		for _, path := range must(filepath.Glob(filepath.Join(place, "*", node.StampFile))) {
			must(0, os.WriteFile(path, stamped.ReplaceAll(must(os.ReadFile(path)), []byte(`"format":1$1}`)), 0o600))
		}
	}
	c.swapFolders([]string{"store-c1"}, t.TempDir(), old)
	c.swapFolders(c.keepersExcept("store-c1"), t.TempDir(), present)
	await(t, "the old folder to be named", func() bool {
		s, err := c.Status(t.Context())
		if err == nil && s.FromLeader() && slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.Name == "store-c1" && n.Reporting > 0 }) {
			t.Fatal("the old folder takes part")
		}
		return err == nil && slices.Equal(s.Incarnation.Earlier, []string{"store-c1"})
	})
}

// keepersExcept names the members and stores, but for some.
func (c *cluster) keepersExcept(some ...string) (names []string) {
	for _, n := range must(c.Info()).Nodes {
		if n.Role.KeepsData() && !slices.Contains(some, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

// swapFolders stops some nodes, moves their data folders to one place, and starts them on those from another, or on empty ones.
func (c *cluster) swapFolders(names []string, to, from string) {
	nodes := slices.DeleteFunc(must(c.Info()).Nodes, func(n lab.Node) bool { return !slices.Contains(names, n.Name) })
	for _, n := range nodes {
		if n.PID != 0 {
			must(0, c.Kill(n.Name))
		}
	}
	for _, n := range nodes {
		must(0, os.Rename(n.DataDir, filepath.Join(to, n.Name)))
		if from != "" {
			must(0, os.Rename(filepath.Join(from, n.Name), n.DataDir))
		}
		must(0, c.Start(n.Name))
	}
}

func (c *cluster) restoreInPlace(url string) {
	c.t.Helper()
	c.run("found")
	await(c.t, "the new cluster", func() bool { _, err := c.try("status", "--check"); return err == nil })
	c.run("restore", "--from", url)
}

func (c *cluster) awaitFinding(code, text string) {
	c.t.Helper()
	await(c.t, code+" "+text, func() bool {
		s, err := c.Status(c.t.Context())
		return err == nil && slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code == code && strings.Contains(f.Detail, text) })
	})
}

func (c *cluster) expectDeposits(each int) {
	c.t.Helper()
	for i := range many {
		if a, err := c.wallet.Account(c.t.Context(), account(i)); err != nil || a.Balance != opening+int64(each) {
			c.t.Fatalf("after %d deposits, an account is %+v, %v", each, a, err)
		}
	}
}

func (c *cluster) expectNoAnswer() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	if a, err := c.wallet.Account(ctx, account(0)); err == nil {
		c.t.Fatalf("the old folders gave %+v", a)
	}
}

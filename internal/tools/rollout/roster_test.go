package rollout

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The tests that allow no failed request run one at a time, as the package's others do.

func newRunningCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.addSites(2, 2, 1)
	c.rollOut(config.Changes{})
	c.awaitSafeToRestart()
	return c
}

func (c *cluster) addToken(name config.TokenKind) {
	c.spec.Tokens = append(c.spec.Tokens, config.TokenSpec{Name: name, Scopes: []string{"read"}})
}

func (c *cluster) secret(name config.TokenKind) string {
	token, err := c.cfg.Token(name)
	c.must(err)
	return token
}

func (c *cluster) kill(such func(*process) bool) []*process {
	victims := slices.DeleteFunc(c.processes(), func(p *process) bool { return !such(p) })
	c.signal(victims, syscall.SIGKILL)
	for _, p := range victims {
		<-p.exited
	}
	return victims
}

func (c *cluster) startAgain(victims []*process) {
	for _, p := range victims {
		c.start(p.Node)
	}
}

func (c *cluster) dataOf(p *process) string { return filepath.Join(c.dir, p.Host(), "data") }

// awaitKept waits until a node's machine has the folder's revision on its disk.
func (c *cluster) awaitKept(n config.Node) {
	c.await(n.Name+" to keep the roster", func() error {
		if !slices.ContainsFunc(c.filesWith(n, c.cfg.RevisionID()), func(path string) bool { return strings.HasSuffix(path, ".json") }) {
			return errors.New("no file has it")
		}
		return nil
	})
}

// awaitAnswer waits until every gateway gives a token's read of a missing account some status.
func (c *cluster) awaitAnswer(token string, want int) {
	c.Helper()
	for _, n := range c.cfg.Gateways() {
		c.await(fmt.Sprint(n.Name, " to answer ", want), func() error {
			ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
			defer cancel()
			if status, body := c.callWith(ctx, token, c.running[keyOf(n)], http.MethodGet, "/v1/accounts/nobody"); status != want {
				return fmt.Errorf("status %d: %s", status, body)
			}
			return nil
		})
	}
}

func (c *cluster) operateOnStore(op failover.Op, store string) {
	c.request(failover.Request{Op: op, Store: store, ConfirmStopped: op == failover.OpRetire})
}

func TestAStoreAndAGatewayComeAndGoWithFilesOnlyForThem(t *testing.T) {
	c := newRunningCluster(t)
	served, stop := c.startLoad()
	defer stop()
	a := &c.spec.Sites[0]
	a.Stores, a.Gateways = append(a.Stores, c.newHost()), append(a.Gateways, c.newHost())
	c.addToken("reports")
	if report := c.apply(); !report.Committed || len(report.Copies) != 2 {
		t.Fatalf("apply says %+v", report)
	}
	c.settle()
	c.awaitAnswer(c.secret("reports"), http.StatusNotFound)
	c.operateOnStore(failover.OpAdd, "a-store-2")
	c.awaitStatus("the new store to be a home", func(s *admin.Status) error {
		if !slices.ContainsFunc(s.Stores, func(store admin.Store) bool { return store.Name == "a-store-2" && store.Homes > 0 }) {
			return fmt.Errorf("the stores are %+v", s.Stores)
		}
		return nil
	})

	a.Stores, a.Gateways = a.Stores[:1], a.Gateways[1:]
	c.operateOnStore(failover.OpDrain, "a-store-2")
	c.operateOnStore(failover.OpRetire, "a-store-2")
	if report := c.apply(); len(report.Copies) > 0 {
		t.Errorf("a removal needs %v", report.Copies)
	}
	c.settle()
	c.awaitSafeToRestart()
	c.awaitService(served)
	if first, err := config.Load(filepath.Join(c.dir, c.spec.Sites[1].Stores[0].Host, config.FileName)); err != nil || first.Revision != 1 {
		t.Errorf("an old machine was given a file: %v", err)
	}
}

func TestOfTwoOperatorsAtOnceOneIsRefusedAndCanGoOn(t *testing.T) {
	c := newRunningCluster(t)
	_, stop := c.startLoad()
	defer stop()
	folders, names := []string{c.cfg.KeyDir, filepath.Join(c.dir, "second")}, []config.TokenKind{"ana", "bo"}
	c.must(os.CopyFS(folders[1], os.DirFS(folders[0])))
	for i, dir := range folders {
		c.spec.Tokens = nil
		c.addToken(names[i])
		c.writeSites(dir)
	}
	var (
		operators  sync.WaitGroup
		codes      [2]int
		complaints [2]string
	)
	for i, dir := range folders {
		operators.Go(func() { _, codes[i], complaints[i] = c.tryApply(dir) })
	}
	operators.Wait()
	winner, loser := slices.Index(codes[:], 0), slices.Index(codes[:], 3)
	if winner < 0 || loser < 0 {
		t.Fatalf("they exited with %v: %q", codes, complaints)
	}
	c.useFolder(folders[winner])
	first := c.secret(names[winner])

	c.spec.Tokens = nil
	c.addToken(names[0])
	c.addToken(names[1])
	c.useFolder(folders[loser])
	c.refuses(folders[loser], "--fetch")
	c.apply("--fetch")
	c.apply()
	c.awaitAnswer(first, http.StatusNotFound)
	c.awaitAnswer(c.secret(names[loser]), http.StatusNotFound)
}

func TestARevocationNeedsNoQuorumAndOutlastsRestartsWithNoMember(t *testing.T) {
	t.Parallel()
	c := newRunningCluster(t)
	c.addToken("leaked")
	c.apply()
	leaked := c.secret("leaked")
	members := c.kill(func(p *process) bool { return p.Role == cell.RoleController && p.SiteName != "c" })
	c.awaitFindings([]string{"no_leader"})
	c.addToken("later")
	c.refuses(c.cfg.KeyDir, "without a leader")

	c.spec.Tokens = nil
	if c.apply().Committed {
		t.Error("one member has committed it")
	}
	c.awaitAnswer(leaked, http.StatusUnauthorized)

	for _, n := range c.cfg.Gateways() {
		c.awaitKept(n)
	}
	members = append(members, c.kill(func(p *process) bool { return p.Name == "c-controller" })...)
	stores := c.kill(func(p *process) bool { return p.Role == cell.RoleStore })
	c.startAgain(c.kill(func(p *process) bool { return p.Role == cell.RoleGateway }))
	c.awaitAnswer(leaked, http.StatusUnauthorized)
	c.startAgain(slices.Concat(members, stores))
	c.settle()
	c.awaitSafeToRestart()
	c.addToken("later")
	c.apply()
	c.awaitAnswer(c.secret("later"), http.StatusNotFound)
}

func TestAWithdrawalIsUnfinishedWhileAHomeThatLacksItKeepsItsCells(t *testing.T) {
	t.Parallel()
	c := newRunningCluster(t)
	c.addToken("leaked")
	c.apply()
	c.request(failover.Request{Op: failover.OpHold, Failover: true, For: time.Hour, Reason: "test"})
	c.kill(func(p *process) bool { return p.Name == "a-store-1" })

	c.spec.Tokens = nil
	c.writeSites(c.cfg.KeyDir)
	if _, code, complaint := c.tryApply(c.cfg.KeyDir, "--timeout", "15s"); code != 4 || !strings.Contains(complaint, "a-store-1") {
		t.Errorf("apply exited with %d: %s", code, complaint)
	}
}

func TestNodesThatWereDownOrAreOnOldDisksCatchUp(t *testing.T) {
	t.Parallel()
	c := newRunningCluster(t)
	away := c.kill(func(p *process) bool { return p.SiteName == "c" })
	for _, p := range away {
		c.must(os.CopyFS(filepath.Join(c.dir, "images", p.Host()), os.DirFS(filepath.Join(c.dir, p.Host()))))
	}
	c.awaitFindings([]string{"site_down"}, "no_leader")
	retired := c.secret(config.WalletToken)
	c.spec.Sites[0].Stores = append(c.spec.Sites[0].Stores, c.newHost())
	c.apply("--rotate-token", "wallet", "--retire-token", "wallet")
	for range 2 { // The second time, they have had it and lost it.
		c.startAgain(away)
		c.settle()
		c.awaitAnswer(retired, http.StatusUnauthorized)
		c.awaitAnswer(c.secret(config.WalletToken), http.StatusNotFound)
		for _, p := range c.kill(func(p *process) bool { return p.SiteName == "c" }) {
			c.must(os.RemoveAll(filepath.Join(c.dir, p.Host())))
			c.must(os.CopyFS(filepath.Join(c.dir, p.Host()), os.DirFS(filepath.Join(c.dir, "images", p.Host()))))
		}
	}
}

// The members are down while init's file reaches one store. They then found the controller anew, with another store silent.
func TestAFileThatNoMemberEverHadHoldsUpNoFounding(t *testing.T) {
	t.Parallel()
	c := newRunningCluster(t)
	members := c.kill(func(p *process) bool { return p.Role == cell.RoleController })
	c.spec.Sites[1].Stores = append(c.spec.Sites[1].Stores, c.newHost())
	c.prepare(config.Changes{})
	informed, _ := c.cfg.Named("a-store-1")
	c.configure(informed.Host())
	c.awaitKept(informed)
	c.kill(func(p *process) bool { return p.Name == "b-store-1" })
	c.startAgain(members)
	c.awaitConfirmed()
}

func TestMembersOnEmptyDisksAdoptTheStoresRoster(t *testing.T) {
	t.Parallel()
	c := newRunningCluster(t)
	isMember := func(p *process) bool { return p.Role == cell.RoleController }
	old := filepath.Join(c.dir, "old")
	c.must(os.CopyFS(old, os.DirFS(c.cfg.KeyDir)))
	c.spec.Sites[0].Stores = append(c.spec.Sites[0].Stores, c.newHost())
	c.rollOut(config.Changes{})
	c.operateOnStore(failover.OpAdd, "a-store-2")

	members := c.kill(isMember)
	for _, p := range members {
		c.must(os.RemoveAll(c.dataOf(p)))
	}
	c.startAgain(members)
	c.request(failover.Request{Op: failover.OpRecover, AcceptLoss: true})
	c.awaitConfirmed()
	c.addToken("reports")
	c.refuses(old, "old copy")
	c.apply()
	c.awaitAnswer(c.secret("reports"), http.StatusNotFound)
}

// With no leader, two operators each reach another member. The stores have taken the first one's change.
func TestAForkThatNoStoreFollowsIsNotReportedAsApplied(t *testing.T) {
	t.Parallel()
	c := newRunningCluster(t)
	second := filepath.Join(c.dir, "second")
	c.must(os.CopyFS(second, os.DirFS(c.cfg.KeyDir)))
	other := c.kill(func(p *process) bool { return p.Role == cell.RoleController && p.SiteName != "c" })[0]
	c.awaitFindings([]string{"no_leader"})
	c.apply("--rotate-token", "wallet", "--retire-token", "wallet")
	for _, n := range c.cfg.Stores() {
		c.awaitKept(n)
	}
	c.kill(func(p *process) bool { return p.Name == "c-controller" })

	taken := c.cfg.RevisionID()
	c.addToken("reports")
	c.writeSites(second)
	var err error
	c.cfg, err = config.Init(c.spec, second, config.Changes{})
	c.must(err)
	c.put(other.Host(), filepath.Join(second, config.FileName))
	c.start(other.Node)
	c.awaitStatus("the stores to report", func(s *admin.Status) error {
		if slices.ContainsFunc(c.cfg.Stores(), func(n config.Node) bool { return s.Rollout.IDs[n.Name] != taken }) {
			return fmt.Errorf("it has heard %v", s.Rollout.IDs)
		}
		return nil
	})
	if _, code, complaint := c.tryApply(second, "--unchecked", "--timeout", "2s"); code != 4 {
		t.Errorf("apply exited with %d: %s", code, complaint)
	}
}

// Nodes that are emptied for a restore are back on their first files.
func TestNoClusterIsFoundedOnAFileWithAWithdrawnToken(t *testing.T) {
	t.Parallel()
	c := newRunningCluster(t)
	retired := c.secret(config.WalletToken)
	c.apply("--rotate-token", "wallet", "--retire-token", "wallet")
	all := c.kill(func(*process) bool { return true })
	for _, p := range all {
		c.must(errors.Join(os.RemoveAll(c.dataOf(p)), os.RemoveAll(filepath.Join(c.dir, p.Host(), "followed"))))
	}
	c.startAgain(all)
	c.await("found to name the old file", func() error {
		out, err := exec.CommandContext(c.Context(), c.binary, "found", "--dir", c.cfg.KeyDir, "--timeout", "1s").CombinedOutput()
		if err == nil {
			t.Fatal("the cluster was founded")
		}
		if !strings.Contains(string(out), "has revision 1 of the configuration, and the newest is 2") {
			return errors.New(string(out))
		}
		return nil
	})
	for _, n := range c.cfg.Members() {
		c.put(n.Host(), filepath.Join(c.cfg.KeyDir, config.FileName))
	}
	c.found()
	c.awaitAnswer(retired, http.StatusUnauthorized)
}

// awaitConfirmed waits until a leader on the folder's revision has confirmed every cell, and they take writes.
func (c *cluster) awaitConfirmed() {
	c.awaitStatus("every cell to be confirmed", func(s *admin.Status) error {
		if !s.FromLeader() || !s.HasRecords() || s.Lost > 0 || s.Rollout.Revisions[s.Member] != c.cfg.Revision || slices.ContainsFunc(s.Cells, func(c admin.Cell) bool { return c.Unconfirmed }) {
			return fmt.Errorf("%s finds %v", s.Member, s.Findings)
		}
		return nil
	})
	c.awaitFindings(nil, "cells_closed")
	c.await("a write", func() error {
		if status, body := c.call(c.Context(), c.running[keyOf(c.cfg.Gateways()[0])], http.MethodPut, fmt.Sprint("/v1/accounts/u", rand.Uint64())); status != http.StatusCreated {
			return fmt.Errorf("status %d: %s", status, body)
		}
		return nil
	})
}

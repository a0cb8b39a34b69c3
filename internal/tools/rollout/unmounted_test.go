package rollout

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestTwoEmptySitesReopenNoCellOnTheOldCopyOfAThird(t *testing.T) {
	long.Processes(t)
	spoilTwoSitesAfterAThirdHasDied(t, false)
}

func TestTwoOldSitesReopenNoCellWhileGatewaysKnowBetter(t *testing.T) {
	long.Processes(t)
	spoilTwoSitesAfterAThirdHasDied(t, true)
}

// spoilTwoSitesAfterAThirdHasDied restarts them on empty folders, or on copies from the moment of its death.
func spoilTwoSitesAfterAThirdHasDied(t *testing.T, onCopies bool) {
	c := newCluster(t)
	c.addSites(2, 2, 1)
	c.rollOut(config.Changes{})
	c.awaitSafeToRestart()
	keepers := func(sites ...string) []*process {
		return slices.DeleteFunc(c.processes(), func(p *process) bool { return !p.Role.KeepsData() || !slices.Contains(sites, p.SiteName) })
	}
	const accounts = 20
	call := func(method string, account int) int {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		status, _ := c.call(ctx, c.running[keyOf(c.cfg.Gateways()[1])], method, fmt.Sprint("/v1/accounts/u", account))
		return status
	}
	data := func(p *process) string { return filepath.Join(c.dir, p.Host(), "data") }
	if onCopies {
		c.signal(keepers("b", "c"), syscall.SIGSTOP)
	}
	c.signal(keepers("a"), syscall.SIGKILL)
	for _, p := range keepers("a") {
		<-p.exited
	}
	if onCopies {
		for _, p := range keepers("b", "c") {
			c.must(os.CopyFS(data(p)+".copy", os.DirFS(data(p))))
		}
		c.signal(keepers("b", "c"), syscall.SIGCONT)
	}
	for account := range accounts {
		c.await("an account to open", func() error {
			if status := call(http.MethodPut, account); status/100 != 2 {
				return fmt.Errorf("status %d", status)
			}
			return nil
		})
	}

	c.signal(keepers("b", "c"), syscall.SIGKILL)
	for _, p := range keepers("b", "c") {
		<-p.exited
		c.must(os.RemoveAll(data(p)))
		if onCopies {
			c.must(os.Rename(data(p)+".copy", data(p)))
		}
	}
	for _, p := range keepers("a", "b", "c") {
		c.start(p.Node)
	}
	for i, end := 0, time.Now().Add(patience); time.Now().Before(end); i++ {
		if call(http.MethodGet, i%accounts) == http.StatusNotFound {
			t.Fatalf("account %d was opened, and now gets 404", i%accounts)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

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
	c.signal(keepers("a"), syscall.SIGKILL)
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
		c.must(os.RemoveAll(filepath.Join(c.dir, p.Host(), "data")))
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

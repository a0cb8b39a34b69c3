package storage

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

// A read races with flushes, compactions, the loading and dropping of images, and
// a database's first opening for writing. None may show it an older version, or
// hide an idempotency key or a ledger line.
func TestReadsKeepUpWithWorkInTheBackground(t *testing.T) {
	const accounts, lives, writes = 8, 3, 1500
	fs, rng := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	var versions [accounts]int
	at := cell.Mark{Epoch: 2}
	key := func(table byte, account, version int) []byte {
		return fmt.Appendf(nil, "%c %d %06d", table, account, version)
	}
	check := func(c *Copy, account int) {
		version := versions[account]
		if got, err := c.Get(key('a', account, 0)); string(got) != strconv.Itoa(version) || err != nil {
			t.Fatalf("account %d is at version %q, %v, want %d", account, got, err, version)
		}
		old := 1 + rng.IntN(version)
		if got, err := c.Get(key('k', account, old)); got == nil || err != nil {
			t.Fatalf("account %d has lost the key of version %d: %v", account, old, err)
		}
		line := key('l', account, old)
		found := c.GetNewer(line) != nil
		must(t, c.ScanOlder(line, key('l', account, old+1), func(_, _ []byte) bool { found = true; return false }))
		if !found {
			t.Fatalf("account %d has version %d in neither layer", account, old)
		}
	}
	live := func(e *Engine) {
		var background sync.WaitGroup
		defer background.Wait()
		c, _ := e.Copy(1)
		for i := range writes {
			account := rng.IntN(accounts)
			versions[account]++
			at.Position++
			version := versions[account]
			value := []byte(strconv.Itoa(version))
			changes := kv.Changes{}.Add(key('a', account, 0), value).Add(key('k', account, version), value).Add(key('l', account, version), value)
			must(t, c.Apply([]cell.Entry{{Epoch: at.Epoch, Changes: changes}}, at))
			check(c, account)
			if other := rng.IntN(accounts); versions[other] > 0 {
				check(c, other)
			}
			if i%50 == 0 {
				background.Wait()
				background.Go(e.States().Flush)
			}
			if i%300 == 0 {
				// A demand for another state wakes the loader, whatever this one's is.
				e.States().Expect(1, state.Demand(rng.IntN(3)))
				e.States().Expect(2, state.Unread)
				e.States().Expect(2, state.ReadNow)
			}
		}
	}
	for range lives {
		e := open(t, Options{FS: fs, AccessHints: kv.AccessHints{Resident: "a"}})
		live(e)
		e.Flush()
		must(t, e.Close())
	}
}

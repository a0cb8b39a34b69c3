package backup_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// twoCuts is an archive in whose later cut the first account has one more than in the earlier.
type twoCuts struct {
	url            string
	archive        *archive.Archive
	earlier, later *archive.Manifest
	between        time.Time
}

func TestRestoresThatAreDisturbed(t *testing.T) {
	t.Parallel()
	from := twoCuts{url: "file://" + filepath.Join(t.TempDir(), "archive")}
	c := newCluster(t, lab.Options{})
	c.openAccounts()
	c.run("backup", "start", "--to", from.url)
	from.between = time.Now()
	must(c.wallet.Deposit(t.Context(), account(0), 1))
	c.run("backup", "stop")
	c.destroy()
	from.archive = must(archive.Open(t.Context(), from.url))
	from.earlier, from.later = must(from.archive.Newest(t.Context(), from.between)), must(from.archive.Newest(t.Context(), time.Time{}))

	for name, test := range map[string]func(*cluster, twoCuts){
		"by another restore":       anotherRestoreOpensACell,
		"by a backup":              backupStartsMeanwhile,
		"by a caller":              callerWritesAfterAnInterruption,
		"by a force":               forceReopensACellAfterOthersAreLoaded,
		"in changing its time":     changeOfCutIsInterrupted,
		"by a move of the archive": restoreGoesOnFromAnotherCutOfItsNumber,
	} {
		t.Run(name, func(t *testing.T) { test(newCluster(t, lab.Options{}), from) })
	}
}

func anotherRestoreOpensACell(c *cluster, from twoCuts) {
	// The first restore has been seen to load this cell, and opens it once the second has chosen its cut.
	id := cell.Of(account(0))
	ctx, interrupt := context.WithCancel(c.t.Context())
	defer interrupt()
	_ = c.restore(ctx, from, time.Time{}, func() {
		if c.step(msg.Restore{Cell: id}).Loaded > 0 {
			interrupt()
		}
	})
	err := c.restore(c.t.Context(), from, from.between, sync.OnceFunc(func() {
		now := c.step(msg.Restore{Cell: id})
		c.step(msg.Restore{Cell: id, Step: msg.RestoreOpen, Source: now.Source, Loaded: now.Loaded, Origin: from.later.Heads[id].Last})
	}))
	if closed := c.closedCells(); err == nil || closed != cell.Count-1 {
		c.t.Fatalf("the second restore ends with %v, and %d cells are open that were never loaded", err, cell.Count-1-closed)
	}
	c.refuses("without --at", "restore", "--from", from.url, "--at", from.between.Format(time.RFC3339Nano))
	c.showsEveryAccount(from)
	c.run("restore", "--from", from.url)
	c.holds(opening + 1)
}

// showsEveryAccount demands each once from Restore.Found, which lists what was in flight, as the later cut has it. It opens no cell.
func (c *cluster) showsEveryAccount(from twoCuts) {
	ctx, interrupt := context.WithCancel(c.t.Context())
	defer interrupt()
	client := must(c.Admin())
	defer client.Close()
	table := wallet.Tables[slices.IndexFunc(wallet.Tables, func(t cellgate.Table) bool { return t.Name == "accounts" })]
	got, want := map[any]int64{}, map[any]int64{}
	for i := range accounts {
		want[account(i)] = opening
	}
	want[account(0)]++
	r := backup.Restore{Cluster: client, Archive: from.archive, Progress: func(int64, int64) {}, Prefix: table.Prefix, Found: func(key, value []byte) {
		row := must(table.Row(key, value))
		got[row[0]] += row[1].(int64)
		if len(got) == accounts {
			interrupt()
		}
	}}
	if _, err := r.Run(ctx); !maps.Equal(got, want) {
		c.t.Errorf("the resumed restore shows %d of %d accounts, with %d in the open cell's, and ends with %v", len(got), accounts, got[account(0)], err)
	}
}

func backupStartsMeanwhile(c *cluster, from twoCuts) {
	err := c.restore(c.t.Context(), from, time.Time{}, sync.OnceFunc(func() {
		c.run("backup", "start", "--no-wait", "--to", "file://"+filepath.Join(c.t.TempDir(), "new"))
	}))
	if now := c.step(msg.Restore{Cell: cell.Of(account(0))}); err == nil || now.Loaded > 0 {
		c.t.Fatalf("beside a backup, the restore ends with %v, and a cell is %+v", err, now)
	}
	c.run("backup", "stop", "--force") // As the error says: closed cells give no last cut.
	c.run("restore", "--from", from.url)
	c.holds(opening + 1)
}

func callerWritesAfterAnInterruption(c *cluster, from twoCuts) {
	names := cell.Regions{}.Accounts("caller")
	for id := range cell.ID(3) {
		c.step(msg.Restore{Cell: id, Step: msg.RestoreClose, Source: fmt.Sprint(from.archive.ID, "/", from.later.Cut)})
	}
	must(c.wallet.Open(c.t.Context(), names[200]))
	c.refuses("already holds data", "restore", "--from", from.url)
	if closed := c.closedCells(); closed > 0 {
		c.t.Fatalf("%d cells stay closed", closed)
	}
	must(c.wallet.Open(c.t.Context(), names[0]))
	must(c.wallet.Account(c.t.Context(), names[200]))
}

// A force onto a copy from before the restore leaves a cell as if it had never been closed.
func forceReopensACellAfterOthersAreLoaded(c *cluster, from twoCuts) {
	source := fmt.Sprint(from.archive.ID, "/", from.later.Cut)
	for id := range cell.ID(3) {
		c.step(msg.Restore{Cell: id, Step: msg.RestoreClose, Source: source})
	}
	c.step(msg.Restore{Cell: 0, Step: msg.RestoreLoad, Source: source, Changes: kv.Changes{}.Add([]byte("key"), []byte("value"))})
	must(c.wallet.Open(c.t.Context(), cell.Regions{}.Accounts("caller")[200]))
	_, err := c.try("restore", "--from", from.url)
	if closed := c.closedCells(); closed != 3 || err == nil || !strings.Contains(err.Error(), "cannot be finished") {
		c.t.Fatalf("%d of 3 cells stay closed, and the restore ends with %v", closed, err)
	}
}

func changeOfCutIsInterrupted(c *cluster, from twoCuts) {
	ctx, interrupt := context.WithCancel(c.t.Context())
	defer interrupt()
	_ = c.restore(ctx, from, time.Time{}, func() {
		if c.step(msg.Restore{}).Closed {
			interrupt()
		}
	})
	// A run with --at has got no further than its first step.
	c.step(msg.Restore{Step: msg.RestoreClose, Source: fmt.Sprint(from.archive.ID, "/", from.earlier.Cut)})
	c.run("restore", "--from", from.url)
	c.holds(opening)
}

func restoreGoesOnFromAnotherCutOfItsNumber(c *cluster, from twoCuts) {
	ctx, interrupt := context.WithCancel(c.t.Context())
	defer interrupt()
	// In the other place one cell has another snapshot, which starts with a key that this one lacks.
	folder, id := filepath.Join(c.t.TempDir(), "moved"), cell.Of(account(0))
	must(0, os.CopyFS(folder, os.DirFS(strings.TrimPrefix(from.url, "file://"))))
	moved := must(archive.Open(ctx, "file://"+folder))
	m := must(moved.Newest(ctx, time.Time{}))
	s := m.Snapshot(id)
	s.Name, s.Parts, s.Segments = moved.NameSnapshot(id, s.Seq), 1, 0
	must(0, moved.PutPart(ctx, s, 0, kv.Changes{}.Add([]byte("A"), []byte("value"))))
	must(0, moved.PutManifest(ctx, m))
	_ = c.restore(ctx, twoCuts{archive: moved}, time.Time{}, func() {
		if c.step(msg.Restore{Cell: id}).Loaded > 0 {
			interrupt()
		}
	})
	c.run("restore", "--from", from.url)
	c.holds(opening + 1)
	c.run("verify")
}

// restore runs a restore in this process. It calls meanwhile as it reads the logs, before it closes any cell, and as it loads.
func (c *cluster) restore(ctx context.Context, from twoCuts, at time.Time, meanwhile func()) error {
	client := must(c.Admin())
	defer client.Close()
	r := backup.Restore{Cluster: client, Archive: from.archive, At: at, Progress: func(int64, int64) { meanwhile() }}
	_, err := r.Run(ctx)
	return err
}

// step has a cell take one step of a restore, and returns how it then stands.
func (c *cluster) step(step msg.Restore) replica.Restored {
	client := must(c.Admin())
	defer client.Close()
	return must(backup.TakeStep(c.t.Context(), client, &step))
}

func (c *cluster) closedCells() (n int) {
	client := must(c.Admin())
	defer client.Close()
	for _, now := range must(backup.Survey(c.t.Context(), client)) {
		if now.Closed {
			n++
		}
	}
	return n
}

// holds demands the archive's accounts, with this balance in the first.
func (c *cluster) holds(first int64) {
	var all errgroup.Group
	all.SetLimit(64)
	for i := range accounts {
		want := int64(opening)
		if i == 0 {
			want = first
		}
		all.Go(func() error {
			if a, err := c.wallet.Account(c.t.Context(), account(i)); err != nil || a.Balance != want {
				return fmt.Errorf("account %d should have %d: %+v, %w", i, want, a, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		c.t.Error(err)
	}
}

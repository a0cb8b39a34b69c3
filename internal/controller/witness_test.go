package controller

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

func TestAReadingFailsUnlessItFindsTheNewestCutOfItsOwnArchive(t *testing.T) {
	last := cell.Mark{Epoch: 5, Position: 9}
	for name, test := range map[string]struct {
		spoil func(dir string, setting *failover.Backup) error
		want  cell.Mark
		fails bool
	}{
		"a sound archive": {func(string, *failover.Backup) error { return nil }, last, false},
		"an empty place":  {func(dir string, _ *failover.Backup) error { return os.RemoveAll(dir) }, cell.Mark{}, true},
		"another archive": {func(_ string, b *failover.Backup) error { b.Archive = "another"; return nil }, cell.Mark{}, true},
		"lost cuts": {func(dir string, b *failover.Backup) error {
			return os.RemoveAll(filepath.Join(dir, b.Archive, "cuts"))
		}, cell.Mark{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			a, err := archive.Create(t.Context(), "file://"+dir, "wallet")
			if err != nil {
				t.Fatal(err)
			}
			setting, reading := failover.Backup{On: true, Archive: a.ID, URL: a.URL, Since: time.Unix(1e9, 0)}, failover.Reading{}
			if err := readNewestCut(t.Context(), setting, &reading); err != nil {
				t.Fatal("before the first cut: ", err)
			}
			manifest := &archive.Manifest{Cut: 1, Heads: make([]msg.Head, cell.Count)}
			manifest.Heads[7] = msg.Head{Cell: 7, Last: last}
			if err := errors.Join(a.PutManifest(t.Context(), manifest), test.spoil(dir, &setting)); err != nil {
				t.Fatal(err)
			}
			if err := readNewestCut(t.Context(), setting, &reading); (err != nil) != test.fails || reading.Marks[7] != test.want {
				t.Errorf("it has entry %v, and the error %v", reading.Marks[7], err)
			}
		})
	}
}

func TestAReadingOutlastsASlowArchiveAndGivesUpOnAHungOne(t *testing.T) {
	taking := func(d time.Duration) func(context.Context) error {
		return func(ctx context.Context) error { clock.Sleep(ctx, d); return ctx.Err() }
	}
	for name, test := range map[string]struct {
		first, rest, took time.Duration
		fails             bool
	}{
		"each call takes 10 s": {10 * time.Second, 30 * time.Second, 40 * time.Second, false},
		"the first hangs":      {time.Hour, 0, 20 * time.Second, true},
		"a later one hangs":    {0, time.Hour, 20 * time.Second, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			if err := atPaceOfFirst(t.Context(), taking(test.first), taking(test.rest)); (err != nil) != test.fails || time.Since(began) != test.took {
				t.Errorf("if %s, it gives %v after %v", name, err, time.Since(began))
			}
		})
	}
}

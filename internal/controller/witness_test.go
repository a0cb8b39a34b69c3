package controller

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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

package controller

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func writtenDisk(t *testing.T) (*fileDisk, [][]byte) {
	t.Helper()
	d := newFileDisk(t.TempDir(), slog.New(slog.DiscardHandler))
	records := [][]byte{[]byte("whole"), []byte("second"), []byte("third")}
	for _, err := range []error{
		d.Replace([]byte("old")), d.Append([]byte("older")),
		d.Replace(records[0]), d.Append(records[1]), d.Append(records[2]), d.Close(),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return d, records
}

func TestDiskKeepsItsRecords(t *testing.T) {
	d, want := writtenDisk(t)
	if got, err := d.Load(); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("loaded %q, %v; want %q", got, err, want)
	}
}

func TestDamageLeavesAnOlderDisk(t *testing.T) {
	d, records := writtenDisk(t)
	good, err := os.ReadFile(d.path)
	if err != nil {
		t.Fatal(err)
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 0x10
		for _, bad := range [][]byte{flipped, good[:i]} {
			if err := os.WriteFile(d.path, bad, privateFileMode); err != nil {
				t.Fatal(err)
			}
			got, err := d.Load()
			if err != nil || len(got) >= len(records) || !slices.EqualFunc(got, records[:len(got)], bytes.Equal) {
				t.Fatalf("with damage at byte %d, loaded %q, %v", i, got, err)
			}
		}
	}
}

func TestNoRecordIsVouchedForInALostFolder(t *testing.T) {
	for name, lose := range map[string]func(dir string) error{
		"deleted": os.RemoveAll,
		"replaced by a copy": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		d, _ := writtenDisk(t)
		if err := errors.Join(d.Replace([]byte("first")), lose(filepath.Dir(d.path))); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(d.Append([]byte("vote")), d.Close()); !errors.Is(err, files.ErrDisplaced) {
			t.Errorf("with the folder %s, Append returned %v", name, err)
		}
	}
}

func TestAnIdleMemberStopsWhenItsFolderGoes(t *testing.T) {
	long.Test(t)
	g := startGroup(t)
	name := g.leaderStatus().Leader
	g.stop[name]()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n := must(node.Start(ctx, g.path, name, cell.RoleController, node.Options{Log: io.Discard}))
	defer n.Close()
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, n) }()
	for !g.leaderStatus().Sites[n.Self.Site].MemberAlive && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(time.Second) // Its boot is over, and nothing more is written.
	if err := errors.Join(os.RemoveAll(n.Self.DataDir), <-ended); !errors.Is(err, files.ErrDisplaced) {
		t.Errorf("the member ended with %v", err)
	}
}

func TestAnotherVersionIsRefused(t *testing.T) {
	d, _ := writtenDisk(t)
	if err := os.WriteFile(d.path, appendFrame(nil, []byte("cellgate raft log, version 3")), privateFileMode); err != nil {
		t.Fatal(err)
	}
	if _, err := d.Load(); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Errorf("got %v, want an error that names the version", err)
	}
}

func FuzzSplitFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte(diskHeader)), []byte("record")))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, rest := splitFrames(data)
		var again []byte
		for _, r := range records {
			again = appendFrame(again, r)
		}
		if !bytes.Equal(append(again, rest...), data) {
			t.Error("the frames and the rest do not make up the input")
		}
	})
}

func TestARunningMemberMendsItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFileDisk(t.TempDir(), slog.New(slog.DiscardHandler))
		w, want := newLogWriter(d), [][]byte{[]byte("whole"), []byte("second"), []byte("third")}
		err := errors.Join(w.Replace(want[0]), w.Append(want[1]))
		synctest.Wait()
		err = errors.Join(err, os.Truncate(d.path, 10))
		time.Sleep(node.MendInterval + time.Second)
		err = errors.Join(err, w.Append(want[2]), w.Close())
		if got, errLoad := d.Load(); err != nil || errLoad != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("after %v, a start loads %q, %v", err, got, errLoad)
		}
	})
}

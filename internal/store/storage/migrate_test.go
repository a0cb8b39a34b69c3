package storage

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// killedInMemory returns a disk with the folder of a killed store of version 1.
func killedInMemory(t *testing.T) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, mem, killedFolder, dataDir)
	must(t, err)
	return mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// refusedByVersion1 reports whether a segment's header has a later version.
func refusedByVersion1(t *testing.T, mem *vfs.MemFS) bool {
	return slices.ContainsFunc(find(t, mem, dataDir+"/log", ".log"), func(path string) bool {
		data, err := mem.UnsafeGetFileDataBuffer(path)
		must(t, err)
		return strings.HasSuffix(path, ".log") && binary.LittleEndian.Uint32(data[len("cellgate-log"):]) > 1
	})
}

func TestAMigrationSurvivesAKillOrAPowerLossAtAnyPoint(t *testing.T) {
	long.Test(t)
	mem := killedInMemory(t)
	before := find(t, mem, dataDir, ".live")
	var mu sync.Mutex
	var images []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 2))
	e := open(t, Options{FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for _, kept := range []int{0, 50, 100} {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				images = append(images, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}))
			}
		}
		return nil
	}))})
	must(t, e.Close())

	switched := 0
	for _, image := range images {
		if !slices.Equal(find(t, image, dataDir, ".live"), before) {
			if switched++; !refusedByVersion1(t, image) {
				t.Fatal("a released program would open a folder with a migrated state")
			}
		}
		e := open(t, Options{FS: image})
		checkKilledFolder(t, e)
		must(t, e.copies[1].Install(snapshotOf(t, e, 1))) // That audits it.
		must(t, e.Close())
		if databases := find(t, image, dataDir, "marker.format"); len(databases) != 2 {
			t.Fatalf("the live state and the one set aside have left %q", databases)
		}
	}
	if switched == 0 || switched == len(images) {
		t.Errorf("%d of %d crashes came after the switch", switched, len(images))
	}
}

func TestAMigrationWithoutRoomChangesNothing(t *testing.T) {
	disk := &sizedFS{MemFS: killedInMemory(t)}
	disk.free.Store(100)
	if _, err := Open(dataDir, Options{FS: disk}); err == nil || !strings.Contains(err.Error(), "1 MiB more free space") || refusedByVersion1(t, disk.MemFS) {
		t.Fatalf("it ended with %v", err)
	}
	disk.free.Store(diskBytes)
	e := open(t, Options{FS: disk})
	defer e.Close()
	checkKilledFolder(t, e)
}

// No passing fault may get the only copy of the rows set aside.
func TestAMigrationGoesOnAfterFailedReads(t *testing.T) {
	long.Test(t)
	for n, met := int64(0), true; met; n++ {
		var left atomic.Int64
		left.Store(n)
		opts := Options{FS: failingReads(killedInMemory(t), syscall.EIO, &left)}
		e, err := Open(dataDir, opts)
		if met = left.Swap(-1) == 0; errors.Is(err, ErrUnreadable) {
			e, err = Open(dataDir, opts)
		}
		if err != nil {
			t.Fatalf("from read %d: %v", n, err)
		}
		await(t, func() bool { e.States().Watch(); return e.tendLogs(1) })
		checkKilledFolder(t, e)
		must(t, e.Close())
	}
}

func TestADamagedStateIsSetAsideAndNotMigrated(t *testing.T) {
	mem := killedInMemory(t)
	flip(t, mem, slices.Min(find(t, mem, dataDir, ".sst")), 20)
	e := open(t, Options{FS: mem})
	defer e.Close()
	if _, saved := e.Copy(1); e.DamagedAtStart() != 1 || saved.Applied.Position != 0 || len(find(t, mem, dataDir, ".aside")) != 2 {
		t.Errorf("found %+v, and %d damaged copies", saved, e.DamagedAtStart())
	}
}

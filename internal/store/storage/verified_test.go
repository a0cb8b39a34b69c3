package storage

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// keptCell has left the store, which keeps its state.
const keptCell = 3

func bansNothing(cell.ID) bool { return false }

// openWithEveryFile adds to openFilled a kept state, and what the log collector writes.
func openWithEveryFile(t *testing.T) (*Engine, *cachedFS) {
	e, disk, _ := openFilled(t)
	write(t, e, keptCell, 20)
	flush(t, e, keptCell)
	synctest.Wait()
	e.copies[keptCell].Erase(false)
	synctest.Wait()
	e.opts.Banned = bansNothing
	e.holdBallast()
	must(t, errors.Join(e.eraseTraces(), e.log.Sync()))
	return e, disk
}

// Each part of each file rots in each way, or the file is lost. Either the check finds that, and it is mended, or it does no harm.
func TestAStoreThatVerifiesStartsWithAllThatItHad(t *testing.T) {
	sizes := map[string]int{}
	synctest.Test(t, func(t *testing.T) {
		e, disk := openWithEveryFile(t)
		defer e.Close()
		for _, kind := range []string{".kept", "/marker.", "/" + tracesFile, "/" + ballastFile} {
			if !strings.Contains(fmt.Sprint(find(t, disk, dataDir, "")), kind) {
				t.Fatalf("the folder has no %s", kind)
			}
		}
		for _, path := range find(t, disk, dataDir, "") {
			info, err := disk.Stat(path)
			must(t, err)
			sizes[path] = int(info.Size())
		}
	})
	for _, path := range slices.Sorted(maps.Keys(sizes)) {
		harms := map[string]rot{"unopenable": unopenable, "removed": nil}
		for name, harm := range map[string]func(int) rot{"flipped": flippedAt, "zeroed": zeroedFrom, "unreadable": unreadableAt, "cut": cutAt} {
			for _, at := range []int{0, sizes[path] / 4, sizes[path] / 2, sizes[path] - 6} {
				if sizes[path] > 0 {
					harms[fmt.Sprint(name, " ", at)] = harm(at)
				}
			}
		}
		for name, harm := range harms {
			t.Run(path+" "+name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { testRot(t, path, harm) })
			})
		}
	}
}

// testRot removes the file if harm is nil.
func testRot(t *testing.T, path string, harm rot) {
	e, disk := openWithEveryFile(t)
	defer func() { must(t, e.Close()) }()
	source, _, _ := openFilled(t)
	defer source.Close()
	want := mustDump(t, &e.copies[1])
	if harm == nil {
		must(t, disk.Remove(path))
	} else {
		disk.rotten.Store(path, harm)
	}
	if harm == nil && errors.Is(e.checkPlace(), files.ErrDisplaced) {
		return // A store that has lost a file of its log stops at once, and so passes no check.
	}
	if verifyAll(e) != nil {
		e.copies[1].Trim(3)
		time.Sleep(3 * time.Second)
		must(t, e.collectOnce())
		if !e.copies[1].Sound() {
			must(t, refill(e, source, 1))
		}
		must(t, verifyAll(e))
	}
	last := write(t, e, 2, 1)
	e = reboot(t, e, disk)
	c, saved := e.Copy(1)
	if _, other := e.Copy(2); e.DamagedAtStart() > 0 || saved.Log.Last().Position != 3 || other.Log.Last() != last || string(saved.Doubts.Suspect) != "key" {
		t.Fatalf("it starts with %d copies damaged, %+v and %+v", e.DamagedAtStart(), saved, other)
	}
	if mustDump(t, c) != want {
		t.Error("the state has changed")
	}
	e.opts.Banned = bansNothing
	e.loadTraces()
	must(t, e.eraseTraces())
	if !e.traces.inLog.Has(2) || !e.traces.inLog.Has(keptCell) {
		t.Error("it has forgotten whose entries the log's files may hold")
	}
	testReturn(t, e, source)
}

// testReturn has keptCell come back. Damage to its kept state may cost an attempt.
func testReturn(t *testing.T, e, source *Engine) {
	write(t, source, keptCell, 20)
	flush(t, source, keptCell)
	write(t, source, keptCell, 1)
	if refill(e, source, keptCell) != nil {
		must(t, refill(e, source, keptCell))
	}
	v, err := e.States().View(keptCell)
	must(t, err)
	must(t, errors.Join(v.CheckFiles(noRest), v.Close()))
	if mustDump(t, &e.copies[keptCell]) != mustDump(t, &source.copies[keptCell]) {
		t.Error("the cell has returned with other rows")
	}
}

// refill fetches a difference if it can.
func refill(e, source *Engine, id cell.ID) error {
	s := e.States().Receive(id)
	defer s.Discard()
	x, err := source.States().ExportSince(id, s.Base())
	if err != nil {
		return err
	}
	_, err = io.Copy(s, io.NewSectionReader(x, 0, x.Size()))
	if err := errors.Join(err, x.Close()); err != nil {
		return err
	}
	if err := s.Finish(); err != nil {
		return err
	}
	return e.copies[id].Install(s)
}

func TestAFileThatPebbleDeletesDuringACheckIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem := vfs.NewMem()
		const obsolete = "/000000.log"
		e := open(t, Options{FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, obsolete) {
				return mem.RemoveAll(op.Path)
			}
			return nil
		}))})
		defer e.Close()
		write(t, e, 1, 1)
		flush(t, e, 1)
		synctest.Wait()
		file, err := mem.Create(mem.PathDir(find(t, mem, dataDir, "MANIFEST")[0])+obsolete, vfs.WriteCategoryUnspecified)
		must(t, err)
		must(t, errors.Join(file.Close(), verifyAll(e)))
	})
}

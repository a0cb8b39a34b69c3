package backup

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func (w *world) staysFresh() {
	w.Helper()
	for end := time.Now().Add(admin.StaleBackup + 10*time.Second); time.Now().Before(end); {
		if w.run(time.Second); w.status().Stale() {
			w.Fatalf("the backup is stale: %+v", w.status())
		}
	}
}

// unmount takes the archive away from one node, and returns what gives it back.
func (w *world) unmount(p *place) (mount func()) {
	mount = func() { must(0, os.Symlink(w.folder, w.folder+".mount")) }
	mount()
	must(0, p.opening.Acquire(w.Context(), 1))
	p.archive = must(archive.Open(w.Context(), w.archive.URL+".mount"))
	p.opening.Release(1)
	must(0, os.Remove(w.folder+".mount"))
	return mount
}

func TestBackupGoesOnWhileOneStoreCannotUseTheArchive(t *testing.T) {
	for _, closed := range []bool{false, true} {
		t.Run(fmt.Sprint("with a closed cell: ", closed), func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				mount := w.unmount(w.uploaders[0].current().place)
				w.change(func() { w.closed[3] = closed })
				if w.staysFresh(); len(w.status().Failures) != 1 {
					w.Errorf("the status tells of %q", w.status().Failures)
				}
				clear(w.announced)
				w.run(2 * time.Second)
				mount()
				w.run(10 * time.Second)
				w.healthy()
				if w.restoreAll(); w.status().Damaged() || len(w.objects("snapshots/000/*")) != 1 {
					w.Errorf("the log was broken: %+v", w.status())
				}
			})
		})
	}
}

func TestAStandbyMendsTheBackupOfAHomeThatCannotUseTheArchive(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		w.unmount(w.uploaders[0].current().place)
		lost := w.objects("snapshots/000/*/*")[0]
		harm(lost, false)
		w.run(listEvery + 20*time.Second)
		if err := w.restore(w.status().Cut); err != nil || w.status().Stale() || slices.Contains(w.objects("snapshots/000/*/*"), lost) {
			w.Errorf("the status is %+v, and its cut gives %v", w.status(), err)
		}
	})
}

// onStorage is inWorld with an archive in S3, in which so many cells have a row.
func onStorage(t *testing.T, filled int, test func(*world, *s3test.Mock)) {
	storage := s3test.NewMock(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(newWorldOf(t, storage.InProcessURL("archive"), time.Hour, filled), storage) })
}

func TestBackupStaysFreshOnStorageWhoseCallsTakeTwoSeconds(t *testing.T) {
	long.Test(t)
	onStorage(t, busyCells, func(w *world, storage *s3test.Mock) {
		storage.SetProxy(func(out http.ResponseWriter, r *http.Request, next http.Handler) {
			if clock.Sleep(r.Context(), 2*time.Second) {
				next.ServeHTTP(out, r)
			}
		})
		w.staysFresh()
	})
}

// The reading stands for that of an archive so large that it outlasts the test.
func TestBackupStaysFreshWhileANewLeaderReadsTheArchive(t *testing.T) {
	long.Test(t)
	onStorage(t, busyCells, func(w *world, storage *s3test.Mock) {
		w.stop()
		storage.SetProxy(func(out http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/snapshots/") && !clock.Sleep(r.Context(), 45*time.Second) {
				return
			}
			next.ServeHTTP(out, r)
		})
		w.start()
		if w.staysFresh(); w.status().Audited {
			w.Error("the reading has ended, so the test shows nothing")
		}
	})
}

// The storage answers in turn. Each part of a snapshot stands for 16 MiB, of which it has about 10 MB/s to spare.
func TestBackupStaysFreshWhileTheReadingFillsTheStorage(t *testing.T) {
	long.Test(t)
	onStorage(t, 100, func(w *world, storage *s3test.Mock) {
		w.stop()
		var mu sync.Mutex
		var freeAt time.Time
		storage.SetProxy(func(out http.ResponseWriter, r *http.Request, next http.Handler) {
			mu.Lock()
			queue := max(time.Until(freeAt), 0)
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/snapshots/") {
				freeAt = time.Now().Add(queue + 1500*time.Millisecond)
			}
			mu.Unlock()
			if clock.Sleep(r.Context(), queue) {
				next.ServeHTTP(out, r)
			}
		})
		w.start()
		if w.staysFresh(); w.status().Audited {
			w.Error("the reading has ended, so the test shows nothing")
		}
	})
}

func TestBackupGoesOnWhileTheLeaderCannotUseTheArchive(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.version = version.V1 })
		w.run(time.Second)
		p, _ := w.members[w.leader].current()
		w.unmount(p.place)
		w.staysFresh()
	})
}

func TestAnOutageOfTheWholeArchiveShutsNoMemberOut(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		from, to := w.folder, w.folder+".away"
		for range 2 {
			must(0, os.Rename(from, to))
			for range 100 {
				if w.run(200 * time.Millisecond); slices.ContainsFunc(w.members[:], (*Coordinator).ShutOut) {
					w.Fatal("a member is shut out")
				}
			}
			from, to = to, from
		}
		w.healthy()
	})
}

// No member can write the link to a new cut, where a file has replaced their folder, though each can read the label.
func TestRefusedWritesMoveTheKeeperButNotRoundAndRound(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		links := filepath.Join(w.folder, w.archive.ID, "announced-after")
		synctest.Wait()
		must(0, errors.Join(os.RemoveAll(links), os.WriteFile(links, nil, 0o600)))
		var keepers []int
		for range 60 {
			w.run(time.Second)
			keepers = append(keepers, w.keeper())
		}
		keepers = slices.Compact(keepers)
		if len(keepers) < 2 || len(keepers) > worldMembers {
			w.Error("the keepers were", keepers)
		}
		must(0, os.Remove(links))
		w.run(10 * time.Second)
		w.staysFresh()
	})
}

func TestBackupGoesOnWhileTheKeeperCanReadOnlyTheLabel(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.showOnlyTheLabel(w.keeper())
		w.staysFresh()
	})
}

func TestBackupGoesOnWhileANewLeaderCanReadOnlyTheLabel(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.version = version.V1 })
		w.run(time.Second)
		w.showOnlyTheLabel(1)
		w.change(func() { w.leader = 1 })
		w.staysFresh()
	})
}

func (w *world) showOnlyTheLabel(member int) {
	p, _ := w.members[member].current()
	w.unmount(p.place)
	own := w.folder + ".mount"
	must(0, errors.Join(os.Mkdir(own, 0o700), os.Link(filepath.Join(w.folder, "label"), filepath.Join(own, "label"))))
	must(0, os.Symlink(w.archive.ID, filepath.Join(own, w.archive.ID))) // It leads to itself.
}

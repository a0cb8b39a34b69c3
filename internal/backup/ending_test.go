package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func (w *world) stopBackup() {
	w.change(func() { w.setting.On = false })
	time.Sleep(2 * time.Second)
}

func (w *world) startElsewhere() {
	a := must(archive.Create(w.Context(), "file://"+filepath.Join(w.TempDir(), "next"), "app"))
	w.change(func() {
		w.setting = failover.Backup{On: true, Archive: a.ID, URL: a.URL, Retain: time.Hour, Since: time.Now()}
	})
	time.Sleep(2 * markPause)
}

// whileUnreachable takes the first archive away for some steps.
func (w *world) whileUnreachable(steps ...func()) {
	must(0, os.Rename(w.folder, w.folder+".away"))
	for _, step := range steps {
		step()
	}
	must(0, os.Rename(w.folder+".away", w.folder))
}

func (w *world) restartAll() {
	w.stop()
	w.start()
	time.Sleep(time.Second)
}

// keepsCutsUnder starts the members on a setting that was ended, and waits until a cut would have expired.
func (w *world) keepsCutsUnder(old failover.Backup, cut uint64) {
	w.stop()
	w.change(func() { w.setting = old })
	w.start()
	w.run(3 * old.Retain)
	if _, err := w.archive.Numbered(w.Context(), cut); err != nil {
		w.Errorf("the ended archive has lost a cut: %v", err)
	}
}

func TestTheLeaderMarksAnArchiveThatHasEnded(t *testing.T) {
	for name, end := range map[string]func(w *world){
		"stopped":              (*world).stopBackup,
		"left":                 (*world).startElsewhere,
		"stopped out of reach": func(w *world) { w.whileUnreachable(w.stopBackup, w.restartAll) },
		"left out of reach":    func(w *world) { w.whileUnreachable(w.startElsewhere, w.restartAll) },
		"out of reach through two changes": func(w *world) {
			w.whileUnreachable(w.startElsewhere, w.restartAll, w.startElsewhere, w.stopBackup, w.restartAll)
		},
		"out of reach through a change just after a restart": func(w *world) {
			restartBriefly := func() { w.stop(); w.start(); time.Sleep(lookEvery + time.Millisecond) }
			w.whileUnreachable(w.startElsewhere, restartBriefly, w.startElsewhere, w.restartAll)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, failover.MinRetain, func(w *world) {
				old, cut := w.setting, w.status().Cut
				end(w)
				time.Sleep(markPause + time.Second)
				w.keepsCutsUnder(old, cut)
			})
		})
	}
}

func TestASettingThatIsPutBackLetsCutsExpire(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		w.startElsewhere()
		old.Since = archive.Resumed(old.Since)
		w.change(func() { w.setting = old })
		w.run(3 * old.Retain)
		if why := w.status().ExpiryFailure; why != "" || w.restore(cut) == nil {
			w.Errorf("cut %d does not expire: %q", cut, why)
		}
	})
}

func TestAnArchiveThatIsOutOfReachFromItsEndUntilTheMembersGoBackKeepsItsCuts(t *testing.T) {
	if knownbug.Shows(t, `the ended archive has lost a cut`) {
		return
	}
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		w.whileUnreachable(w.stopBackup, w.stop)
		w.keepsCutsUnder(old, cut)
	})
}

func TestAFailedStartByAnotherPathDoesNotEndTheArchiveInUse(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		w.change(func() { w.setting.URL, w.setting.Since = old.URL+".mount", time.Now() })
		time.Sleep(markPause)
		w.change(func() { w.setting = old })
		w.run(time.Second)
		must(0, os.Symlink(w.folder, w.folder+".mount"))
		w.change(func() { w.leader = (w.leader + 1) % worldMembers })
		w.run(3 * old.Retain)
		if why := w.status().ExpiryFailure; why != "" || w.restore(cut) == nil {
			w.Errorf("cut %d does not expire: %q", cut, why)
		}
	})
}

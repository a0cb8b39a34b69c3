package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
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
	time.Sleep(10 * time.Second)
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

func TestAnArchiveThatHasEndedKeepsItsCuts(t *testing.T) {
	for name, end := range map[string]func(w *world){
		"stopped":              (*world).stopBackup,
		"left":                 (*world).startElsewhere,
		"stopped out of reach": func(w *world) { w.whileUnreachable(w.stopBackup, w.restartAll) },
		"left out of reach":    func(w *world) { w.whileUnreachable(w.startElsewhere, w.restartAll) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, failover.MinRetain, func(w *world) {
				old, cut := w.setting, w.status().Cut
				end(w)
				w.keepsCutsUnder(old, cut)
			})
		})
	}
}

func TestASettingThatIsPutBackLetsCutsExpire(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		w.startElsewhere()
		w.change(func() { w.setting = old })
		w.run(3 * old.Retain)
		if why := w.status().ExpiryFailure; why != "" || w.restore(cut) == nil {
			w.Errorf("cut %d does not expire: %q", cut, why)
		}
	})
}

func TestAnArchiveThatIsOutOfReachFromItsEndUntilTheMembersGoBackKeepsItsCuts(t *testing.T) {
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
		time.Sleep(5 * time.Second)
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

func TestAfterMostMembersRestartNothingExpiresUntilAStartAndTheStatusSaysSo(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		w.keepsCutsUnder(old, cut)
		w.change(func() { w.leader = (w.leader + 1) % worldMembers })
		w.run(5 * time.Second)
		if why := w.status().ExpiryFailure; !strings.Contains(why, "run `backup start` again") || w.restore(cut) != nil {
			w.Errorf("under the next leader, the status says %q, and cut %d gives %v", why, cut, w.restore(cut))
		}
		w.startBackup(old.Retain)
		w.run(2 * time.Second)
		w.change(func() { w.leader = (w.leader + 1) % worldMembers })
		cut = w.status().Cut
		w.run(3 * old.Retain)
		if why := w.status().ExpiryFailure; why != "" || w.restore(cut) == nil {
			w.Errorf("cut %d does not expire after a start and an election: %q", cut, why)
		}
	})
}

func TestADamagedConsentLetsNothingExpire(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		harm(w.objects("consent")[0], true)
		w.keepsCutsUnder(old, cut)
	})
}

// That release wrote no consent, and marked an archive's end with a retention of 200 years.
func TestAnArchiveThatB12e7723HasEndedKeepsItsCutsUntilAStart(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		harm(w.objects("consent")[0], false)
		must(0, w.archive.PutRetention(w.Context(), archive.Retention{Period: 200 * 365 * 24 * time.Hour, Since: old.Since.Add(time.Microsecond)}))
		w.keepsCutsUnder(old, cut)
		if why := w.status().ExpiryFailure; !strings.Contains(why, "has ended it") {
			w.Errorf("the status does not tell of the old setting: %q", why)
		}
		w.startBackup(old.Retain)
		w.run(5 * time.Second)
		if why := w.status().ExpiryFailure; why != "" || w.restore(cut) == nil {
			w.Errorf("cut %d does not expire after a new start: %q", cut, why)
		}
	})
}

// The command puts the last setting back, and here that is one which the members found in older folders.
func TestAStartThatFailsInACopyLetsNothingExpireInTheOriginal(t *testing.T) {
	inWorld(t, failover.MinRetain, func(w *world) {
		old, cut := w.setting, w.status().Cut
		w.stopBackup()
		w.keepsCutsUnder(old, cut)
		w.change(func() { w.setting.URL += ".copy" })
		w.startBackup(time.Hour)
		time.Sleep(5 * time.Second)
		w.change(func() { w.setting = old })
		w.run(3 * old.Retain)
		if err := w.restore(cut); err != nil {
			w.Error("the ended archive has lost a cut:", err)
		}
	})
}

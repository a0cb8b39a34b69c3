package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// giveWordWhenAsked starts an operator who runs `recover` if status leaves a leap to that, whatever folders the nodes are on.
func (w *world) giveWordWhenAsked() {
	w.repeat(time.Second, func() bool {
		if w.statusSays(asksForWord) {
			w.ask(recovery)
		}
		return true
	})
}

// imageFolders returns a step that puts every member and store back on its folder of this moment.
func (w *world) imageFolders() (putBack func()) {
	members, stores := w.backUpMembers(), []*memdisk.Disk{}
	for _, s := range w.stores {
		stores = append(stores, s.disk.Image())
	}
	return func() {
		for i, m := range w.members {
			m.disk = slices.Clone(members[i].disk)
		}
		for i, s := range w.stores {
			s.disk = stores[i]
		}
	}
}

// cutPower restarts every node, with a step while all are down.
func (w *world) cutPower(meanwhile func()) {
	_, start := w.stopAll(w.nodes)
	w.runFor(time.Second) // The last beats must reach no new member.
	meanwhile()
	start()
}

func TestNoCellReopensOnOldFoldersWithoutTheBackupsWrites(t *testing.T) {
	for _, unreachable := range []bool{false, true} {
		t.Run(fmt.Sprint("unreachable=", unreachable), func(t *testing.T) {
			playOnOneCell(t, 3, func(w *world, h *history, _, _, _ *storeHost) {
				w.startArchive()
				w.runFor(3 * time.Second)
				old := w.imageFolders()
				w.depositMany(10)
				w.runFor(2 * time.Second)
				latest := w.imageFolders()
				w.archive.unreachable = unreachable
				w.cutPower(old)
				w.runFor(reopenLimit)
				if h.latest.Epoch >= msg.LeapSpan || !w.statusSays("the backup has") {
					t.Errorf("the cell has %+v, and waits with %+v", h.latest, w.leader().cellStatus(h.id).Wait)
				}
				w.archive.unreachable = false
				w.cutPower(latest)
				w.reopen(w.gateways)
			})
		})
	}
}

func TestNoCellReopensOnOldFoldersWhereNoBackupRuns(t *testing.T) {
	playOnOneCell(t, 3, func(w *world, h *history, _, _, _ *storeHost) {
		w.topology.NoBackup = false
		w.runFor(3 * time.Second)
		old := w.imageFolders()
		w.depositMany(10)
		latest := w.imageFolders()
		w.cutPower(old)
		w.runFor(reopenLimit)
		if h.latest.Epoch >= msg.LeapSpan || !w.statusSays("no backup was running") {
			t.Errorf("the cell has %+v, and waits with %+v", h.latest, w.leader().cellStatus(h.id).Wait)
		}
		w.cutPower(latest)
		w.giveWordWhenAsked()
		w.reopen(w.gateways)
	})
}

// No store has applied the writes since it started, so only the backup shows that the spare's log is committed.
func TestALeapHoldsACellToTheBackupThoughTheOnlyLogThatReachesItIsLost(t *testing.T) {
	playOnOneCell(t, 3, func(w *world, h *history, home, standby, spare *storeHost) {
		w.startArchive()
		w.runFor(3 * time.Second)
		oldHome, oldStandby := home.disk.Image(), standby.disk.Image()
		w.depositMany(10)
		w.runFor(2 * time.Second)
		archived := w.archive.newest[h.id]
		w.cutPower(func() { home.disk, standby.disk = oldHome, oldStandby })
		for h.latest.Epoch < msg.LeapSpan && w.now < 2*time.Minute {
			w.runFor(time.Millisecond)
		}
		if r := h.latest; r.State != cell.Isolated || r.Base != archived.Position {
			t.Errorf("the backup has entry %v, and the cell is sealed with %+v", archived, r)
		}
		spare.stop()
		w.runFor(10 * time.Second)
		if !h.latest.Stuck {
			t.Errorf("without the spare the cell has %+v", h.latest)
		}
		spare.start()
		w.runFor(10 * time.Second)
		w.startForcing()
		w.reopen(w.gateways)
		if !h.isChosen(h.entries[archived]) {
			t.Errorf("entry %v is lost", archived)
		}
	})
}

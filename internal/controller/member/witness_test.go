package member

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
)

var noneCanRead = [celltest.Sites]bool{true, true, true, true, true}

func newBackedUpCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.must(failover.Request{Op: failover.OpBackup, Backup: &failover.Backup{On: true, Archive: "id", URL: "s3://bucket", Retain: time.Hour}})
	c.run(time.Second)
	c.makeCut()
	return c
}

func (c *cluster) makeCut() {
	for id, r := range c.leader().state.Records() {
		c.archive[id] = r.Marker
	}
}

func (c *cluster) readArchive(site cell.Site) {
	setting, history, due := c.members[site].ArchiveToRead()
	if !due || c.now/TickEvery%25 != 0 {
		return
	}
	reading := failover.Reading{Archive: setting.Archive, URL: setting.URL, Fault: "no route"}
	if !c.shutOut[site] {
		reading.Marks, reading.Fault = c.archive, ""
	}
	c.members[site].HearArchive(history, reading)
}

// cutPower restarts every member and store.
func (c *cluster) cutPower() {
	for site := range c.reboots {
		c.reboots[site]++
	}
	c.inTransit = nil
	c.restart(everySite...)
}

// awaitsRecovery demands that cells wait for a reason, and leap on a recovery that gives a warning.
func (c *cluster) awaitsRecovery(reason, warning string) {
	c.t.Helper()
	c.staysPut()
	m, recovery := c.leader(), failover.Request{Op: failover.OpRecover}
	if w := m.coordinator.Cell(c.now, m.cfg.Wall(), m.state, 0).Wait; !strings.Contains(w.Detail, reason) || !strings.Contains(w.Remedy, "`cellgate recover --accept-loss`") {
		c.t.Errorf("the cell waits with %+v", w)
	}
	change, err := m.coordinator.Change(c.now, m.cfg.Wall(), m.state, recovery)
	if err != nil || !slices.ContainsFunc(change.Warnings, func(w string) bool { return strings.Contains(w, warning) }) {
		c.t.Errorf("a recovery gives %v, and the warnings %q", err, change.Warnings)
	}
	if err := c.change(m, recovery, true); err != nil {
		c.t.Errorf("a dry run gives %v", err)
	}
	if err := c.change(m, recovery, false); !strings.Contains(fmt.Sprint(err), warning) || !strings.Contains(fmt.Sprint(err), "--accept-loss") {
		c.t.Fatalf("a recovery that accepts no loss gives %v", err)
	}
	recovery.AcceptLoss = true
	c.must(recovery)
	c.await("every cell leaps", func() bool { return !c.leader().state.InDoubt() })
}

func TestFoldersThatGoBackWithinOneEpochAwaitARecovery(t *testing.T) {
	t.Parallel()
	c := newBackedUpCluster(t)
	c.archive[9].Position++
	c.cutPower()
	c.awaitsRecovery("the backup has writes that no store has", "the backup has writes")
	c.await("every cell serves", c.leapt)
}

func TestARecoveryPassesTheEpochsOfTheBackupThatItGivesUp(t *testing.T) {
	t.Parallel()
	c := newBackedUpCluster(t)
	c.archive[9].Epoch = 1<<52 + 1<<30
	c.cutPower()
	c.awaitsRecovery("the backup has writes", "the backup has writes")
	c.await("every cell serves", c.leapt)
	c.cutPower()
	c.await("the next power cut needs no operator", func() bool { return c.leapt() && c.leader().state.Record(0).Home.Boot == 3 })
}

func TestAPowerCutWaitsForTheBackupUntilOneMemberCanReadIt(t *testing.T) {
	t.Parallel()
	c := newBackedUpCluster(t)
	c.shutOut = noneCanRead
	c.cutPower()
	c.staysPut()
	c.shutOut[(c.leader().site()+1)%celltest.Sites] = false
	c.await("every cell serves", c.leapt)
}

func TestARecoveryGoesOnWithoutABackupThatIsOutOfReach(t *testing.T) {
	t.Parallel()
	c := newBackedUpCluster(t)
	c.shutOut = noneCanRead
	c.cutPower()
	c.awaitsRecovery("s3://bucket has not been read: no route", "the backup has not been read")
	c.await("every cell serves", c.leapt)
}

func TestAStoppedBackupThatIsOutOfReachHoldsUpNoPowerCut(t *testing.T) {
	t.Parallel()
	c := newBackedUpCluster(t)
	c.must(failover.Request{Op: failover.OpBackup, Backup: &failover.Backup{}})
	c.shutOut = noneCanRead
	c.cutPower()
	c.await("every cell serves", c.leapt)
}

// newClusterThatLacksItsBackup has none, and its configuration does not say that it needs none.
func newClusterThatLacksItsBackup(t *testing.T) *cluster {
	c := newCluster(t)
	c.topology.NoBackup = false
	c.run(time.Second)
	return c
}

func TestAPowerCutWithNoRunningBackupAwaitsARecovery(t *testing.T) {
	t.Parallel()
	for _, hadOne := range []bool{false, true} {
		c := newClusterThatLacksItsBackup(t)
		start := failover.Request{Op: failover.OpBackup, Backup: &failover.Backup{On: true, Archive: "id", URL: "s3://bucket", Retain: time.Hour}}
		if hadOne {
			c.must(start)
			c.must(failover.Request{Op: failover.OpBackup, Backup: &failover.Backup{}})
		}
		c.cutPower()
		c.staysPut()
		if err := c.change(c.leader(), start, false); err == nil {
			t.Fatal("a backup is started in the wait, and would pass for a witness")
		}
		c.awaitsRecovery("no backup was running", "no backup was running")
		c.await("every cell serves", c.leapt)
		c.must(start)
	}
}

func TestABackupWithNoCutIsNoWitness(t *testing.T) {
	t.Parallel()
	for _, hasCut := range []bool{false, true} {
		c := newClusterThatLacksItsBackup(t)
		c.must(failover.Request{Op: failover.OpBackup, Backup: &failover.Backup{On: true, Archive: "id", URL: "s3://bucket", Retain: time.Hour}})
		if hasCut {
			c.makeCut()
		}
		c.cutPower()
		if !hasCut {
			c.awaitsRecovery("no backup was running with a cut", "no backup was running with a cut")
		}
		c.await("every cell serves", c.leapt)
	}
}

func TestMembersOnEmptyDisksRecoverFromRestartedStoresOnlyWithConsent(t *testing.T) {
	t.Parallel()
	for _, storesRestart := range []bool{false, true} {
		c := newClusterThatLacksItsBackup(t)
		c.disks = [celltest.Sites]consensus.MemoryDisk{}
		if storesRestart {
			c.cutPower()
		} else {
			c.restart(everySite...)
		}
		recovery := failover.Request{Op: failover.OpRecover}
		c.await("a recovery is possible", func() bool { return c.leader() != nil && c.change(c.leader(), recovery, true) == nil })
		if err := c.change(c.leader(), recovery, false); strings.Contains(fmt.Sprint(err), "--accept-loss") != storesRestart || !storesRestart && err != nil {
			t.Errorf("with the stores restarted %t, a recovery gives %v", storesRestart, err)
		}
	}
}

func TestMembersThatRestartBesideRunningStoresNeedNoBackup(t *testing.T) {
	t.Parallel()
	c := newClusterThatLacksItsBackup(t)
	c.restart(everySite...)
	c.await("every cell serves", c.leapt)
}

func TestNoChangeOfTheBackupEndsTheWaitForIt(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]*failover.Backup{
		"a stop":          {},
		"another archive": {On: true, Archive: "other", URL: "s3://other", Retain: time.Hour},
	} {
		for _, shutOut := range [][celltest.Sites]bool{noneCanRead, {}} {
			c, request := newBackedUpCluster(t), failover.Request{Op: failover.OpBackup, Backup: setting}
			c.archive[9].Position++
			c.shutOut = shutOut
			c.cutPower()
			c.staysPut()
			m := c.leader()
			if _, err := m.coordinator.Change(c.now, m.cfg.Wall(), m.state, request); err == nil {
				t.Fatalf("%s is accepted while the members %v cannot read the backup", name, shutOut)
			}
			c.must(failover.Request{Op: failover.OpBackup, Backup: &failover.Backup{On: true, Archive: "id", URL: "s3://moved", Retain: time.Hour}})
			c.awaitsRecovery("the backup has", "the backup has")
			c.must(request)
		}
	}
}

func TestAReadingFromAnEarlierHistoryIsVoid(t *testing.T) {
	t.Parallel()
	c := newBackedUpCluster(t)
	earlier := c.leader().Raft().History
	c.shutOut = noneCanRead
	c.cutPower()
	c.staysPut()
	c.leader().HearArchive(earlier, failover.Reading{Archive: "id", URL: "s3://bucket"})
	c.staysPut()
}

// Site b is evacuated, so no record names its store's process.
func TestTheControllersCrashInASitesLossNeedsNeitherAnOperatorNorTheBackup(t *testing.T) {
	t.Parallel()
	c := newBackedUpCluster(t)
	c.must(failover.Request{Op: failover.OpEvacuate, Site: "b"})
	c.await("b is in no pair", func() bool {
		return c.serving() && !slices.ContainsFunc(c.leader().state.Records(), func(r cell.Record) bool {
			return r.Home.Store == storeAt(1) || r.Standby.Store == storeAt(1)
		})
	})
	c.cut[0], c.shutOut = true, noneCanRead
	c.restart(everySite...)
	c.await("every cell serves", c.leapt)
}

func TestAPowerCutBesideALostSiteWaitsForThatOrAnOperator(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		c := newCluster(t)
		c.run(time.Second)
		c.cut[0] = true
		c.cutPower()
		if !returns {
			c.awaitsRecovery("there is word from a-store", "no word from a-store")
			continue
		}
		c.staysPut()
		c.cut[0] = false
		c.await("every cell serves", c.leapt)
	}
}

package controller

import (
	"compress/gzip"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The log was written by ee73f9b, after a failover, a hold, and the retirement of site c's store.
func TestAReleasedLogSeedsAHistory(t *testing.T) {
	state := seededBy(t, "ee73f9b")
	if holds := state.Holds(time.Time{}); len(holds) != 1 || holds[0].Reason != "upgrade" || state.Mode(cell.FirstStore+2) != failover.ModeRetired || !state.Unconfirmed(0) {
		t.Errorf("the state has the holds %v, a store that is %s, and %+v", holds, state.Mode(cell.FirstStore+2), state.Record(0))
	}
}

// The log was written by 37f6551, after a force of cell 17, the retirement of site c's store, and three holds.
func TestAReleasedLogKeepsItsForce(t *testing.T) {
	state := seededBy(t, "37f6551")
	if force := state.Record(17).LastForce(); force != (cell.Force{Epoch: 10, Kept: cell.Mark{Epoch: 2, Position: 1}}) || !state.UnsignedForce(17) {
		t.Errorf("cell 17 has the force %+v", force)
	}
	if holds := state.Holds(time.Time{}); len(holds) != 3 || state.Mode(cell.FirstStore+2) != failover.ModeRetired {
		t.Errorf("the state has the holds %v, and a store that is %s", holds, state.Mode(cell.FirstStore+2))
	}
}

// seededBy starts every member on a release's log, and returns the state of the history that they found.
func seededBy(t *testing.T, release string) *failover.State {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Open(filepath.Join("testdata", release, "raft.log.gz"))
	must(err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(err)
	released, err := io.ReadAll(unzipped)
	must(err)

	topology := celltest.Topology(5, 1)
	var (
		now       time.Duration
		members   [celltest.Sites]*member.Member
		inTransit []func()
		dir       string
	)
	for site := range cell.Site(celltest.Sites) {
		dir = t.TempDir()
		must(os.WriteFile(filepath.Join(dir, diskName), released, privateFileMode))
		disk := awaitedWriter{newLogWriter(newFileDisk(dir, slog.New(slog.DiscardHandler)))}
		defer disk.Close()
		members[site], err = member.New(now, member.Config{
			ID: cell.Member(site), Topology: topology, Rand: rand.New(rand.NewPCG(uint64(site), 0)), Disk: disk, Wall: time.Now,
			Folder: &member.MemoryFolder{Stamp: incarnation.Stamp{ID: incarnation.Unstamped}},
			Send: func(to []msg.Addr, m msg.Message) {
				for _, addr := range to {
					if addr.Node.Role() == cell.RoleController {
						inTransit = append(inTransit, func() { members[addr.Node-1].Step(now, msg.To(cell.Member(site)), m) })
					}
				}
			},
		})
		must(err)
	}
	for ; now < 2*time.Second; now += member.TickEvery {
		due := inTransit
		inTransit = nil
		for _, deliver := range due {
			deliver()
		}
		for _, m := range members {
			m.Tick(now)
			must(m.Flush(now))
		}
	}
	// Earlier releases accept only their own header, and would misread the rest.
	saved, err := os.ReadFile(filepath.Join(dir, diskName))
	must(err)
	if records, _ := splitFrames(saved); !strings.HasSuffix(string(records[0]), "version 2") {
		t.Errorf("the folder is still marked %q", records[0])
	}
	return members[0].State()
}

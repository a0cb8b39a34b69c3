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
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Open("testdata/ee73f9b/raft.log.gz")
	must(err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(err)
	released, err := io.ReadAll(unzipped)
	must(err)

	topology := celltest.Topology(5, 1)
	var (
		now       time.Duration
		members   [cell.Sites]*member.Member
		inTransit []func()
		dir       string
	)
	for site := range cell.Site(cell.Sites) {
		dir = t.TempDir()
		must(os.WriteFile(filepath.Join(dir, diskName), released, privateFileMode))
		disk := newFileDisk(dir, slog.New(slog.DiscardHandler))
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
	state := members[0].State()
	if holds := state.Holds(time.Time{}); len(holds) != 1 || holds[0].Reason != "upgrade" || state.Mode(cell.FirstStore+2) != failover.ModeRetired || !state.Unconfirmed(0) {
		t.Errorf("the state has the holds %v, a store that is %s, and %+v", holds, state.Mode(cell.FirstStore+2), state.Record(0))
	}
	// Earlier releases accept only their own header, and would misread the rest.
	saved, err := os.ReadFile(filepath.Join(dir, diskName))
	must(err)
	if records, _ := splitFrames(saved); !strings.HasSuffix(string(records[0]), "version 2") {
		t.Errorf("the folder is still marked %q", records[0])
	}
}

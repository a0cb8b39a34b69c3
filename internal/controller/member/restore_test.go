package member

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/consensus"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// fifth is the member that keeps its disk.
const fifth = cell.Sites - 1

// backUp returns a function that restarts the other four on their disks as they are now.
func (c *cluster) backUp() (restore func()) {
	var backups [fifth]consensus.MemoryDisk
	for site := range backups {
		backups[site] = slices.Clone(c.disks[site])
	}
	return func() {
		copy(c.disks[:], backups[:])
		c.restart(0, 1, 2, 3)
	}
}

func (c *cluster) mustHold() {
	c.t.Helper()
	c.await("there is a leader", func() bool { return c.leader() != nil && c.leader().Raft().Settled && c.leader().raft.PastSeed() })
	if err := c.change(c.leader(), hold, false); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) leapt() bool { return c.serving() && c.leader().state.Record(0).Epoch >= 1<<20 }

// The fifth member's log has later terms than the four would reach by themselves, and more entries.
func TestTheFifthMemberGivesUpTheLogThatFourBackupsLack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			c := newCluster(t)
			restore := c.backUp()
			for range 8 {
				c.restart(0)
				c.run(time.Second)
				c.mustHold()
			}
			c.run(time.Second)
			c.cut[fifth] = true
			restore()
			c.await("the four go on", c.leapt)
			if restarts {
				c.restart(fifth)
			}
			c.cut[fifth] = false
			c.run(3 * time.Second)
			if holds := c.leader().state.Holds(c.leader().cfg.Wall()); len(holds) > 0 || !c.leapt() {
				t.Fatalf("the lost log has come back, with the holds %v", holds)
			}
			c.mustHold()
			c.await("all five agree", func() bool {
				return !slices.ContainsFunc(c.members[:], func(m *Member) bool { return !bytes.Equal(m.state.Snapshot(), c.members[0].state.Snapshot()) })
			})
		})
	}
}

// The fifth member has lived, but knows nothing of what the four have lost.
func TestAMemberThatWasCutOffDoesNotVouchForBackups(t *testing.T) {
	t.Run("it answers their boots, but lacks entries that they have", func(t *testing.T) {
		c := newCluster(t)
		c.cut[fifth] = true
		c.await("its site's cells fail over", c.serving)
		c.run(time.Second)
		c.backUp()()
		c.cut[fifth] = false
		c.await("the records are doubted", c.leapt)
	})
	t.Run("it returns once they have booted", func(t *testing.T) {
		c := newCluster(t)
		c.run(time.Second)
		c.cut[fifth] = true
		c.backUp()()
		c.await("the four have booted", func() bool {
			return !slices.ContainsFunc(c.members[:], func(m *Member) bool { return m.Raft().Booting })
		})
		c.cut[fifth] = false
		c.await("the records are doubted", c.leapt)
	})
}

// If it came to lead, the fifth member would otherwise confirm the backups' records by what stores said long ago.
func TestTheFifthMemberWaitsForStoresToReportAgain(t *testing.T) {
	c := newCluster(t)
	c.run(time.Second)
	restore := c.backUp()
	c.cut[fifth], c.storeDown[0], c.storeDown[1] = true, true, true
	restore()
	c.run(time.Second)
	c.cut[fifth] = false
	c.run(2 * time.Second)
	m := c.members[fifth]
	if missing := m.coordinator.Unreported(m.state); !m.state.Unconfirmed(0) || !slices.Equal(missing, []cell.NodeID{storeAt(0), storeAt(1)}) {
		t.Errorf("it waits for the stores %v, and cell 0 is unconfirmed: %t", missing, m.state.Unconfirmed(0))
	}
}

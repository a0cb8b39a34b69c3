package replica_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

const sharingCells = 12

// sharedSpare is several cells that serve on a and b, and all have c as their spare.
type sharedSpare struct {
	*script
	// perByte is the time that a byte takes on the link to c.
	perByte           time.Duration
	emptyAt, longWait time.Duration
	reports           [len(storeNames)][sharingCells]msg.Report
	// movedAt is when each spare last got further, and longStall the longest that one which was behind did not.
	movedAt   [sharingCells]time.Duration
	longStall time.Duration
}

type sharingStore struct {
	*store
	cells *sharedSpare
}

func (s sharingStore) UnixMicro() int64 { return s.now.Microseconds() }

func (s sharingStore) Report(r msg.Report) {
	c := s.cells
	last := &c.reports[s.self.Store-cell.FirstStore][r.Cell]
	if s.name == "c" && r.Applied != last.Applied {
		c.longStall, c.movedAt[r.Cell] = max(c.longStall, s.now-c.movedAt[r.Cell]), s.now
	}
	*last = r
	s.store.Report(r)
}

func (s sharingStore) Send(to msg.Addr, m msg.Message) {
	s.store.Send(to, m)
	if c := s.cells; to.Node == s.named("c").self.Store {
		c.emptyAt = max(c.emptyAt, s.now) + c.perByte*time.Duration(len(msg.Encode(nil, m)))
		c.longWait = max(c.longWait, c.emptyAt-s.now)
		s.flying[len(s.flying)-1].at = c.emptyAt + oneWay
	}
	slices.SortStableFunc(s.flying, func(a, b flight) int { return cmp.Compare(a.at, b.at) })
}

// newSharedSpare returns cells whose spare has just come back, having missed so many entries of each.
func newSharedSpare(t *testing.T, entries, entryBytes int) *sharedSpare {
	c := &sharedSpare{script: &script{rig: newRig()}}
	for _, st := range c.stores {
		st.disk = &memdisk.Disk{}
		var stored []replica.Stored
		for id := range cell.ID(sharingCells) {
			stored = append(stored, st.disk.Stored(id))
		}
		st.group = replica.NewGroup(c.now, st.self, sharingStore{st, c}, stored)
	}
	for _, steps := range []string{"run 400ms\nisolate\nplan a a b", "open\nserve spare=c"} {
		c.play(t, steps)
		for id := range cell.ID(sharingCells) {
			c.record.Cell = id
			c.play(t, "tell a b c")
		}
		c.run(200 * time.Millisecond)
	}
	c.write(strings.Repeat("x", entryBytes))
	c.play(t, "run 500ms\ncut c\nrun 2s")
	for range entries {
		c.write("x")
	}
	c.play(t, "run 500ms\nheal c")
	c.longWait, c.longStall = 0, 0
	for id := range c.movedAt {
		c.movedAt[id] = c.now
	}
	return c
}

// write adds an entry to every cell, and lets a pulse pass.
func (c *sharedSpare) write(text string) {
	c.requests = []string{"write"}
	for id := range cell.ID(sharingCells) {
		c.named("a").group.Step(c.now, msg.To(cell.FirstGuest), &msg.Request{Cell: id, Epoch: c.record.Epoch, Write: true, Timeout: time.Second, Body: []byte(text)})
	}
	c.run(50 * time.Millisecond)
	c.out.Reset()
}

// behind returns the most entries that a spare lacks.
func (c *sharedSpare) behind() (most cell.Position) {
	for id := range sharingCells {
		most = max(most, c.reports[0][id].Last.Position-c.reports[2][id].Last.Position)
	}
	return most
}

func (c *sharedSpare) mustCatchUp(t *testing.T, limit time.Duration) {
	t.Helper()
	for end := c.now + limit; c.behind() > 0; c.run(100 * time.Millisecond) {
		if c.now > end {
			t.Fatalf("after %v a spare lacks %d entries", limit, c.behind())
		}
	}
}

func TestReturningSpareKeepsAThinLinksQueueShort(t *testing.T) {
	if knownbug.Shows(t, "the queue reached") {
		return
	}
	const perByte, missedBytes = 2 * time.Microsecond, 1 << 20 // 4 Mbit/s
	for _, entryBytes := range []int{8 << 10, 100 << 10} {
		c := newSharedSpare(t, missedBytes/entryBytes, entryBytes)
		c.perByte = perByte
		c.mustCatchUp(t, sharingCells*missedBytes*perByte*3/2)
		if c.longWait > 500*time.Millisecond || c.longStall > 10*time.Second {
			t.Errorf("with entries of %d bytes, the queue reached %v, and a spare got no further for %v", entryBytes, c.longWait, c.longStall)
		}
	}
}

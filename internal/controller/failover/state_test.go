package failover_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func servingCluster(tb testing.TB, storesPerSite int) *cluster {
	c := newCluster(tb, storesPerSite)
	c.run(2 * time.Second)
	return c
}

// nextCommand runs until the leader proposes, and takes the proposal away.
func (c *cluster) nextCommand() []byte {
	for len(c.proposals) == 0 {
		c.run(tick)
	}
	command := c.proposals[0].command
	c.proposals = nil
	return command
}

func (c *cluster) change(req failover.Request) []byte {
	return must(c.coordinators[c.leader].Change(c.now, c.wall(), c.state, req)).Command
}

func TestOneCommandMovesEveryCellOnce(t *testing.T) {
	c := servingCluster(t, 1)
	c.stores[0].down = true
	command := c.nextCommand()
	c.run(500 * time.Millisecond)
	if slices.ContainsFunc(c.state.Records(), func(r cell.Record) bool { return r.State != cell.Serving }) {
		t.Fatal("a move was proposed again while in flight")
	}
	if changed := must(c.state.Apply(command)); len(changed) != 103 {
		t.Errorf("%d cells changed, want the store's 103", len(changed))
	}
	if changed := must(c.state.Apply(command)); changed != nil {
		t.Errorf("a repeated command changed %d cells", len(changed))
	}
}

func TestLostProposalIsRepeated(t *testing.T) {
	c := servingCluster(t, 1)
	c.stores[0].down = true
	c.nextCommand()
	if changed := must(c.state.Apply(c.nextCommand())); len(changed) != 103 {
		t.Errorf("%d cells changed, want 103", len(changed))
	}
}

// A deposed leader's isolated and catching_up fail together, though another
// leader has brought the cell to the epoch from which the second starts.
func TestPlanDoesNotLandOnAnotherLeadersRecord(t *testing.T) {
	c := servingCluster(t, 1)
	c.stores[0].down = true
	late := c.nextCommand()
	c.restart(c.stores[1])
	c.elect(3)
	must(c.state.Apply(c.nextCommand()))
	before := c.state.Record(0)
	must(c.state.Apply(late))
	if after := c.state.Record(0); after != before || after.State != cell.Isolated {
		t.Errorf("cell 0 went from %+v to %+v", before, after)
	}
}

func TestOperatorsChangeIsOvertaken(t *testing.T) {
	c := servingCluster(t, 1)
	first, second := c.change(failover.Request{Op: failover.OpEvacuate, Site: "d"}), c.change(failover.Request{Op: failover.OpEvacuate, Site: "e"})
	must(c.state.Apply(first))
	if _, err := c.state.Apply(second); !errors.Is(err, failover.ErrOvertaken) || c.state.Evacuated(4) {
		t.Errorf("a change checked against old settings gave %v", err)
	}

	id := cell.ID(0)
	move := c.change(failover.Request{Op: failover.OpMove, Cell: &id, Home: "b", IfEpoch: c.state.Record(id).Epoch})
	c.restart(c.stores[1])
	c.run(time.Second)
	if _, err := c.state.Apply(move); !errors.Is(err, failover.ErrOvertaken) {
		t.Errorf("a move whose epoch has passed gave %v", err)
	}
}

func TestSnapshot(t *testing.T) {
	c := servingCluster(t, 2)
	for _, req := range []failover.Request{
		{Op: failover.OpDrain, Store: "a1", By: "ann"},
		{Op: failover.OpEvacuate, Site: "b"},
		{Op: failover.OpHold, Site: "c", Reason: "cabling", For: time.Hour},
	} {
		must(c.state.Apply(c.change(req)))
	}
	for c.state.LastEvent() <= failover.MaxEvents {
		for _, s := range c.stores {
			c.restart(s)
		}
		c.run(300 * time.Millisecond)
	}
	snapshot, restored := c.state.Snapshot(), failover.NewState()
	if err := restored.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	events := restored.Events(0)
	if !slices.Equal(restored.Records(), c.state.Records()) || !slices.Equal(events, c.state.Events(0)) ||
		restored.Mode(10) != failover.ModeDraining || !restored.Evacuated(1) || len(restored.Holds(c.wall())) != 1 {
		t.Error("the restored state differs")
	}
	if len(events) != failover.MaxEvents || len(restored.Events(restored.LastEvent()-3)) != 3 {
		t.Errorf("%d events are kept", len(events))
	}

	for _, bad := range [][]byte{nil, snapshot[:len(snapshot)/2], append([]byte{3}, snapshot[1:]...)} {
		if err := restored.Restore(bad); !errors.Is(err, codec.ErrMalformed) || !bytes.Equal(restored.Snapshot(), snapshot) {
			t.Errorf("a bad snapshot gave %v, or changed the state", err)
		}
	}
}

// FuzzDecode offers any bytes as a command, as a snapshot and as gossip.
func FuzzDecode(f *testing.F) {
	c := servingCluster(f, 1)
	base := c.state.Snapshot()
	f.Add(failover.NewState().Snapshot())
	f.Add(c.change(failover.Request{Op: failover.OpHold, Site: "c", Reason: "cabling", For: time.Hour}))
	c.stores[0].down = true
	f.Add(c.nextCommand())
	f.Add(c.coordinators[0].Tick(c.now + time.Second).View)
	f.Fuzz(func(t *testing.T, data []byte) {
		state := failover.NewState()
		if err := state.Restore(base); err != nil {
			t.Fatal(err)
		}
		if _, err := state.Apply(data); err != nil && !bytes.Equal(state.Snapshot(), base) {
			t.Errorf("a command that failed with %v changed the state", err)
		}
		_ = state.Restore(data) // either outcome must leave a state that can be used
		b := failover.NewCoordinator(1, c.topology, 0)
		b.HearGossip(0, cell.Member(1), &msg.Gossip{View: data})
		b.Tick(tick)
		b.Decide(tick, c.wall(), state)
		b.Cell(tick, c.wall(), state, 0)
	})
}

// BenchmarkDecide times what a leader of 100 stores does after an urgent beat.
func BenchmarkDecide(b *testing.B) {
	c := servingCluster(b, 20)
	coordinator := c.coordinators[c.leader]
	b.Run("nothing due", func(b *testing.B) {
		for b.Loop() {
			coordinator.Tick(c.now)
			coordinator.Decide(c.now, c.wall(), c.state)
		}
	})
	for site := 1; site < celltest.Sites; site++ {
		c.cut[0][site], c.cut[site][0] = true, true
	}
	c.nextCommand()
	b.Run("a site is dead", func(b *testing.B) {
		for b.Loop() {
			coordinator.SetLeading(true)
			coordinator.Tick(c.now)
			if coordinator.Decide(c.now, c.wall(), c.state) == nil {
				b.Fatal("no moves")
			}
		}
	})
}

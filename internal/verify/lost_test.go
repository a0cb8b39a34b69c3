package verify

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

func TestLossesNameWhatWasLostAndNothingElse(t *testing.T) {
	force := func(epoch cell.Epoch, kept cell.Position) cell.Force {
		return cell.Force{Epoch: epoch, Kept: cell.Mark{Epoch: 5, Position: kept}}
	}
	// loss is a store's log through last, in which the entries at some positions could be read.
	loss := func(f cell.Force, last cell.Position, readable ...cell.Position) []audit.Loss {
		l := audit.Loss{Force: f, Last: cell.Mark{Epoch: 5, Position: last}, Unlisted: uint64(last-f.Kept.Position) - uint64(len(readable))}
		for _, p := range readable {
			mark, _ := json.Marshal(cell.Mark{Epoch: 5, Position: p})
			l.Listed, l.Writes = append(l.Listed, audit.Run{After: p - 1, Last: p}), append(l.Writes, audit.LostWrite{"mark": mark})
		}
		return []audit.Loss{l}
	}
	onward := func(epoch cell.Epoch) cell.Force {
		return cell.Force{Epoch: epoch, Kept: cell.Mark{Epoch: epoch - 5, Position: 8}}
	}
	first := force(9, 3)
	for name, c := range map[string]struct {
		forces []cell.Force
		a, b   []audit.Loss
		want   string
	}{
		"a short log hides no gap in a long one": {[]cell.Force{first}, loss(first, 4, 4), loss(first, 9, 8, 9), "force 9: 4 8 9, 3 unlisted;"},
		"two logs fill each other's gaps":        {[]cell.Force{first}, loss(first, 7, 6, 7), loss(first, 6, 4, 5, 6), "force 9: 4 5 6 7, 0 unlisted;"},
		"an unreadable entry is counted":         {[]cell.Force{first}, loss(first, 7, 4, 5, 7), loss(first, 4, 4), "force 9: 4 5 7, 1 unlisted;"},
		"the force was overtaken":                {[]cell.Force{}, loss(first, 5, 4, 5), nil, ""},
		"a later plan kept it all":               {[]cell.Force{force(12, 5)}, loss(first, 5, 4, 5), nil, ""},
		"a later plan kept some":                 {[]cell.Force{force(12, 4)}, loss(first, 5, 4, 5), nil, "force 12: 5, 0 unlisted;"},
		"a second force went back":               {[]cell.Force{first, force(20, 5)}, loss(first, 6, 4, 5, 6), nil, "force 9: 6, 0 unlisted;"},
		"the record does not say what was kept":  {[]cell.Force{{Epoch: 9}}, loss(cell.Force{Epoch: 9}, 3, 2, 3), nil, "force 9:, 0 unlisted;"},
		"two more forces have followed":          {[]cell.Force{onward(20), onward(30)}, loss(first, 4, 4), nil, "force 9: 4, 0 unlisted;"},
	} {
		status := &admin.Status{Cells: []admin.Cell{{Forces: c.forces}}, Stores: []admin.Store{{Name: "a"}, {Name: "b"}}}
		got := ""
		for _, f := range gather(status, [][]audit.Loss{c.a, c.b}, make([]error, 2)).Forces {
			got += fmt.Sprintf("force %d:", f.Epoch)
			for _, w := range f.Writes {
				mark, _ := w.Mark()
				got += fmt.Sprint(" ", mark.Position)
			}
			got += fmt.Sprintf(", %d unlisted;", f.Unlisted)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAListIsCompleteOnlyIfNothingShowsMore(t *testing.T) {
	force := cell.Force{Epoch: 9, Kept: cell.Mark{Epoch: 5, Position: 3}}
	loss := func(last cell.Position, unpaired bool, rowless ...audit.Run) []audit.Loss {
		return []audit.Loss{{Force: force, Last: cell.Mark{Epoch: 5, Position: last}, Unpaired: unpaired, Rowless: rowless}}
	}
	ofThree := func(losses []audit.Loss) []audit.Loss {
		losses[0].OfThree = true
		return losses
	}
	restarted := func(losses []audit.Loss) []audit.Loss {
		losses[0].Restarted = true
		return losses
	}
	of := func(pair cell.Epoch, losses []audit.Loss) []audit.Loss {
		losses[0].Pair = pair
		return losses
	}
	for name, c := range map[string]struct {
		reached *cell.Position
		a, b    []audit.Loss
		want    string
	}{
		"one of the pair's own logs was kept":      {nil, nil, nil, "true: 0 0 false"},
		"the pair's disks are gone":                {new(cell.Position(60)), nil, nil, "false: 57 0 true"},
		"and nobody knows that they had more":      {new(cell.Position(3)), nil, nil, "false: 0 0 true"},
		"only a spare has come back":               {new(cell.Position(5)), loss(5, true), nil, "false: 0 0 true"},
		"one of the pair is on an old disk":        {new(cell.Position(8)), loss(5, false), nil, "false: 3 0 false"},
		"one of the pair has it all":               {new(cell.Position(8)), loss(5, true), loss(9, false), "true: 0 0 false"},
		"one of the pair had nothing more":         {new(cell.Position(3)), loss(3, false), nil, "true: 0 0 false"},
		"one of an earlier pair has come back":     {new(cell.Position(0)), of(2, loss(3, false)), of(7, loss(3, true)), "false: 0 0 true"},
		"one of the last pair has come back":       {new(cell.Position(0)), of(7, loss(3, false)), of(7, loss(3, true)), "true: 0 0 false"},
		"the one that is back had restarted":       {new(cell.Position(3)), restarted(loss(3, false)), nil, "false: 0 0 false"},
		"two of three are back, and had restarted": {new(cell.Position(3)), ofThree(restarted(loss(3, false))), ofThree(restarted(loss(3, false))), "false: 0 0 false"},
		"both are back, and had restarted":         {new(cell.Position(3)), restarted(loss(3, false)), restarted(loss(3, false)), "true: 0 0 false"},
		"two hold entries that changed no row":     {nil, loss(6, false, audit.Run{After: 3, Last: 5}), loss(6, false, audit.Run{After: 4, Last: 6}), "false: 0 3 false"},
	} {
		status := &admin.Status{Cells: []admin.Cell{{Force: &force, Forces: []cell.Force{force}}}, Stores: []admin.Store{{Name: "a"}, {Name: "b"}}}
		if c.reached != nil {
			status.Cells[0].GivenUp = []failover.GivenUp{{Force: force, Reached: *c.reached}}
		}
		f := gather(status, [][]audit.Loss{c.a, c.b}, make([]error, 2)).Forces[0]
		if got := fmt.Sprintf("%t: %d %d %t", f.Complete(), f.Unlisted, f.Rowless, f.PairUnheard); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAStoreThatMissedAForceLeavesItsWritesUnsure(t *testing.T) {
	forces := []cell.Force{{Epoch: 20, Kept: cell.Mark{Epoch: 15, Position: 8}}, {Epoch: 30, Kept: cell.Mark{Epoch: 25, Position: 9}}}
	loss := audit.Loss{Force: cell.Force{Epoch: 20}, Missed: true, Last: cell.Mark{Epoch: 5, Position: 4}, Writes: []audit.LostWrite{{"key": []byte(`"k"`)}}}
	status := &admin.Status{Cells: []admin.Cell{{Forces: forces}}, Stores: []admin.Store{{Name: "a"}}}
	if got := gather(status, [][]audit.Loss{{loss}}, make([]error, 1)).Forces; len(got) != 1 || got[0].Complete() || len(got[0].Unsure) != 1 || len(got[0].Writes) > 0 {
		t.Errorf("got %+v", got)
	}
}

func TestALaterForceHidesNoLossThatAwaitsASignOff(t *testing.T) {
	first, second := cell.Force{Epoch: 9, Kept: cell.Mark{Epoch: 5, Position: 3}}, cell.Force{Epoch: 20, Kept: cell.Mark{Epoch: 15, Position: 8}}
	for signed, want := range map[bool]string{false: "9: 10 unlisted; 20: 0 unlisted; ", true: "20: 0 unlisted; "} {
		c := admin.Cell{Force: &second, Forces: []cell.Force{first, second}, GivenUp: []failover.GivenUp{{Force: first, Reached: 13, SignedOff: signed}}}
		got := ""
		for _, f := range gather(&admin.Status{Cells: []admin.Cell{c}}, nil, nil).Forces {
			got += fmt.Sprintf("%d: %d unlisted; ", f.Epoch, f.Unlisted)
		}
		if got != want {
			t.Errorf("signed off %t: got %q, want %q", signed, got, want)
		}
	}
}

// Members that have restarted know of no force until they have a leader, and on old folders not even then.
func TestAListIsNotCompleteWhileTheMembersMayLackAForce(t *testing.T) {
	for name, c := range map[string]struct {
		status   admin.Status
		complete bool
	}{
		"led":          {admin.Status{Member: "a", Leader: "a"}, true},
		"no leader":    {admin.Status{Member: "a"}, false},
		"records lost": {admin.Status{Member: "a", Leader: "a", Lost: 1}, false},
		"behind":       {admin.Status{Member: "a", Leader: "a", Cells: []admin.Cell{{Wait: failover.WaitMemberBehind}}}, false},
		"unconfirmed":  {admin.Status{Member: "a", Leader: "a", Cells: []admin.Cell{{Unconfirmed: true}}}, false},
	} {
		if l := gather(&c.status, nil, nil); l.Complete() != c.complete {
			t.Errorf("%s: got %+v", name, l)
		}
	}
}

// A third force that was stopped has pushed the first out of the record, and left only the second.
func TestAStoppedForceHidesNoWritesThatAnEarlierOneLost(t *testing.T) {
	first, second := cell.Force{Epoch: 10, Kept: cell.Mark{Epoch: 5, Position: 3}}, cell.Force{Epoch: 20, Kept: cell.Mark{Epoch: 15, Position: 8}}
	loss := audit.Loss{Force: first, Last: cell.Mark{Epoch: 5, Position: 4}, Writes: []audit.LostWrite{{"key": []byte(`"k"`)}}}
	c := admin.Cell{Force: &second, Forces: []cell.Force{second}, GivenUp: []failover.GivenUp{{Force: cell.Force{Epoch: first.Epoch}}}}
	status := &admin.Status{Cells: []admin.Cell{c}, Stores: []admin.Store{{Name: "a"}}}
	listed := 0
	for _, f := range gather(status, [][]audit.Loss{{loss}}, make([]error, 1)).Forces {
		if f.Epoch == first.Epoch {
			listed += len(f.Writes)
		}
	}
	if listed != 1 {
		t.Errorf("%d writes are listed for the first force, which lost one", listed)
	}
}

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

// span reads marks such as 5/3, of which the first is beneath the log.
func span(marks ...string) (s cell.Span) {
	for i, text := range marks {
		var m cell.Mark
		if _, err := fmt.Sscanf(text, "%d/%d", &m.Epoch, &m.Position); err != nil {
			panic(err)
		}
		if i == 0 {
			s.Beneath = m
		} else {
			s.Ends = append(s.Ends, m)
		}
	}
	return s
}

// wholeLog is what a store sets aside that knows none of its entries to be kept. Each has one write.
func wholeLog(f cell.Force, log cell.Span, since cell.Epoch) audit.Loss {
	loss := audit.Loss{Force: f, Log: log, Last: log.Last(), Since: since, Listed: []audit.Run{{After: log.Beneath.Position, Last: log.Last().Position}}}
	for p := log.Beneath.Position + 1; p <= log.Last().Position; p++ {
		m, _ := log.At(p)
		mark, _ := json.Marshal(m)
		loss.Writes = append(loss.Writes, audit.LostWrite{"mark": mark})
	}
	return loss
}

func describe(forces []Force) (text string) {
	for _, f := range forces {
		for _, w := range f.Writes {
			mark, _ := w.Mark()
			text += fmt.Sprint(mark, " ")
		}
		text += fmt.Sprintf("lost, %d unlisted, %d unsure, whole %t;", f.Unlisted, len(f.Unsure), f.Complete())
	}
	return text
}

// Each spare ends in an earlier epoch than the log that was kept, so the order of marks would call all of it kept.
func TestAnEntryIsKeptOnlyIfTheKeptLogHasIt(t *testing.T) {
	force := cell.Force{Epoch: 20, Kept: cell.Mark{Epoch: 9, Position: 8}}
	for name, c := range map[string]struct {
		source, spare cell.Span
		since         cell.Epoch
		want          string
	}{
		"beyond a failed plan's marker":    {span("5/1", "5/3", "9/8"), span("5/2", "5/5"), 0, "5/4 5/5 lost, 0 unlisted, 0 unsure, whole true;"},
		"and trimmed":                      {span("5/1", "5/3", "9/8"), span("5/5", "5/6"), 0, "5/6 lost, 1 unlisted, 0 unsure, whole false;"},
		"in an epoch that was not kept":    {span("5/1", "5/3", "9/8"), span("5/2", "5/3", "7/4"), 0, "7/4 lost, 0 unlisted, 0 unsure, whole true;"},
		"only behind":                      {span("5/1", "5/6", "9/8"), span("5/2", "5/5"), 0, "lost, 0 unlisted, 0 unsure, whole true;"},
		"older than a committed entry":     {span("9/7", "9/8"), span("5/2", "5/5"), 0, "lost, 0 unlisted, 0 unsure, whole true;"},
		"but another force came between":   {span("9/7", "9/8"), span("5/2", "5/5"), 12, "lost, 0 unlisted, 3 unsure, whole false;"},
		"the source's log is not known":    {cell.Span{}, span("5/2", "5/5"), 0, "lost, 0 unlisted, 3 unsure, whole false;"},
		"though it was too short for some": {cell.Span{}, span("5/6", "5/9"), 0, "5/8 5/9 lost, 0 unlisted, 1 unsure, whole false;"},
	} {
		status := &admin.Status{Cells: []admin.Cell{{Force: &force, Forces: []cell.Force{force}}}, Stores: []admin.Store{{Name: "a"}, {Name: "b"}}}
		held := [][]audit.Loss{{{Force: force, Log: c.source, Last: force.Kept}}, {wholeLog(force, c.spare, c.since)}}
		if got := describe(gather(status, held, make([]error, 2)).Forces); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAWriteIsListedOnlyUnderTheFirstForceThatLostIt(t *testing.T) {
	first, second := cell.Force{Epoch: 9, Kept: cell.Mark{Epoch: 5, Position: 3}}, cell.Force{Epoch: 20, Kept: cell.Mark{Epoch: 9, Position: 8}}
	status := &admin.Status{Cells: []admin.Cell{{Force: &second, Forces: []cell.Force{first, second}}}, Stores: []admin.Store{{Name: "a"}, {Name: "b"}}}
	away := span("5/2", "5/4")
	held := [][]audit.Loss{{{Force: second, Log: span("5/1", "5/3", "9/8"), Last: second.Kept}}, {wholeLog(first, away, 9), wholeLog(second, away, 9)}}
	const want = "5/4 lost, 0 unlisted, 0 unsure, whole true;lost, 0 unlisted, 0 unsure, whole true;"
	if got := describe(gather(status, held, make([]error, 2)).Forces); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAListIsNotCompleteBeforeEveryCopyHasLearntOfTheForce(t *testing.T) {
	force := cell.Force{Epoch: 9, Kept: cell.Mark{Epoch: 5, Position: 3}}
	for epoch, want := range map[cell.Epoch]bool{8: false, 11: true} {
		c := admin.Cell{Force: &force, Forces: []cell.Force{force}, Copies: []admin.Copy{{Store: "a", Epoch: epoch}}}
		status := &admin.Status{Member: "m", Leader: "m", Cells: []admin.Cell{c}, Stores: []admin.Store{{Name: "a", Alive: true}}}
		if l := gather(status, make([][]audit.Loss, 1), make([]error, 1)); l.Complete() != want {
			t.Errorf("with a copy in epoch %d: %+v", epoch, l)
		}
	}
}

// The only copy of the committed entry at position 4 is gone, and another store has set an entry of that position aside.
func TestOnlyTheOldPairsLogAccountsForWhatItCommitted(t *testing.T) {
	force := cell.Force{Epoch: 20, Kept: cell.Mark{Epoch: 5, Position: 3}}
	for name, c := range map[string]struct {
		log      cell.Span
		pair     cell.Epoch
		planFrom cell.Position
		want     uint64
	}{
		"the pair's own":            {span("5/3", "5/4"), 5, 0, 0},
		"a failed plan's marker":    {span("5/3", "9/4"), 5, 4, 1},
		"left from an earlier pair": {span("5/3", "5/4"), 7, 0, 1},
	} {
		forced := admin.Cell{Force: &force, Forces: []cell.Force{force}, GivenUp: []failover.GivenUp{{Force: force, Reached: 4}}}
		status := &admin.Status{Cells: []admin.Cell{forced}, Stores: []admin.Store{{Name: "a"}, {Name: "b"}}}
		loss := wholeLog(force, c.log, 0)
		loss.PlanFrom = c.planFrom
		held := [][]audit.Loss{{{Force: force, Last: force.Kept, Pair: c.pair}}, {loss}}
		if got := gather(status, held, make([]error, 2)).Forces[0].Unlisted; got != c.want {
			t.Errorf("%s: %d entries are unlisted, want %d", name, got, c.want)
		}
	}
}

// A record has room for two forces, so only the stores can say what an earlier one kept.
func TestAForceThatHasLeftTheRecordIsListedOnce(t *testing.T) {
	first := cell.Force{Epoch: 9, Kept: cell.Mark{Epoch: 5, Position: 3}}
	later := []cell.Force{{Epoch: 20, Kept: cell.Mark{Epoch: 9, Position: 8}}, {Epoch: 30, Kept: cell.Mark{Epoch: 20, Position: 9}}}
	forced := admin.Cell{Force: &later[1], Forces: later, GivenUp: []failover.GivenUp{{Force: cell.Force{Epoch: first.Epoch}, Reached: 5}}}
	status := &admin.Status{Cells: []admin.Cell{forced}, Stores: []admin.Store{{Name: "a"}}}
	spare := wholeLog(first, span("5/3", "5/4"), 0)
	spare.Unpaired = true
	for want, held := range map[string][]audit.Loss{
		"5/4 5/5 lost, 0 unlisted, 0 unsure, whole true;": {wholeLog(first, span("5/3", "5/5"), 0)},
		"5/4 lost, 1 unlisted, 0 unsure, whole false;":    {spare},
		"lost, 0 unlisted, 0 unsure, whole false;":        nil,
	} {
		forces := gather(status, [][]audit.Loss{held}, make([]error, 1)).Forces
		if got := describe(forces[:len(forces)-1]); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// The first force kept a log that ends in a failed plan's marker. The store with 5/4 to 5/6 is then forced by name.
func TestWritesThatALaterForceBroughtBackAreNotListed(t *testing.T) {
	mark := func(text string) cell.Mark { return span(text).Beneath }
	first, away := cell.Force{Epoch: 12, Kept: mark("9/4")}, span("5/2", "5/6")
	const none = "lost, 0 unlisted, 0 unsure, whole true;"
	for name, c := range map[string]struct {
		// later has the log that each later force kept.
		later []cell.Span
		want  string
	}{
		"all":                     {[]cell.Span{away}, none},
		"some":                    {[]cell.Span{span("5/2", "5/5")}, "5/6 " + none},
		"beneath a later marker":  {[]cell.Span{span("5/2", "5/6", "15/7")}, none},
		"none":                    {[]cell.Span{span("5/2", "5/3", "9/4", "12/9")}, "5/4 5/5 5/6 " + none},
		"and a third went on":     {[]cell.Span{away, span("20/8", "20/9")}, none},
		"and a third lost them":   {[]cell.Span{away, span("5/2", "5/3", "9/4")}, "5/4 5/5 5/6 " + none},
		"a longer log lacks them": {[]cell.Span{span("5/1", "15/9")}, "5/4 5/5 5/6 " + none},
	} {
		forces := []cell.Force{first}
		source := []audit.Loss{{Force: first, Log: span("5/1", "5/3", "9/4"), Last: first.Kept}}
		for i, log := range c.later {
			f := cell.Force{Epoch: cell.Epoch(20 + 10*i), Kept: log.Last()}
			forces, source = append(forces, f), append(source, audit.Loss{Force: f, Log: log, Last: f.Kept})
		}
		forced := admin.Cell{Force: &forces[len(forces)-1], Forces: forces[len(forces)-2:], GivenUp: []failover.GivenUp{{Force: first, Reached: 6}}}
		status := &admin.Status{Cells: []admin.Cell{forced}, Stores: []admin.Store{{Name: "a"}, {Name: "b"}}}
		listed := gather(status, [][]audit.Loss{source, {wholeLog(first, away, 0)}}, make([]error, 2)).Forces
		if got := describe(listed[:1]); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

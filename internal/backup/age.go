package backup

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Neither the times in a cut nor its number tell what it lacks: any wall clock may be wrong, and a keeper may announce a number
// that homes have already marked. So each order carries a probe, a reading of the member's own monotonic clock. A home answers
// it with a head that has all that the cell had acknowledged by then. Any cut that the head has not marked comes after that
// head, and so holds the cell's writes from before the probe. A message that is late or lost can only make a cut look older.

const (
	// maxAnswers bounds those that are kept for a cell while no cut becomes restorable.
	maxAnswers = 128
	// behindAfter allows for the round by which an answer trails its cut.
	behindAfter = assignedFor + cutEvery
)

// withProbes returns the latest probe of each run that has been heard of lately. It does not change heard.
func withProbes(heard, more []msg.Probe) []msg.Probe {
	heard = slices.Clone(heard)
	for _, p := range more {
		if i := slices.IndexFunc(heard, func(h msg.Probe) bool { return h.Run == p.Run }); i >= 0 {
			p.At = max(p.At, heard[i].At)
			heard = slices.Delete(heard, i, i+1)
		}
		heard = append(heard, p)
	}
	return heard[max(0, len(heard)-msg.MaxProbes):]
}

// question is some probes, and how far a store's copies had got just after it heard them.
type question struct {
	probes  []msg.Probe
	homes   [cell.Count]bool
	applied [cell.Count]cell.Mark
}

func (u *Uploader) question(ctx context.Context, j *job) (q question, err error) {
	u.mu.Lock()
	q.probes = j.probes
	u.mu.Unlock()
	q.homes, err = u.store.Homes(ctx)
	if err == nil {
		q.applied, err = u.store.Marks(ctx)
	}
	if err != nil {
		return question{}, err
	}
	return q, nil
}

// heldBy reports whether a head has every write that was acknowledged before the probes.
func (q *question) heldBy(h *msg.Head) bool {
	return q.homes[h.Cell] && !h.Last.Less(q.applied[h.Cell])
}

// answer says that the cuts above marked hold a cell's writes from before a probe.
type answer struct {
	marked uint64
	probe  time.Duration
}

// answers are a cell's, in the order of both fields.
type answers []answer

// note adds one, and forgets those that cuts from restorable on do not need.
func (as *answers) note(a answer, restorable uint64) {
	kept := (*as)[max(as.beneath(restorable), 0):]
	switch last := len(kept) - 1; {
	case last >= 0 && a.probe <= kept[last].probe:
	case last >= 0 && a.marked <= kept[last].marked:
		kept[last].probe = a.probe
	case len(kept) >= maxAnswers:
		kept = append(slices.Delete(kept, 1, maxAnswers/2), a) // A cut that has lost its own looks older, and never newer.
	default:
		kept = append(kept, a)
	}
	*as = kept
}

// beneath returns the index of the last that speaks of a cut, or -1.
func (as answers) beneath(cut uint64) int {
	return sort.Search(len(as), func(i int) bool { return as[i].marked >= cut }) - 1
}

func (p *progress) probe() msg.Probe { return msg.Probe{Run: p.run, At: time.Since(p.began)} }

// noteAnswers takes those of a report, once its heads and standstills have been taken.
func (p *progress) noteAnswers(store cell.NodeID, r *msg.BackupReport, homes *[cell.Count]cell.NodeID) {
	own := slices.IndexFunc(r.Probes, func(probe msg.Probe) bool { return probe.Run == p.run })
	for _, h := range r.Heads {
		switch known := &p.cells[h.Cell]; {
		case homes[h.Cell] != store:
		case own < 0 || !slices.Contains(r.Whole, h.Cell):
		case h.Cut != 0 || known.standstill.Last == h.Last: // A log that has just begun again tells nothing of the marks beneath it.
			known.answers.note(answer{max(h.Cut, known.standstill.Cut), r.Probes[own].At}, p.news.Cut)
		}
	}
}

// holdsBefore returns the latest probe before which a cut is known to hold every write, or zero.
func (p *progress) holdsBefore(cut uint64) time.Duration {
	probe := p.probe().At
	for id := range p.cells {
		probe = min(probe, p.cells[id].answers.holdsBefore(cut))
	}
	return probe
}

func (as answers) holdsBefore(cut uint64) time.Duration {
	if i := as.beneath(cut); i >= 0 {
		return as[i].probe
	}
	return 0
}

// age returns the time since a probe. A cut from before this member's run has none. Only wall clocks
// can date that one, and it is at least as old as the member's knowledge of the newest.
func (p *progress) age(probe time.Duration, byWallClock time.Time) time.Duration {
	if probe == 0 {
		return max(time.Since(byWallClock), time.Since(p.newsAt))
	}
	return p.probe().At - probe
}

// isBehind reports whether a cell has marked no recent cut.
func (p *progress) isBehind(r *reported) bool {
	probe := r.answers.holdsBefore(max(r.head.Cut, r.standstill.Cut))
	return p.age(probe, time.UnixMicro(max(r.head.UnixMicro, r.standstill.UnixMicro))) > behindAfter
}

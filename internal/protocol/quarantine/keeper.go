package quarantine

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// MaxCalls bounds the suspects of one store, and the verdicts that it holds.
	MaxCalls = 128
	// RepeatEvery is how often the leader sends its list, and a store the verdicts that the list lacks.
	RepeatEvery = time.Second
	// SuspectLife is how long a suspect is put off after the last word of it. Its store may have died for any
	// reason, so it is then run. That is all that a sound call can lose.
	SuspectLife = 2 * time.Second
	// listLife is how long a list outranks those of a lower revision. Those come from a member that is behind, or,
	// if the later one is no longer repeated, from members that have lost their logs.
	listLife = 5 * RepeatEvery
)

// Keeper is what one store knows. Each method that changes it is followed by Bars.
type Keeper struct {
	list    List
	heardAt time.Duration
	// unlisted has the verdicts that the list lacks. They last however long the controller is away.
	unlisted []Verdict
	suspects []suspect
	bars     *Bars
}

type suspect struct {
	Identity
	by    cell.NodeID
	until time.Duration
}

// Bars returns what may not be run.
func (k *Keeper) Bars() *Bars { return k.bars }

// Unlisted returns the verdicts of which the controller must still be told.
func (k *Keeper) Unlisted() []Verdict { return slices.Clone(k.unlisted) }

// HearList takes a member's.
func (k *Keeper) HearList(now time.Duration, l List) {
	if l.Revision < k.list.Revision && now-k.heardAt < listLife {
		return
	}
	if l.Revision < k.list.Revision { // The members have lost entries, and must be told of them again.
		for _, e := range k.list.Entries {
			if e.State != Lifted {
				k.hold(e.Verdict)
			}
		}
	}
	k.list, k.heardAt = l, now
	k.unlisted = slices.DeleteFunc(k.unlisted, l.Has)
	k.rebuild()
}

// HearStore takes a store's verdicts, and all its present suspects in place of its earlier ones.
func (k *Keeper) HearStore(now time.Duration, from cell.NodeID, suspects []Identity, verdicts []Verdict) {
	k.suspects = slices.DeleteFunc(k.suspects, func(s suspect) bool { return s.by == from })
	for _, id := range suspects {
		k.suspects = append(k.suspects, suspect{id, from, now + SuspectLife})
	}
	for _, v := range verdicts {
		if !k.list.Has(v) {
			k.hold(v)
		}
	}
	k.rebuild()
}

// hold adds a verdict to the unlisted ones.
func (k *Keeper) hold(v Verdict) {
	if !slices.Contains(k.unlisted, v) {
		k.unlisted = append(k.unlisted[max(len(k.unlisted)+1-MaxCalls, 0):], v)
	}
}

// Tick lets time pass.
func (k *Keeper) Tick(now time.Duration) {
	before := len(k.suspects)
	k.suspects = slices.DeleteFunc(k.suspects, func(s suspect) bool { return now >= s.until })
	if len(k.suspects) != before {
		k.rebuild()
	}
}

func (k *Keeper) rebuild() {
	all := k.list
	for _, v := range k.unlisted {
		all.Add(v, 0)
	}
	var suspects []Identity
	for _, s := range k.suspects {
		suspects = append(suspects, s.Identity)
	}
	k.bars = NewBars(all, suspects)
}

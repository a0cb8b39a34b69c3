package quarantine

import (
	"slices"

	"github.com/ferrowise/cellgate/codec"
)

// MaxEntries bounds a List. Closures keep one bug to far fewer: see closeAllAfter.
const MaxEntries = 512

// maxLifted is how many lifted entries are kept, so that a late repeat of their verdicts is not taken for news.
const maxLifted = 32

// State is what operators have made of an Entry.
type State uint8

// The states.
const (
	// Barred is the first.
	Barred State = iota
	// Dropped is a request or a credit that an operator has given up. It stays barred, and needs no more attention.
	Dropped
	// Lifted may run again.
	Lifted
)

// Entry is a verdict that the controller has agreed on.
type Entry struct {
	// ID is the List's revision when it was added.
	ID uint64
	Verdict
	State State
	// Unix is when it was added, in seconds.
	Unix int64
}

// List is the controller's. Its Entries are never changed in place, so a copy may be sent.
type List struct {
	// Revision rises with each change.
	Revision uint64
	Entries  []Entry
}

// Has reports whether a verdict has been added, even if it has since been lifted.
func (l List) Has(v Verdict) bool {
	return slices.ContainsFunc(l.Entries, func(e Entry) bool { return e.Nonce == v.Nonce })
}

// Add takes a verdict, and returns its entry if that bars a call which was not barred. A second verdict on one call is
// kept only as a lifted entry. A full list gives up its oldest entry of the least concern.
func (l *List) Add(v Verdict, unix int64) (_ Entry, news bool) {
	if l.Has(v) {
		return Entry{}, false
	}
	l.Revision++
	e := Entry{ID: l.Revision, Verdict: v, Unix: unix}
	if slices.ContainsFunc(l.Entries, func(old Entry) bool { return old.Identity == v.Identity && old.State != Lifted }) {
		e = e.lifted()
	}
	l.Entries = append(slices.Clone(l.Entries), e)
	l.trim()
	return e, e.State == Barred
}

// Set gives the entries with some ids another state.
func (l *List) Set(ids []uint64, state State) {
	l.Revision++
	var kept, lifted []Entry
	for _, e := range l.Entries {
		switch {
		case !slices.Contains(ids, e.ID) || e.State == Lifted:
			kept = append(kept, e)
		case state == Lifted:
			lifted = append(lifted, e.lifted()) // It goes last, and so is forgotten last.
		default:
			e.State = state
			kept = append(kept, e)
		}
	}
	l.Entries = append(kept, lifted...)
	l.trim()
}

func (e Entry) lifted() Entry {
	return Entry{ID: e.ID, Verdict: Verdict{Nonce: e.Nonce}, State: Lifted}
}

func (l *List) trim() {
	forget := func(state State) bool {
		i := slices.IndexFunc(l.Entries, func(e Entry) bool { return e.State == state })
		if i >= 0 {
			l.Entries = slices.Delete(l.Entries, i, i+1)
		}
		return i >= 0
	}
	for len(l.In(Lifted)) > maxLifted {
		forget(Lifted)
	}
	for len(l.Entries)-len(l.In(Lifted)) > MaxEntries-maxLifted {
		if !forget(Dropped) {
			forget(Barred)
		}
	}
}

// In returns the entries that are in a state, the oldest first.
func (l List) In(state State) []Entry {
	return slices.DeleteFunc(slices.Clone(l.Entries), func(e Entry) bool { return e.State != state })
}

// CodeList gives the layout of a List.
func CodeList(c *codec.Coder, l *List) {
	codec.Uint(c, &l.Revision)
	codec.Slice(c, &l.Entries, MaxEntries, func(c *codec.Coder, e *Entry) {
		codec.Uint(c, &e.ID)
		codec.Struct(c, &e.Verdict, CodeVerdict)
		codec.Uint(c, &e.State)
		codec.Int(c, &e.Unix)
	})
}

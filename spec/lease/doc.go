// Package lease models reads at any member of a cell's commit set. Only sets of two are built. It shares no code
// with the product. Its tests search every state, with all the rules and without each one.
//
// There are two models. That of clocks.go has time, and shows that no member of a set can read once the next
// set may commit. That of reads.go takes this as given, and shows that what members answer is linearizable.
package lease

// rule is a set of rules. ../README.md says what each one is.
type rule uint32

const (
	// These are the rules of clocks.go.
	fromAsking rule = 1 << iota
	margin
	homePromises
	subletCapped
	noGrantSealed
	restartWaits
	allGiveBack
	giveBackBoot

	// These are of reads.go.
	standbyLease
	endsAtSeal
	grantWhenOpen
	membersOnly
	eachAck
	uncommittedTouches
	unappliedTouches
	absentTouches
	toldApplied
	markerApplied
	completeReads
)

// model has the rules that are taken out, the size of the first commit set, and the bounds.
type model struct {
	without rule
	members int
	// writes and plans bound a search of reads.
	writes, plans uint8
}

func (m model) has(r rule) bool { return m.without&r == 0 }

// try passes on the state that a step leads to, if the step is possible.
func try[S any](s S, next func(S), step func(*S) bool) {
	if step(&s) {
		next(s)
	}
}

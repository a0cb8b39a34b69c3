// Package partial models a restore while one cell's log has stopped reaching the archive.
//
// That cell pays a second, which pays a third. Each is one register, as package spec shows, but the archive may have any
// prefix of the first one's log. A restore that is not told to accept a loss must have a debit for every credit. One that is
// told may lack only the first cell's debits. After either, no payment may arrive twice, and a new one must arrive.
package partial

// rule is one that a test removes. ../README.md says what each is.
type rule int

const (
	partialApart rule = iota + 1
	othersAtMarks
	originPastUnseen
	lossTravels
	earliestLoss
	searchFromLoss
	keyForEachStray
	withdrawnIsGone
	depositStands
	depositTakenBack
	strayStands
)

type model struct{ without rule }

const maxPayments, maxEpoch = 3, 3

// id names a message by the entry that sent it.
type id struct{ epoch, position int8 }

func (a id) less(b id) bool {
	return a.epoch < b.epoch || a.epoch == b.epoch && a.position < b.position
}

// counts is the state of the other two cells. The second has credited so many, the last with cursor, and has paid so many on.
type counts struct {
	credited, paid int8
	cursor         id
	// arrived is the third's.
	arrived int8
}

type world struct {
	epoch int8
	// log has the first cell's payments, and the archive the first so many. It has marked the cut after markedAt, unless that is -1.
	log                      [maxPayments]id
	sent, archived, markedAt int8
	now, atMark              counts
	secondMarked             bool
	thirdMarked              bool
}

func first() world { return world{epoch: 1, markedAt: -1} }

func (m model) steps(w world, visit func(world)) {
	try := func(enabled bool, change func(t *world)) {
		if t := w; enabled {
			change(&t)
			visit(t)
		}
	}
	try(w.epoch < maxEpoch, func(t *world) { t.epoch++ })
	try(w.sent < maxPayments, func(t *world) { t.log[t.sent], t.sent = id{t.epoch, t.sent + 1}, t.sent+1 })
	try(w.archived < w.sent, func(t *world) { t.archived++ })
	try(w.markedAt < 0, func(t *world) { t.markedAt = t.sent })
	try(!w.secondMarked, (*world).markSecond)
	try(!w.thirdMarked, (*world).markThird)
	try(w.now.credited < w.sent, func(t *world) {
		if t.markedAt >= 0 && !t.secondMarked { // A message carries its sender's cut.
			t.markSecond()
		}
		t.now.cursor, t.now.credited = t.log[t.now.credited], t.now.credited+1
	})
	try(w.now.paid < w.now.credited, func(t *world) { t.now.paid++ })
	try(w.now.arrived < w.now.paid, func(t *world) {
		if t.secondMarked && !t.thirdMarked {
			t.markThird()
		}
		t.now.arrived++
	})
}

func (w *world) markSecond() {
	w.secondMarked, w.atMark = true, counts{w.now.credited, w.now.paid, w.now.cursor, w.atMark.arrived}
}

func (w *world) markThird() { w.thirdMarked, w.atMark.arrived = true, w.now.arrived }

// sound tries each restore that the archive allows.
func (m model) sound(w world) bool {
	if !w.secondMarked || !w.thirdMarked {
		return true
	} else if w.markedAt >= 0 && w.markedAt <= w.archived {
		return w.atMark.credited <= w.markedAt && w.goesOn(w.markedAt, w.atMark, 1)
	}
	others, leap := w.atMark, int8(maxEpoch+1)
	if m.without == othersAtMarks {
		others.arrived = w.now.arrived
	}
	if m.without == originPastUnseen {
		leap = 1
	}
	if m.without == partialApart && others.credited > w.archived {
		return false
	}
	return w.goesOn(w.archived, others, leap)
}

// goesOn restores the first cell with so many payments, in an epoch so far above the latest of those. It sends them again, and then a new one.
func (w world) goesOn(kept int8, others counts, leap int8) bool {
	var epoch int8
	for i, sent := range w.log[:kept] {
		if isNew := others.cursor.less(sent); isNew != (int8(i) >= others.credited) {
			return false
		}
		epoch = sent.epoch
	}
	return others.arrived <= others.paid && others.cursor.less(id{epoch + leap, kept + 1})
}

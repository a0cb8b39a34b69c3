package founding

// homecoming is a state of five members that all started on empty folders, and so run in a barren history: one with no
// command. They restart at any time, and are put back on their true folders in any order.
type homecoming struct {
	// barren and fertile have those that run in such a history. The others are booting.
	barren, fertile set
	// home has those on their true folders, and records those whose logs have the records.
	home, records set
}

// barrenRules are those that can be left out.
type barrenRules struct {
	// staysOut keeps a member with records from a barren history, and seedsLast has a founder prefer any other log to a barren one.
	staysOut, seedsLast bool
}

const everyMember set = 1<<members - 1

func (h homecoming) booting() set { return everyMember &^ (h.barren | h.fertile) }

// enter has some members take the log of a history.
func (h homecoming) enter(who set, fertile bool) homecoming {
	if fertile {
		h.fertile, h.records = h.fertile|who, h.records|who
	} else {
		h.barren, h.records = h.barren|who, h.records&^who
	}
	return h
}

func (r barrenRules) steps(h homecoming, visit func(homecoming)) {
	for m := range members {
		self := set(1) << m
		restarted := homecoming{h.barren &^ self, h.fertile &^ self, h.home, h.records}
		visit(restarted)
		restarted.home, restarted.records = h.home|self, h.records|self&^h.home
		visit(restarted)
		if h.booting()&self != 0 {
			r.endBoot(h, self, visit)
		}
	}
}

// endBoot lets one answer be enough to join on, as it is for a member that takes an offer.
func (r barrenRules) endBoot(h homecoming, self set, visit func(homecoming)) {
	if h.fertile != 0 {
		visit(h.enter(self, true))
	}
	if h.barren != 0 && (h.records&self == 0 || !r.staysOut) {
		visit(h.enter(self, false))
	}
	for heard := range everyMember + 1 {
		if heard&self == 0 || heard.size() < 4 || (heard&h.booting()).size() < 3 {
			continue
		}
		visit(h.enter(self, heard&h.records != 0))
		if heard&^h.records != 0 && !r.seedsLast { // The barren log may have the highest term.
			visit(h.enter(self, false))
		}
	}
}

func (h homecoming) sound() bool { return h.home&^h.records == 0 }

// remounting is a state of the same members, if each stops just once, to get its true folder. Two of those are old.
type remounting struct {
	down, home set
	// staleSeed says that an old log has seeded a history.
	staleSeed bool
}

// upToDate has the members whose true logs hold all that was committed.
const upToDate set = 0b11100

// remountRules are those that can be left out.
type remountRules struct {
	// awaitsFifth keeps four members from founding on one or two true logs.
	awaitsFifth bool
}

func (r remountRules) steps(s remounting, visit func(remounting)) {
	for m := range members {
		self := set(1) << m
		visit(remounting{s.down | self&^s.home, s.home, s.staleSeed})
		visit(remounting{s.down &^ self, s.home | self, s.staleSeed})
	}
	if (s.down | s.home).size() < 3 { // The barren history still has a quorum.
		return
	}
	for heard := range everyMember + 1 {
		logs := heard & s.home
		waits := r.awaitsFifth && logs.size() < 3 && heard != everyMember
		if heard&s.down == 0 && heard.size() >= 4 && logs != 0 && !waits {
			visit(remounting{s.down, s.home, logs&upToDate == 0})
		}
	}
}

func (s remounting) sound() bool { return !s.staleSeed }

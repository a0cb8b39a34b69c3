// Package cold models how a cell's history goes cold, through crashes, snapshots, forces, restores and lost places.
// journal/cold-history.md has the design.
//
// Replication is left out: the log is one register, which a force or a restore sets back. A period of the log has one row.
// A builder may be slow, and may outlive the history that it began in.
package cold

type rule int

const (
	// A volume is named in the log only after every place has given it back.
	readBack rule = iota + 1
	// And only if it has the rows of the period that is next in the home's own state.
	samePeriod
	// No two attempts share a name.
	freshName
	// No object is deleted, even if the log does not name it.
	keepObjects
	// A copy adopts a volume only once its files name it.
	flushFirst
	// It drops a segment only once the index is durable.
	indexFirst
	// A start adds up the segments and the adopted volumes, and refuses a state that lacks any.
	startAddsUp
	// A snapshot takes its index and its segments at one instant.
	oneInstant
	// A cut lists a volume in place of its rows only once the archive has that too.
	archiveFirst
)

const (
	periods, attempts = 2, 2
	// The third place is the archive.
	places, archive = 2, 2
)

// row is what a period wrote. A force or a restore uses the period again for another. Zero is none.
type row uint8

// log is what the entries add up to. A name is from 1 to attempts.
type log struct {
	rows  [periods]row
	names [periods]uint8
}

func (l log) leadsTo(later log) bool {
	for p := range periods {
		if l.rows[p] != 0 && l.rows[p] != later.rows[p] || l.names[p] != 0 && l.names[p] != later.names[p] {
			return false
		}
	}
	return true
}

// disk is a copy's files, a snapshot or a cut.
type disk struct {
	flushed         log
	segments, index [periods]row
}

// adopted counts the volumes that the files both name and index.
func (d disk) adopted() (n int) {
	for n < periods && d.flushed.names[n] != 0 && d.index[n] != 0 {
		n++
	}
	return n
}

func (d disk) addsUp() bool {
	for p := d.adopted(); p < periods; p++ {
		if d.segments[p] != d.flushed.rows[p] {
			return false
		}
	}
	return true
}

type replica struct {
	disk
	applied log
	// inUse counts the volumes that its reads go to.
	inUse int
	down  bool
}

type builder struct {
	period   int
	row      row
	name     uint8
	verified bool
}

type cell struct {
	log      log
	copies   [2]replica
	builders [attempts]builder
	objects  [places + 1][attempts + 1]row
	cut      disk
	// listed is the index of a snapshot from the first copy, whose segments are yet to be listed.
	listed                     [periods]row
	listing, setBack, lostOnce bool
	// A place is lost, or by a mistake all but the archive are. falseAlarm says that a start has refused sound files.
	placeLost, allLost, falseAlarm bool
}

type model struct{ without rule }

func (m model) has(r rule) bool { return m.without != r }

// stored reports whether a volume's row can be read from the first so many places.
func (c cell) stored(l log, period, among int) bool {
	for _, place := range c.objects[:among] {
		if place[l.names[period]] == l.rows[period] {
			return true
		}
	}
	return false
}

// sound says that each copy in use can read every row that it has applied, and that the cut can be restored.
func (c cell) sound() bool {
	for p := range periods {
		for _, r := range c.copies {
			want := r.flushed.rows[p]
			cold := p < r.inUse && (c.allLost || c.stored(r.applied, p, places))
			if !r.down && want != 0 && !cold && (p < r.inUse || r.segments[p] != want) {
				return false
			}
		}
		if c.cut.segments[p] != c.cut.flushed.rows[p] && (p >= c.cut.adopted() || !c.stored(c.cut.flushed, p, places+1)) {
			return false
		}
	}
	return !c.falseAlarm
}

package replica

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// log is a copy's entries: on disk, with the newest also in memory.
type log struct {
	disk Disk
	span cell.Span
	// cache ends at the last entry, and holds at least all that is not durable.
	cache      []cell.Entry
	cacheBytes int
	room       room[cell.Entry]
	// pinned, unless it is zero, is the first of a home's entries that are not applied. Those stay in the cache, as the
	// disk does not hold their reads, which are needed for the standby's check, a dispute and unappliedBytes.
	pinned cell.Position
	// unwritten counts the entries at the end that the disk has not been given.
	unwritten int
	// held counts those of them that this copy made as home, and that its standby does not have yet. They
	// reach no other disk first: an entry is stored without its reads, and so cannot be checked later.
	held int
	// durable is how far this log, as it now stands, is on disk.
	durable cell.Position
	writes  []write
	// lowered is the span with the entries that are being prepended. They count once the ticket lowering is durable.
	lowered  cell.Span
	lowering Ticket
}

// write is a disk write under way, and how far it makes the log durable.
type write struct {
	ticket  Ticket
	through cell.Position
}

func sizeOf(entries []cell.Entry) (bytes int) {
	for i := range entries {
		e := &entries[i]
		bytes += len(e.Changes) + len(e.Digest) + len(e.Reads) + itemOverheadBytes
	}
	return bytes
}

func (l *log) last() cell.Position { return l.span.Last().Position }

// cached is the position beneath the cache.
func (l *log) cached() cell.Position { return l.last() - cell.Position(len(l.cache)) }

// mark returns the mark at a position that the log is known to hold.
func (l *log) mark(p cell.Position) cell.Mark {
	m, ok := l.span.At(p)
	invariant.Check(ok, "the log holds the position")
	return m
}

func (l *log) append(entries ...cell.Entry) {
	for _, e := range entries {
		l.span.Append(e.Epoch)
	}
	l.cache = l.room.append(l.cache, entries...)
	l.cacheBytes += sizeOf(entries)
	l.unwritten += len(entries)
}

// prepend extends the log downwards, if the entries end where it begins and the disk takes them.
func (l *log) prepend(prev cell.Mark, entries []cell.Entry) {
	if span, meets := l.span.Lowered(prev, entries); meets && l.lowering == 0 {
		l.lowered, l.lowering = span, l.disk.Prepend(prev, entries[:l.span.Beneath.Position-prev.Position])
	}
}

// hold appends entries that are not to be written until the standby has them [standby-first].
func (l *log) hold(entries ...cell.Entry) {
	l.append(entries...)
	l.held += len(entries)
}

// pass lets the held entries through position p be written, and returns them.
func (l *log) pass(p cell.Position) []cell.Entry {
	held := l.cache[len(l.cache)-l.held:]
	l.held = min(l.held, int(l.last()-min(p, l.last())))
	return held[:len(held)-l.held]
}

// passed is the position beneath the held entries.
func (l *log) passed() cell.Position { return l.last() - cell.Position(l.held) }

// replace puts entries in place of all that lie above position p.
func (l *log) replace(p cell.Position, entries []cell.Entry) {
	if drop := int(l.last() - p); drop > 0 {
		keep := max(0, len(l.cache)-drop)
		l.cacheBytes -= sizeOf(l.cache[keep:])
		l.cache = slices.Delete(l.cache, keep, len(l.cache))
		l.unwritten, l.held = max(0, l.unwritten-drop), max(0, l.held-drop)
		l.span.Truncate(p)
		l.durable = min(l.durable, p)
		for i := range l.writes {
			l.writes[i].through = min(l.writes[i].through, p)
		}
	}
	l.append(entries...)
}

// cut drops the entries above position p.
func (l *log) cut(p cell.Position) {
	l.write()
	l.replace(p, nil)
	l.writes = append(l.writes, write{l.disk.Append(p+1, nil), p})
}

// restart empties the log once the disk write with this ticket is durable.
func (l *log) restart(beneath cell.Mark, ticket Ticket) {
	*l = log{disk: l.disk, span: cell.Span{Beneath: beneath}, writes: []write{{ticket, beneath.Position}}}
}

// write hands the new entries to the disk, an Append's worth at a time. The disk limits a
// record's size, and reads the whole of one for any of its entries.
func (l *log) write() {
	for l.unwritten > l.held {
		first := l.last() - cell.Position(l.unwritten) + 1
		entries := leading(l.cache[len(l.cache)-l.unwritten:len(l.cache)-l.held], maxAppendBytes)
		l.unwritten -= len(entries)
		l.writes = append(l.writes, write{l.disk.Append(first, entries), l.last() - cell.Position(l.unwritten)})
	}
}

func (l *log) synced(ticket Ticket) {
	n := 0
	for ; n < len(l.writes) && l.writes[n].ticket <= ticket; n++ {
		l.durable = l.writes[n].through
	}
	l.writes = slices.Delete(l.writes, 0, n)
	if l.lowering != 0 && l.lowering <= ticket {
		l.span, _ = l.span.Above(l.lowered) // It stays as it is if it has been trimmed past those.
		l.lowered, l.lowering = cell.Span{}, 0
	}
}

// settled reports whether the disk has all of the log.
func (l *log) settled() bool { return l.unwritten == 0 && len(l.writes) == 0 }

// read returns at least one entry from position from, and none above to. They are valid until the log next changes.
func (l *log) read(from, to cell.Position, maxBytes int) ([]cell.Entry, error) {
	to = min(to, from+msg.MaxAppendEntries-1)
	cached := l.cached()
	if from <= cached {
		return l.disk.Entries(from, min(to, cached), maxBytes)
	}
	return leading(l.cache[from-cached-1:to-cached], maxBytes), nil
}

// preload reads the log's last entries above a position into an empty cache, as many as have maxBytes. If a
// read fails it keeps none, and whoever needs them meets the error again.
func (l *log) preload(above cell.Position, maxBytes int) {
	var entries []cell.Entry
	bytes, most := 0, cell.Position(maxBytes/itemOverheadBytes)
	for p := max(above, l.span.Beneath.Position, l.last()-min(l.last(), most)); p < l.last(); {
		more, err := l.read(p+1, l.last(), maxAppendBytes)
		if err != nil {
			return
		}
		entries, p, bytes = append(entries, more...), p+cell.Position(len(more)), bytes+sizeOf(more)
		for ; bytes > maxBytes; entries[0], entries = (cell.Entry{}), entries[1:] {
			bytes -= sizeOf(entries[:1])
		}
	}
	l.cache, l.cacheBytes = entries, bytes
}

// fits reports whether the entries above one position, through another, can be read at once and have at most maxBytes.
// It reads little more than that. A failover asks, and is not to wait while the disk seeks them one by one.
func (l *log) fits(above, through cell.Position, maxBytes int) bool {
	l.disk.BeginTry()
	defer l.disk.EndTry()
	for above < through && maxBytes >= 0 {
		entries, err := l.read(above+1, through, maxBytes+1)
		if err != nil {
			return false // Whoever has to send them meets the error again.
		}
		above, maxBytes = above+cell.Position(len(entries)), maxBytes-sizeOf(entries)
	}
	return maxBytes >= 0
}

// leading returns the entries up to the one that reaches maxBytes.
func leading(entries []cell.Entry, maxBytes int) []cell.Entry {
	n := 0
	for bytes := 0; n < len(entries) && bytes < maxBytes; n++ {
		bytes += sizeOf(entries[n : n+1])
	}
	return entries[:n:n]
}

// release drops durable entries from memory: those through done, and any more
// that the cache has no room for.
func (l *log) release(done cell.Position) {
	for p := l.cached() + 1; len(l.cache) > 0 && p <= l.durable && p != l.pinned && (p <= done || l.cacheBytes > maxCacheBytes); p++ {
		l.cacheBytes -= sizeOf(l.cache[:1])
		l.cache = l.room.drop(l.cache, 1)
	}
}

// trim lets the disk drop old entries through limit, and forgets those it has.
func (l *log) trim(limit cell.Position) {
	l.span.Trim(min(l.disk.Trim(min(limit, l.cached())), l.cached()))
}

// mend takes a follower's word that the entry at a position, if not zero, has failed its checksum.
// That may have happened on its way, or in this cache. It returns an error if there is no sound entry to send again.
func (l *log) mend(p cell.Position) error {
	if p <= l.span.Beneath.Position || p > l.last() {
		return nil
	}
	entries, err := l.read(p, p, 1)
	if err != nil || !isGarbled(entries[0]) {
		return nil // Sending it again meets any error again.
	} else if p > l.passed() {
		return integrity.CheckEntry(entries[0]) // No disk has it, and it goes with the term.
	} else if p > l.durable {
		return nil
	}
	stored, err := l.disk.Entries(p, p, 1)
	if err != nil {
		return err
	} else if err := integrity.CheckEntry(stored[0]); err != nil {
		return fmt.Errorf("%w: %w", ErrLogLost, err)
	}
	if p > l.cached() {
		e := &l.cache[p-l.cached()-1]
		e.Changes, e.Digest = stored[0].Changes, stored[0].Digest
	}
	return nil
}

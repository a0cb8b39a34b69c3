package replica

import (
	"errors"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// A message whose rows are not in memory waits while the store reads them, so that other cells need not. It then
// passes the fence again and runs afresh. Until then it has had no effect, so to the protocol it has only come late.
//
// A query is simply tried, and so is a write that can be undone: see tentative.go. Any other cannot be given up half-way,
// since its Machine may have changed. So the Machine is first asked to read what the write will, and if that is not all, the write waits for the disk.
//
// Work that no message brings, such as firing timers and sending old log, is just put off: see coldWork.

// maxTries is far more than any request needs, unless its rows leave memory as fast as they come.
const maxTries = 256

// Most batches have one message, and need no guesses. A longer one has guessesTogether rows fetched at a time, so that
// it leaves the disk's queue short.
const triesBeforeGuessing, guessesTogether = 2, 16

// ErrDiskBusy ends a DiskRead for which the disk had no time. Its message is refused.
var ErrDiskBusy = errors.New("too many reads wait for the disk")

// DiskRead is a Miss for which a message waits.
type DiskRead struct {
	Miss
	Cell    cell.ID
	For     ReadClass
	message *coldMessage
}

// ReadClass says what waits for a DiskRead.
type ReadClass uint8

const (
	// ForAccepted is work that some store has already paid for: a standby's check, old log, timers, and the later
	// reads of a write or a batch. It is never refused.
	ForAccepted ReadClass = iota
	// ForNewWrite is the first read of a caller's write, and ForNewBatch that of a batch or its acknowledgement.
	ForNewWrite
	ForNewBatch
	// ForBegunQuery is a later read of a query, and ForNewQuery the first.
	ForBegunQuery
	ForNewQuery
)

// readClass is that of a message's next reads.
func (l *envelope) readClass() ReadClass {
	r, isRequest := l.m.(*msg.Request)
	switch {
	case isRequest && !r.Write && l.tries == 0:
		return ForNewQuery
	case isRequest && !r.Write:
		return ForBegunQuery
	case l.tries > 0 || l.isAppend():
		return ForAccepted
	case isRequest:
		return ForNewWrite
	}
	return ForNewBatch
}

// coldMessage waits for so many DiskReads.
type coldMessage struct {
	envelope
	reads int
}

// coldMessages has those that wait, in the order of their coming.
type coldMessages struct {
	all   []*coldMessage
	bytes int
	// hasAppend says that one is an Append, which later ones must not overtake. ready says that one's reads are done.
	hasAppend, ready bool
}

func (m *coldMessages) add(w *coldMessage) {
	m.all, m.bytes, m.hasAppend = append(m.all, w), m.bytes+w.size(), m.hasAppend || w.isAppend()
}

func (l *envelope) isAppend() bool {
	_, ok := l.m.(*msg.Append)
	return ok
}

// try runs something that only reads the state or the log, and returns what that missed, or nil.
func (c *Copy) try(tries int, read func()) Miss {
	if tries >= maxTries {
		read()
		return nil
	}
	c.disk.BeginTry()
	read()
	return c.disk.EndTry()
}

// warm is like try, and reports whether nothing was missed. Otherwise the message waits.
func (c *Copy) warm(l envelope, read func()) bool {
	miss := c.try(l.tries, read)
	if miss != nil {
		c.awaitReads(l, miss)
	}
	return miss == nil
}

// preloaded reports whether a write, an outbox batch or its acknowledgement can run now. Otherwise it waits.
func (h *home) preloaded(l *envelope) bool {
	machine := h.preloader
	if machine == nil || !h.disk.MayMiss() {
		return true
	} else if h.undoer() != nil {
		return h.preloadedGuesses(l)
	}
	ready := h.preloadedGuesses(l) && h.warm(*l, func() {
		switch m := l.m.(type) {
		case *msg.Request:
			machine.Preload(h.dryTx(), h.nextStamp(), m.Body)
		case *msg.OutboxBatch:
			machine.PreloadBatch(h.dryTx(), h.nextStamp(), m.From, m.Body)
		case *msg.OutboxAck:
			machine.PreloadAck(h.dryTx(), h.nextStamp(), m.From, m.Body)
		}
	})
	if h.dryRunPanicked() && h.deposed() && ready {
		h.turnAway(*l, msg.Unavailable)
		return false
	}
	if miss := h.dryRunMiss(); ready && miss != nil {
		h.awaitHistory(*l, miss)
		return false
	}
	return ready
}

// preloadedGuesses reports whether the rows that a batch will probably read have been fetched. Otherwise it waits for some.
//
// A try ends at its first miss, so a batch for many cold accounts would be run again, and wait a turn, for each.
func (h *home) preloadedGuesses(l *envelope) bool {
	m, isBatch := l.m.(*msg.OutboxBatch)
	if !isBatch || h.guesser == nil || l.tries < triesBeforeGuessing {
		return true
	}
	if !l.preloading {
		l.preloading = true
		_ = h.guesser.OfBatch(nil, m.Body).Each(func(key, _ []byte) { l.missed = append(l.missed, key) }) // A guess may be cut short.
	}
	var misses []Miss
	var missed [][]byte
	for len(l.missed) > 0 && len(misses) < guessesTogether {
		key := l.missed[0]
		l.missed = l.missed[1:]
		if miss := h.try(l.tries, func() { preloadRead(h.disk, key) }); miss != nil {
			misses, missed = append(misses, miss), append(missed, key)
		}
	}
	if len(misses) == 0 {
		return true
	}
	l.missed = append(missed, l.missed...) // A row may take more than one read.
	h.awaitReads(*l, misses...)
	return false
}

// dryTx returns a Tx over the state at the end of the log. It reads what h.tx would, and makes no entry.
func (h *home) dryTx() *overlay {
	if h.dry == nil {
		h.dry = &overlay{state: (*loader)(&h.tx), schema: h.schema, pending: pending{hash: h.hashKey}}
	}
	o := h.dry
	changes, reads := o.changes[:0], o.reads[:0]
	o.pending.dropThrough(1)
	o.begin(1)
	o.err, o.readErr = nil, nil
	if cap(changes)+cap(reads) <= maxSharedBytes {
		o.changes, o.reads = changes, reads
	}
	return o
}

// preloaded reports whether an Append can be checked now. Otherwise it waits, while all its rows are read at once.
//
// A later try is only for the reads that have missed each time. If rows leave memory as fast as they come, those of a
// long Append are never all there together, and the check waits for the disk for any that have left.
func (f *follower) preloaded(l envelope, m *msg.Append) bool {
	var misses []Miss
	missed := l.missed
	l.missed = nil
	try := func(key, _ []byte) {
		if miss := f.try(l.tries, func() { preloadRead(f.disk, key) }); miss != nil {
			misses, l.missed = append(misses, miss), append(l.missed, key)
		}
	}
	switch {
	case len(m.Entries) == 0 || !f.checks() || !f.canCheck() || !f.disk.MayMiss():
	case l.preloading:
		for _, key := range missed {
			try(key, nil)
		}
	default:
		l.preloading = true
		for _, e := range m.Entries {
			_ = kv.Changes(e.Reads).Each(try) // The check will meet any error again.
		}
	}
	if len(misses) == 0 && !f.cold.hasAppend {
		return true
	}
	f.awaitReads(l, misses...)
	return false
}

// preloadRead reads the rows that one of an entry's reads rests on.
func preloadRead(state kv.Reader, key []byte) {
	if row := RowOf(key); row != nil {
		_, _ = state.Get(row)
	} else if s, ok := parseScanKey(key); ok {
		_ = state.Scan(s.from, s.to, func(_, _ []byte) bool { return true })
	}
}

// awaitReads has a message wait, or refuses it if too much does.
func (c *Copy) awaitReads(l envelope, misses ...Miss) {
	w := &coldMessage{l, len(misses)}
	room := c.cold.bytes <= maxParkedBytes
	for _, miss := range misses {
		room = room && c.host.StartRead(DiskRead{miss, c.id, l.readClass(), w})
	}
	if !room {
		c.turnAway(l, msg.Overloaded)
		return
	}
	w.tries++
	c.cold.add(w)
}

// readDone takes the end of a read. After a failure the message waits for the disk itself, and so meets any fault as usual.
func (c *Copy) readDone(w *coldMessage, err error) {
	if errors.Is(err, ErrDiskBusy) {
		w.until = 0
	} else if err != nil {
		w.tries = maxTries
	}
	w.reads--
	c.cold.ready = c.cold.ready || w.reads == 0
}

// retryCold runs the messages whose reads are done, and refuses those whose time is up. An Append goes on with its
// reads while it waits behind another. Otherwise the standby would take one in each turn, and fall ever further behind.
func (c *Copy) retryCold() {
	all := c.cold.all
	c.cold = coldMessages{}
	for _, w := range all {
		switch {
		case c.now >= w.until:
			c.turnAway(w.envelope, msg.Overloaded)
		case w.reads > 0 || w.isAppend() && c.cold.hasAppend && len(w.missed) == 0:
			c.cold.add(w)
		default:
			c.fence(w.envelope)
		}
	}
}

// coldWork is the wait for the disk of work that each flush or pulse takes up again.
type coldWork struct{ coldMessage }

func (w *coldWork) waits() bool { return w.reads > 0 }

// warmWork tries a read, and reports whether nothing was missed. Otherwise that is fetched.
func (c *Copy) warmWork(w *coldWork, read func()) bool {
	miss := c.try(w.tries, read)
	if miss == nil {
		return true
	} else if !w.waits() {
		w.tries++
	}
	if c.host.StartRead(DiskRead{Miss: miss, Cell: c.id, For: ForAccepted, message: &w.coldMessage}) {
		w.reads++
	}
	return false
}

// readLog is like log.read, but returns no entries while it has those fetched from the disk.
func (c *Copy) readLog(w *coldWork, from, to cell.Position, maxBytes int) (entries []cell.Entry, err error) {
	if from > c.log.cached() {
		return c.log.read(from, to, maxBytes)
	} else if w.waits() || !c.warmWork(w, func() { entries, err = c.log.read(from, to, maxBytes) }) {
		return nil, nil
	}
	w.tries = 0
	return entries, err
}

// preloadBacklog returns how many of the next messages for a cell, up to maxRead, can be read without waiting for the disk.
func (h *home) preloadBacklog(to way, maxRead int) int {
	w, read := &h.backlog.cold, 0
	switch {
	case maxRead == 0 || h.preloader == nil || !h.disk.MayMiss():
	case w.waits():
		return 0
	case !h.warmWork(w, func() { _, read, _ = h.firstBody((*loader)(&h.tx), to, maxRead) }):
		maxRead = max(read-1, 0)
	}
	if maxRead > 0 && read > 0 {
		w.tries = 0
	}
	return maxRead
}

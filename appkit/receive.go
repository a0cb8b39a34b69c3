package appkit

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// progress is how far a cell has got with the last group from another that took more than one entry.
type progress struct {
	// done is the last group that was handled under the old layout: see oldqueue.go.
	done cellgate.Mark
	// Of the group begun, count messages have been handled.
	begun cellgate.Mark
	count int
}

func (p *progress) code(k *codec.Coder) {
	cellgate.CodeMark(k, &p.done)
	if k.More(true) {
		cellgate.CodeMark(k, &p.begun)
		codec.Int(k, &p.count)
	}
}

// Receive handles messages in order, each whole or not at all. It stops at the first that
// fails, or when the entry is full. The sender offers the rest again.
func (m *machine) Receive(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, batch []byte) ([]byte, error) {
	e := m.newEntry(tx, at)
	var p progress
	m.rows.Get([]byte{tableProgress, byte(from)}, p.code)
	ack := m.outbox.Receive(from, batch, func(payload []byte) outbox.Verdict {
		var g group
		return outbox.Verdict{Later: decode(payload, g.code) != nil || !e.deliverGroup(from, g, &p)}
	})
	return ack, e.finish()
}

// deliverGroup reports whether it has got to the end of a group. If not, it records how far it has.
func (e *entry) deliverGroup(from cellgate.Cell, g group, p *progress) bool {
	switch {
	case !p.done.Less(g.mark) || g.mark.Less(p.begun): // The latter comes from a home that a force has given up.
		return true
	case e.bytes > fullBytes:
		return false
	case g.mark != p.begun:
		p.begun, p.count = g.mark, 0
	}
	left := g.messages[min(p.count, len(g.messages)):]
	n, count := e.deliver(left), 0
	if n < len(left) {
		count = p.count + n
	}
	// The count goes back to zero at a group's end, or the next with the same mark would lose its first messages.
	if count != p.count {
		p.count = count
		e.rows.Put([]byte{tableProgress, byte(from)}, p.code)
	}
	return n == len(left)
}

// deliver returns how many of the messages it has handled.
func (e *entry) deliver(messages []call) (n int) {
	for ; n < len(messages) && e.bytes <= overfullBytes && e.work <= maxWorkBytes; n++ {
		d := e.newDraft(e.at)
		_, err := d.run(messages[n])
		e.work += d.work
		if e.rows.Err() != nil {
			break
		}
		if err != nil {
			e.logFailure(messages[n].op, err)
			break
		}
		e.keep(d)
	}
	return n
}

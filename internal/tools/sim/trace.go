package sim

import (
	"fmt"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func (w *world) logf(format string, args ...any) {
	if w.trace.To != nil {
		_, _ = fmt.Fprintf(w.trace.To, "%9.4f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) name(id cell.NodeID) string {
	switch id {
	case 0:
		return ""
	case spy:
		return "spy"
	}
	return w.node(id).Name
}

func (w *world) procName(p cell.Proc) string { return fmt.Sprintf("%s#%d", w.name(p.Store), p.Boot) }

func (w *world) describe(r cell.Record) string {
	s := fmt.Sprintf("cell %d epoch %d %v home=%s standby=%s spare=%s marker=%v base=%d",
		r.Cell, r.Epoch, r.State, w.procName(r.Home), w.procName(r.Standby), w.name(r.Spare), r.Marker, r.Base)
	if p := r.Plan; r.State == cell.CatchingUp {
		s += fmt.Sprintf(" source=%s next=%s,%s", w.procName(p.Source), w.procName(p.Home), w.procName(p.Standby))
		if p.Second.Store != 0 {
			s += "," + w.procName(p.Second)
		}
	}
	if r.HasSecond() {
		s += " second=" + w.procName(r.Second)
	}
	if r.Forced != 0 {
		s += fmt.Sprint(" forced=", r.Forced)
	}
	if r.Stuck {
		s += " stuck"
	}
	return s
}

// describeCells gives each cell's record, the leader's reason for any wait, and the copies.
func (w *world) describeCells() string {
	var b strings.Builder
	for _, h := range w.histories {
		fmt.Fprintf(&b, "\n  %s", w.describe(h.latest))
		if m := w.leader(); m == nil {
			b.WriteString("\n    no leader")
		} else if wait := m.cellStatus(h.id).Wait; wait != nil {
			fmt.Fprintf(&b, "\n    %s says: %s", m.Name, wait.Detail)
		}
		for _, s := range w.stores {
			if s.copies != nil && s.copies[h.id].span.Last().Position > 0 {
				c := s.copies[h.id]
				fmt.Fprintf(&b, "\n    %s: epoch %d, log %v, state %v", w.procName(c.self), c.Record.Epoch, c.Span, c.State().Mark)
			}
		}
	}
	return b.String()
}

func (w *world) logMessage(from msg.Addr, to *node, m msg.Message) {
	if !w.trace.Messages {
		return
	}
	var text string
	switch m := m.(type) {
	case *msg.Request:
		text = fmt.Sprintf("cell %d request %x epoch=%d write=%t", m.Cell, m.ID, m.Epoch, m.Write)
	case *msg.Reply:
		text = fmt.Sprintf("cell %d reply %x status=%d", m.Cell, m.ID, m.Status)
	case *msg.Append:
		text = fmt.Sprintf("cell %d append epoch=%d seq=%d prev=%v entries=%d commit=%d start=%d", m.Cell, m.Epoch, m.Seq, m.Prev, len(m.Entries), m.Commit, m.Start)
	case *msg.Ack:
		text = fmt.Sprintf("cell %d ack epoch=%d seq=%d durable=%d applied=%d rejected=%v", m.Cell, m.Epoch, m.Seq, m.Durable, m.Applied, m.Rejected)
	case *msg.OutboxBatch:
		text = fmt.Sprintf("cell %d batch from cell %d epoch=%d", m.Cell, m.From, m.Epoch)
	case *msg.OutboxAck:
		text = fmt.Sprintf("cell %d ack from cell %d", m.Cell, m.From)
	default:
		return
	}
	w.logf("%s -> %s: %s", w.name(from.Node), to.Name, text)
}

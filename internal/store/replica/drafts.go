package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Encoder is a Host that need not keep the messages which it sends. A group then allocates none of the commonest.
type Encoder interface {
	// SendDraft is like Send, but the message, its list of entries and a reply's body are valid only during the call.
	SendDraft(to msg.Addr, m msg.Message)
}

// drafts is where a group's copies make their commonest messages, one at a time.
type drafts struct {
	send    func(to msg.Addr, m msg.Message)
	reply   msg.Reply
	append  msg.Append
	ack     msg.Ack
	entries []cell.Entry
	// done is a message that has left nothing for a flush to do.
	done msg.Message
}

func newDrafts(host Host) *drafts {
	if e, ok := host.(Encoder); ok {
		return &drafts{send: e.SendDraft}
	}
	return &drafts{send: func(to msg.Addr, m msg.Message) { host.Send(to, Keep(m)) }}
}

// Keep returns a draft as a message that stays valid.
func Keep(m msg.Message) msg.Message {
	switch m := m.(type) {
	case *msg.Reply:
		kept := *m
		kept.Body = slices.Clone(m.Body)
		return &kept
	case *msg.Ack:
		return new(*m)
	case *msg.Append:
		kept := *m
		kept.Entries = slices.Clone(m.Entries)
		return &kept
	}
	return m
}

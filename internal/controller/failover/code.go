package failover

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// formatVersion is the first byte of every command and snapshot.
const formatVersion = 1

// Limits on what is decoded.
const (
	maxStores      = 1 << 12
	maxHolds       = cell.Count + cell.Sites + 1
	maxStepRecords = 2
)

func encode[T any](v *T, layout func(*codec.Coder, *T)) []byte {
	c := codec.Writer([]byte{formatVersion})
	layout(&c, v)
	return c.Buffer()
}

func decode[T any](buf []byte, v *T, layout func(*codec.Coder, *T)) error {
	if len(buf) == 0 {
		return codec.ErrMalformed
	}
	if buf[0] != formatVersion {
		return fmt.Errorf("%w: format version %d, and this build reads %d", codec.ErrMalformed, buf[0], formatVersion)
	}
	c := codec.Reader(buf[1:])
	layout(&c, v)
	return c.Done()
}

func codeState(c *codec.Coder, s *State) {
	for id := range s.records {
		cell.CodeRecord(c, &s.records[id])
		codec.String(c, &s.asked[id])
		if c.Reading() && s.records[id].Cell != cell.ID(id) {
			c.Fail()
		}
		if c.Reading() {
			s.from[id] = s.records[id].Epoch // unless the snapshot says, below
		}
	}
	codeSettings(c, &s.settings)
	codec.Slice(c, &s.events, MaxEvents, codeEvent)
	if !ended(c) {
		for id := range s.records {
			codec.Bool(c, &s.unconfirmed[id])
			codec.Uint(c, &s.signedOff[id])
		}
	}
	codeConstraints(c, &s.settings)
	if ended(c) {
		return
	}
	for id := range s.before {
		codePlacement(c, &s.before[id])
		codec.Bool(c, &s.displaced[id])
	}
	if !ended(c) {
		codeBackup(c, &s.backup)
	}
	if !ended(c) {
		for id := range s.from {
			codec.Uint(c, &s.from[id])
		}
	}
}

func codeCommand(c *codec.Coder, cmd *command) {
	codeTime(c, &cmd.time)
	codec.Slice(c, &cmd.steps, cell.Count, codeStep)
	codec.Optional(c, &cmd.settings, codeSettings)
	codec.String(c, &cmd.by)
	codec.String(c, &cmd.note)
	codec.Slice(c, &cmd.asks, cell.Count, codec.Uint[cell.ID])
	codec.Uint(c, &cmd.ifCell)
	codec.Uint(c, &cmd.ifEpoch)
	if !ended(c) {
		codec.Bool(c, &cmd.restarted)
		codec.Optional(c, &cmd.signOff, func(c *codec.Coder, s *signOff) {
			codec.Uint(c, &s.cell)
			codec.Uint(c, &s.forced)
		})
	}
	if cmd.settings != nil {
		codeConstraints(c, cmd.settings)
	}
	if ended(c) {
		return
	}
	codec.Optional(c, &cmd.replan, func(c *codec.Coder, r *replan) {
		codec.Uint(c, &r.revision)
		codec.Slice(c, &r.moves, cell.Count, func(c *codec.Coder, m *plannedMove) {
			codec.Uint(c, &m.cell)
			codePlacement(c, &m.to)
		})
	})
	if !ended(c) {
		codec.Optional(c, &cmd.backup, codeBackup)
	}
}

// codeConstraints has the part of the settings that an earlier release did not write.
func codeConstraints(c *codec.Coder, s *settings) {
	if ended(c) {
		s.addWanted()
		return
	}
	codec.Slice(c, &s.added, maxStores, codec.Uint[cell.NodeID])
	for id := range s.pinned {
		codec.Bool(c, &s.pinned[id])
	}
	codec.Bool(c, &s.paused)
}

// ended reports whether the input stops here, as that of an earlier release does.
func ended(c *codec.Coder) bool { return c.Reading() && len(c.Buffer()) == 0 }

func codeStep(c *codec.Coder, s *step) {
	codec.Uint(c, &s.cell)
	codec.Uint(c, &s.from)
	codec.Slice(c, &s.records, maxStepRecords, cell.CodeRecord)
	codec.String(c, (*string)(&s.cause))
	codec.Uint(c, &s.store)
	if c.Reading() && !s.inOrder() {
		c.Fail()
	}
}

// inOrder reports whether each record is the cell's and adds one to the epoch.
// Only a recovery may add more.
func (s *step) inOrder() bool {
	epoch := s.from
	for _, r := range s.records {
		if r.Cell != s.cell || r.Epoch <= epoch || r.Epoch != epoch+1 && s.cause != CauseRecovered {
			return false
		}
		epoch = r.Epoch
	}
	return len(s.records) > 0
}

func codeSettings(c *codec.Coder, s *settings) {
	codec.Uint(c, &s.revision)
	for id := range s.wanted {
		codePlacement(c, &s.wanted[id])
	}
	codec.Slice(c, &s.modes, maxStores, func(c *codec.Coder, m *storeMode) {
		codec.Uint(c, &m.store)
		codec.String(c, (*string)(&m.mode))
	})
	for site := range s.evacuated {
		codec.Bool(c, &s.evacuated[site])
	}
	codec.Slice(c, &s.holds, maxHolds, codeHold)
}

func codePlacement(c *codec.Coder, p *Placement) {
	codec.Uint(c, &p.Home)
	codec.Uint(c, &p.Standby)
	codec.Uint(c, &p.Spare)
}

func codeHold(c *codec.Coder, h *Hold) {
	codec.Optional(c, &h.Cell, codec.Uint[cell.ID])
	codec.Optional(c, &h.Site, codec.Uint[cell.Site])
	codec.Bool(c, &h.Failover)
	codec.String(c, &h.Reason)
	codec.String(c, &h.By)
	codeTime(c, &h.Until)
	if c.Reading() && h.Site != nil && *h.Site >= cell.Sites {
		c.Fail()
	}
}

func codeEvent(c *codec.Coder, e *Event) {
	codec.Uint(c, &e.Seq)
	codeTime(c, &e.Time)
	codec.Uint(c, &e.Cell)
	codec.Uint(c, &e.Epoch)
	codec.Uint(c, &e.State)
	codePlacement(c, &e.Placement)
	codec.String(c, (*string)(&e.Cause))
	codec.Uint(c, &e.Store)
	codec.String(c, &e.By)
	codec.String(c, &e.Note)
}

func codeTime(c *codec.Coder, t *time.Time) {
	micros := t.UnixMicro()
	codec.Int(c, &micros)
	if c.Reading() {
		*t = time.UnixMicro(micros).UTC()
	}
}

func codeGossip(c *codec.Coder, g *gossip) {
	codec.Struct(c, &g.view, func(c *codec.Coder, v *detect.View) { detect.CodeView(c, v, maxStores) })
	codec.Slice(c, &g.wants, maxStores, codec.Uint[cell.NodeID])
	codec.Slice(c, &g.relays, maxRelays, func(c *codec.Coder, r *relay) {
		codec.Uint(c, &r.store)
		codec.Bytes(c, &r.beat)
	})
	codec.Uint(c, &g.revision)
	codec.Optional(c, &g.reserve, msg.CodeReserve)
	codec.Uint(c, &g.origin)
}

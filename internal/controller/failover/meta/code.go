package meta

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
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

func codeCommand(c *codec.Coder, cmd *Command) {
	codeTime(c, &cmd.Time)
	codec.Slice(c, &cmd.Steps, cell.Count, codeStep)
	codec.Optional(c, &cmd.Settings, codeSettings)
	codec.String(c, &cmd.By)
	codec.String(c, &cmd.Note)
	codec.Slice(c, &cmd.Asks, cell.Count, codec.Uint[cell.ID])
	codec.Uint(c, &cmd.IfCell)
	codec.Uint(c, &cmd.IfEpoch)
	if !ended(c) {
		codec.Bool(c, &cmd.restarted)
		codec.Optional(c, &cmd.SignOff, func(c *codec.Coder, s *SignOff) {
			codec.Uint(c, &s.Cell)
			codec.Uint(c, &s.Forced)
		})
	}
	if cmd.Settings != nil {
		codeConstraints(c, cmd.Settings)
	}
	if ended(c) {
		return
	}
	codec.Optional(c, &cmd.Replan, func(c *codec.Coder, r *Replan) {
		codec.Uint(c, &r.Revision)
		codec.Slice(c, &r.Moves, cell.Count, func(c *codec.Coder, m *PlannedMove) {
			codec.Uint(c, &m.Cell)
			codePlacement(c, &m.To)
		})
	})
	if !ended(c) {
		codec.Optional(c, &cmd.Backup, codeBackup)
	}
}

// codeConstraints has the part of the settings that an earlier release did not write.
func codeConstraints(c *codec.Coder, s *Settings) {
	if ended(c) {
		s.addWanted()
		return
	}
	codec.Slice(c, &s.added, maxStores, codec.Uint[cell.NodeID])
	for id := range s.Pinned {
		codec.Bool(c, &s.Pinned[id])
	}
	codec.Bool(c, &s.Paused)
}

// ended reports whether the input stops here, as that of an earlier release does.
func ended(c *codec.Coder) bool { return c.Reading() && len(c.Buffer()) == 0 }

func codeStep(c *codec.Coder, s *Step) {
	codec.Uint(c, &s.Cell)
	codec.Uint(c, &s.From)
	codec.Slice(c, &s.Records, maxStepRecords, cell.CodeRecord)
	codec.String(c, (*string)(&s.Cause))
	codec.Uint(c, &s.Store)
	if c.Reading() && !s.inOrder() {
		c.Fail()
	}
}

// inOrder reports whether each record is the cell's and adds one to the epoch.
// Only a recovery may add more.
func (s *Step) inOrder() bool {
	epoch := s.From
	for _, r := range s.Records {
		if r.Cell != s.Cell || r.Epoch <= epoch || r.Epoch != epoch+1 && s.Cause != CauseRecovered {
			return false
		}
		epoch = r.Epoch
	}
	return len(s.Records) > 0
}

func codeSettings(c *codec.Coder, s *Settings) {
	codec.Uint(c, &s.Revision)
	for id := range s.Wanted {
		codePlacement(c, &s.Wanted[id])
	}
	codec.Slice(c, &s.modes, maxStores, func(c *codec.Coder, m *storeMode) {
		codec.Uint(c, &m.store)
		codec.String(c, (*string)(&m.mode))
	})
	for site := range s.Evacuated {
		codec.Bool(c, &s.Evacuated[site])
	}
	codec.Slice(c, &s.Holds, maxHolds, codeHold)
}

func codePlacement(c *codec.Coder, p *place.Placement) {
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

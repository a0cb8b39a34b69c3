package meta

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

// formatVersion is the first byte of every command and snapshot. The whole and each of its parts have a
// length, so any can gain fields at its end. A member skips those that it does not know, and its state would
// then differ from the others'. So a leader must leave a new field zero until State.Version allows it.
const formatVersion = 2

// Limits on what is decoded.
const (
	maxStores      = 1 << 12
	maxHolds       = cell.Count + int(cell.NoSite) + 1
	maxStepRecords = 2
	maxSeedBoots   = 5 * cell.Count
)

func encode[T any](v *T, layout func(*codec.Coder, *T)) []byte {
	c := codec.WireWriter([]byte{formatVersion})
	codec.Struct(&c, v, layout)
	return c.Buffer()
}

func decode[T any](buf []byte, v *T, layout, version1 func(*codec.Coder, *T)) error {
	var c codec.Coder
	switch {
	case len(buf) < 2:
		return codec.ErrMalformed
	case buf[0] == formatVersion:
		c = codec.WireReader(buf[1:])
		codec.Struct(&c, v, layout)
	case buf[0] == 1:
		c = codec.Reader(buf[1:])
		version1(&c, v)
	default:
		return fmt.Errorf("%w: format version %d, and this build reads 1 to %d", codec.ErrMalformed, buf[0], formatVersion)
	}
	return c.Done()
}

func codeState(c *codec.Coder, s *State) {
	eachCell(c, func(c *codec.Coder, id int) {
		codec.Struct(c, &s.records[id], cell.CodeRecord)
		codec.String(c, &s.asked[id])
		codePlacement(c, &s.before[id])
		codec.Bool(c, &s.displaced[id])
		codec.Bool(c, &s.unconfirmed[id])
		codec.Uint(c, &s.from[id])
		codec.Uint(c, &s.signedOff[id])
		codec.Slice(c, &s.forces[id], maxForces, codeForce)
		if c.Reading() && s.records[id].Cell != cell.ID(id) {
			c.Fail()
		}
	})
	codec.Struct(c, &s.settings, codeSettings)
	codec.Slice(c, &s.events, MaxEvents, codeEvent)
	codec.Struct(c, &s.backup, codeBackup)
	versioned := s.version != 0
	unbacked := s.unbackedFrom != [cell.Count]cell.Epoch{} || versioned
	if c.More(unbacked) { // Earlier releases kept these two, which no command reads.
		codec.Bool(c, new(bool))
		codec.Slice(c, new([]cell.BootID), maxSeedBoots, codec.Uint[cell.BootID])
	}
	if c.More(unbacked) {
		eachCell(c, func(c *codec.Coder, id int) { codec.Uint(c, &s.unbackedFrom[id]) })
	}
	if c.More(versioned) {
		codec.Uint(c, &s.version)
		codec.Slice(c, &s.actions, MaxActions, codeAction)
		codec.Struct(c, &s.quarantine, quarantine.CodeList)
		codec.Struct(c, &s.roster, codeRoster)
	}
	if c.More(s.keepsActions()) {
		eachCell(c, func(c *codec.Coder, id int) { codec.Bool(c, &s.unmoved[id]) })
	} else if c.Reading() {
		s.recallMoves()
	}
}

// eachCell codes a list that must have an item for every cell.
func eachCell(c *codec.Coder, item func(c *codec.Coder, id int)) {
	cells, id := make([]struct{}, cell.Count), 0
	codec.Slice(c, &cells, cell.Count, func(c *codec.Coder, _ *struct{}) {
		item(c, id)
		id++
	})
	if id != cell.Count {
		c.Fail()
	}
}

func codeCommand(c *codec.Coder, cmd *Command) {
	codeTime(c, &cmd.Time)
	codec.Slice(c, &cmd.Steps, cell.Count, codeStep)
	codec.Optional(c, &cmd.Settings, codeSettings)
	codeRequest(c, cmd)
	codec.Optional(c, &cmd.SignOff, codeSignOff)
	codec.Optional(c, &cmd.Replan, codeReplan)
	codec.Optional(c, &cmd.Backup, codeBackup)
	codec.Optional(c, &cmd.Force, codeForce)
	codec.Uint(c, &cmd.Version)
	codec.Slice(c, &cmd.Tallies, msg.MaxTallies, msg.CodeTally)
	codec.Slice(c, &cmd.Verdicts, quarantine.MaxCalls, quarantine.CodeVerdict)
	codec.Optional(c, &cmd.Ruling, codeRuling)
	codec.Optional(c, &cmd.Roster, codeRosterChange)
}

func codeRequest(c *codec.Coder, cmd *Command) {
	codec.String(c, &cmd.By)
	codec.String(c, &cmd.Note)
	codec.Slice(c, &cmd.Asks, cell.Count, codec.Uint[cell.ID])
	codec.Uint(c, &cmd.IfCell)
	codec.Uint(c, &cmd.IfEpoch)
}

func codeSignOff(c *codec.Coder, s *SignOff) {
	codec.Uint(c, &s.Cell)
	codec.Uint(c, &s.Forced)
}

func codeReplan(c *codec.Coder, r *Replan) {
	codec.Uint(c, &r.Revision)
	codec.Slice(c, &r.Moves, cell.Count, func(c *codec.Coder, m *PlannedMove) {
		codec.Uint(c, &m.Cell)
		codePlacement(c, &m.To)
	})
}

func codeForce(c *codec.Coder, f *Force) {
	codec.Uint(c, &f.Cell)
	codec.Uint(c, &f.First)
	codec.Uint(c, &f.promoted)
	codec.Uint(c, &f.Onto)
	codec.Bool(c, &f.GivesUp)
	codec.Uint(c, &f.Reached)
}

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
	eachCell(c, func(c *codec.Coder, id int) {
		codePlacement(c, &s.Wanted[id])
		codec.Bool(c, &s.Pinned[id])
	})
	codec.Slice(c, &s.modes, maxStores, codeMode)
	codec.Slice(c, &s.added, maxStores, codec.Uint[cell.NodeID])
	codec.Uint(c, &s.Evacuated)
	codec.Slice(c, &s.Holds, maxHolds, codeHold)
	codec.Bool(c, &s.Paused)
}

func codeMode(c *codec.Coder, m *storeMode) {
	codec.Uint(c, &m.store)
	codec.String(c, (*string)(&m.mode))
}

func codePlacement(c *codec.Coder, p *place.Placement) {
	codec.Struct(c, p, func(c *codec.Coder, p *place.Placement) {
		codec.Uint(c, &p.Home)
		codec.Uint(c, &p.Standby)
		codec.Uint(c, &p.Spare)
	})
}

func codeHold(c *codec.Coder, h *Hold) {
	codec.Optional(c, &h.Cell, codec.Uint[cell.ID])
	codec.Optional(c, &h.Site, codec.Uint[cell.Site])
	codec.Bool(c, &h.Failover)
	codec.String(c, &h.Reason)
	codec.String(c, &h.By)
	codeTime(c, &h.Until)
	if c.Reading() && h.Site != nil && *h.Site >= cell.NoSite {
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

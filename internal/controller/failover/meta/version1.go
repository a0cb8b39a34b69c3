package meta

import (
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file reads version 1 of the commands and snapshots, which members' folders may still hold. It has no
// lengths, and each release added to its end. It shares the smaller layouts with code.go for as long as they agree.

func readStateV1(c *codec.Coder, s *State) {
	for id := range s.records {
		cell.CodeRecord(c, &s.records[id])
		codec.String(c, &s.asked[id])
		if s.records[id].Cell != cell.ID(id) {
			c.Fail()
		}
		s.from[id] = s.records[id].Epoch // unless the snapshot says, below
	}
	readSettingsV1(c, &s.settings)
	codec.Slice(c, &s.events, MaxEvents, codeEvent)
	s.forcesFromEvents()
	s.recallMoves()
	if !ended(c) {
		for id := range s.records {
			codec.Bool(c, &s.unconfirmed[id])
			codec.Uint(c, &s.signedOff[id])
		}
	}
	readConstraintsV1(c, &s.settings)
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

func readCommandV1(c *codec.Coder, cmd *Command) {
	codeTime(c, &cmd.Time)
	codec.Slice(c, &cmd.Steps, cell.Count, codeStep)
	codec.Optional(c, &cmd.Settings, readSettingsV1)
	codeRequest(c, cmd)
	for _, st := range cmd.Steps {
		if st.Cause == CauseForced && cmd.By != "" {
			cmd.Force = new(forceFromNote(st.Cell, st.From+1, st.Store, cmd.Note))
		}
	}
	if !ended(c) {
		codec.Bool(c, &cmd.restarted)
		codec.Optional(c, &cmd.SignOff, codeSignOff)
	}
	if cmd.Settings != nil {
		readConstraintsV1(c, cmd.Settings)
	}
	if ended(c) {
		return
	}
	codec.Optional(c, &cmd.Replan, codeReplan)
	if !ended(c) {
		codec.Optional(c, &cmd.Backup, codeBackup)
	}
}

func readSettingsV1(c *codec.Coder, s *Settings) {
	codec.Uint(c, &s.Revision)
	for id := range s.Wanted {
		codePlacement(c, &s.Wanted[id])
	}
	codec.Slice(c, &s.modes, maxStores, codeMode)
	for site := range cell.Site(5) {
		var evacuated bool
		codec.Bool(c, &evacuated)
		s.Evacuated.Set(site, evacuated)
	}
	codec.Slice(c, &s.Holds, maxHolds, codeHold)
}

// readConstraintsV1 reads the part of the settings that the first release did not write.
func readConstraintsV1(c *codec.Coder, s *Settings) {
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

// addWanted counts every store in the wanted placement as added.
func (s *Settings) addWanted() {
	for _, p := range s.Wanted {
		for _, id := range p.Stores() {
			if id != 0 {
				s.Add(id)
			}
		}
	}
}

func ended(c *codec.Coder) bool { return len(c.Buffer()) == 0 }

// forceFromNote makes up for the fields that version 1 lacks, from the summary of the operator's command.
func forceFromNote(id cell.ID, first cell.Epoch, onto cell.NodeID, note string) Force {
	_, number, _ := strings.Cut(note, "; its pair had reached at least position ")
	reached, err := strconv.ParseUint(number, 10, 64)
	return Force{Cell: id, First: first, Onto: onto, GivesUp: err == nil, Reached: cell.Position(reached)}
}

// forcesFromEvents finds the forces whose events are still kept. A first plan follows its command's event.
func (s *State) forcesFromEvents() {
	var forcedPlan [cell.Count]cell.Epoch
	for i, e := range s.events {
		switch {
		case e.State == cell.CatchingUp && e.Cause == CauseForced:
			forcedPlan[e.Cell] = e.Epoch
			if i > 0 && e.By != "" {
				s.addForce(forceFromNote(e.Cell, e.Epoch, e.Store, s.events[i-1].Note))
			}
		case e.State == cell.Promoted && e.Epoch == forcedPlan[e.Cell]+1:
			s.promoteForce(e.Cell, forcedPlan[e.Cell])
		}
	}
}

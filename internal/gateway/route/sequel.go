package route

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Sequel is the queries that follow a request's command: perhaps a Response's Ask, and then perhaps the command's Await.
type Sequel struct {
	// Query is the latest, without its time.
	Query Request

	asked, awaited bool
	told, result   []byte
}

// Follow reports whether a response calls for a further Query. own and await are the command's Cell and Await.
func (s *Sequel) Follow(r *cellgate.Response, own cell.ID, await []byte, regions cell.Regions) bool {
	switch {
	case s.awaited:
		return false
	case r.Ask != nil && !s.asked:
		s.asked, own, await = true, regions.CellOf(r.Ask.ID), r.Ask.Body
	case r.Provisional && await != nil:
		s.awaited = true
	default:
		return false
	}
	s.Query = Request{Cell: own, Await: true, Body: await, Cost: 1}
	return true
}

// Hear takes the Body of the Query's answer, which is empty unless it was served.
func (s *Sequel) Hear(result []byte) {
	if s.awaited {
		s.result = result
	} else {
		s.told = result
	}
}

// Fill adds to a reply what has been heard.
func (s *Sequel) Fill(r *cellgate.Reply) { r.Asked, r.Told, r.Awaited = s.asked, s.told, s.result }

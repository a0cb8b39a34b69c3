package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestAPlaceGoesOnlyOnTheWordOfEveryHome(t *testing.T) {
	with := func(places ...string) *config.Cluster {
		spec := configtest.Spec(1, 1)
		spec.History = &config.History{Local: time.Hour, At: places, MultiSite: true}
		cfg, _ := configtest.From(t, spec)
		return cfg
	}
	both, onlyNew, third := with("file:///old", "file:///new"), with("file:///new"), with("file:///third")
	for name, test := range map[string]struct {
		change  func(s *admin.Status, home, other *msg.HistoryHealth)
		filling bool
		lost    string
	}{
		"all proven":            {func(*admin.Status, *msg.HistoryHealth, *msg.HistoryHealth) {}, false, ""},
		"the old place is dead": {func(_ *admin.Status, h, _ *msg.HistoryHealth) { h.Proofs[7].Places = 0b10 }, true, ""},
		"nothing is cold": {func(_ *admin.Status, h, _ *msg.HistoryHealth) {
			for i := range h.Proofs {
				h.Proofs[i].Volumes = 0
			}
		}, false, ""},
		"still filling":         {func(_ *admin.Status, h, _ *msg.HistoryHealth) { h.Proofs[7].Places = 0b01 }, true, "cells 7 may"},
		"another copy doubts":   {func(_ *admin.Status, _, o *msg.HistoryHealth) { o.Doubts = []msg.ColdDoubt{{Cell: 7, Places: 0b10}} }, true, "cells 7 may"},
		"no word of a cell":     {func(_ *admin.Status, h, _ *msg.HistoryHealth) { h.Proofs = slices.Delete(h.Proofs, 7, 8) }, true, "cells 7 may"},
		"it has moved":          {func(s *admin.Status, _, _ *msg.HistoryHealth) { s.Cells[7].HomeStore = "other" }, true, "cells 7 may"},
		"it has been away":      {func(s *admin.Status, _, _ *msg.HistoryHealth) { s.Cells[7].Epoch++ }, true, "cells 7 may"},
		"it is closed":          {func(s *admin.Status, _, _ *msg.HistoryHealth) { s.Cells[7].Closed = true }, true, "cells 7 may"},
		"a store on 068a7675":   {func(_ *admin.Status, _, o *msg.HistoryHealth) { *o = msg.HistoryHealth{} }, true, "all cells may"},
		"one with other places": {func(_ *admin.Status, _, o *msg.HistoryHealth) { o.Places = onlyNew.PlacesDigest() }, true, "from other"},
		"one that is down":      {func(s *admin.Status, _, o *msg.HistoryHealth) { s.Stores[1].Alive, *o = false, msg.HistoryHealth{} }, false, ""},
		"no leader":             {func(s *admin.Status, _, _ *msg.HistoryHealth) { s.Leader = "" }, false, "no leader"},
	} {
		s := &admin.Status{Leader: "m", Member: "m", Stores: []admin.Store{{Name: "home", Alive: true}, {Name: "other", Alive: true}}}
		home, other := msg.HistoryHealth{Places: both.PlacesDigest()}, msg.HistoryHealth{Places: both.PlacesDigest()}
		for id := range cell.Count {
			s.Cells = append(s.Cells, admin.Cell{Cell: cell.ID(id), Epoch: 4, State: cell.Serving, HomeStore: "home"})
			home.Proofs = append(home.Proofs, msg.ColdProof{Cell: cell.ID(id), Epoch: 4, Volumes: 2, Places: 0b11})
		}
		test.change(s, &home, &other)
		s.Places = provePlaces(both, s, map[string]msg.HistoryHealth{"home": home, "other": other})
		filling := slices.ContainsFunc(s.Diagnose(), func(f admin.Finding) bool { return f.Code == "history_filling" })
		err := s.CheckPlaces(both, onlyNew)
		if filling != test.filling || (err == nil) != (test.lost == "") || !strings.Contains(fmt.Sprint(err), test.lost) {
			t.Errorf("%s: history_filling is %t, and the removal gets %v", name, filling, err)
		}
		if s.CheckPlaces(both, third) == nil {
			t.Errorf("%s: all the places can go at once", name)
		}
		if err := s.CheckPlaces(onlyNew, both); err != nil {
			t.Errorf("%s: a new place gets %v", name, err)
		}
	}
}

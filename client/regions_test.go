package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// regionalSites has a gateway for each host name. Cell n is at home at site n modulo 3, unless that is down.
type regionalSites struct {
	regions cell.Regions
	down    atomic.Bool
}

func (s *regionalSites) home(id cell.ID) string {
	if id%3 == 0 && s.down.Load() {
		return "b"
	}
	return string('a' + rune(id%3))
}

func (s *regionalSites) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "a" && s.down.Load() {
		return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
	}
	w := httptest.NewRecorder()
	w.Header().Set("Cellgate-Gateway-Site", r.URL.Host)
	var body any = Account{ID: r.URL.Host}
	if account, ok := strings.CutPrefix(r.URL.Path, "/v1/accounts/"); ok {
		id := s.regions.CellOf(account)
		w.Header().Set("Cellgate-Cell", fmt.Sprint(id))
		w.Header().Set("Cellgate-Region", s.regions.Holding(id).Name)
		w.Header().Set("Cellgate-Site", s.home(id))
	} else {
		var cells []Cell
		for id := range cell.Count {
			cells = append(cells, Cell{Home: s.home(cell.ID(id))})
		}
		body = map[string]any{"site": r.URL.Host, "cells": cells, "regions": s.regions}
	}
	err := json.NewEncoder(w).Encode(body)
	return w.Result(), err
}

func TestWithRegionsACallGoesToItsAccountsHomeSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := &regionalSites{regions: cell.NewRegions(cell.Region{Name: "eu", Cells: 100}, cell.Region{Name: "us", Cells: 100})}
		c := newClient(t, sites, "http://a", "http://b", "http://c")
		strays := func() (n int) {
			for i := range 60 {
				id := fmt.Sprint([]string{"eu:", "us:é /", "other:"}[i%3], i)
				served, err := c.Account(t.Context(), id)
				if err != nil {
					t.Fatal(err)
				}
				if served.ID != sites.home(sites.regions.CellOf(id)) {
					n++
				}
				synctest.Wait()
			}
			return n
		}
		if n := strays(); n > 2 {
			t.Errorf("%d of the first calls went to another site", n)
		}
		for _, down := range []bool{true, false} {
			sites.down.Store(down)
			time.Sleep(2 * avoidFor)
			strays()
			if n := strays(); n > 0 {
				t.Errorf("with site a down: %t, %d repeated calls went to another site", down, n)
			}
		}
	})
}

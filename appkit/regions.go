package appkit

import (
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// A program may change the App that New returns, and wrap its Open or a Parse. So the App is not
// made again for a cluster's regions. They ride on the arguments, which such a wrapper passes on.

type stateIn struct {
	kv.Reader
	regions cellgate.Regions
}

type requestIn struct {
	cellgate.Request
	regions cellgate.Regions
}

func regionsOf(r cellgate.Request) cellgate.Regions {
	in, _ := r.(requestIn)
	return in.regions
}

func withRegions(app cellgate.App, regions cellgate.Regions) cellgate.App {
	in := app
	in.Open = func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
		return app.Open(id, stateIn{state, regions})
	}
	in.Endpoints = slices.Clone(app.Endpoints)
	for i, e := range app.Endpoints {
		in.Endpoints[i].Parse = func(r cellgate.Request) cellgate.Command { return e.Parse(requestIn{r, regions}) }
	}
	return in
}

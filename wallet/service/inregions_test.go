package service

import (
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
)

func TestRegionsKeepTheEndpointsThatAProgramHasChosen(t *testing.T) {
	app := App
	app.Endpoints = slices.Clone(App.Endpoints[:1])
	app.Endpoints[0].Admin = true
	if in := app.In(cellgate.Regions{{Name: "eu", Cells: 1}, {First: 1, Cells: 255}}); len(in.Endpoints) != 1 || !in.Endpoints[0].Admin {
		t.Errorf("there are %d endpoints, and the first has Admin %v", len(in.Endpoints), in.Endpoints[0].Admin)
	}
}

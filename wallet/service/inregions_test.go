package service

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

func TestRegionsKeepTheEndpointsThatAProgramHasChosen(t *testing.T) {
	app := App
	app.Endpoints = slices.Clone(App.Endpoints[:1])
	app.Endpoints[0].Admin = true
	if in := app.In(cellgate.Regions{{Name: "eu", Cells: 1}, {First: 1, Cells: 255}}); len(in.Endpoints) != 1 || !in.Endpoints[0].Admin {
		t.Errorf("there are %d endpoints, and the first has Admin %v", len(in.Endpoints), in.Endpoints[0].Admin)
	}
}

func TestRegionsDropNoCheckThatAProgramHasAdded(t *testing.T) {
	regions := cellgate.Regions{{Name: "eu", Cells: 1}, {First: 1, Cells: 255}}
	for name, change := range map[string]func(*cellgate.App){
		"Open": func(a *cellgate.App) {
			a.Open = func(cellgate.Cell, kv.Reader) (cellgate.Machine, error) { return nil, io.EOF }
		},
		"Audit": func(a *cellgate.App) {
			a.Audit.Reconcile = func([]cellgate.Summary) cellgate.Books { return cellgate.Books{} }
		},
		"Parse": func(a *cellgate.App) {
			a.Endpoints[2].Parse = func(cellgate.Request) cellgate.Command { return cellgate.Command{} }
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if said := fmt.Sprint(recover()); !strings.Contains(said, "own "+name) {
					t.Errorf("it was not refused by name: %s", said)
				}
			}()
			changed := app(nil)
			change(&changed)
			changed.In(regions)
		})
	}
}

package cellgate_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestCheckNamesEachMistake(t *testing.T) {
	if err := service.App.Check(); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*cellgate.App){
		"name":          func(a *cellgate.App) { a.Name = "my.cards" },
		"Final":         func(a *cellgate.App) { a.Final = nil },
		"canonical":     func(a *cellgate.App) { a.Headers = []string{"if-match"} },
		"of another":    func(a *cellgate.App) { a.Endpoints[1] = a.Endpoints[0] },
		"Kind":          func(a *cellgate.App) { a.Endpoints[0].Kind = 0 },
		"must be like":  func(a *cellgate.App) { a.Endpoints[0].Path = "/v1/{id" },
		"slashes":       func(a *cellgate.App) { a.Endpoints[0].Path = strings.Repeat("/a", cellgate.MaxPathSegments+1) },
		"would hide":    func(a *cellgate.App) { a.Endpoints[0].Path = "/v1/{id}" },
		"gateway's own": func(a *cellgate.App) { a.Endpoints[0].Path = "/readyz" },
	} {
		app := service.App
		app.Endpoints = slices.Clone(app.Endpoints)
		spoil(&app)
		if err := app.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

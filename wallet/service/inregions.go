package service

import (
	"reflect"
	"slices"

	"github.com/ferrowise/cellgate"
)

// withRegions replaces the functions that map ids to cells. It panics rather than drop one that a program has put in their place.
func withRegions(a cellgate.App, regions cellgate.Regions) cellgate.App {
	in := app(regions)
	mustBeWallets("Open", a.Open, in.Open)
	a.Open = in.Open
	if a.Audit != nil {
		mustBeWallets("Audit", a.Audit.Summarize, in.Audit.Summarize)
		mustBeWallets("Audit", a.Audit.Reconcile, in.Audit.Reconcile)
		a.Audit = in.Audit
	}
	a.Endpoints = slices.Clone(a.Endpoints)
	for _, e := range in.Endpoints {
		if i := slices.IndexFunc(a.Endpoints, func(own cellgate.Endpoint) bool { return own.Name == e.Name }); i >= 0 {
			mustBeWallets("Parse for "+e.Name, a.Endpoints[i].Parse, e.Parse)
			a.Endpoints[i].Parse = e.Parse
		}
	}
	return a
}

// mustBeWallets compares the functions' code, which is the same for closures over any regions.
func mustBeWallets(what string, f, wallets any) {
	if reflect.ValueOf(f).Pointer() != reflect.ValueOf(wallets).Pointer() {
		panic("wallet: regions would drop this program's own " + what + ": give its App a WithRegions that makes the same changes to service.App.In(regions)")
	}
}

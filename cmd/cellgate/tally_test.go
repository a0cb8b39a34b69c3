package main

import (
	"testing"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestAnImportIsRecordedThoughItsGatewayStopsWhileTheSitesMemberIsDown(t *testing.T) {
	long.Test(t)
	t.Parallel()
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	info, err := l.Info()
	noError(t, err)
	gateway := info.Gateways()[0]
	caller, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: info.AdminToken})
	noError(t, err)
	defer caller.Close()

	noError(t, l.Kill("controller-"+gateway.Site))
	_, err = caller.ImportBatch(t.Context(), []client.Opening{{ID: "ann", Balance: 777}})
	noError(t, err)
	noError(t, l.Stop(gateway.Name))
	operator{t, l.Dir()}.awaits("events --operators", `POST /v1/admin/import .* at least 1, for an amount of 777\n`)
}

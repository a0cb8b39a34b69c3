package config_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func TestRevokingAGatewayWithdrawsTheKeyOfItsHostsRouter(t *testing.T) {
	for _, name := range []string{"a-gateway-1", "a-gateway-1.2", "a.gateways"} {
		spec, dir := configtest.Spec(1, 1), t.TempDir()
		spec.Sites[0].Gateways[0].Count, spec.Sites[0].Routers = new(2), []config.Host{{Host: "127.0.0.2"}}
		before, err := config.Init(spec, dir, config.Changes{})
		if err != nil {
			t.Fatal(err)
		}
		router, _ := before.Named("a-host-router-1")
		stolen, errStolen := before.Credentials(router)
		after, err := config.Init(spec, dir, config.Changes{Revoke: []string{name}})
		if err := errors.Join(errStolen, err); err != nil {
			t.Fatal(err)
		}
		issued, err := after.Credentials(router)
		if err != nil {
			t.Fatalf("after revoking %s, the router has no new key: %v", name, err)
		}
		if err := issued.Recheck(stolen.Certificate.Leaf); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("after revoking %s, the router's old key gives %v", name, err)
		}
	}
}

func TestARunThatWasOvertakenUndoesNoRevocation(t *testing.T) {
	spec, dir := configtest.Spec(1, 1), t.TempDir()
	for _, first := range []config.Changes{{}, {Revoke: []string{"a-store-1"}}} {
		slow, errSlow := config.NewPlan(spec, dir, config.Changes{RenewCerts: true})
		want, err := config.Init(spec, dir, first)
		if err := errors.Join(errSlow, err); err != nil {
			t.Fatal(err)
		}
		_, errSlow = slow.Apply()
		got, err := config.Load(filepath.Join(dir, config.FileName))
		if errSlow == nil || err != nil || got.RevisionID() != want.RevisionID() {
			t.Fatalf("after %+v, the slower run gives %v, and the file %v", first, errSlow, err)
		}
	}
}

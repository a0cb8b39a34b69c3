package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestResendCancelsAKeyThatOnlyAReadingTokenHasSeen(t *testing.T) {
	long.Test(t)
	t.Parallel()
	l := labtest.Up(t, lab.Options{DelayScale: lab.NoDelay})
	all := []string{"*"}
	l.Tokens = []config.TokenSpec{
		{Name: "till", Tenant: "shop", Scopes: []string{"pay"}, Accounts: all}, {Name: "books", Tenant: "shop", Scopes: []string{"read"}, Accounts: all},
		{Name: "other-till", Tenant: "shop", Scopes: []string{"pay"}, Accounts: []string{"b"}}, {Name: "rival", Tenant: "rival", Scopes: []string{"pay"}, Accounts: all},
	}
	noError(t, l.UpdateKeys(config.Changes{}))
	requests := filepath.Join(t.TempDir(), "requests.jsonl")
	noError(t, os.WriteFile(requests, []byte(`{"token":"wallet","method":"PUT","path":"/v1/accounts/ann","status":201,"answer":{}}
{"token":"books","method":"GET","path":"/v1/accounts/ann/keys/k","status":200,"answer":{"key":"k","status":"declined"}}
`), 0o600))
	operator{t, l.Dir()}.retypes("resend "+requests, 0, "cancelled 1 keys")
}

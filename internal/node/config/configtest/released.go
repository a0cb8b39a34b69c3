package configtest

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// SignOnlyList makes a new cluster's folder like one of b12e7723's, in which the CA has signed only the revocation list.
func SignOnlyList(t testing.TB, dir string) {
	t.Helper()
	path := filepath.Join(dir, config.FileName)
	cfg, err1 := config.Load(path)
	authority, err2 := pki.ReadPair(filepath.Join(dir, "secrets", "ca.pem"))
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	valid := slices.Concat(cfg.WalletTokens, cfg.AdminTokens)
	for _, named := range cfg.NamedTokens {
		valid = append(valid, named.Hashes...)
	}
	text, err1 := json.Marshal(struct {
		Cluster            string
		Revision           uint64
		History            []string
		Valid, Authorities []config.Hash
		Tokens             []config.NamedToken `json:",omitempty"`
		Admin              []config.Hash
	}{cfg.ID, cfg.Revision, cfg.History, valid, cfg.Authorities, cfg.NamedTokens, cfg.AdminTokens})
	signature, err2 := authority.Sign(text)
	cfg.Signature = base64.StdEncoding.EncodeToString(signature)
	if err := errors.Join(err1, err2, cfg.Save(path)); err != nil {
		t.Fatal(err)
	}
}

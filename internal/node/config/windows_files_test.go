package config_test

import (
	"os"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
)

func TestKeysSavedByAWindowsEditorWorkOrSayWhy(t *testing.T) {
	cfg, _ := configtest.New(t, 1, 1)
	self := cfg.Stores()[0]
	for _, path := range []string{cfg.CAFile(), cfg.CertFile(self), cfg.TokenFile(config.AdminToken)} {
		text, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if _, err := cfg.Credentials(self); err != nil {
		t.Error(err)
	}
	// Scripts send such a file as it is, so the mark is not dropped in silence.
	if _, err := cfg.Token(config.AdminToken); err == nil || !strings.Contains(err.Error(), "byte order mark") {
		t.Errorf("the token gave %v", err)
	}
}

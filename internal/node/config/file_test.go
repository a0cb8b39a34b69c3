package config_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
)

func TestOnlyARelativeDataFolderMovesWithTheFile(t *testing.T) {
	for _, relative := range []bool{true, false} {
		spec, dir, copied := configtest.Spec(1, 1), t.TempDir(), t.TempDir()
		want := filepath.Join(copied, spec.DataDir)
		if !relative {
			spec.DataDir = filepath.Join(dir, spec.DataDir)
			want = spec.DataDir
		}
		_, errInit := config.Init(spec, dir, config.Changes{})
		errCopy := os.CopyFS(copied, os.DirFS(dir))
		cfg, err := config.Load(filepath.Join(copied, config.FileName))
		if err := errors.Join(errInit, errCopy, err); err != nil {
			t.Fatal(err)
		}
		if store, _ := cfg.Named("a-store-1"); filepath.Dir(store.DataDir) != want {
			t.Errorf("with data_dir %s, a copy of the file has the store in %s, and not under %s", spec.DataDir, store.DataDir, want)
		}
	}
}

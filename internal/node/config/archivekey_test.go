package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestArchiveKeyNamesAFileOfKeysBesideTheConfiguration(t *testing.T) {
	dir := t.TempDir()
	spec, err := LoadSpec("testdata/sites.yaml")
	if err != nil {
		t.Fatal(err)
	}
	plain, err := Init(spec, dir, Changes{})
	if err != nil {
		t.Fatal(err)
	}
	if keys, err := plain.ArchiveKeys(); keys != nil || err != nil {
		t.Fatalf("a cluster without the key has %v, %v", keys, err)
	}
	write := func(text string) {
		if err := os.WriteFile(filepath.Join(dir, "keys"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	spec.ArchiveKey = "keys"
	for _, want := range []string{"no such file", "line 1 is not a key"} {
		if _, err := NewPlan(spec, dir, Changes{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not %q", err, want)
		}
		write("secret")
	}
	write(strings.Repeat("a", 64))
	plan, err := NewPlan(spec, dir, Changes{})
	if err != nil || plan.NewKey() != "archive_key" || len(plan.Describe()) != 1 {
		t.Fatalf("%v, %v", plan, err)
	}
	c, err := plan.Apply()
	if err != nil {
		t.Fatal(err)
	}
	first, _ := c.ArchiveKeys()
	write(strings.Repeat("a", 64) + "\n" + strings.Repeat("b", 64))
	if second, err := c.ArchiveKeys(); err != nil || first.Newest() == 0 || second.Newest() == first.Newest() {
		t.Errorf("after %v a new line gives %v, %v", first, second, err)
	}
}

func TestAnArchiveKeyThatIsOpenToAllIsRefused(t *testing.T) {
	dir, spec := t.TempDir(), must(LoadSpec("testdata/sites.yaml"))
	spec.ArchiveKey = filepath.Join(t.TempDir(), "keys")
	must(0, os.WriteFile(spec.ArchiveKey, []byte(strings.Repeat("a", 64)), 0o600))
	running := must(Init(spec, dir, Changes{}))
	for mode, refused := range map[os.FileMode]bool{0o600: false, 0o640: false, 0o644: true, 0o602: true} {
		must(0, os.Chmod(spec.ArchiveKey, mode))
		if _, err := NewPlan(spec, dir, Changes{}); (err != nil) != refused || refused && !strings.Contains(err.Error(), "chmod o-rw") {
			t.Errorf("with mode %o: %v", mode, err)
		}
		if _, err := running.ArchiveKeys(); err != nil {
			t.Errorf("with mode %o, a node gets %v", mode, err)
		}
	}
}

package files

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAMirrorMendsItsFileOnlyInItsOwnFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	path := filepath.Join(dir, "file")
	write := func(text string) func() error {
		return func() error { return os.WriteFile(path, []byte(text), 0o600) }
	}
	var m Mirror
	if err := errors.Join(os.Mkdir(dir, 0o700), m.Use(path, write("older")), m.Use(path, write("newer")), m.Mend()); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func() error{
		"flipped": write("never"), "cut short": write("new"), "emptied": write(""), "lengthened": write("newer\n"),
		"removed":    func() error { return os.Remove(path) },
		"unreadable": func() error { return errors.Join(os.Remove(path), os.Symlink(path, path)) },
	} {
		if err := spoil(); err != nil {
			t.Fatal(err)
		}
		found, again := m.Mend(), m.Mend()
		if got, _ := os.ReadFile(path); found == nil || again != nil || string(got) != "newer" {
			t.Errorf("%s: it found %v, then %v, and left %q", name, found, again, got)
		}
	}
	if err := errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	found := m.Mend()
	if _, err := os.Stat(path); found == nil || err == nil {
		t.Errorf("in another folder it found %v, and the file gives %v", found, err)
	}
}

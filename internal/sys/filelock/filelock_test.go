package filelock

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALockEndsAtItsCloseThoughAChildHasTheFileOpen(t *testing.T) {
	dir := t.TempDir()
	first, err := Await(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Try(dir, os.O_RDONLY); !errors.Is(err, ErrHeld) {
		t.Fatalf("a second lock gave %v", err)
	}
	inherited, err := unix.Dup(int(first.(lock).file.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(inherited) }()
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	second, err := Try(dir, os.O_RDONLY)
	if err != nil {
		t.Fatalf("after the first was closed: %v", err)
	}
	_ = second.Close()
}

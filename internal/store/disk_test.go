package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowise/cellgate/internal/node"
)

func TestACheckOfTheFolderMendsTheSmallFilesThatAStartReads(t *testing.T) {
	s, rest := runningStore(t, 1), func() error { return nil }
	if err := errors.Join(s.checkFolder(rest), s.node.Join(1<<40), s.checkFolder(rest)); err != nil || s.faults.recent() {
		t.Fatalf("a sound folder has a fault: %v", err)
	}
	for _, name := range []string{node.StampFile, node.FollowedFile, reservationFile} {
		path := filepath.Join(s.node.Self.DataDir, name)
		want, err := os.ReadFile(path)
		if err := errors.Join(err, os.WriteFile(path, make([]byte, len(want)), 0o600)); err != nil {
			t.Fatal(err)
		}
		_ = s.checkFolder(rest) // The check in the background may have come first.
		if got, _ := os.ReadFile(path); !bytes.Equal(got, want) || !s.faults.recent() {
			t.Errorf("%s is left as %.20q, or the fault is not shown", name, got)
		}
	}
}

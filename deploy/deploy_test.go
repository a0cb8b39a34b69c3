// Package deploy_test checks what the units rely on.
package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeStartsOnlyWithItsDiskMounted(t *testing.T) {
	if _, err := exec.LookPath("findmnt"); err != nil {
		t.Skip("needs findmnt on PATH")
	}
	bare := t.TempDir()
	note := filepath.Join(t.TempDir(), "note")
	start := func(folder string) (string, error) {
		out, err := exec.Command("./check-mount.sh", folder, note).CombinedOutput()
		return string(out), err
	}
	// /proc stands for a disk that is mounted.
	for range 2 {
		out, err := start("/proc/not/made/yet")
		if noted, _ := os.ReadFile(note); err != nil || string(noted) != "/proc\n" {
			t.Fatalf("on a mounted disk: %v, %q, and the note says %q", err, out, noted)
		}
	}
	if err := os.WriteFile(note, []byte(bare+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := start(filepath.Join(bare, "a-store-1")); err == nil || !strings.Contains(out, "is not mounted") {
		t.Errorf("on a bare mount point: %v, %q", err, out)
	}
}

package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

func TestALongerRetentionTakesNoExpiredCutForLost(t *testing.T) {
	t.Parallel()
	url, c := "file://"+t.TempDir(), newCluster(t, lab.Options{Stores: 1})
	c.openAccounts()
	c.run("backup", "start", "--to", url, "--retain", "10s")
	first := must(c.Status(t.Context())).Backup.Time.Add(2 * time.Second).Format(time.RFC3339Nano)
	for until := time.Now().Add(3 * time.Minute); ; time.Sleep(time.Second) {
		if _, err := try(t, "export", "accounts", "--from", url, "--at", first); err != nil {
			break
		} else if time.Now().After(until) {
			t.Fatal("no cut expires")
		}
	}
	c.run("backup", "start", "--to", url, "--retain", "72h")
	for until := time.Now().Add(90 * time.Second); time.Now().Before(until); time.Sleep(time.Second) {
		if b := must(c.Status(t.Context())).Backup; b != nil && b.Kept.Lost > 0 {
			t.Fatalf("a sound archive is called damaged: %s", b.Kept.Loss())
		}
	}
}

func TestStatusFailsWhileAnOlderCutIsLost(t *testing.T) {
	t.Parallel()
	folder, c := t.TempDir(), newCluster(t, lab.Options{Stores: 1})
	start := []string{"backup", "start", "--to", "file://" + folder}
	c.run(start...)
	older := must(filepath.Glob(folder + "/*/cuts/*/[^.]*"))[0]
	c.awaitCut()
	c.awaitCut()
	c.run("backup", "status")

	hidden := filepath.Join(t.TempDir(), "manifest")
	must(0, os.Rename(older, hidden))
	c.run(start...) // It has the kept cuts read again at once.
	await(t, "status to tell of the loss", func() bool {
		out, _ := c.try("backup", "status")
		return strings.Contains(out, older)
	})
	c.refuses("some earlier ones", "backup", "status")

	must(0, os.Rename(hidden, older))
	c.run(start...)
	await(t, "status to pass", func() bool { _, err := c.try("backup", "status"); return err == nil })
}

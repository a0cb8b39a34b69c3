package backup_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

func TestALongerRetentionTakesNoExpiredCutForLost(t *testing.T) {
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

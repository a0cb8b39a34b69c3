package backup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// Members that are resumed with their memory have the archive's consent. This expires as their keeper would.
func TestAnEndedArchiveRefusesToExpireUnderItsLastSetting(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c, ctx := newCluster(t, smallLab), t.Context()
	first, second := "file://"+t.TempDir(), "file://"+t.TempDir()
	start := func(url string) (ended func() bool) {
		c.run("backup", "start", "--to", url, "--retain", "1h")
		a, setting := must(archive.Open(ctx, url)), archive.Retention{Period: time.Hour, Since: must(c.Status(ctx)).Backup.Since}
		return func() bool {
			err := a.NewExpirer().Expire(ctx, setting, must(a.Newest(ctx, time.Time{})), func() error { return nil })
			if err != nil && !strings.Contains(err.Error(), "has ended it") {
				t.Fatal(err)
			}
			return err != nil
		}
	}
	left, stopped := start(first), start(second)
	if !left() || stopped() {
		t.Error("a start elsewhere should end the first archive, and no other")
	}
	if c.run("backup", "stop"); !stopped() {
		t.Error("a stop does not end the archive")
	}
	if start(second)() {
		t.Error("it has ended though it was started again")
	}
}

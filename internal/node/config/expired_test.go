package config_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
)

func TestAnExpiredCAIssuesNothingUntilItIsReplaced(t *testing.T) {
	for _, lacksOne := range []bool{false, true} {
		spec, dir := configtest.Spec(1, 1), t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			expect := func(changes config.Changes, works bool) *config.Cluster {
				t.Helper()
				c, err := config.Init(spec, dir, changes)
				if (err == nil) != works {
					t.Fatalf("%+v gives %v", changes, err)
				}
				return c
			}
			c := expect(config.Changes{}, true)
			certificate := c.CertFile(c.Nodes[0])
			if lacksOne {
				if err := os.Remove(certificate); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(11 * 365 * 24 * time.Hour)
			expect(config.Changes{RenewCerts: true}, false)
			expect(config.Changes{NewCA: true}, true)
			expect(config.Changes{RenewCerts: true}, true)
			if _, err := os.Stat(certificate); err != nil {
				t.Error(err)
			}
		})
	}
}

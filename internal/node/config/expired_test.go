package config_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
)

func TestAnExpiredCAIssuesNothingUntilItIsReplaced(t *testing.T) {
	spec, dir := configtest.Spec(1, 1), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		expect := func(changes config.Changes, works bool) {
			t.Helper()
			if _, err := config.Init(spec, dir, changes); (err == nil) != works {
				t.Fatalf("%+v gives %v", changes, err)
			}
		}
		expect(config.Changes{}, true)
		time.Sleep(11 * 365 * 24 * time.Hour)
		expect(config.Changes{RenewCerts: true}, false)
		expect(config.Changes{NewCA: true}, true)
		expect(config.Changes{RenewCerts: true}, true)
	})
}

package config_test

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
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

func TestARenewalNamesACAThatRunsOutFirst(t *testing.T) {
	spec, dir := configtest.Spec(1, 1), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		if _, err := config.Init(spec, dir, config.Changes{}); err != nil {
			t.Fatal(err)
		}
		for _, named := range []bool{false, true} {
			time.Sleep(9 * 365 * 12 * time.Hour) // Four and a half years.
			plan, err := config.NewPlan(spec, dir, config.Changes{RenewCerts: true})
			if err != nil {
				t.Fatal(err)
			}
			if said := strings.Join(plan.Describe(), "; "); strings.Contains(said, "--new-ca") != named {
				t.Errorf("in %d, init says %q", time.Now().Year(), said)
			}
		}
	})
}

func TestACertificateThatMissedARenewalIsNotCurrent(t *testing.T) {
	if knownbug.Shows(t, `passes for current`) {
		return
	}
	spec, dir := configtest.Spec(1, 1), t.TempDir()
	first, err := config.Init(spec, dir, config.Changes{})
	if err != nil {
		t.Fatal(err)
	}
	old, err := first.Credentials(first.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	renewed, err := config.Init(spec, dir, config.Changes{RenewCerts: true})
	if err != nil {
		t.Fatal(err)
	}
	if renewed.CheckCurrent(renewed.Nodes[0], old) == nil {
		t.Error("the certificate from before the renewal passes for current")
	}
}

package gateway

import (
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// The alert on failing requests goes by these labels.
func TestAnApplicationsCodesDoNotCrowdOutTheGatewaysOwn(t *testing.T) {
	m := newMeters(prometheus.NewRegistry())
	for i := range maxCodes {
		if code := "code_" + strconv.Itoa(i); m.label(code) != code {
			t.Fatalf("%s has no label", code)
		}
	}
	for code, want := range map[string]string{
		"cell_unavailable": "cell_unavailable", "overloaded": "overloaded", "outcome_unknown": "outcome_unknown", "internal_error": "internal_error", "one_more": "other",
	} {
		if got := m.label(code); got != want {
			t.Errorf("%s is counted as %s", code, got)
		}
	}
}

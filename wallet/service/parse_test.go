package service

import (
	"testing"
	"time"
)

func TestAStatementTakesJustTheTimesOfRFC3339(t *testing.T) {
	newYear := time.Date(2017, 1, 1, 0, 0, 0, 0, time.UTC)
	for text, valid := range map[string]bool{
		"2016-12-31T23:59:60Z": true, "2017-01-01T02:59:60.5+03:00": true, "2017-01-01T23:59:00+23:59": true,
		"2016-12-31T23:59:61Z": false, "2017-01-01T02:00:00+01:60": false, "2017-01-02T00:00:00+24:00": false,
	} {
		if got, ok := parseTime(text); ok != valid || ok && !got.Equal(newYear) {
			t.Errorf("%s gave %v, %v", text, got, ok)
		}
	}
}

package admin

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestStaleBackupSaysWhatHoldsItBack(t *testing.T) {
	cells := []Cell{{HomeStore: "a1"}, {Closed: true, Reason: "both of its pair are down"}}
	for want, s := range map[string]*Status{
		"":                              {Leader: "a", Backup: &Backup{AgeSeconds: 5, Behind: []int{1}}},
		"no leader, which holds back":   {Backup: &Backup{AgeSeconds: 60, Behind: []int{0, 1}}},
		"cell 1 takes no writes, which": {Leader: "a", Backup: &Backup{AgeSeconds: 60, Behind: []int{0, 1}}},
		"such as cell 0 on a1":          {Leader: "a", Backup: &Backup{AgeSeconds: 60, Behind: []int{0}}},
		"a snapshot, such as cell 0":    {Leader: "a", Backup: &Backup{AgeSeconds: 60, AwaitingSnapshot: []int{0}}},
		"b1: access denied":             {Leader: "a", Backup: &Backup{AgeSeconds: 60, Behind: []int{0}, Failures: []string{"b1: access denied"}}},
	} {
		s.Cells, s.Backup.On, s.Backup.Cut = cells, true, 7
		if got := backupStale(s); !strings.Contains(got, want) || (want == "") != (got == "") {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestALackOfBackupIsAFindingThatHoldsUpNoRestart(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Status)
		found  bool
	}{
		"never started":      {func(*Status) {}, true},
		"stopped":            {func(s *Status) { s.Backup = &Backup{Archive: "id"} }, true},
		"on":                 {func(s *Status) { s.Backup = &Backup{On: true} }, false},
		"meant to have none": {func(s *Status) { s.BackupOptional = true }, false},
	} {
		s := soundStatus()
		c.change(s)
		found := slices.ContainsFunc(s.Diagnose(), func(f Finding) bool { return f.Code == "backup_off" })
		if err := errors.Join(s.Check(), s.SafeToRestart()); found != c.found || err != nil {
			t.Errorf("%s: the findings are %v, and the checks give %v", name, s.Diagnose(), err)
		}
	}
}

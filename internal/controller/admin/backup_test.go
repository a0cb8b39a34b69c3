package admin

import (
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

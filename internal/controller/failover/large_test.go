package failover_test

import (
	"testing"
	"time"
)

// BenchmarkLargeCluster takes 200 stores through a site's long loss and its return. For each phase it reports the share
// of a core that the leader's decisions take, and the longest of them, by which a failover could be delayed.
func BenchmarkLargeCluster(b *testing.B) {
	for b.Loop() {
		s := &script{cluster: newCluster(b, 40)}
		s.lines("rate 4000", "run 3s")
		for _, phase := range []struct {
			name, command string
			lasts         time.Duration
		}{
			{"calm", "heal", 25 * time.Second},
			{"loss", "cut a", 55 * time.Second},
			{"repair", "watch", 15 * time.Second},
			{"return", "heal", 30 * time.Second},
		} {
			s.lines(phase.command)
			s.deciding, s.longestDecision = 0, 0
			s.run(phase.lasts)
			b.ReportMetric(100*s.deciding.Seconds()/phase.lasts.Seconds(), phase.name+"-%")
			b.ReportMetric(s.longestDecision.Seconds()*1000, phase.name+"-longest-ms")
		}
	}
}

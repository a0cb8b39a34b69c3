package backup_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// BenchmarkALeaderBesideTheBackup gives the leader's CPU and delays under load, while the archive is read again and again.
// It then kills the leader five times, and gives the backup's greatest age and how often its reading began again.
func BenchmarkALeaderBesideTheBackup(b *testing.B) {
	const users, entries, rate, phase = "200000", "12000000", "30000", 10 * time.Second
	ctx, dir, url := b.Context(), labtest.Dir(b), "file://"+filepath.Join(b.TempDir(), "archive")
	run := func(ctx context.Context, args ...string) {
		if out, err := command(ctx, b, append(args, "--dir", dir)...).CombinedOutput(); err != nil && ctx.Err() == nil {
			b.Errorf("%v: %v: %s", args, err, out)
		}
	}
	run(ctx, "lab", "seed", "--users", users, "--entries", entries)
	l := must(lab.Up(ctx, dir, lab.Options{Binary: labtest.Binary(b), Tethered: true}))
	run(ctx, "backup", "start", "--to", url)
	go run(ctx, "load", "--users", users, "--rate", rate, "--workload", "transfers", "--http2", "--duration", "0", "--quiet", "--record", b.TempDir())
	status := func() *admin.Status {
		for {
			if s, err := l.Status(ctx); err == nil && s.FromLeader() {
				return s
			}
		}
	}
	time.Sleep(phase / 2)

	nodes, name := must(l.Info()).Nodes, status().Leader
	leader := nodes[slices.IndexFunc(nodes, func(n lab.Node) bool { return n.Name == name })]
	reading, stop := context.WithTimeout(ctx, phase)
	defer stop()
	go func() {
		for reading.Err() == nil {
			run(reading, "backup", "start", "--to", url)
		}
	}()
	var delays []time.Duration
	cpu := cpuOf(leader.PID)
	for ; reading.Err() == nil; time.Sleep(2 * time.Millisecond) {
		began := time.Now()
		answer, err := http.Get(strings.TrimSuffix(leader.MetricsURL, "/metrics") + "/readyz") // It takes a turn of the leader's loop.
		if err != nil {
			b.Fatal(err)
		}
		must(io.Copy(io.Discard, answer.Body))
		must(0, answer.Body.Close())
		delays = append(delays, time.Since(began))
	}
	slices.Sort(delays)
	b.ReportMetric(100*(cpuOf(leader.PID)-cpu)/phase.Seconds(), "leader-cpu-%")
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "leader-p99-ms")
	b.ReportMetric(delays[len(delays)-1].Seconds()*1000, "leader-max-ms")

	watch := func() (oldest float64, rereads bool) {
		for end := time.Now().Add(phase / 2); time.Now().Before(end) || !status().Backup.Audited; time.Sleep(50 * time.Millisecond) {
			s := status().Backup
			oldest, rereads = max(oldest, s.AgeSeconds), rereads || !s.Audited
		}
		return oldest, rereads
	}
	usual, _ := watch()
	var ages []float64
	var readings float64
	for range 5 {
		name := status().Leader
		must(0, l.Kill(name))
		age, rereads := watch()
		if ages = append(ages, age); rereads {
			readings++
		}
		must(0, l.Start(name))
		time.Sleep(phase / 5)
	}
	b.ReportMetric(usual, "usual-age-s")
	b.ReportMetric(slices.Max(ages), "failover-age-s")
	b.ReportMetric(readings, "readings-in-5")
	if b.Logf("the ages were %.1f", ages); status().Backup.Damaged() {
		b.Error("the backup is damaged")
	}
}

// cpuOf returns the seconds that a process has had.
func cpuOf(pid int) float64 {
	fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))
	return (must(strconv.ParseFloat(fields[13], 64)) + must(strconv.ParseFloat(fields[14], 64))) / 100
}

package storm_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

func isOnFirstSitesHost(n lab.Node) bool {
	return strings.HasPrefix(n.Name, "gateway-a") || strings.HasPrefix(n.Name, "router-a-host")
}

// newFullHost puts twelve HTTPS gateways and their router on the slow core. They keep Linux's
// long turns, since waiting for each other is what sets such a host apart.
func newFullHost(b *testing.B) *rig {
	const gateways = 12
	r := newRig(b, shape{workload: load.Reference, host: gateways, slow: isOnFirstSitesHost, busyLoops: gateways})
	for _, n := range r.Info.Nodes {
		if strings.HasPrefix(n.Name, "gateway-a") { // A lab with few cores lowers their priority. Only root can undo that at once.
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", n.PID), []byte("0"), 0)
		}
		if isOnFirstSitesHost(n) {
			threads, err := procfs.AllThreads(n.PID)
			r.must(err)
			for _, t := range threads {
				_ = unix.SchedSetAttr(t.PID, &unix.SchedAttr{}, 0) // It may have ended.
			}
		}
	}
	r.callFrom("a")
	return r
}

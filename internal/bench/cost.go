package bench

import (
	"fmt"
	"io"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/lab"
)

// Cost is what the servers used. The lab's proxies and the load are left out.
// It is empty on a system with no /proc.
type Cost struct {
	// CPUSeconds is each role's user and system time in the steady phase.
	CPUSeconds map[cell.Role]float64 `json:"cpu_seconds"`
	// MicrosPerRequest is the same for each request, and TotalMicros its sum.
	MicrosPerRequest map[cell.Role]float64 `json:"cpu_us_per_request_by_role"`
	TotalMicros      float64               `json:"cpu_us_per_request"`
	// PeakBytes is the most resident memory that any one node of a role had.
	PeakBytes map[cell.Role]uint64 `json:"peak_rss_bytes"`
}

// cpuSeconds returns nil unless it can read every node, since a partial sum
// would understate the cost.
func cpuSeconds(nodes []lab.Node) map[cell.Role]float64 {
	seconds := map[cell.Role]float64{}
	for _, n := range nodes {
		process, err := procfs.NewProc(n.PID)
		if err != nil {
			return nil
		}
		stat, err := process.Stat()
		if err != nil {
			return nil
		}
		seconds[n.Role] += stat.CPUTime()
	}
	return seconds
}

func (c *Cost) noteCPU(before, after map[cell.Role]float64) {
	if before == nil {
		return
	}
	for role := range after {
		after[role] -= before[role]
	}
	c.CPUSeconds = after
}

func (c *Cost) notePeaks(nodes []lab.Node) {
	c.PeakBytes = map[cell.Role]uint64{}
	for _, n := range nodes {
		if process, err := procfs.NewProc(n.PID); err == nil {
			if status, err := process.NewStatus(); err == nil {
				c.PeakBytes[n.Role] = max(c.PeakBytes[n.Role], status.VmHWM)
			}
		}
	}
}

func (c *Cost) divide(requests int64) {
	if requests == 0 {
		return
	}
	c.MicrosPerRequest = map[cell.Role]float64{}
	for role, seconds := range c.CPUSeconds {
		c.MicrosPerRequest[role] = seconds * 1e6 / float64(requests)
		c.TotalMicros += c.MicrosPerRequest[role]
	}
}

// Print writes the result, in lines whose forms never change.
func (r *Result) Print(w io.Writer) {
	cpu, memory := "n/a", "n/a"
	if by := r.Cost.MicrosPerRequest; len(by) > 0 {
		cpu = fmt.Sprintf("%.1f us (gateways %.1f, stores %.1f, controllers %.1f)",
			r.Cost.TotalMicros, by[cell.RoleGateway], by[cell.RoleStore], by[cell.RoleController])
	}
	if by := r.Cost.PeakBytes; len(by) > 0 {
		memory = fmt.Sprintf("gateway %d MiB, store %d MiB, controller %d MiB",
			by[cell.RoleGateway]>>20, by[cell.RoleStore]>>20, by[cell.RoleController]>>20)
	}
	r.Report.Print(w, "server CPU per request: "+cpu, "peak RSS: "+memory)
}

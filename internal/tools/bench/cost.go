package bench

import (
	"fmt"
	"io"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

// Cost is what the servers used, and apart from that the tools that measured them.
// It is empty on a system with no /proc.
type Cost struct {
	// CPUSeconds is each role's user and system time in the steady phase.
	CPUSeconds map[cell.Role]float64 `json:"cpu_seconds"`
	// MicrosPerRequest is the same for each request, and TotalMicros its sum.
	MicrosPerRequest map[cell.Role]float64 `json:"cpu_us_per_request_by_role"`
	TotalMicros      float64               `json:"cpu_us_per_request"`
	// ToolSeconds and ToolMicros are the same for the load and the lab's proxies.
	ToolSeconds map[string]float64 `json:"tool_cpu_seconds"`
	ToolMicros  map[string]float64 `json:"tool_cpu_us_per_request"`
	// PeakBytes is the most resident memory that any one node of a role had.
	PeakBytes map[cell.Role]uint64 `json:"peak_rss_bytes"`
}

// The tools whose cost is reported.
const toolLoad, toolProxies = "load", "proxies"

// cpuSeconds adds up each group of processes. It returns nil unless it can read
// every one, since a partial sum would understate the cost.
func cpuSeconds[K comparable](groups map[K][]int) map[K]float64 {
	seconds := map[K]float64{}
	for group, pids := range groups {
		for _, pid := range pids {
			stat, err := scenario.ProcessStat(pid)
			if err != nil {
				return nil
			}
			seconds[group] += stat.CPUTime()
		}
	}
	return seconds
}

// meter returns a function that gives the groups' CPU time from now until it is called.
func meter[K comparable](groups map[K][]int) func() map[K]float64 {
	before := cpuSeconds(groups)
	return func() map[K]float64 {
		if before == nil {
			return nil
		}
		after := cpuSeconds(groups)
		for group := range after {
			after[group] -= before[group]
		}
		return after
	}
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
	c.MicrosPerRequest, c.ToolMicros = microsEach(c.CPUSeconds, requests), microsEach(c.ToolSeconds, requests)
	for _, micros := range c.MicrosPerRequest {
		c.TotalMicros += micros
	}
}

func microsEach[K comparable](seconds map[K]float64, requests int64) map[K]float64 {
	micros := map[K]float64{}
	for group, s := range seconds {
		micros[group] = s * 1e6 / float64(requests)
	}
	return micros
}

func (r *Result) longestWrite() string {
	if len(r.Cuts) == 0 {
		return "n/a"
	}
	var longest time.Duration
	for _, cut := range r.Cuts {
		if cut.Client == 0 {
			return "failed"
		}
		longest = max(longest, cut.Client)
	}
	return fmt.Sprintf("%.2f s", longest.Seconds())
}

// Print writes the result, in lines whose forms never change. Routers come last, if there are any.
func (r *Result) Print(w io.Writer) {
	cpu, tools, memory := "n/a", "n/a", "n/a"
	if by := r.Cost.MicrosPerRequest; len(by) > 0 {
		cpu = fmt.Sprintf("%.1f us (gateways %.1f, stores %.1f, controllers %.1f",
			r.Cost.TotalMicros, by[cell.RoleGateway], by[cell.RoleStore], by[cell.RoleController])
		if micros, ok := by[cell.RoleRouter]; ok {
			cpu += fmt.Sprintf(", routers %.1f", micros)
		}
		cpu += ")"
	}
	if by := r.Cost.ToolMicros; len(by) > 0 {
		tools = fmt.Sprintf("load %.1f us, proxies %.1f us", by[toolLoad], by[toolProxies])
	}
	if by := r.Cost.PeakBytes; len(by) > 0 {
		memory = fmt.Sprintf("gateway %d MiB, store %d MiB, controller %d MiB",
			by[cell.RoleGateway]>>20, by[cell.RoleStore]>>20, by[cell.RoleController]>>20)
		if size, ok := by[cell.RoleRouter]; ok {
			memory += fmt.Sprintf(", router %d MiB", size>>20)
		}
	}
	lines := []string{"Go client's longest write: " + r.longestWrite(), "server CPU per request: " + cpu, "tools' CPU for each: " + tools, "peak RSS: " + memory}
	if r.Events != nil {
		lines = append(lines, r.Events.String())
	}
	r.Report.Print(w, lines...)
}

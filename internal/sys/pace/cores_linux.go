package pace

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// coreSeconds sums the time of the cores that the process may run on, or returns zeros.
func coreSeconds() (all, idle float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat() // It then lists no core.
	for core, c := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += c.Idle + c.Iowait
			all += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
	return all, idle
}

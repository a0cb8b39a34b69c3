package pace

import (
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// cores counts those that the process may now run on.
func cores() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return runtime.NumCPU()
	}
	return allowed.Count()
}

// coreTicks sums the time of the cores that the process may run on, or returns zeros.
func coreTicks() (all, idle float64) {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	return sumCores(string(stat), allowed.IsSet)
}

// sumCores reads the lines "cpuN user nice system idle iowait irq softirq steal", and no others.
// Package procfs parses the whole file with Fscanf, which took 6% of an idle store's CPU on 32 cores.
func sumCores(stat string, allowed func(core int) bool) (all, idle float64) {
	const idleField, iowaitField, fields = 3, 4, 8
	for line := range strings.Lines(stat) {
		name, times, _ := strings.Cut(line, " ")
		number, isCore := strings.CutPrefix(name, "cpu")
		if !isCore {
			break
		}
		if core, err := strconv.Atoi(number); err != nil || !allowed(core) {
			continue
		}
		i := 0
		for field := range strings.FieldsSeq(times) {
			ticks, _ := strconv.ParseUint(field, 10, 64)
			if i < fields {
				all += float64(ticks)
			}
			if i == idleField || i == iowaitField {
				idle += float64(ticks)
			}
			i++
		}
	}
	return all, idle
}

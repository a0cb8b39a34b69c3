package lab

import (
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// A lab is crowded with more than crowdedNodes for each core.
	crowdedNodes = 8
	// crowdedNice gives a node about a ninth of a proxy's weight.
	crowdedNice = 10
)

// crowded reports whether an equal share of the cores may be too little for a proxy. It carries
// a whole site's packets, so starving it cuts that site off, which no node's load does to a real network.
func (l *Lab) crowded() bool { return len(l.nodes()) > crowdedNodes*runtime.GOMAXPROCS(0) }

// giveWay lowers the priority of a process that has a session of its own. The lab works without that, so
// errors are ignored. Linux may weigh sessions and not threads, and lets only root do so for many at once.
func giveWay(pid int) {
	_ = unix.Setpriority(unix.PRIO_PGRP, pid, crowdedNice)
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), []byte(strconv.Itoa(crowdedNice)), 0)
}

package main

import (
	"os"
	"runtime/debug"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/threads"
)

// roomyGCPercent suits a process with a small heap and thousands of goroutines,
// whose stacks each collection must walk.
const roomyGCPercent = 200

// tuneRuntime suits Go's runtime to a node's role, for the life of the process.
func tuneRuntime(role cell.Role) {
	if role == cell.RoleStore {
		return // Its loop wakes other threads only when it needs them.
	}
	least := 2 // One may be waiting for the disk.
	if role == cell.RoleGateway {
		least = 1
		collectLess()
	}
	go threads.Fit(least)
}

func collectLess() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(roomyGCPercent)
	}
}

package lab

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
)

// frozen reports whether every thread of a process has stopped.
func frozen(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		stat, err := os.ReadFile(path)
		// The state follows the program's name, which is in brackets.
		state := bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:])
		if err == nil && len(state) > 0 && !bytes.ContainsAny(state[:1], "TtZX") {
			return false
		}
	}
	return true
}

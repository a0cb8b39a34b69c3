//go:build !linux

package lab

import "os/exec"

// frozen reports whether a process that was sent SIGSTOP has stopped. macOS
// suspends it within the call that sends the signal.
func frozen(int) bool { return true }

func traced(int) bool { return false }

// startTethered just starts the command: only Linux has a death signal.
func startTethered(cmd *exec.Cmd) error { return cmd.Start() }

//go:build !linux

package lab

// frozen reports whether a process that was sent SIGSTOP has stopped. macOS
// suspends it within the call that sends the signal.
func frozen(int) bool { return true }

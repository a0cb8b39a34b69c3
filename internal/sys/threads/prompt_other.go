//go:build !linux

package threads

// Prompt does nothing, as only Linux lets a thread ask for shorter turns.
func Prompt() {}

// Batch does nothing, as only Linux has such a policy.
func Batch() {}

// Favour does nothing here.
func Favour() {}

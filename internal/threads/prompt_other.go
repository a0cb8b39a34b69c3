//go:build !linux

package threads

// Prompt does nothing, as only Linux lets a thread ask for shorter turns.
func Prompt() {}

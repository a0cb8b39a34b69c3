//go:build !linux

package pace

func coreSeconds() (all, idle float64) { return 0, 0 }

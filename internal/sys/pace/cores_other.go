//go:build !linux

package pace

func coreTicks() (all, idle float64) { return 0, 0 }

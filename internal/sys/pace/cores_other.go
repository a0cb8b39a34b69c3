//go:build !linux

package pace

import "runtime"

func cores() int { return runtime.NumCPU() }

func coreTicks() (all, idle float64) { return 0, 0 }

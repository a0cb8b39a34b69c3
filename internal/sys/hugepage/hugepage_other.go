//go:build !linux

package hugepage

// Advise does nothing here.
func Advise(int64) {}

// Gather does nothing here.
func Gather() {}

func populate(uintptr) {}

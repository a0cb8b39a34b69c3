// Package long is the switch for the tests that take long: searches over many seeds, drills, models and loaded clusters.
//
// `go test ./...` leaves them out, or runs a small part of each. With CELLGATE_LONG=1 it runs them whole, as CI does.
package long

import (
	"os"
	"testing"
)

// On reports whether the long tests are wanted.
func On() bool { return os.Getenv("CELLGATE_LONG") != "" }

// Test skips the calling test unless the long tests are wanted.
func Test(t testing.TB) {
	t.Helper()
	if !On() {
		t.Skip("a long test; set CELLGATE_LONG=1 to run it")
	}
}

// Pick returns whole if the long tests are wanted, and otherwise quick.
func Pick[T any](quick, whole T) T {
	if On() {
		return whole
	}
	return quick
}

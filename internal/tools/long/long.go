// Package long is the switch for the tests that take long: searches over many seeds, drills, models and loaded clusters.
//
// `go test ./...` leaves them out, or runs a small part of each. With CELLGATE_LONG=1 it runs them whole, as CI does.
package long

import (
	"errors"
	"os"
	"strings"
	"testing"
)

// Variable is the environment variable that asks for the long tests.
const Variable = "CELLGATE_LONG"

// DeferVariable names a file. If it is set, each test that starts other programs adds its name to that file, and skips.
// CI runs them afterwards, by themselves: their nodes keep real time, and take a stall of the machine for a fault.
const DeferVariable = "CELLGATE_DEFER"

// On reports whether the long tests are wanted.
func On() bool { return os.Getenv(Variable) != "" }

// Test skips the calling test unless the long tests are wanted.
func Test(t testing.TB) {
	t.Helper()
	if !On() {
		t.Skip("a long test; set " + Variable + "=1 to run it")
	}
}

// Pick returns whole if the long tests are wanted, and otherwise quick.
func Pick[T any](quick, whole T) T {
	if On() {
		return whole
	}
	return quick
}

// Processes is like Test, for a test that starts other programs. It also skips under -short,
// with which the race detector runs the long tests: it would see nothing of those programs.
func Processes(t testing.TB) {
	t.Helper()
	Test(t)
	if testing.Short() {
		t.Skip("runs real processes")
	}
	if path := os.Getenv(DeferVariable); path != "" {
		if err := appendLine(path, strings.Split(t.Name(), "/")[0]); err != nil {
			t.Fatal(err)
		}
		t.Skip("deferred")
	}
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(line + "\n")
	return errors.Join(err, file.Close())
}

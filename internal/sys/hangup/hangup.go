// Package hangup holds back a SIGHUP from a program that is still starting, and does not yet know
// whether it is a node, which takes one for "reload".
//
// Go initialises a package as soon as those that it imports are ready. This one imports next to
// nothing, so it comes before the libraries that take most of the start. Keep it so.
package hangup

import (
	"os"
	"os/signal"
	"syscall"
)

var held = hold()

func hold() chan os.Signal {
	c := make(chan os.Signal, 1)
	if !signal.Ignored(syscall.SIGHUP) { // It is under nohup.
		signal.Notify(c, syscall.SIGHUP)
	}
	return c
}

// Release lets a SIGHUP end the program again, and so does one that was held back.
func Release() {
	signal.Stop(held)
	select {
	case <-held:
		_ = syscall.Kill(os.Getpid(), syscall.SIGHUP) // A process may always signal itself.
	default:
	}
}

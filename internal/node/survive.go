package node

import (
	"log/slog"
	"runtime/debug"
)

// Survive, when it is deferred, stops a panic, logs it as message and calls mend.
//
// It is for gateways and routers. They keep no data, and all have the same bugs, so a
// message that ended one could end them all. A store or a member must stop instead.
func Survive(log *slog.Logger, message string, mend func()) {
	if cause := recover(); cause != nil {
		log.Error(message, "panic", cause, "stack", string(debug.Stack()))
		mend()
	}
}

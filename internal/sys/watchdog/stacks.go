package watchdog

import (
	"bytes"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
)

// maxTraceBytes bounds the stacks of all goroutines.
const maxTraceBytes = 8 << 20

var betweenStacks = []byte("\n\n")

// stacks is the text of every goroutine's. All stand still while it is made, for seconds if one is very deep.
type stacks []byte

func allStacks() stacks {
	all := make([]byte, maxTraceBytes)
	return all[:runtime.Stack(all, true)]
}

// of returns one, which begins with its state in brackets.
func (all stacks) of(goroutine uint64) []byte {
	_, stack, _ := bytes.Cut(all, fmt.Appendf(nil, "\ngoroutine %d ", goroutine))
	stack, _, _ = bytes.Cut(stack, betweenStacks)
	return stack
}

// with returns those that have a frame.
func (all stacks) with(frame string) []byte {
	each := bytes.SplitAfter(all, betweenStacks)
	return bytes.Join(slices.DeleteFunc(each, func(stack []byte) bool { return !bytes.Contains(stack, []byte(frame)) }), nil)
}

// deepestStack returns the top of that stack. A profile names no goroutine, but reads only the top of each.
func deepestStack() []byte {
	var text bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&text, 1) // A buffer takes anything.
	return slices.MaxFunc(bytes.Split(text.Bytes(), betweenStacks), func(a, b []byte) int { return frames(a) - frames(b) })
}

func frames(stack []byte) int { return bytes.Count(stack, []byte("\n")) }

// anyIsDeep tells a recursion from many goroutines, as in a storm of connections. A profile has 128 frames of each at most.
func anyIsDeep() bool { return frames(deepestStack()) >= 120 }

// Explain logs the culprits, and where they are. Whatever is urgent comes first.
func (w *Watchdog) Explain(culprits []Culprit) {
	for _, c := range culprits {
		var stack []byte
		switch {
		case c.Cause == quarantine.Recursed:
			stack = deepestStack()
		case c.goroutine == 0:
			stack = allStacks().with(w.Frame)
		default:
			stack = allStacks().of(c.goroutine)
		}
		w.Log.Error("a call of the application has run away, and is quarantined; this process starts again", "call", c.String(), "cause", c.Cause.String(), "stack", string(stack))
	}
}

package watchdog

import (
	"bytes"
	"fmt"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"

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

// goroutineLabel is the key of the label that Goroutine sets. Goroutines that a call starts inherit it.
const goroutineLabel = "goroutine"

// deepFrames tells a recursion from many goroutines, as in a storm of connections. A profile has 128 frames of each at most.
const deepFrames = 120

// A profile lists the goroutines that have one stack and one label together, after their count.
var profiled = regexp.MustCompile(`(?m)^(\d+) @.*\n(?:# labels: .*"` + goroutineLabel + `":"(\d+)".*\n)?(?:#.*\n)*`)

// deepStack is the top of one. Its goroutine is zero if it has no label.
type deepStack struct {
	goroutine uint64
	top       []byte
}

// deepStacks goes by a profile, which reads only the top of each stack.
func deepStacks() (deep []deepStack) {
	var text bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&text, 1) // A buffer takes anything.
	for _, group := range profiled.FindAllSubmatch(text.Bytes(), -1) {
		if bytes.Count(group[0], []byte("\n")) >= deepFrames {
			count, _ := strconv.Atoi(string(group[1]))
			goroutine, _ := strconv.ParseUint(string(group[2]), 10, 64)
			deep = append(deep, slices.Repeat([]deepStack{{goroutine, group[0]}}, count)...)
		}
	}
	return deep
}

// deepCalls returns the top of each deep stack that is shown to be a call's, by its Head.Goroutine. The calls that
// name no goroutine cannot be told apart, so they are deep only if there is a stack left for every one of them.
func (b *Board) deepCalls() map[uint64][]byte {
	calls, deep := map[uint64]int{}, map[uint64][]byte{}
	for i := range b.Len() {
		if h := b.counters(i); h.InCall() {
			calls[b.Note(i).Goroutine]++
		}
	}
	left := 0
	for _, stack := range deepStacks() {
		if calls[stack.goroutine] == 0 || stack.goroutine == 0 {
			stack.goroutine, left = 0, left+1
		}
		deep[stack.goroutine] = stack.top
	}
	if left < calls[0] {
		delete(deep, 0)
	}
	return deep
}

// Explain logs the culprits, and where they are. Whatever is urgent comes first.
func (w *Watchdog) Explain(culprits []Culprit) {
	for _, c := range culprits {
		var stack []byte
		switch {
		case c.Cause == quarantine.Recursed:
			stack = w.Board.deepCalls()[c.goroutine]
		case c.goroutine == 0:
			stack = allStacks().with(w.Frame)
		default:
			stack = allStacks().of(c.goroutine)
		}
		w.Log.Error("a call of the application has run away, and is quarantined; this process starts again", "call", c.String(), "cause", c.Cause.String(), "stack", string(stack))
	}
}

// Package prefetch has the processor start fetching memory that is about to be used.
//
// A request waits tens of milliseconds for another site, and its memory leaves the cache meanwhile.
// Each first touch then takes as long as hundreds of instructions, but many can be under way at once.
// A prefetch reads and changes nothing, so it needs no lock. It has an effect only on amd64.
package prefetch

import "unsafe"

// mostBytes is about what a core can have under way.
const mostBytes = 1024

// Value fetches what p points to. It may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), mostBytes)) }

// Bytes fetches the start of b.
func Bytes(b []byte) {
	if len(b) > 0 {
		lines(unsafe.Pointer(&b[0]), uintptr(min(len(b), mostBytes)))
	}
}

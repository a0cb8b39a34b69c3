// Package prefetch has the processor start fetching memory that is about to be used.
//
// A request waits tens of milliseconds for another site, and its memory leaves the cache meanwhile.
// Each first touch then takes as long as hundreds of instructions, but many can be under way at once.
// A prefetch reads and changes nothing, so it needs no lock. It has an effect only on amd64.
package prefetch

import (
	"reflect"
	"unsafe"
)

// mostBytes is about what a core can have under way.
const mostBytes = 1024

// Value fetches what p points to. It may be nil.
func Value[T any](p *T) {
	if p != nil { // A fetch of no memory still searches the page tables.
		lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), mostBytes))
	}
}

// Bytes fetches the start of b.
func Bytes(b []byte) {
	if len(b) > 0 {
		lines(unsafe.Pointer(&b[0]), uintptr(min(len(b), mostBytes)))
	}
}

// Slice fetches the first items of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}

// Ends fetches the first and the last item of a queue, and the place of the next.
func Ends[T any](s []T) {
	Slice(s[:min(len(s), 1)])
	Slice(s[max(len(s)-1, 0):min(len(s)+1, cap(s))])
}

// Pointee fetches what v points to, if it is a pointer.
func Pointee(v any) {
	if p := reflect.ValueOf(v); p.Kind() == reflect.Pointer {
		lines(p.UnsafePointer(), min(p.Type().Elem().Size(), mostBytes))
	}
}

// Package invariant stops the process when Cellgate's own logic is wrong.
// Input from a client or a peer must never reach a check here.
package invariant

// Check panics unless ok. A store or controller that carried on past a broken
// invariant could give a wrong answer; one that stops only costs time.
func Check(ok bool, rule string) {
	if !ok {
		panic("broken invariant: " + rule)
	}
}

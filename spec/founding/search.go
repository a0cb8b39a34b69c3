// Package founding models the rules that let the controller's members start on any folders:
// how a history is founded (history.go), what its seed holds (seed.go), and how its leap is reserved
// (leap.go). It shares no code with the product. Its tests search every state, with all the rules and without each one.
package founding

// search visits every state that steps lead to. It returns how many there were, and whether all were sound.
func search[S comparable](first S, steps func(S, func(S)), sound func(S) bool) (states int, ok bool) {
	seen, queue := map[S]bool{first: true}, []S{first}
	for ; len(queue) > 0; queue = queue[1:] {
		if !sound(queue[0]) {
			return len(seen), false
		}
		steps(queue[0], func(next S) {
			if !seen[next] {
				seen[next], queue = true, append(queue, next)
			}
		})
	}
	return len(seen), true
}

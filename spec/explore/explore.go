// Package explore searches the small models whole.
package explore

// All visits every state that steps lead to. It returns how many there were, and whether all were sound.
func All[S comparable](first S, steps func(S, func(S)), sound func(S) bool) (states int, ok bool) {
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

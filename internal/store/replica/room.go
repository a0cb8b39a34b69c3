package replica

// leastRoom is the length of the smallest array that a room keeps.
const leastRoom = 16

// room is the array beneath a queue: a slice that grows at its end, and loses its first items. Left to append,
// such a slice would allocate again and again.
type room[T any] struct{ array []T }

// append is like the built-in, but may move the queue within its array. So no other slice may point there.
func (r *room[T]) append(queue []T, items ...T) []T {
	need := len(queue) + len(items)
	if need > cap(queue) {
		if size := max(2*need, leastRoom); len(r.array) < size*3/4 || len(r.array) > 4*size {
			r.array = make([]T, size)
		}
		queue = r.array[:copy(r.array, queue)]
		clear(r.array[max(len(queue), len(r.array)-need):]) // That is where they were.
	}
	return append(queue, items...)
}

// drop removes a queue's first n items.
func (r *room[T]) drop(queue []T, n int) []T {
	clear(queue[:n])
	if n == len(queue) && max(len(r.array), cap(queue)) > 16*leastRoom {
		r.array = nil
		return nil
	}
	return queue[n:]
}

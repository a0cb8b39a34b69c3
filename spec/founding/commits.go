package founding

// Bounds of the search of a memory's states.
const (
	epochsPerLeap = 2
	commitEpochs  = 3 * epochsPerLeap
	maxPosition   = 2
)

// furthest has the highest position that was committed in each epoch.
type furthest [commitEpochs]uint8

func (f furthest) since(epoch uint8) (position uint8) {
	for _, p := range f[epoch:] {
		position = max(position, p)
	}
	return position
}

// folders is what the stores and most members have of one cell. reached is the floor that the latest force showed.
type folders struct{ epoch, marker, position, forced, reached uint8 }

// memory is a state of one cell whose nodes may all go back to old folders, but for one member that remembers its commits.
// A restarted pair must not reopen without a commit since its marker, unless a later force has given that up. Nor may it stop for one that was.
type memory struct {
	now, backup folders
	// heard is what the member keeps, and owed what it should.
	heard, owed furthest
	// reverted and needless are the two ways to fail.
	reverted, needless bool
}

// commitRules are those that can be left out.
type commitRules struct {
	// keepsEach lets no commit of a later epoch replace one at a higher position.
	// forceForgets drops those of later epochs than a forced cell's, and sinceLeap only if it has not leapt since.
	keepsEach, forceForgets, sinceLeap bool
}

func (r commitRules) steps(s memory, visit func(memory)) {
	step := func(next memory) {
		if next.now.epoch < commitEpochs {
			visit(r.forget(next))
		}
	}
	if next := s; s.now.position < maxPosition {
		next.now.position++
		step(r.hear(next))
	}
	saved := s
	saved.backup = s.now
	step(saved)
	for _, from := range [...]folders{s.now, s.backup} {
		leapt := s
		leapt.now = from
		leapt.now.epoch = (from.epoch/epochsPerLeap + 1) * epochsPerLeap
		step(leapt)
	}
	if (s.now.epoch+1)%epochsPerLeap == 0 {
		return
	}
	moved := s
	moved.now.epoch++
	moved.now.marker = moved.now.epoch
	step(moved)
	// The pair restart, on true disks or old ones.
	floor, owed := s.heard.since(s.now.marker), s.owed.since(s.now.marker)
	for position := range s.now.position + 1 {
		next := moved
		next.now.position = position
		if position >= floor {
			next.reverted = position < owed
		} else {
			next.needless = position >= owed
			next.now.forced, next.now.reached = next.now.epoch, floor
			clear(next.owed[next.now.epoch+1:]) // A lost commit of the marker's own epoch looks like the new pair's.
		}
		step(next)
	}
}

func (r commitRules) hear(s memory) memory {
	epoch := s.now.epoch
	s.owed[epoch] = max(s.owed[epoch], s.now.position)
	if r.keepsEach || s.heard.since(epoch+1) == 0 {
		s.heard[epoch] = max(s.heard[epoch], s.now.position)
	}
	return s
}

func (r commitRules) forget(s memory) memory {
	c := s.now
	if !r.forceForgets || c.forced == 0 || r.sinceLeap && c.forced/epochsPerLeap != c.epoch/epochsPerLeap {
		return s
	}
	for epoch := c.epoch + 1; epoch < commitEpochs; epoch++ {
		if s.heard[epoch] <= c.reached {
			s.heard[epoch] = 0
		}
	}
	return s
}

func (s memory) sound() bool { return !s.reverted && !s.needless }

package replica

import "time"

// Stopwatch is a Host that can tell how long the application's calls have taken. With any other, a home goes by their number alone.
type Stopwatch interface {
	// TurnTime is how long the driver has been at its present turn. It is asked between calls, which shows that the turn is moving.
	TurnTime() time.Duration
}

const (
	// maxStint is how long a home goes on running batches, or timers, before it leaves the rest for later.
	maxStint = 50 * time.Millisecond
	// lightTurn is the time within which a turn has room for more timers than maxFires.
	lightTurn = 10 * time.Millisecond
)

func (c *Copy) turnTime() time.Duration {
	if s, ok := c.host.(Stopwatch); ok {
		return s.TurnTime()
	}
	return lightTurn
}

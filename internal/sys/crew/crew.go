// Package crew spreads a job in the background over the cores that callers leave idle.
package crew

import "sync"

// Crew is the goroutines of one job. It has one for each spare core, and always at least one.
type Crew struct {
	// Spare, if set, returns how many cores the job may use just now without resting.
	Spare func() int

	mu      sync.Mutex
	workers int
	// ended says that a worker has found nothing more to do.
	ended bool
}

func (c *Crew) spare() int {
	if c.Spare == nil {
		return 0
	}
	return c.Spare()
}

// Run calls work on each of the crew's goroutines, and waits for them all. work calls stay before it
// takes each piece of the job, which is when the crew grows or shrinks, and returns if that is false.
func (c *Crew) Run(work func(stay func() bool)) {
	var all sync.WaitGroup
	var worker func()
	worker = func() {
		dismissed := false
		work(func() bool {
			wanted := max(c.spare(), 1)
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.workers > wanted {
				c.workers, dismissed = c.workers-1, true
			} else if c.workers < wanted && !c.ended {
				c.workers++
				all.Go(worker)
			}
			return !dismissed
		})
		c.mu.Lock()
		defer c.mu.Unlock()
		if !dismissed {
			c.workers, c.ended = c.workers-1, true
		}
	}
	c.workers, c.ended = 1, false
	worker()
	all.Wait()
}

// Sharers returns 0 while each worker has a spare core, and need not rest. Otherwise it returns their
// number, by which each slows down, so that callers who come back in mid-piece meet one worker's load.
func (c *Crew) Sharers() int {
	spare := c.spare()
	c.mu.Lock()
	defer c.mu.Unlock()
	if workers := max(c.workers, 1); workers > spare {
		return workers
	}
	return 0
}

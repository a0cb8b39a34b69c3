package memdisk

import (
	"errors"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

var errMiss = errors.New("not in memory")

// try is that part of a Copy.
type try struct{ trying, missed bool }

type miss struct{}

func (miss) Fetch() error { return nil }

// BeginTry implements replica.Disk.
func (c *Copy) BeginTry() { c.try = try{trying: true} }

// EndTry implements replica.Disk.
func (c *Copy) EndTry() replica.Miss {
	missed := c.missed
	c.try = (try{})
	if missed {
		return miss{}
	}
	return nil
}

// MayMiss implements replica.Disk.
func (c *Copy) MayMiss() bool { return c.Misses != nil }

func (c *Copy) maybeMiss() error {
	c.missed = c.missed || c.trying && c.Misses != nil && c.Misses()
	if c.missed {
		return errMiss
	}
	return nil
}

// Prefetch implements replica.Cached.
func (*Copy) Prefetch(int, replica.Use) {}

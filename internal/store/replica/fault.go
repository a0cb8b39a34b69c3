package replica

import "errors"

// ErrLogLost means that entries which the state still needs have been read more
// than once, and are damaged.
var ErrLogLost = errors.New("entries in the log are damaged for good")

// discard ends a copy's standing after an error. Its new boot id is not the
// record's, so the controller pairs the cell again without relying on it.
//
// The copy gives up only what is proven useless. Every copy of a cell may meet an
// error at the same time, and then what they still hold is all there is.
func (c *Copy) discard(cause error) {
	c.seal()
	c.self.Boot = c.host.Damaged(c.id, cause)
	switch {
	case errors.Is(cause, ErrMachine):
		// Only the term is spoilt, so the data stays, as it would through a restart.
	case errors.Is(cause, ErrDiverged), errors.Is(cause, ErrOutvoted):
		c.erase(true)
	case errors.Is(cause, ErrLogLost):
		// It could hand its log to nobody, and must not pass for the later one.
		c.resetLog(c.applied)
		c.unsound = true
	default:
		c.unsound = true
	}
	if c.saving == 0 {
		c.takeRoles()
	}
}

// recheck ends the wait of an unsound copy whose disk has recovered or been refilled.
func (c *Copy) recheck() { c.unsound = c.unsound && !c.disk.Sound() }

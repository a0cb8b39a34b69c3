package replica

import (
	"errors"

	"github.com/ferrowise/cellgate/kv"
)

// ErrLogLost means that entries which the state still needs have been read more
// than once, and are damaged.
var ErrLogLost = errors.New("entries in the log are damaged for good")

// discard has a copy stand down after an error. It takes no further part in this term, and
// says so, and the controller pairs the cell again.
//
// The copy gives up only what is proven useless. Every copy of a cell may meet an
// error at the same time, and then what they still hold is all there is. So it keeps its
// boot id for as long as it keeps its log, which may be the only one left to vouch for the cell's.
func (c *Copy) discard(cause error) {
	c.seal()
	c.stoodDown, c.auditor = c.record.Epoch, auditor{}
	c.host.Damaged(c.id, cause)
	switch {
	case errors.Is(cause, kv.ErrMissing):
		c.takePrecaution()
	case errors.Is(cause, ErrMachine), historyMissIn(cause) != nil:
		// Only the term is spoilt.
	case errors.Is(cause, ErrDiverged), errors.Is(cause, ErrOverruled):
		c.self.Boot = c.host.NewBoot(c.id)
		c.erase(true)
	case errors.Is(cause, ErrLogLost):
		// It could hand its log to nobody, and must not pass for the later one.
		c.self.Boot = c.host.NewBoot(c.id)
		c.resetLog(c.applied)
		c.unsound = true
	default:
		c.unsound = true
	}
	if c.saving == 0 {
		c.takeRoles()
	}
}

// sitsOut reports whether the copy has stood down from the part that its record gives it. It
// never takes that up again: a home would not know what it had appended, or answered.
func (c *Copy) sitsOut() bool {
	r := &c.record
	return c.stoodDown >= max(r.Term(), 1) && (!r.State.Active() || r.Has(c.self))
}

// recheck ends the wait of an unsound copy whose disk has recovered or been refilled. A suspect also
// waits for its audit, or it would be paired again at once, and only repeat its dispute.
func (c *Copy) recheck() { c.unsound = c.unsound && (!c.disk.Sound() || c.isSuspect()) }

package cell

import "github.com/ferrowise/cellgate/codec"

// Epochs has an epoch for each cell. Its methods take nil for all zeros, and change no operand, so one may be shared.
type Epochs [Count]Epoch

// Max returns the later of each cell's two epochs.
func (e *Epochs) Max(other *Epochs) *Epochs {
	if e == nil {
		return other
	} else if other == nil {
		return e
	}
	later := e
	for id, epoch := range other {
		if epoch > later[id] {
			if later == e {
				later = new(*e)
			}
			later[id] = epoch
		}
	}
	return later
}

// Above returns just the epochs that are later than the known ones, or nil if none is.
func (e *Epochs) Above(known func(ID) Epoch) (later *Epochs) {
	if e == nil {
		return nil
	}
	for id, epoch := range e {
		if epoch > known(ID(id)) {
			if later == nil {
				later = new(Epochs)
			}
			later[id] = epoch
		}
	}
	return later
}

// CodeEpochs gives the layout of Epochs. Each is written as the bits in which it differs from the one
// before, since after a leap they are all large and alike.
func CodeEpochs(c *codec.Coder, e *Epochs) {
	var last Epoch
	for id := range e {
		change := e[id] ^ last
		codec.Uint(c, &change)
		last ^= change
		if c.Reading() {
			e[id] = last
		}
	}
}

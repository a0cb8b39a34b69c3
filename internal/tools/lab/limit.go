package lab

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab/wan"
)

// Limit is a fault that lets some of a site's traffic pass. See wan.Limits.
type Limit struct {
	PacketBytes, Kbit int
	DeadPercent       float64
	// Delay is added to each round trip, and LossPercent of packets are lost.
	Delay       time.Duration
	LossPercent float64
	// Inward spares what the site sends.
	Inward bool
}

// Limit restricts the links between a site and the others, in place of any limit that they have.
func (l *Lab) Limit(site string, limit Limit) error {
	at, err := l.parseSite(site)
	if err != nil {
		return err
	}
	const maxKbit, bytesPerKbit = 100_000_000, 125
	if limit.PacketBytes < 0 || limit.Kbit < 0 || limit.Kbit > maxKbit || limit.Delay < 0 || !within(limit.DeadPercent, 100) || !within(limit.LossPercent, 100) {
		return fmt.Errorf("%w: a size or a delay is not negative, a rate is from 0 to %d kbit/s, and a share from 0 to 100 percent", ErrInvalid, maxKbit)
	}
	limits := wan.Limits{
		PacketBytes: limit.PacketBytes, BytesPerSecond: limit.Kbit * bytesPerKbit, DeadShare: limit.DeadPercent / 100,
		Delay: limit.Delay, Loss: limit.LossPercent / 100,
	}
	if !limit.Inward {
		limits.Delay /= 2
	}
	if limits == (wan.Limits{}) {
		return fmt.Errorf("%w: give a size, a rate, a delay, or a share of lost packets or dead connections", ErrInvalid)
	}
	return l.changeFaults(func(f *wan.Faults) {
		for other := range cell.Site(l.Sites) {
			if other != at {
				f.Limits[other][at] = limits
			}
			if other != at && !limit.Inward {
				f.Limits[at][other] = limits
			}
		}
	})
}

package backup

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A home's state may be wrong under good checksums. So after a snapshot has read a range of keys, the standby checks
// that range of the live state. A row of the snapshot is either still there, and is checked, or has been replaced
// by an entry. The snapshot serves only for cuts after the check, so a restore applies that entry too.

// A comparison waits checkPatience for the standby, and asks again at each checkGap.
const checkPatience, checkGap = 5 * time.Second, 50 * time.Millisecond

// comparison is the standby's check of one snapshot.
type comparison struct {
	store Store
	id    cell.ID
	check replica.StateCheck
}

// beginComparison fails with errOvertaken if the standby cannot check now. The snapshot then waits, even if it is
// the cell's first and so holds back every cut: nothing else could tell that it is right.
func beginComparison(ctx context.Context, store Store, id cell.ID) (*comparison, error) {
	check, err := store.CheckState(ctx, id, replica.StateCheck{}, nil)
	if err != nil {
		return nil, errOvertaken
	}
	return &comparison{store: store, id: id, check: check}, nil
}

// ask has the standby check the keys beneath to, or all if that is nil. It does not wait for the answer.
func (c *comparison) ask(ctx context.Context, to []byte) error {
	return c.advance(ctx, to, &c.check.Asked)
}

// await waits until the standby has agreed on every key.
func (c *comparison) await(ctx context.Context) error {
	return c.advance(ctx, nil, &c.check.Agreed)
}

func (c *comparison) advance(ctx context.Context, to []byte, done *bool) error {
	for began := time.Now(); ; {
		check, err := c.store.CheckState(ctx, c.id, c.check, to)
		if err == nil {
			c.check = check
		}
		switch {
		case err == nil && *done:
			return nil
		case err == nil && !check.Asked:
		case err != nil && !errors.Is(err, replica.ErrCannotCheck), time.Since(began) > checkPatience, !clock.Sleep(ctx, checkGap):
			return errOvertaken
		}
	}
}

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
	// waived says that there is no check.
	waived bool
}

// beginComparison fails with errOvertaken if the snapshot is to wait. A cell that has none holds back every
// cut, so it waits only for checkPatience, unless its state is disputed.
func (u *Uploader) beginComparison(ctx context.Context, j *job, c *uploaded) (*comparison, error) {
	id := c.head.Cell
	check, err := u.store.CheckState(ctx, id, replica.StateCheck{}, nil)
	u.mu.Lock()
	defer u.mu.Unlock()
	since := &j.cells[id].uncheckableSince
	switch {
	case !errors.Is(err, replica.ErrCannotCheck) || len(c.head.Snapshots) > 0:
		*since = time.Time{}
	case since.IsZero():
		*since = time.Now()
	case time.Since(*since) > checkPatience:
		*since = time.Time{}
		return &comparison{waived: true}, nil
	}
	if err != nil {
		return nil, errOvertaken
	}
	return &comparison{store: u.store, id: id, check: check}, nil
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
	for began := time.Now(); !c.waived; {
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
	return nil
}

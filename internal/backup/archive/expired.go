package archive

import (
	"context"

	"github.com/ferrowise/cellgate/codec"
)

// The present retention does not tell which cuts an earlier, shorter one has removed. So the archive has a note of the
// highest, which is written before they go. It keeps them from being taken for lost, or pinned: nothing is removed on its word.

func (a *Archive) expiredName() string { return a.ID + "/expired" }

// expiredThrough returns the highest cut that has expired, or zero if there is no sound note.
func (a *Archive) expiredThrough(ctx context.Context) (cut uint64, err error) {
	err = a.getCoded(ctx, a.expiredName(), func(c *codec.Coder) { codec.Uint(c, &cut) })
	if Unusable(err) {
		return 0, nil
	}
	return cut, err
}

// noteExpired raises that number.
func (a *Archive) noteExpired(ctx context.Context, cut uint64) error {
	noted, err := a.expiredThrough(ctx)
	if err != nil || cut <= noted {
		return err
	}
	return a.putCoded(ctx, a.expiredName(), func(c *codec.Coder) { codec.Uint(c, &cut) })
}

package archive

import (
	"context"
	"errors"

	"github.com/ferrowise/cellgate/codec"
)

// Damage is the latest loss that was found in an archive. Earlier cuts may need
// the object, and only the newest is checked again, so the archive keeps the word.
type Damage struct {
	What      string
	UnixMicro int64
}

func (d *Damage) code(c *codec.Coder) {
	codec.String(c, &d.What)
	codec.Int(c, &d.UnixMicro)
}

func (a *Archive) damageName() string { return a.ID + "/damage" }

// PutDamage replaces the note of damage.
func (a *Archive) PutDamage(ctx context.Context, d Damage) error {
	return a.putCoded(ctx, a.damageName(), d.code)
}

// Damage returns the note, which is zero if there is none. One that is itself damaged must not stop the backup, and counts as none.
func (a *Archive) Damage(ctx context.Context) (d Damage, err error) {
	err = a.getCoded(ctx, a.damageName(), d.code)
	if errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) {
		return Damage{}, nil
	}
	return d, err
}

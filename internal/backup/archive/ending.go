package archive

import (
	"context"
	"errors"

	"github.com/ferrowise/cellgate/codec"
)

// MaxEndings bounds a list of them.
const MaxEndings = 16

// Ending says that the backup which was started at a time has left a place.
type Ending struct {
	Archive, URL     string
	StartedUnixMicro int64
}

type endings []Ending

func (list *endings) code(c *codec.Coder) {
	codec.Slice(c, (*[]Ending)(list), MaxEndings, func(c *codec.Coder, e *Ending) {
		codec.String(c, &e.Archive)
		codec.String(c, &e.URL)
		codec.Int(c, &e.StartedUnixMicro)
	})
}

func (a *Archive) unmarkedName() string { return a.ID + "/unmarked" }

// PutUnmarked replaces the list of endings whose own places could not be reached.
func (a *Archive) PutUnmarked(ctx context.Context, list []Ending) error {
	return a.putCoded(ctx, a.unmarkedName(), (*endings)(&list).code)
}

// Unmarked returns that list. One that is damaged counts as empty.
func (a *Archive) Unmarked(ctx context.Context) ([]Ending, error) {
	var list endings
	err := a.getCoded(ctx, a.unmarkedName(), list.code)
	if errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return list, err
}

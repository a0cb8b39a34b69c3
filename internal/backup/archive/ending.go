package archive

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/codec"
)

// MaxEndings bounds a list of them.
const MaxEndings = 16

// Ending says that the backup which was started at a time has left a place.
type Ending struct {
	Archive, URL     string
	StartedUnixMicro int64
}

// Mark records the ending in its place. No cut then expires there until the backup is started there again.
// The record sorts just after the setting that it ends, whatever the caller's clock says, so any number of callers may make it.
func (e Ending) Mark(ctx context.Context) error {
	a, err := OpenOwn(ctx, e.URL, e.Archive)
	if err != nil {
		return err
	}
	return a.markEnd(ctx, e)
}

// lookTimeout leaves the mark its time, in a place whose listings hang.
const lookTimeout = 3 * time.Second

func (a *Archive) markEnd(ctx context.Context, e Ending) error {
	look, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	// One with no cut has nothing to keep, and a start that has failed may be removing it.
	if last, err := a.Last(look); err == nil && last == "" {
		return nil
	}
	return a.PutRetention(ctx, endOf(time.UnixMicro(e.StartedUnixMicro)))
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

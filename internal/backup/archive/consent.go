package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate/codec"
)

// When most members restart, they found a new history of their log, and cannot tell their folders from older copies.
// Their setting may be one that an operator has ended since, in a way that never reached the archive. So the archive
// names the history in which an operator last started the backup here, and only a keeper of that one may remove cuts.

var errNoConsent = errors.New("most members have restarted since `backup start`, and their folders may hold a setting that was ended or changed later: " +
	"if the backup's place and retention are right, run `backup start` again")

func (a *Archive) consentName() string { return a.ID + "/consent" }

// PutConsent lets the keepers of a history remove cuts, and no others.
func (a *Archive) PutConsent(ctx context.Context, history uint64) error {
	return a.putCoded(ctx, a.consentName(), func(c *codec.Coder) { codec.Uint(c, &history) })
}

// PutFirstConsent is PutConsent if the archive has none, as when it is new, or of a release that wrote none.
func (a *Archive) PutFirstConsent(ctx context.Context, history uint64) error {
	// A place that is unmounted lacks everything, so the label must be there before and after.
	if err := a.Check(ctx); err != nil {
		return err
	}
	if err := a.find(ctx, a.consentName()); !errors.Is(err, ErrMissing) {
		return err
	}
	if err := a.Check(ctx); err != nil {
		return err
	}
	return a.PutConsent(ctx, history)
}

// CheckConsent fails unless the keepers of a history may remove cuts.
func (a *Archive) CheckConsent(ctx context.Context, history uint64) error {
	var given uint64
	err := a.getCoded(ctx, a.consentName(), func(c *codec.Coder) { codec.Uint(c, &given) })
	if Unusable(err) {
		return fmt.Errorf("%w: run `backup start` again", err)
	}
	if err == nil && given != history {
		return errNoConsent
	}
	return err
}

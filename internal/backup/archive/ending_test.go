package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// unlistable is a bucket whose listings hang.
type unlistable struct{ bucket }

func (unlistable) list(ctx context.Context, _ listing, _ func(string) bool) error {
	<-ctx.Done()
	return ctx.Err()
}

func (b unlistable) put(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return b.bucket.put(ctx, name, data)
}

func TestAnArchiveWhoseListingsHangIsStillMarkedAsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, started := must(Create(t.Context(), "file://"+t.TempDir(), "app")), time.Now()
		a.bucket = unlistable{a.bucket}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := a.markEnd(ctx, Ending{StartedUnixMicro: started.UnixMicro()})
		if latest := must(a.getPointer(t.Context(), a.retained())); err != nil || latest != a.retentionName(endOf(started)) {
			t.Errorf("the latest setting is %q: %v", latest, err)
		}
	})
}

package lab_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/wallet"
)

// A read that the standby must check takes an entry in the log.
func TestAHomeThatHasJustStartedAnswersReadsAlone(t *testing.T) {
	ctx, dir, options := t.Context(), labtest.Dir(t), lab.Options{Stores: 1, Gateways: 1, Binary: labtest.Binary(t), Tethered: true, DelayScale: lab.NoDelay}
	done(t, lab.Seed(ctx, dir, options, wallet.SeedSpec{Users: 1, Entries: 100_000}, nil))
	l, id := got(lab.Up(ctx, dir, options)), wallet.SeedAccount(0)
	logEnd := func() cell.Position {
		time.Sleep(2 * time.Second) // For the hot state to load, and for the home's report.
		c := got(l.Status(ctx)).Cells[cell.Of(id)]
		return c.Copies[slices.IndexFunc(c.Copies, func(held admin.Copy) bool { return held.Store == c.HomeStore })].Last.Position
	}
	const rounds = 20
	w, before := walletOf(t, l), logEnd()
	for range rounds {
		got(w.Account(ctx, id))
		got(w.Entries(ctx, id, client.Page{}))
		got(w.LookUp(ctx, id, got(w.Entries(ctx, id, client.Page{Before: 21}))[0].Key))
	}
	if taken := logEnd() - before; taken >= rounds { // A move takes one too.
		t.Errorf("the reads took %d entries", taken)
	}
}

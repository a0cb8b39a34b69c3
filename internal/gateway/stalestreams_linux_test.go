package gateway

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestAPausedGatewayRunsNoStreamWhoseCallerHasGone(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		c, closed, mute := r.dialHTTP2(t).sync().sync(), r.dialHTTP2(t).sync().sync(), r.dialHTTP2(t).sync().sync()
		mute.mute = true
		gone, hurried, present := c.pay(time.Minute), c.pay(300*time.Millisecond), c.pay(time.Minute)
		for range 64 { // The reset stays in the caller's kernel, behind these.
			_ = c.WriteRawFrame(0xff, 0, 0, make([]byte, 1<<14))
		}
		c.reset(gone)
		sent := make(chan *framed)
		r.pause(t, func() {
			go func() { sent <- c.flush() }()
			closed.pay(time.Minute)
			closed.flush().Close()
			mute.pay(time.Minute)
			mute.flush()
			time.Sleep(2 * staleAfter)
		})
		<-sent
		c.wants(hurried, "429")
		c.wants(present, "404")
		c.wants(c.pay(300*time.Millisecond), "404")
		mute.wants(1, "429")
		if n := r.writesRun(); n != 3 {
			t.Errorf("%d writes were run, and three callers were waiting", n)
		}
	})
}

func TestAStreamHeldThroughAPauseIsNotSentAheadOfItsReset(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	r.move(6, cell.Isolated, false)
	c := r.dialHTTP2(t)
	held := c.pay(time.Minute)
	c.sync()
	r.awaitWaiting(t, 1)
	r.pause(t, func() {
		c.reset(held)
		c.flush()
		time.Sleep(closeTime + staleAfter)
		r.move(9, cell.Open, false)
	})
	r.awaitWaiting(t, 0)
	if n := r.writesRun(); n != 1 {
		t.Errorf("%d writes were run, and one caller was waiting", n)
	}
}

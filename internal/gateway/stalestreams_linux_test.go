package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAPausedGatewayRunsNoStreamWhoseCallerHasGone(t *testing.T) {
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

// A ping that does not come back, while requests keep coming in crowds, is queued behind them.
func TestRequestsThatHaveQueuedAtTheCallerAreRefused(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dialHTTP2(t)
	_ = c.WriteWindowUpdate(0, 1<<30)
	send := func(want string) {
		for range crowd {
			c.open("GET /v1/accounts/ada", true)
		}
		for id := c.last - 2*(crowd-1); id <= c.last; id += 2 {
			if got := c.wants(id, ""); !strings.HasPrefix(got, want) {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	}
	c.sync().mute = true
	send("404")
	time.Sleep(closeTime)
	send("429")
	_ = c.WritePing(true, [8]byte{7: 1})
	send("404")
}

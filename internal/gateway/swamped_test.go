package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// A ping that does not come back, while requests keep coming in crowds, is queued behind them.
func TestRequestsThatHaveQueuedAtTheCallerAreRefusedUntilTheQueueIsShort(t *testing.T) {
	r := newRig(t, Options{})
	c := r.dialHTTP2(t)
	_ = c.WriteWindowUpdate(0, 1<<30)
	send := func(want string) {
		t.Helper()
		head := c.open("HEAD /v1/accounts/ada", true)
		for range crowd {
			c.open(fmt.Sprint("GET /v1/accounts/", c.last), true)
		}
		for id := head; id <= c.last; id += 2 {
			if got := c.wants(id, ""); !strings.HasPrefix(got, want) || strings.Contains(got, `"code"`) == (id == head) {
				t.Fatalf("stream %d got %s, want %s", id, got, want)
			}
		}
	}
	c.sync().mute = true
	c.reset(c.open(deposit, false))
	send("404")
	time.Sleep(hastyQueue)
	send("429")
	_ = c.WritePing(true, [8]byte{7: 1}) // It is late, so what follows it is old too.
	send("429")
	send("429")
	c.sync()
	send("404")
}

// A refusal helps only those behind it. Here each turn takes long, as on a machine that seldom gives the gateway a core.
func TestAGatewayThatIsBehindRefusesNoLoneCaller(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRig(t, Options{})
	c := r.dialHTTP2(t)
	c.sync()
	behind := 0
	for turn := 0; turn < 12 || behind == 0 && turn < 100; turn++ {
		r.shards.First.Step(func(*dispatcher, time.Duration) {
			c.open("GET /healthz", true)
			c.flush()
			time.Sleep(staleAfter + staleAfter/4)
		})
		c.wants(c.last, "200")
		if r.clients.Behind() {
			behind++
		}
	}
	if behind == 0 {
		t.Fatal("the loop never fell behind")
	}
}

func TestTheWayToADistantCallerIsNoQueue(t *testing.T) {
	t.Parallel()
	const roundTrip = 10 * hastyQueue
	c := newRig(t, Options{}).dialHTTP2(t)
	_ = c.WriteWindowUpdate(0, 1<<30)
	c.sync().mute = true
	time.Sleep(roundTrip)
	_ = c.WriteSettingsAck()
	c.reset(c.open(deposit, false))
	for range 2 {
		first := c.last + 2
		for range crowd {
			c.open(fmt.Sprint("GET /v1/accounts/", c.last), true)
		}
		for id := first; id <= c.last; id += 2 {
			c.wants(id, "404")
		}
		time.Sleep(hastyQueue)
	}
}

package drill

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/consumer"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/wallet"
)

// consumerStint is how long the consumer keeps one client. The next has the newest tokens, and may begin at another gateway.
const consumerStint = 5 * time.Second

// eventConsumer follows the events through a drill.
type eventConsumer struct {
	// Consumer is nil if the drill has none. It is its goroutine's until stop has returned.
	*consumer.Consumer
	target atomic.Pointer[load.Target]
	stop   func()
}

// connect begins at the gateway whose turn it is.
func (c *eventConsumer) connect(turn int) (*client.Client, error) {
	target := c.target.Load()
	config := client.Config{Token: target.Token, TLS: target.TLS}
	for i := range target.Gateways {
		config.Gateways = append(config.Gateways, target.Gateways[(turn+i)%len(target.Gateways)].URL)
	}
	return client.New(config)
}

func (r *run) maybeConsume() {
	if !r.consumes && !r.options.Events {
		return
	}
	c := &r.consumer
	ctx, cancel := context.WithCancel(r.ctx)
	ended := make(chan struct{})
	c.Consumer, c.stop = consumer.New(r.info.Regions), func() { cancel(); <-ended }
	r.atEnd(c.stop)
	go func() {
		defer close(ended)
		for turn := 0; clock.Sleep(ctx, consumerStint/100); turn++ {
			if via, err := c.connect(turn); err == nil {
				stint, cancel := context.WithTimeout(ctx, consumerStint)
				_ = c.Follow(stint, via) // An error that lasts is met again by checkConsumer.
				cancel()
				via.Close()
			}
		}
	}()
}

func (r *run) checkConsumer() {
	c := &r.consumer
	if c.Consumer == nil {
		return
	}
	c.stop()
	followed := c.Events
	via, err := c.connect(0)
	r.must(err)
	defer via.Close()
	accounts := r.canaries[:]
	for i := range users {
		accounts = append(accounts, wallet.SeedAccount(i))
	}
	ctx, cancel := context.WithTimeout(r.ctx, 4*check.Bound)
	defer cancel()
	r.must(c.Compare(ctx, via, accounts))
	r.demand(c.Withdrawals == 0 || r.only != nil, "a consumer's cursor was withdrawn, and no write was lost")
	r.demand(followed > 0, "the consumer got no event during the drill")
	r.say("events: %d match the ledgers; %d came during the drill, and the cursor was withdrawn %d times", c.Events, followed, c.Withdrawals)
}

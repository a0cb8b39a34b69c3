package gateway

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// flood sends many reads at once, and returns how many were served. The others must be refused for their rate.
func (r *rig) flood(t *testing.T, token string) int {
	var served atomic.Int64
	var wg sync.WaitGroup
	for range 20 {
		wg.Go(func() {
			for range 10 {
				if answer := r.do(t, "GET /v1/accounts/ada", "", token); answer.StatusCode == http.StatusOK {
					served.Add(1)
				} else {
					answer.is(429, "rate_limited").has("Retry-After", "1")
				}
			}
		})
	}
	wg.Wait()
	return int(served.Load())
}

func TestATokenIsHeldToItsRate(t *testing.T) {
	const rate = 10
	r := newRig(t, Options{})
	limited, other := r.grant(config.NamedToken{Name: "limited", Rate: rate}), r.grant(config.NamedToken{Name: "other", Rate: 1000})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	began := time.Now()
	// The bucket's two seconds, and this gateway's part of the credit, which is the least that a store out of reach would leave it.
	if served, most := r.flood(t, limited), rate*(4+time.Since(began).Seconds()); served < 2*rate/len(r.config().Gateways()) || float64(served) > most {
		t.Errorf("%d were served, and the most is %.0f", served, most)
	}
	if served := r.flood(t, other); served != 200 {
		t.Errorf("of another token's 200 requests, %d were served", served)
	}
	eventually(t, "the token is served again", func() bool { return r.do(t, "GET /v1/accounts/ada", "", limited).StatusCode == http.StatusOK })

	var traffic msg.Traffic
	for d := range r.shards.Cores {
		d.counts.moveTraffic(&traffic)
	}
	if traffic.Failed > 0 || len(r.logged.with(`"denied"`)) == 0 {
		t.Errorf("%d count as the cluster's failures, and %d are logged", traffic.Failed, len(r.logged.with(`"denied"`)))
	}
	r.finalized.Store(uint32(cellgate.V1))
	r.do(t, "GET /v1/accounts/ada", "", limited).is(409, "not_finalized")
}

func TestNoRequestWaitsForEverForAStoreThatGivesNoPermits(t *testing.T) {
	r := newRig(t, Options{})
	limited := r.grant(config.NamedToken{Name: "limited", Rate: 50})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.cluster.mute.Store(true)
	if served := r.flood(t, limited); served == 0 || served == 200 {
		t.Errorf("%d of 200 were served", served)
	}
}

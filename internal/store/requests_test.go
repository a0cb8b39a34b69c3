package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// On a shared core most of a turn is the wait for that core, whatever the batch. These times are a lab's, on two full cores.
func TestAStoreThatSharesItsCoreKeepsUpWithALoadThatFits(t *testing.T) {
	const fixed, each, apart = 80 * time.Millisecond, 60 * time.Microsecond, time.Second / 2000
	w := newWorker(&store{})
	var next time.Duration
	served := 0
	for now := time.Duration(0); now < 10*time.Second; now += fixed {
		for ; next <= now; next += apart {
			w.queue.Push(next, msg.Addr{}, &msg.Request{Cell: cell.ID(next / apart % cell.Count), Cost: 1, Timeout: time.Minute})
		}
		w.shedder.consult(now, &w.queue, admission.Unanswered{})
		w.queue.Sweep(func(msg.Addr, msg.Message) {})
		began := now
		w.serveBatch(func(run []arrival) time.Duration {
			served, now = served+len(run), now+time.Duration(len(run))*each
			return now - began
		})
	}
	if came := int(next / apart); served != came {
		t.Errorf("%d of %d requests were served, though all would take %d%% of its time", served, came, 100*each/apart)
	}
}

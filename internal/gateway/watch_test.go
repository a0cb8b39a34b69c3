package gateway

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/outbox"
)

// deliver has one account's cell take the messages of another's, and returns a function that brings the sender the acknowledgement.
func (f *fakeCluster) deliver(payer, payee string) (settle func()) {
	from, to := cell.Of(payer), cell.Of(payee)
	stamp := func() replica.Stamp {
		f.position++
		return replica.Stamp{Mark: cell.Mark{Epoch: f.route.Epoch, Position: f.position}}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	batch, _, _ := f.machines[from].OutboxBatch(f.states[from], to, f.position, outbox.MaxBatchMessages)
	ack := must(f.machines[to].Receive(f.states[to], stamp(), from, batch))
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		must(0, f.machines[from].Settle(f.states[from], stamp(), to, ack))
	}
}

func TestOnceAPayeesCellHasSaidCompletedNothingSaysPending(t *testing.T) {
	const ada, wait, hurry = " /v1/accounts/ada", "Cellgate-Wait: settled", "Cellgate-Timeout-Ms: 300"
	r := newRig(t, Options{})
	pay := func(key, want string) {
		t.Helper()
		r.do(t, "POST"+ada+"/transfers", `{"to":"bob","amount":1}`, "Idempotency-Key: "+key, wait).is(200).has("Cellgate-Transfer", want)
	}
	r.do(t, "PUT"+ada, "").is(201)
	r.do(t, deposit, five, key).is(200)

	pay("early", "pending") // The fake keeps no read.
	settle := r.cluster.deliver("ada", "bob")
	pay("early", "pending")
	r.do(t, "GET"+ada+"/transfers/early", "").is(200, `"status":"pending"`)
	settle()
	pay("early", "returned")

	r.do(t, "PUT /v1/accounts/bob", "").is(201)
	pay("paid", "pending")
	r.do(t, "GET"+ada+"/transfers/paid", "").is(200, `"status":"pending"`)
	settle = r.cluster.deliver("ada", "bob")
	pay("paid", "completed")
	r.do(t, "GET"+ada+"/transfers/paid", "").is(200, `"status":"completed"`)

	r.spoil(func(m *msg.Reply) bool { return m.Cell != cell.Of("bob") })
	r.do(t, "GET"+ada+"/transfers/paid", "", hurry).is(503, "cell_unavailable", "payee").has("Retry-After", "1")
	r.do(t, "POST"+ada+"/withdrawals", `{"amount":4}`, "Idempotency-Key: rest").is(200)
	r.do(t, "POST"+ada+"/status", `{"status":"closed"}`, "Idempotency-Key: close").is(503, "cell_unavailable", "not applied")
	settle()
	r.do(t, "GET"+ada+"/transfers/paid", "").is(200, `"status":"completed"`)
	r.do(t, "POST"+ada+"/status", `{"status":"closed"}`, "Idempotency-Key: close").is(200)
}

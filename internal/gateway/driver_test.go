package gateway

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestPanicInRoutingEndsOnlyTheRequestsInHand(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.move(6, cell.Isolated, false)
	held := r.dial(t, r.head(len(five))+five)
	r.awaitWaiting(t, 1)

	r.shards.Post(msg.To(cell.FirstStore), []msg.Message{(*msg.Routes)(nil)})
	held.answer().is(504, "outcome_unknown")

	r.move(9, cell.Open, false)
	r.do(t, deposit, five, key).is(200, `"balance":5`)
}

package gateway

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/wallet/service"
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

func TestAPanicInInquiryCostsOnlyItsOwnRequest(t *testing.T) {
	app := service.App
	app.Inquiry = func([]byte) []byte { panic("a bug") }
	r := newRigFor(t, app, Options{}, nil)
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.spoil(func(*msg.Reply) bool { return false })
	stamped := r.dial(t, strings.Replace(r.head(len(five)), key, key+"-stamped\r\nCellgate-Epoch: 5", 1)+five)
	eventually(t, "it has been run", func() bool { return r.writesRun() > 1 })
	r.move(6, cell.Isolated, false)
	r.spoil(nil)
	other := r.dial(t, r.head(len(five))+five)
	r.awaitWaiting(t, 2)

	r.move(9, cell.Open, false)
	stamped.answer().is(504, "outcome_unknown")
	other.answer().is(200, `"balance":10`)
}

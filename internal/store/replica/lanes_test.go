package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// lanedCourier sends each write to the recipient in its first byte.
type lanedCourier struct {
	*courier
	got map[byte]int
	// Each of the shop's messages in a lane writes so many bytes, or is put off if the shop fails.
	shopBytes int
	shopFails bool
}

const shop, friend = 's', 'f'

func newLanedCourier(t *testing.T) *lanedCourier {
	return newCourier(t, func(c *courier) { c.laned = &lanedCourier{courier: c, got: map[byte]int{}} }).laned
}

func (c *lanedCourier) Execute(tx kv.Tx, at replica.Stamp, command []byte) ([]byte, error) {
	c.rows.Writing(tx)
	c.Outbox.Send(at, outbox.Envelope{To: theCell, Recipient: string(command[:1])}, command)
	return nil, c.rows.Err()
}

func (c *lanedCourier) LaneBatch(state kv.Reader, to cell.ID, lane cellgate.Lane, applied cell.Position, maxRead int) (body []byte, read int, _ error) {
	c.rows.Reading(state)
	body, read = c.Outbox.LaneBatch(to, lane, applied, maxRead)
	return body, read, c.rows.Err()
}

func (c *lanedCourier) Receive(tx kv.Tx, _ replica.Stamp, from cell.ID, batch []byte) ([]byte, error) {
	c.rows.Writing(tx)
	inLane := outbox.BatchLane(batch) != 0
	return c.Outbox.Receive(from, batch, func(payload []byte) outbox.Verdict {
		if inLane && c.shopFails {
			return outbox.Verdict{Later: true}
		} else if inLane && c.shopBytes > 0 {
			tx.Put([]byte("x"), make([]byte, c.shopBytes))
		}
		c.got[payload[0]]++
		return outbox.Verdict{}
	}), nil
}

func (c *lanedCourier) pay(recipient byte, n int, apart time.Duration) {
	for i := range n {
		body := fmt.Append([]byte{recipient}, i)
		c.group.Step(c.now, msg.To(cell.FirstGuest), &msg.Request{Cell: theCell, Epoch: c.script.record.Epoch, Write: true, Body: body})
		c.wait(apart)
	}
}

func TestALaneKeepsUpWithASteadyFlow(t *testing.T) {
	c := newLanedCourier(t)
	c.pay(shop, 3000, time.Millisecond)
	lane := c.LaneOf(theCell, string(shop))
	c.wait(commitTime + farWay + 60*time.Millisecond)
	if lane == 0 || c.got[shop] != 3000 {
		t.Errorf("%d of 3000 have come by lane %d", c.got[shop], lane)
	}
}

func TestAStuckLaneIsReportedAndHoldsUpNoOther(t *testing.T) {
	c := newLanedCourier(t)
	c.shopFails = true
	c.pay(shop, 200, time.Millisecond)
	c.pay(friend, 10, time.Second)
	if stalls := c.group.Stalls(c.now); c.got[friend] != 10 || len(stalls) != 1 || stalls[0].For < 9*time.Second {
		t.Errorf("the friend has %d of 10, and the stalls are %+v", c.got[friend], stalls)
	}
	c.shopFails = false
	c.wait(12 * time.Second)
	if c.got[shop] != 200 || c.Pending() > 0 || len(c.group.Stalls(c.now)) > 0 {
		t.Errorf("the shop has %d of 200, %d are pending, and the stalls are %+v", c.got[shop], c.Pending(), c.group.Stalls(c.now))
	}
}

func TestLanesLeaveRoomForLaneZero(t *testing.T) {
	c := newLanedCourier(t)
	c.shopBytes = 100 << 10
	c.pay(shop, 60, time.Millisecond)
	c.wait(farWay)
	c.pay(shop, 300, 3*time.Millisecond)
	c.pay(friend, 1, farWay/2)
	// All that is on its way comes at once, and is more than the home may have unapplied. The friend's is last.
	for i := range c.carried {
		c.carried[i].at = 0
	}
	c.wait(time.Millisecond)
	if c.got[friend] != 1 || c.got[shop] == 360 {
		t.Errorf("the friend has %d of 1, and the shop %d of 360", c.got[friend], c.got[shop])
	}
	c.wait(time.Minute)
	if c.got[shop] != 360 {
		t.Errorf("in the end the shop has %d of 360", c.got[shop])
	}
}

package admission_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestOnlyCommittedWritesAreTimed(t *testing.T) {
	var c admission.Commits
	var now time.Duration
	from, other := msg.To(cell.FirstGuest), msg.To(cell.FirstGuest+1)
	serve := func(id uint64, write bool, took time.Duration, status msg.Status) {
		c.Began(now, from, &msg.Request{ID: id, Write: write})
		c.Answered(now, other, &msg.Reply{ID: id})
		now += took
		c.Answered(now, from, &msg.Reply{ID: id, Status: status})
	}
	c.Began(now, from, &msg.Request{ID: 1000, Write: true}) // It is never answered.
	now += 6 * second
	for id := range uint64(50) {
		serve(3*id, true, 300*ms, msg.Done)
		serve(3*id+1, false, ms, msg.Done)
		serve(3*id+2, true, 600*ms, msg.Unknown)
	}
	if got := c.Usual(now).Round(10 * ms); got != 300*ms {
		t.Errorf("writes of 300 ms are said to take %v", got)
	}
	if got := c.Usual(now + 2*second); got != 0 {
		t.Errorf("2 s after the last write, they are said to take %v", got)
	}
}

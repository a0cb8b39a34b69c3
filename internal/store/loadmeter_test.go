package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestLoadMeter(t *testing.T) {
	var e loadMeter
	var turn tally
	now, cpu := time.Hour, time.Minute
	run := func(d time.Duration, eachTick func()) (got msg.Load) {
		for end := now + d; now < end; now += replica.TickInterval {
			turn = tally{}
			eachTick()
			e.add(&turn)
			got = e.measure(now, false, func() time.Duration { return cpu })
		}
		got.At = 0
		return got
	}
	expect := func(what string, got, want msg.Load) {
		t.Helper()
		if got != want {
			t.Errorf("%s: got %+v, want %+v", what, got, want)
		}
	}
	entries := &msg.Append{Entries: make([]cell.Entry, 2)}
	expect("at work", run(2*time.Second, func() {
		cpu += 3 * time.Millisecond
		turn.took(&e, entries, 5*time.Millisecond)
		turn.sent(&e, entries)
		turn.sent(&e, &msg.Reply{})
		turn.sent(&e, &msg.Reply{Body: make([]byte, 4*replyBytesPerUnit)})
	}), msg.Load{Wait: 5 * time.Millisecond, LogWait: 5 * time.Millisecond, Work: 100 * (2 + 2 + 1 + 5), CPU: 300 * time.Millisecond})
	expect("refusing", run(2*time.Second, func() { turn.sent(&e, &msg.Reply{Status: msg.Overloaded}) }), msg.Load{Shedding: true, Work: 25})
	expect("idle", run(2*time.Second, func() {}), msg.Load{})

	now += 700 * time.Millisecond
	if got := run(300*time.Millisecond, func() {}); got.Wait < 700*time.Millisecond-periodTime {
		t.Errorf("a pause of 700ms shows as a wait of %v", got.Wait)
	}
	expect("after a pause", run(200*time.Millisecond, func() {}), msg.Load{})
}

func TestTheCellOfAPayeeOfAllHasMoreWorkThanAnyPayers(t *testing.T) {
	const payee, creditsInABatch = 33, 8
	var e loadMeter
	var turn tally
	for payer := range cell.ID(20) {
		for range creditsInABatch {
			turn.sent(&e, &msg.Reply{Cell: payer})
		}
		turn.took(&e, &msg.OutboxBatch{Cell: payee, From: payer, Body: make([]byte, creditsInABatch*messageBytesPerUnit)}, 0)
		turn.took(&e, &msg.OutboxAck{Cell: payer, From: payee}, 0)
	}
	if received, payers := e.cells[payee].received.Load(), e.cells[0].answers.Load()+e.cells[0].received.Load(); received < 20*payers {
		t.Errorf("the payee's cell has %d units of work, and each of 20 payers' has %d", received, payers)
	}
}

package wire

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestASenderWritesAsSeldomAsItsPeerReads(t *testing.T) {
	c := newCluster(t)
	store, other, gateway := c.start("a-store-1"), c.start("b-store-1"), c.start("a-gateway-1")
	gateway.Send(store.addr, &msg.Request{})
	guest := store.next().from
	for _, step := range []struct{ round, want time.Duration }{{8 * time.Millisecond, 8 * time.Millisecond}, {0, 0}, {time.Hour, maxRound}} {
		store.round.Store(int64(step.round))
		store.Send(guest, &msg.Reply{})
		gateway.expect(store.addr, &msg.Reply{})
		if got := gateway.conn(store.addr.Node, msg.LaneMain).spacing(); got != step.want {
			t.Fatalf("with rounds of %v, the gateway spaces its writes by %v", step.round, got)
		}
	}

	// A batch is flushed for each request. The writes are counted, so a slow machine cannot fail this.
	conn, batch, began := gateway.conn(store.addr.Node, msg.LaneMain), gateway.NewBatch(), time.Now()
	const requests = 100
	writes := map[time.Duration]bool{}
	for id := range uint64(requests) {
		batch.Send(store.addr, &msg.Request{ID: id})
		batch.Flush()
		conn.mu.Lock()
		writes[conn.lastWrite] = true
		conn.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
	if most := 2*int(time.Since(began)/maxRound) + 3; len(writes) > most {
		t.Errorf("%d requests took %d writes, and may take %d", requests, len(writes), most)
	}
	for id := range uint64(requests) {
		if got := store.next().message.(*msg.Request).ID; got != id {
			t.Fatalf("got request %d, want %d", got, id)
		}
	}

	// A failover's messages go between stores.
	store.connect(other, msg.LaneMain)
	if got := other.conn(store.addr.Node, msg.LaneMain).spacing(); got != 0 {
		t.Errorf("another store spaces its writes by %v", got)
	}
}

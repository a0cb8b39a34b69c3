package wan

import (
	"strings"
	"testing"
	"time"
)

func (r *rig) limit(l Limits) {
	var f Faults
	f.Limits[0][1] = l
	r.set(f)
}

func TestALargePacketHoldsUpItsConnectionOnly(t *testing.T) {
	withRig(t, func(r *rig) {
		r.limit(Limits{PacketBytes: 100})
		client, server := r.pair()
		large := strings.Repeat("x", 101)
		r.send(client, large)
		r.send(client, "small")
		r.send(server, large)
		r.expect(client, large)
		r.pair()
		r.expectSilence(server)
		r.set(Faults{})
		r.expect(server, large+"small")
	})
}

func TestDeadConnectionsCarryNothingUntilHealed(t *testing.T) {
	withRig(t, func(r *rig) {
		client, server := r.pair()
		r.limit(Limits{DeadShare: 1})
		r.send(client, "held")
		r.expectSilence(server)
		r.set(Faults{})
		r.expect(server, "held")
	})
}

func TestAThinLinkDelaysItsOtherConnectionsToo(t *testing.T) {
	thin, shared := path{Limits: Limits{BytesPerSecond: 1000}}, new(queue)
	bulk, beats := pipe{path: thin, queue: shared}, pipe{path: thin, queue: shared}
	bulk.send(0, kindData, make([]byte, 5000))
	beats.send(0, kindData, make([]byte, 10))
	if _, at, _ := bulk.next(); at != 5*time.Second {
		t.Errorf("5,000 bytes arrive after %v at 1,000 a second", at)
	}
	if _, at, _ := beats.next(); at != maxQueueTime+10*time.Millisecond {
		t.Errorf("10 bytes behind a full queue arrive after %v", at)
	}
}

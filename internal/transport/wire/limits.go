package wire

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Limits on memory. Past any of them a message is dropped and counted.
const (
	// MaxGatewayBytes bounds a message from a gateway: the largest HTTP body, with
	// room to spare. Other nodes may send up to msg.MaxBytes.
	MaxGatewayBytes = 2 << 20

	// maxQueueBytes bounds what waits for one connection.
	maxQueueBytes = 2 * msg.MaxBytes
	// A queue owns its first ownQueueBytes, so that beats and small answers always
	// fit. It borrows the rest from a budget that all queues share.
	ownQueueBytes    = 32 << 10
	guestBudgetBytes = 128 << 20
	peerBudgetBytes  = 256 << 20
)

// failoverBurstBytes is room for what one store sends another as they take over cells together: the log that the
// spare lacks, and the writes that gateways have held. That is half a second of those cells' writes, all at once.
const failoverBurstBytes = 2 << 20

// maxMessageBytes bounds a message from a node in this role.
func maxMessageBytes(sender cell.Role) int {
	if sender == cell.RoleGateway {
		return MaxGatewayBytes
	}
	return msg.MaxBytes
}

// tuning holds the times that differ by role. Tests shorten them.
type tuning struct {
	// coalesce is the time between writes to a gateway's busy connection.
	coalesce time.Duration

	// tick is the unit of the counts below. See conn.checkHealth.
	tick                              time.Duration
	silentTicks, pingTicks, idleTicks int
	drainTicks                        int

	connectTimeout, handshakeTimeout time.Duration
	// acceptTimeout is how long a stranger has to prove who it is.
	acceptTimeout          time.Duration
	minBackoff, maxBackoff time.Duration
	// spreadPerPeer, times the number of peers, is the time over which dials
	// are spread while no message waits for them.
	spreadPerPeer time.Duration
}

func tuningFor(role cell.Role) tuning {
	t := tuning{
		coalesce:    2 * time.Millisecond,
		tick:        500 * time.Millisecond,
		silentTicks: 4,
		pingTicks:   30,
		idleTicks:   90,
		// The kernel waits a second before it repeats a SYN, and then ever longer,
		// so a fresh attempt finds a healed link sooner.
		connectTimeout: time.Second,
		// Two round trips of 180 ms, and two lost packets.
		handshakeTimeout: 2 * time.Second,
		acceptTimeout:    5 * time.Second,
		minBackoff:       50 * time.Millisecond,
		maxBackoff:       500 * time.Millisecond,
	}
	t.drainTicks = int(DrainTime / t.tick)
	if role == cell.RoleGateway {
		// Gateways come by the thousand. If they gave up on a store that is only
		// busy, their handshakes would make it busier.
		t.silentTicks = 6
		t.handshakeTimeout += maxAdmissionWait
		t.maxBackoff = 1500 * time.Millisecond
		t.spreadPerPeer = 50 * time.Millisecond
	}
	return t
}

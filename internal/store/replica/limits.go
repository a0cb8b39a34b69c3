package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// TickInterval is how often a driver calls Group.Tick, Heartbeater.Tick and RoutePublisher.Tick.
const TickInterval = 10 * time.Millisecond

// pulseInterval is how often a copy probes its followers, feeds its spare,
// applies what it follows, sends from its outbox and reports. Copies take turns over
// the ticks in between, so that no one tick is long.
const pulseInterval = 50 * time.Millisecond

// CalmTickInterval is often enough for the Tick of a Group that pulses together, while
// none of its cells is moving. It is due at each multiple.
const CalmTickInterval = pulseInterval

// A follower is sent something at each multiple of one of these, at most, so that
// cells which share a follower also share packets.
const (
	spareInterval     = 2 * pulseInterval
	idleSpareInterval = 4 * pulseInterval
	// idleProbeInterval is for the standby of a cell that has had no request for idleAfter.
	idleProbeInterval, idleAfter = 2 * pulseInterval, time.Second
)

// maxBackoff bounds the wait between probes, and so how late a sender notices that a link has healed.
const maxBackoff = 500 * time.Millisecond

// Leases.
const (
	// MaxLease bounds a standby's promise. A home asks for no more than keeps
	// its lease unbroken, since a failover must wait the promise out.
	MaxLease = 1200 * time.Millisecond
	// No way between two sites takes over wayTrip. The rest of a round trip is a wait for full stores, and varies so much
	// that a lease allows for it waitFactor times more.
	wayTrip, waitFactor = 200 * time.Millisecond, 4
	// longestTrip bounds what one slow answer adds to the measure of a round trip.
	longestTrip = 400 * time.Millisecond
	// ShortLease is the most that a home asks for only to save probes.
	ShortLease = 400 * time.Millisecond
	// leaseSlack is how late a probe's answer may be without the lease running out.
	leaseSlack = 70 * time.Millisecond
	// leaseMargin: a home uses all but 1/leaseMargin of a promise, which allows
	// for its clock running that much slower than the standby's.
	leaseMargin = 10
	// minProbeGap spaces the probes sent for reads that have no lease.
	minProbeGap = 2 * time.Millisecond
)

// Admission.
const (
	maxUnappliedBytes   = 8 << 20
	maxUnappliedEntries = 1 << 16
	// Other cells' batches and acknowledgements get in for a little longer than callers, who retry far more often
	// and would take all the room that comes free.
	maxSettlingBytes   = maxUnappliedBytes + 2<<20
	maxSettlingEntries = maxUnappliedEntries + maxUnappliedEntries/4
	// Writes stop while the standby's apply lag is past both of these, which
	// bounds the work left at a promotion.
	maxApplyLag        = 300 * time.Millisecond
	maxApplyLagEntries = 4096
	// Writes also stop while one has waited maxDeliveryAge to reach the standby. That keeps a thin link well short of the age
	// at which its pair is given up. Two lost packets can take as long, so gateways are told to try again, and not to shed.
	maxDeliveryAge = 2 * time.Second
	// One that has arrived waits only for syncs, which later writes would share. It may take twice as long as the
	// last, up to maxCommitAge, which is over two syncs of 3 s at each of the pair.
	maxCommitAge = 13 * time.Second
	// maxQuiet is how long a follower may be silent before it is sent only probes. If it is the standby, the
	// home then refuses writes, rather than append them with an unknown outcome.
	maxQuiet        = 1500 * time.Millisecond
	maxWaitingReads = 1 << 15
	maxWait         = 1500 * time.Millisecond
	maxParkedBytes  = 4 << 20
	// itemOverheadBytes is what an entry or a message costs beyond its payload.
	itemOverheadBytes = 64
)

// Replication.
const (
	maxAppendBytes = 256 << 10
	maxWindowBytes = 4 << 20
	maxCacheBytes  = maxUnappliedBytes + maxWindowBytes
	maxApplyBytes  = 256 << 10
	// spareBatchEntries is enough for a spare to be fed at each pulse, and not
	// at every other.
	spareBatchEntries = 64
	// nearEntries and nearBytes are how far behind a follower may be and still
	// be better served by the log than by a tail and a snapshot.
	nearEntries = 4096
	nearBytes   = 2 << 20
	// settlePatience is how long a holder that is further behind gets to flush its state, before it is sent all the log after all.
	settlePatience = 1500 * time.Millisecond
	// maxCurrentLag is how far behind a follower may be and still take over.
	maxCurrentLag = 700 * time.Millisecond
	maxLagSamples = 256
)

// A cache has room for all that a home may have sent and not written; see mayLeadBy.
const _ uint = maxCacheBytes - maxSettlingBytes

// Messages between cells.
const (
	// MaxOutboxDelay is how long a batch or an acknowledgement may be kept on its way, to share packets.
	// A payee is to see the money within two round trips and 50 ms, of which the way and the commit take one and a half.
	MaxOutboxDelay = 2 * msg.OutboxHopDelay
	// minBatchGap spaces the batches of a run, so that a busy pair of cells sends fewer than it has messages.
	minBatchGap = 2 * TickInterval
	// An entry takes no more batches or acknowledgements once it has maxSharedBytes, and no more than maxWaitingAcks wait for one.
	maxSharedBytes, maxWaitingAcks = 16 << 10, 256
	batchTimeout                   = 500 * time.Millisecond
	maxBatchTries                  = 4 // beyond which the time-out stops growing
	// maxStuckPause is the longest between offers of messages that their receiver keeps failing on.
	maxStuckPause = 10 * time.Second
	// routePatience outlasts a failover, so that asking adds nothing to one.
	routePatience = 3 * time.Second
	// detourTime is how long batches keep to a way round a cut link.
	detourTime = 5 * time.Second
)

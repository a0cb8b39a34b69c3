package shard

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// fullBatch is so many messages that they fill their packets, and a loop would gain nothing by sleeping while more gather.
const fullBatch = 2048

// Letter is a message that waits for its loop.
type Letter struct {
	From    msg.Addr
	Message msg.Message
}

// inboxes holds what has been read for each loop. The first loop's is always open.
type inboxes struct {
	// further has a bit for each other inbox that is open, and so is given routes.
	further atomic.Uint64
	// A router's requests are dealt to the loops below dealt.
	dealt atomic.Int32
	boxes [route.MaxLoops]inbox
}

type inbox struct {
	_    cpu.CacheLinePad
	loop *eventloop.Loop
	// backlog counts the messages that wait, and those that the loop last took.
	backlog atomic.Int32

	mu      sync.Mutex
	letters []Letter
	// waiting counts the messages in letters.
	waiting int
}

// Label is for wire.Net.Pack. A parcel is opened once, so it is never for every loop.
func Label(m msg.Message) int {
	if loop := route.LoopOf(m); loop != route.EveryLoop {
		return loop
	}
	return 0
}

func loopOf(m msg.Message) int {
	if p, ok := m.(*wire.Parcel); ok {
		return p.Label
	}
	return route.LoopOf(m)
}

func sizeOf(m msg.Message) int {
	if p, ok := m.(*wire.Parcel); ok {
		return p.Len
	}
	return 1
}

func (in *inboxes) dealTo(loops int) {
	if int(in.dealt.Load()) != loops {
		in.dealt.Store(int32(loops))
	}
}

// post drops a reply for a shard that sleeps, since that awaits none.
func (in *inboxes) post(from msg.Addr, batch []msg.Message) {
	for part := range slices.Chunk(batch, 64) {
		var chosen [route.AnyLoop + 1]uint64
		for i, m := range part {
			chosen[loopOf(m)] |= 1 << i
		}
		in.boxes[0].put(from, part, chosen[0]|chosen[route.EveryLoop]) // First, for the sake of open.
		for open := in.further.Load(); open != 0; open &= open - 1 {
			loop := bits.TrailingZeros64(open)
			in.boxes[loop].put(from, part, chosen[loop]|chosen[route.EveryLoop])
		}
		if requests := chosen[route.AnyLoop]; requests != 0 {
			in.leastBusy().put(from, part, requests)
		}
	}
	if from.Node.Role() == cell.RoleController {
		in.boxes[0].loop.Rouse() // A member sends only routes, and a failover waits for those.
	}
}

func (in *inboxes) leastBusy() *inbox {
	best := &in.boxes[0]
	for i := int32(1); i < in.dealt.Load(); i++ {
		if box := &in.boxes[i]; box.backlog.Load() < best.backlog.Load() {
			best = box
		}
	}
	return best
}

// put adds the messages whose bits are set in chosen.
func (box *inbox) put(from msg.Addr, messages []msg.Message, chosen uint64) {
	if chosen == 0 {
		return
	}
	box.mu.Lock()
	before := box.waiting
	for ; chosen != 0; chosen &= chosen - 1 {
		m := messages[bits.TrailingZeros64(chosen)]
		box.letters, box.waiting = append(box.letters, Letter{from, m}), box.waiting+sizeOf(m)
	}
	box.backlog.Add(int32(box.waiting - before))
	filled := before < fullBatch && box.waiting >= fullBatch
	box.mu.Unlock()
	box.loop.Wake()
	if filled {
		box.loop.Rouse()
	}
}

func (in *inboxes) waiting(loop int) bool {
	box := &in.boxes[loop]
	box.mu.Lock()
	defer box.mu.Unlock()
	return len(box.letters) > 0
}

// take empties a loop's inbox. done is what it last returned, whose memory is used again.
func (in *inboxes) take(loop int, done []Letter) []Letter {
	clear(done)
	box := &in.boxes[loop]
	box.mu.Lock()
	defer box.mu.Unlock()
	letters := box.letters
	box.backlog.Store(int32(box.waiting))
	box.letters, box.waiting = done[:0], 0
	return letters
}

// open gives a further loop the routes that the first has yet to take, and all later ones. So it misses
// none if it starts from what the first knows at that moment.
func (in *inboxes) open(loop int) {
	first, box := &in.boxes[0], &in.boxes[loop]
	first.mu.Lock()
	defer first.mu.Unlock()
	box.mu.Lock()
	defer box.mu.Unlock()
	for _, l := range first.letters {
		if route.LoopOf(l.Message) == route.EveryLoop {
			box.letters = append(box.letters, l)
		}
	}
	in.further.Or(1 << loop)
}

func (in *inboxes) close(loop int) { in.further.And(^(1 << loop)) }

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
)

// fullBatch is so many letters that they fill their packets, and a loop would gain nothing by sleeping while more gather.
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
	// backlog counts the letters that wait, and those that the loop last took.
	backlog atomic.Int32

	mu      sync.Mutex
	letters []Letter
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
			chosen[route.LoopOf(m)] |= 1 << i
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
	box.backlog.Add(int32(bits.OnesCount64(chosen)))
	before := len(box.letters)
	for ; chosen != 0; chosen &= chosen - 1 {
		box.letters = append(box.letters, Letter{from, messages[bits.TrailingZeros64(chosen)]})
	}
	filled := before < fullBatch && len(box.letters) >= fullBatch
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
	box.letters = done[:0]
	box.backlog.Store(int32(len(letters)))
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

package wire

import (
	"context"
	"errors"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/threads"
)

const (
	// handshakeGap is the least time between the handshakes that one core starts.
	// Each takes about a third of that.
	handshakeGap = 2 * time.Millisecond
	// maxHandshakeGap is what it grows to when those who wait are few beside those being served.
	maxHandshakeGap = 40 * time.Millisecond
	// busyGap is the gap for busyTime after the node has had a queue, unless most are in line.
	busyGap, busyTime = 200 * time.Millisecond, time.Second
	// maxBusyWait is the wait after which that no longer applies, as an overload may last.
	maxBusyWait = 10 * time.Second
	// timerSlack is how late a timer may be in a process that has nothing to do.
	timerSlack = time.Millisecond
	// A turn that ends late is followed by a rest of restFactor times the delay.
	restFactor = 8
	// maxGuestRest lets the busiest core take in up to 80 gateways a second.
	maxGuestRest = 10 * time.Millisecond
	// maxAdmissionWait is the longest wait for a turn, and is enough for a full lobby.
	// Waiting costs nothing, while a refusal and a new dial cost ten packets.
	maxAdmissionWait = 25 * time.Second
)

var errCrowded = errors.New("too many peers are connecting")

// rank is a gateway's place among others that connect at the same time, lowest first.
// Each process draws one. A gateway is of use once it is in at nearly every store. If
// each store had an order of its own, none would be until the lines were almost empty.
type rank int

const ranks = 1 << 16

// rankPrefix begins the name of the TLS application protocol that carries a rank.
const rankPrefix = "rank-"

func (r rank) protocol() string { return rankPrefix + strconv.Itoa(int(r)) }

// rankIn puts a peer that gives no rank last.
func rankIn(protocols []string) rank {
	for _, p := range protocols {
		if digits, ok := strings.CutPrefix(p, rankPrefix); ok {
			if n, err := strconv.ParseUint(digits, 10, 16); err == nil {
				return rank(n)
			}
		}
	}
	return ranks
}

// turnstile starts handshakes by rank and then by arrival, with the time that
// the node can spare. It limits their rate and not their number, since a handshake
// mostly waits for the network, and a slow peer would keep its turn.
//
// A turn is ended by a timer, which waits for a core as requests do. So its being
// late shows that requests are waiting, and the next turn is put off. But a timer
// does not wait for packets. So those in line also get only their share of the time,
// beside the peers that are being served.
type turnstile struct {
	maxRest time.Duration

	mu sync.Mutex
	// free counts the turns that may begin, one to a core. While there is one, line is empty.
	free int
	line []place

	// waiting is the length of the line. served is its owner's to keep.
	waiting, served atomic.Int64
	// busyUntil is in Unix nanoseconds. If the clock steps, it is merely ignored.
	busyUntil atomic.Int64
}

type place struct {
	rank rank
	// turn is closed when it begins.
	turn chan struct{}
}

func newTurnstile(maxRest time.Duration) *turnstile {
	return &turnstile{free: threads.Most, maxRest: maxRest}
}

// pass waits for a turn.
func (t *turnstile) pass(ctx context.Context, r rank) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxAdmissionWait, errCrowded)
	defer cancel()
	arrived := time.Now()
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	turn := t.join(r)
	select {
	case <-turn:
	case <-ctx.Done():
		if t.leave(turn) {
			return context.Cause(ctx)
		}
	}
	gap := t.gap(time.Since(arrived))
	due := time.Now().Add(gap)
	time.AfterFunc(gap, func() {
		time.Sleep(t.rest(time.Since(due)))
		t.endTurn()
	})
	return nil
}

func (t *turnstile) join(r rank) (turn chan struct{}) {
	turn = make(chan struct{})
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.free > 0 {
		t.free--
		close(turn)
	} else {
		at := sort.Search(len(t.line), func(i int) bool { return t.line[i].rank > r })
		t.line = slices.Insert(t.line, at, place{r, turn})
	}
	return turn
}

// leave gives a place up, unless its turn has begun.
func (t *turnstile) leave(turn chan struct{}) (left bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.IndexFunc(t.line, func(p place) bool { return p.turn == turn })
	if at >= 0 {
		t.line = slices.Delete(t.line, at, at+1)
	}
	return at >= 0
}

func (t *turnstile) endTurn() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.line) == 0 {
		t.free++
		return
	}
	close(t.line[0].turn)
	t.line = t.line[1:]
}

func (t *turnstile) gap(waited time.Duration) time.Duration {
	waiting, served := t.waiting.Load(), t.served.Load()
	if left := time.Until(time.Unix(0, t.busyUntil.Load())); served > waiting && waited < maxBusyWait && left > 0 && left <= busyTime {
		return busyGap
	}
	return min(handshakeGap+handshakeGap*time.Duration(served)/time.Duration(waiting), maxHandshakeGap)
}

func (t *turnstile) rest(late time.Duration) time.Duration {
	return min(max(late-timerSlack, 0)*restFactor, t.maxRest)
}

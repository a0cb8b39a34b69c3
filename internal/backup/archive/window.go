package archive

import (
	"context"
	"net/http/httptrace"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A long link needs many downloads at once. But more than it can carry only queue on it, ahead of the member's
// heartbeats. So, as in LEDBAT, the window grows only while answers begin about as soon as they ever have.

const (
	// firstWindow is small, since nothing is known yet of the storage. A queue of 6 s has the keeper replaced, and the next one reads anew.
	firstWindow = 2
	// minWindow keeps a reading going where the delays are the storage's own.
	minWindow = 4
	// A connection gives about 15 MB/s of parts if a round trip takes 90 ms, and half of a thread hashes 700.
	partsPerThread = 16
	// memoryPerPart lets the largest parts take a quarter of the process's limit.
	memoryPerPart = 64 << 20
	// There is a queue if the quickest of a window's answers has waited for maxQueue.
	maxQueue = 10 * time.Millisecond
	// A cut takes about ten calls in a row, so it goes stale behind a queue of a few seconds. One answer that has
	// waited for longQueue therefore halves the window, beneath minWindow too. Its place stays empty as long again, up to maxYield.
	longQueue, maxYield = time.Second, 10 * time.Second
)

// window bounds the large downloads of readings.
type window struct {
	mu           sync.Mutex
	active, size int
	// freed, unless nil, is closed as the next download ends.
	freed chan struct{}
	// delays has the times to the first byte since the last step, and least the lowest of all.
	delays []time.Duration
	least  time.Duration
}

// newWindow begins with firstWindow, unless the archive is a folder. That shows no delays, and so keeps its first size.
func (a *Archive) newWindow() *window {
	if _, remote := a.bucket.(*s3); remote {
		return &window{size: firstWindow}
	}
	return &window{size: checksAtOnce}
}

// maxWindow returns the most parts that may be downloaded at once at a context's pace.
func maxWindow(ctx context.Context) int {
	return int(max(min(int64(partsPerThread*paceOf(ctx).threads()), debug.SetMemoryLimit(-1)/memoryPerPart), checksAtOnce))
}

// admit runs a download once there is room for it.
func (w *window) admit(ctx context.Context, download func(context.Context) error) error {
	for full := w.enter(); full != nil; full = w.enter() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-full:
		}
	}
	defer w.leave()
	var asked atomic.Pointer[time.Time]
	var yield atomic.Int64
	defer func() { clock.Sleep(ctx, time.Duration(yield.Load())) }()
	return download(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { asked.Store(new(time.Now())) },
		GotFirstResponseByte: func() { yield.Store(int64(w.noteDelay(time.Since(*asked.Load()), maxWindow(ctx)))) },
	}))
}

// enter returns nil if there was room, and else a channel on which to wait for some.
func (w *window) enter() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.active < w.size {
		w.active++
		return nil
	}
	if w.freed == nil {
		w.freed = make(chan struct{})
	}
	return w.freed
}

func (w *window) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.active--
	if w.freed != nil {
		close(w.freed)
		w.freed = nil
	}
}

// noteDelay returns how long the download's place is to stay empty after it.
func (w *window) noteDelay(delay time.Duration, most int) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.delays = append(w.delays, delay)
	if w.least == 0 || delay < w.least {
		w.least = delay
	}
	if queue := delay - w.least; queue >= longQueue {
		w.size, w.delays = max(w.size/2, 1), w.delays[:0]
		return min(queue, maxYield)
	}
	if len(w.delays) < w.size {
		return 0
	}
	if slices.Min(w.delays) < w.least+maxQueue {
		w.size = min(w.size+max(w.size/8, 1), most)
	} else {
		w.size = max(w.size*3/4, minWindow)
	}
	w.delays = w.delays[:0]
	return 0
}

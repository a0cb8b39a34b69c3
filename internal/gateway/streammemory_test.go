package gateway

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// bloat writes some 60 KB that stand for 60 MB of headers, with no token.
func (c *framed) bloat(end bool) {
	fields := append([]string{":method: POST", ":scheme: https", ":path: /"}, slices.Repeat([]string{"baggage: " + strings.Repeat("x", 3800)}, 4)...)
	for range 3800 {
		c.last = (c.last + 1) | 1
		c.fields(c.last, end, fields...)
	}
}

// peakMiB is by how much the live heap grows while f runs.
func peakMiB(f func()) (peak int) {
	live := func() int {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int(sample[0].Value.Uint64() >> 20)
	}
	var done atomic.Bool
	var watcher sync.WaitGroup
	before := live()
	watcher.Go(func() {
		for ; !done.Load(); time.Sleep(10 * time.Millisecond) {
			peak = max(peak, live()-before)
		}
	})
	func() {
		defer done.Store(true)
		f()
	}()
	watcher.Wait()
	return peak
}

func TestConnectionsInOneTurnCannotEachTakeTheMemoryOfAll(t *testing.T) {
	long.Test(t)
	for name, test := range map[string]struct {
		conns int
		write func(*framed)
	}{
		"unfinished": {20, func(c *framed) { c.bloat(false) }},
		"finished":   {20, func(c *framed) { c.bloat(true) }},
		"unread": {120, func(c *framed) {
			for range 450 {
				c.open("GET /v1/cells", true)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			payer := r.dialHTTP2(t)
			payment := payer.open(deposit, false, "idempotency-key: k")
			payer.sync()
			var all []*framed
			for range test.conns {
				c := r.dialHTTP2(t).sync()
				test.write(c)
				all = append(all, c)
			}
			peak := peakMiB(func() {
				r.shards.First.Step(func(*dispatcher, time.Duration) {
					for _, c := range all {
						c.flush()
					}
				})
				payer.sync().sync()
			})
			if peak > 400 {
				t.Errorf("the gateway grew by %d MiB", peak)
			}
			t.Log(peak)
			payer.wants(payer.body(payment, true, five), "4")
		})
	}
}

// FuzzHTTP2Cost looks for input that expands. It opens a stream with one block of headers, and then as many with
// another as fit in a read, each followed by any frame. It reads no answer meanwhile.
func FuzzHTTP2Cost(f *testing.F) {
	const inputBytes, mostBytes, mostTime = 64 << 10, 24 << 20, 10 * time.Second
	if testing.Short() {
		f.Skip("the race detector makes pools drop their buffers")
	}
	r := newRig(f, Options{})
	token := strings.Repeat("~", len(r.wallet)) // As in FuzzHTTP2.
	for _, fields := range [][]string{
		append([]string{":method: POST", ":path: /"}, slices.Repeat([]string{"baggage: " + strings.Repeat("x", 3800)}, 4)...),
		{":method: GET", ":path: /v1/cells", "authorization: Bearer " + token},
		{":method: PUT", ":path: /v1/accounts/ada", "authorization: Bearer " + token, "content-length: 60000"},
	} {
		c := newFramed(f, r, nil)
		block := func() []byte {
			c.fields(1, false, append([]string{":scheme: http"}, fields...)...)
			return slices.Clone(c.out.Next(c.out.Len())[9:])
		}
		first, again := block(), block()
		f.Add(first, again, uint8(http2.FrameData), uint8(0), []byte("{"))
		f.Add(first, again, uint8(http2.FrameData), uint8(http2.FlagDataEndStream), []byte{})
		f.Add(first, again, uint8(http2.FrameRSTStream), uint8(0), []byte{0, 0, 0, 8})
	}
	f.Fuzz(func(t *testing.T, first, again []byte, kind, flags uint8, payload []byte) {
		c := r.dialHTTP2(t)
		defer c.Close()
		c.mute = true
		for id, block := uint32(1), first; c.out.Len() < inputBytes; id, block = id+2, again {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: bytes.ReplaceAll(block, []byte(token), []byte(r.wallet)), EndHeaders: true})
			_ = c.WriteRawFrame(http2.FrameType(kind&0x7f), http2.Flags(flags), id*uint32(1-kind>>7), payload)
		}
		began, before := time.Now(), allocated()
		_, _ = c.out.WriteTo(c.Conn) // The gateway may close first.
		_ = c.Conn.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(io.Discard, c.Conn)
		eventually(t, "nothing is kept", func() bool { return r.large.Load() == 0 && r.multiplexed.Load() == 0 })
		if spent, took := allocated()-before, time.Since(began); spent > mostBytes || took > mostTime {
			t.Fatalf("it took %d MiB and %v", spent>>20, took)
		}
	})
}

func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

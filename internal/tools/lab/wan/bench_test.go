package wan

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// BenchmarkPackets sends 25,000 small packets a second over 100 connections,
// and reports what one loop adds to their delay.
func BenchmarkPackets(b *testing.B) {
	const conns, interval, packetBytes = 100, 40 * time.Microsecond, 100
	r := newRig(b, poll.New)
	var (
		clients   []io.WriteCloser
		receivers sync.WaitGroup
		excess    [conns][]time.Duration
	)
	r.spec.Delay[0][1], r.spec.Delay[1][0] = 0, 0
	r.set(Faults{})
	for i := range conns {
		client, server := r.pair()
		must(b, server.SetReadDeadline(time.Time{}))
		clients = append(clients, client)
		receivers.Go(func() {
			for packet := make([]byte, packetBytes); ; {
				if _, err := io.ReadFull(server, packet); err != nil {
					return
				}
				excess[i] = append(excess[i], clock.Now()-time.Duration(binary.BigEndian.Uint64(packet))-delay)
			}
		})
	}
	r.spec.Delay[0][1] = delay
	r.set(Faults{})
	packet, next := make([]byte, packetBytes), clock.Now()
	for i := 0; b.Loop(); i++ {
		for next += interval; clock.Now() < next; { //nolint:revive // No timer is fine enough.
		}
		binary.BigEndian.PutUint64(packet, uint64(clock.Now()))
		_, err := clients[i%conns].Write(packet)
		must(b, err)
	}
	for _, client := range clients {
		must(b, client.Close())
	}
	receivers.Wait()
	reportExcess(b, slices.Concat(excess[:]...))
}

// BenchmarkIdle reports what an idle loop adds to the delay.
func BenchmarkIdle(b *testing.B) {
	r := newRig(b, poll.New)
	client, server := r.pair()
	var excess []time.Duration
	for b.Loop() {
		start := time.Now()
		r.send(client, "ping")
		r.expect(server, "ping")
		excess = append(excess, time.Since(start)-delay)
	}
	reportExcess(b, excess)
}

func reportExcess(b *testing.B, excess []time.Duration) {
	slices.Sort(excess)
	b.ReportMetric(float64(excess[0].Microseconds()), "min-excess-µs")
	b.ReportMetric(float64(excess[len(excess)/2].Microseconds()), "p50-excess-µs")
	b.ReportMetric(float64(excess[len(excess)*99/100].Microseconds()), "p99-excess-µs")
}

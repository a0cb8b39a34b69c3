package router

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// BenchmarkCapacity keeps a router's process full, between gateways and stores that only pass messages:
//
//	CELLGATE="taskset -c 0-3 $PWD/cellgate" taskset -c 4-31 go test ./internal/router -run - -bench Capacity -benchtime 5s
func BenchmarkCapacity(b *testing.B) {
	const gateways, window = 16, 10_000
	program := strings.Fields(os.Getenv("CELLGATE"))
	if len(program) == 0 {
		b.Skip("CELLGATE must be the command that runs the program")
	}
	start, path := newSiteWith(b, gateways)
	stores := serveBatchingStores(b, start)
	router := exec.CommandContext(b.Context(), program[0], append(program[1:], "router", "--config", path, "--name", "a-router-1")...)
	must(b, router.Start())
	b.Cleanup(func() { _ = router.Wait() })
	time.Sleep(time.Second)

	var served, failed atomic.Int64
	body := make([]byte, 32)
	for i := range gateways {
		gateway := wire.New(start("a-gateway-" + strconv.Itoa(i+1)))
		request := func(id uint64) *msg.Request {
			return &msg.Request{ID: id, Cell: cell.ID(id), Store: stores[id%uint64(len(stores))], Epoch: 1, Timeout: time.Minute, Body: body}
		}
		out := gateway.NewBatch()
		must(b, gateway.Serve(func(from msg.Addr, batch []msg.Message) {
			var done int64
			for _, m := range batch {
				reply := m.(*msg.Reply)
				if reply.Status == msg.Done && reply.Cell == cell.ID(reply.ID) {
					done++
				}
				out.Send(from, request(reply.ID+window+1))
			}
			out.Flush()
			served.Add(done)
			failed.Add(int64(len(batch)) - done)
		}))
		b.Cleanup(func() { must(b, gateway.Close()) })
		for id := range uint64(window) {
			gateway.Send(msg.To(cell.FirstRouter), request(id))
		}
	}
	time.Sleep(2 * time.Second)
	cpuTime := func() float64 {
		process, err := procfs.NewProc(router.Process.Pid)
		must(b, err)
		stat, err := process.Stat()
		must(b, err)
		return stat.CPUTime()
	}
	before, failedBefore, usedBefore := served.Load(), failed.Load(), cpuTime()
	for b.Loop() {
		time.Sleep(time.Second / 10)
	}
	b.ReportMetric(float64(served.Load()-before)/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric((cpuTime()-usedBefore)/b.Elapsed().Seconds(), "cores")
	if n := failed.Load() - failedBefore; n > 0 {
		b.Errorf("%d requests failed", n)
	}
}

// serveBatchingStores answers each read's requests together. A store that sent them one by one would fill before the router.
func serveBatchingStores(b *testing.B, start func(string) *node.Node) (stores []cell.NodeID) {
	for _, site := range "abcde" {
		n := start(string(site) + "-store-1")
		store := wire.New(n)
		var mu sync.Mutex
		out, reply := store.NewSendBuffer(), new(msg.Reply)
		must(b, store.Serve(func(from msg.Addr, batch []msg.Message) {
			mu.Lock()
			defer mu.Unlock()
			for _, m := range batch {
				switch m := m.(type) {
				case *msg.Request:
					*reply = msg.Reply{ID: m.ID, Cell: m.Cell, Status: msg.Done, Body: m.Body}
					out.Send(from, msg.LaneMain, reply, 0)
				case *msg.Ping:
					out.Send(from, msg.LaneMain, m.Pong(), 0)
				default:
					out.Send(from, msg.LaneMain, &msg.Routes{}, 0)
				}
			}
			out.Commit()
		}))
		b.Cleanup(func() { must(b, store.Close()) })
		stores = append(stores, n.Self.ID)
	}
	return stores
}

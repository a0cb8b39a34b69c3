package command

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/hugepage"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

// roomyGCPercent suits a process with a small heap and thousands of goroutines,
// whose stacks each collection must walk.
const roomyGCPercent = 200

// Huge pages save a gateway 2 to 8%, and cost it about 3 MiB (journal/gateway-costs.md). Its heap seldom passes routingHugeBytes.
const routingHugeBytes = 64 << 20

// A store's ballast is never touched, and so takes no memory, but the heap grows by as much more between two collections.
// A small heap would otherwise be collected every second or two, and each time callers wait.
const ballastShare, maxBallastBytes = 64, 128 << 20

// A router makes no garbage, but its buffers grow as a surge begins. Its ballast spares it a collection just then.
// They grow in small pages, since a virtual machine can take 5 ms over the first touch of a huge one.
const routerBallastBytes = 16 << 20

var ballast []byte //nolint:unused // Only the collector looks at it.

// tuneRuntime suits Go's runtime to a node's role, for the life of the process.
func tuneRuntime(role cell.Role) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(node.HeapBytes(node.MemoryBytes()))
	}
	if role == cell.RoleStore {
		ballast = make([]byte, min(node.MemoryBytes()/ballastShare, maxBallastBytes))
		if runtime.NumCPU() == 1 {
			threads.Batch()
		}
		if threads.Most > 1 {
			// Huge pages save a busy store 12% of its CPU (journal/cost-of-waiting.md), but a fault may wait while the kernel gathers one.
			hugepage.Advise(node.MemoryBytes())
			threads.FitToLoops()
		}
		return // Its loops wake each other only when there is work for them.
	}
	if !role.KeepsData() {
		hugepage.Gather()
		if role == cell.RoleRouter {
			ballast = make([]byte, min(node.MemoryBytes()/ballastShare, routerBallastBytes))
		} else {
			hugepage.Advise(min(node.MemoryBytes(), hugepage.Share*routingHugeBytes))
		}
		collectLess()
		threads.FitOnCall()
		return
	}
	go threads.Fit(1)
}

// outlastSideChannels keeps a node from being ended by a SIGHUP that comes while it
// starts or stops, or by the loss of its log's reader. A reader that has stalled
// does not keep it from ending on an error or a panic.
func outlastSideChannels(cmd *cobra.Command) error {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
	if err := unblockStderr(); err != nil {
		return fmt.Errorf("standard error: %w", err)
	}
	cmd.Root().SetErr(lastWords{node.NewLogQueue(cmd.ErrOrStderr())})
	return nil
}

// lastWords waits for each write, but not for long.
type lastWords struct{ queue *node.LogQueue }

func (w lastWords) Write(text []byte) (int, error) {
	defer w.queue.Flush()
	return w.queue.Write(text)
}

func collectLess() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(roomyGCPercent)
	}
}

package lab

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// startPatience is how long a node may take to open its port.
	startPatience = 2 * time.Minute
	// stopPatience is how long a node may take to shut down in good order.
	stopPatience = 2 * time.Minute
	// nodeMemoryBytes keeps each node from counting on the whole machine.
	nodeMemoryBytes = 4 << 30
	// dyingPatience is how long Start waits for a node that seems to run: it may
	// have been killed by its pid a moment ago.
	dyingPatience = 250 * time.Millisecond
)

// act runs f on a node, or on a site's nodes.
func (l *Lab) act(nodeOrSite string, f func(group) error) error {
	nodes, err := l.find(nodeOrSite)
	if err != nil {
		return err
	}
	return f(l.group(nodes))
}

// Kill sends SIGKILL to a node or a site's nodes, and returns when they are
// dead. The site's proxy lives on, so a cut goes on hiding their deaths.
func (l *Lab) Kill(nodeOrSite string) error { return l.act(nodeOrSite, group.kill) }

// Pause sends SIGSTOP, and returns when the nodes have stopped.
func (l *Lab) Pause(nodeOrSite string) error { return l.PauseTogether(nodeOrSite) }

// PauseTogether signals all before it waits for any, so that a busy machine leaves no time for a failover in between.
func (l *Lab) PauseTogether(nodesOrSites ...string) error {
	var all []Node
	for _, name := range nodesOrSites {
		nodes, err := l.find(name)
		if err != nil {
			return err
		}
		all = append(all, nodes...)
	}
	return l.group(all).compel(unix.SIGSTOP, frozen)
}

// Resume sends SIGCONT.
func (l *Lab) Resume(nodeOrSite string) error {
	return l.act(nodeOrSite, func(g group) error { return g.signal(unix.SIGCONT) })
}

// Stop sends SIGTERM, and returns when the nodes have shut down. A store hands
// its cells over first.
func (l *Lab) Stop(nodeOrSite string) error {
	return l.act(nodeOrSite, func(g group) error {
		late, err := g.terminate(stopPatience)
		if len(late) > 0 {
			return fmt.Errorf("%s still runs %v after SIGTERM: see %s", late[0].name, stopPatience, late[0].log)
		}
		return err
	})
}

// Start starts a node, or a site's nodes, on whatever their data folders hold.
// It leaves alone those that run, and returns when the others listen.
func (l *Lab) Start(nodeOrSite string) error {
	nodes, err := l.find(nodeOrSite)
	if err != nil {
		return err
	}
	l.group(nodes).await(dyingPatience, nil)
	var started []Node
	err = l.locked(func() (err error) {
		if !l.Running() {
			return ErrDown
		}
		started, err = l.launch(context.Background(), nodes)
		return err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startPatience)
	defer cancel()
	return each(ctx, started, l.awaitListening)
}

// launch starts those of the nodes that are down, and returns them even if it
// fails. The caller holds the lab's lock.
func (l *Lab) launch(ctx context.Context, nodes []Node) ([]Node, error) {
	down := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return l.process(n.Name).running() })
	return down, each(ctx, down, func(_ context.Context, n Node) error {
		if err := os.MkdirAll(n.DataDir, folderMode); err != nil {
			return err
		}
		args := []string{string(n.Role), "--config", l.path(viewOf(n).file()), "--name", n.Name}
		if n.Role == cell.RoleStore {
			args = append(args, l.storeFlags...)
		}
		cmd := l.command(l.threads(n.Role), args...)
		if _, err := os.Stat(l.ownProgram(n)); err == nil {
			cmd.Path = l.ownProgram(n)
		}
		cmd = l.confine(cmd)
		if os.Getenv("GOMEMLIMIT") == "" {
			cmd.Env = append(cmd.Env, fmt.Sprint("GOMEMLIMIT=", node.HeapBytes(min(nodeMemoryBytes, node.MemoryBytes()))))
		}
		if err := l.process(n.Name).start(cmd); err != nil {
			return err
		}
		if l.crowded() {
			giveWay(cmd.Process.Pid)
		}
		return nil
	})
}

// command prepares a run of the lab's own copy of the program.
func (l *Lab) command(threads int, args ...string) *exec.Cmd {
	cmd := exec.Command(l.Binary(), args...)
	cmd.Dir = l.dir
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threads))
	return cmd
}

// confine has a node's command run on the nodes' cores. taskset becomes the node, so the pid is the same.
func (l *Lab) confine(cmd *exec.Cmd) *exec.Cmd {
	if l.cores == "" {
		return cmd
	}
	confined := exec.Command("taskset", append([]string{"--cpu-list", l.cores, cmd.Path}, cmd.Args[1:]...)...)
	confined.Dir, confined.Env = cmd.Dir, cmd.Env
	return confined
}

// threads shares the machine's cores out. A Go process spins on each core that
// it is allowed before it sleeps, so a node with more than its share costs the
// others CPU. Stores and gateways may each use all of the cores between them,
// as the load may fall on either.
func (l *Lab) threads(role cell.Role) int {
	const maxMemberThreads, minStoreThreads = 2, 2 // one thread is often in fsync
	cores := runtime.GOMAXPROCS(0)
	switch role {
	case cell.RoleController:
		return min(maxMemberThreads, max(1, cores/cell.Members))
	case cell.RoleRouter:
		return 1 // One loop does its work.
	case cell.RoleStore:
		return cmp.Or(l.storeThreads, max(minStoreThreads, cores/(l.Sites*l.Stores)))
	default:
		return max(1, cores/(l.Sites*l.Gateways))
	}
}

// awaitListening waits until a node has opened the port that it is used by.
func (l *Lab) awaitListening(ctx context.Context, n Node) error {
	use := usesByRole[n.Role][0]
	return l.process(n.Name).poll(ctx, func() error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp4", l.address(n.Name, use).String())
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

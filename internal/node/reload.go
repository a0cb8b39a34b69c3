package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// pollInterval is how soon a changed file is noticed without a SIGHUP.
const pollInterval = 2 * time.Second

// ErrRemoved is why a gateway or a router stops by itself. A gateway's host may keep its certificate, so
// if it went on it would serve for ever with the tokens of its last configuration.
var ErrRemoved = errors.New("this node is no longer in the configuration")

// reloads is the state of a node's reloading.
type reloads struct {
	removed func(cause error)
	// route is set by KeepStores.
	route atomic.Pointer[func(cell.ID) cell.Route]
	// failure says why the files on disk are not in use, if they are not.
	failure atomic.Pointer[string]

	// mu keeps a slow reload from replacing the result of a later one.
	mu sync.Mutex
	// waiting is a configuration whose only fault is that it drops stores in use.
	waiting *config.Cluster
	// startChecked says that the configuration of the start has been held against every cell's route.
	startChecked bool
}

// KeepStores has the node refuse a configuration that drops a store which any cell's
// route names, for as long as one does. If it has started on such a one, it takes the
// store back once it learns the route. Route is called from a goroutine of the Node.
func (n *Node) KeepStores(route func(cell.ID) cell.Route) { n.reloads.route.Store(&route) }

// ReloadFailure says why the node runs on older files than its disk has, or is empty.
func (n *Node) ReloadFailure() string {
	if why := n.reloads.failure.Load(); why != nil {
		return *why
	}
	return ""
}

// Reload reads the node's files again. If they are wrong it logs and returns
// the reason, and the node carries on with what it had.
func (n *Node) Reload() error {
	n.reloads.mu.Lock()
	defer n.reloads.mu.Unlock()
	next, err := n.readNextLocked()
	if err != nil {
		n.reloads.failure.Store(new(err.Error()))
		n.reloadFailed.Set(1)
		n.Log.Error("new configuration ignored", "error", err)
		if errors.Is(err, ErrRemoved) && n.reloads.removed != nil {
			n.reloads.removed(err)
		}
		return err
	}
	n.reloads.failure.Store(nil)
	n.reloadFailed.Set(0)
	close(n.current.Swap(next).replaced)
	n.refusals.forget()
	n.Log.Info("configuration reloaded", "revision", next.config.Revision, "stores", len(next.config.Topology().Stores()),
		"certificate_expiry", next.credentials.Certificate.Leaf.NotAfter)
	return nil
}

func (n *Node) readNextLocked() (*settings, error) {
	n.reloads.waiting = nil
	cfg, err := config.Load(n.path)
	if err != nil {
		return nil, err
	}
	if err := checkSuccessor(n.Config(), cfg); err != nil {
		return nil, err
	}
	// A file of version 1 may only have been cut short.
	if _, listed := cfg.Named(n.Self.Name); !listed && cfg.Complete && !n.Self.Role.KeepsData() {
		return nil, ErrRemoved
	}
	if err := n.checkDroppedStores(cfg); err != nil {
		n.reloads.waiting = cfg
		return nil, err
	}
	next, _, err := readSettings(cfg, n.path, n.Self.Name, n.Self.Role)
	return next, err
}

// checkDroppedStores refuses a configuration without a store that holds cells. Its
// copies would be out of reach, and a cell that lost both of its pair would stick.
func (n *Node) checkDroppedStores(next *config.Cluster) error {
	dropped := slices.DeleteFunc(n.Config().Stores(), func(store config.Node) bool {
		_, stays := next.Node(store.ID)
		return stays
	})
	if len(dropped) == 0 {
		return nil
	}
	named, _ := n.namedStores()
	var inUse []string
	for _, store := range dropped {
		if named[store.ID] {
			inUse = append(inUse, store.Name)
		}
	}
	if len(inUse) > 0 {
		return fmt.Errorf("it drops stores that hold cells (%s): drain or retire them, or run init with --restore-store", strings.Join(inUse, ", "))
	}
	return nil
}

// namedStores returns the stores that the cells' routes name, and whether every route is known.
func (n *Node) namedStores() (named map[cell.NodeID]bool, all bool) {
	route := n.reloads.route.Load()
	if route == nil {
		return nil, false
	}
	named, all = make(map[cell.NodeID]bool), true
	for id := range cell.Count {
		r := (*route)(cell.ID(id))
		named[r.Home], named[r.Standby], named[r.Spare], named[r.NextHome] = true, true, true, true
		all = all && r.Epoch != 0
	}
	return named, all
}

// takeBackStores puts a node that has started on a configuration without a store that holds cells where
// it would be had it been running, and reports whether it did. It does not refuse to start: its routes may be
// old ones, and after a power cut no node would.
func (n *Node) takeBackStores() bool {
	n.reloads.mu.Lock()
	defer n.reloads.mu.Unlock()
	cfg := n.Config()
	if n.reloads.startChecked || len(cfg.Retired) == 0 {
		n.reloads.startChecked = true
		return false
	}
	named, all := n.namedStores()
	n.reloads.startChecked = all
	var inUse []string
	for _, store := range cfg.Retired {
		if named[store.ID] && store.Address != "" {
			inUse = append(inUse, store.Name)
		}
	}
	if len(inUse) == 0 {
		return false
	}
	var next *settings
	kept, err := cfg.WithStores(inUse)
	if err == nil {
		next, _, err = readSettings(kept, n.path, n.Self.Name, n.Self.Role)
	}
	if err != nil {
		n.reloads.startChecked = false
		n.Log.Error("cannot take back stores that hold cells", "stores", inUse, "error", err)
		return false
	}
	close(n.current.Swap(next).replaced)
	n.refusals.forget()
	return true
}

// waitIsOver reports whether the stores that a refused configuration drops are now empty.
func (n *Node) waitIsOver() bool {
	n.reloads.mu.Lock()
	defer n.reloads.mu.Unlock()
	return n.reloads.waiting != nil && n.checkDroppedStores(n.reloads.waiting) == nil
}

// checkSuccessor refuses a configuration that changes what an id means, or that
// would bring back revoked certificates and retired tokens.
func checkSuccessor(old, next *config.Cluster) error {
	switch {
	case old.ID != next.ID:
		return errors.New("it belongs to another cluster")
	case next.Revision < old.Revision:
		return fmt.Errorf("it is revision %d, and this node has had revision %d", next.Revision, old.Revision)
	case !slices.Equal(old.Sites, next.Sites):
		return errors.New("it renames or reorders the sites")
	case old.PlainHTTP != next.PlainHTTP:
		return errors.New("a change of plain_http needs a restart")
	case slices.ContainsFunc(next.Topology().Nodes, func(n cell.Node) bool {
		was, known := old.Topology().Node(n.ID)
		namesake, named := old.Topology().Named(n.Name)
		return known && was != n || named && namesake != n
	}):
		return errors.New("it changes the name, id or site of a node")
	}
	return nil
}

// watch reloads on SIGHUP, and when a file changes, until ctx ends.
func (n *Node) watch(ctx context.Context, seen fileStamps) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	n.wg.Go(func() {
		defer signal.Stop(hangups)
		poll := time.NewTicker(pollInterval)
		defer poll.Stop()
		for {
			asked := false
			select {
			case <-ctx.Done():
				return
			case <-hangups:
				asked = true
			case <-poll.C:
			}
			// The reload then refuses the file, and says why.
			tookBack := n.takeBackStores()
			// Stamps are taken first, so a write during the reload causes another.
			if now := n.stampFiles(); asked || tookBack || now != seen || n.waitIsOver() {
				seen = now
				_ = n.Reload() // Logged, and shown in the metrics.
			}
		}
	})
}

// fileStamp changes when a file is written or replaced. It is zero if the file
// is missing.
type fileStamp struct {
	inode          uint64
	size, modified int64
}

// fileStamps covers cluster.yaml, the authorities and the node's certificate.
type fileStamps [3]fileStamp

func (n *Node) stampFiles() fileStamps {
	cfg := n.Config()
	return fileStamps{stampFile(n.path), stampFile(cfg.CAFile()), stampFile(cfg.CertFileInUse(n.Self))}
}

func stampFile(path string) fileStamp {
	info, err := os.Stat(path)
	if err != nil {
		return fileStamp{}
	}
	stamp := fileStamp{size: info.Size(), modified: info.ModTime().UnixNano()}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		stamp.inode = stat.Ino
	}
	return stamp
}

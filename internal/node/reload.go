package node

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/config"
)

// pollInterval is how soon a changed file is noticed without a SIGHUP.
const pollInterval = 2 * time.Second

// Reload reads the node's files again. If they are wrong it logs and returns
// the reason, and the node carries on with what it had.
func (n *Node) Reload() error {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	next, _, err := readSettings(n.path, n.Self.Name, n.Self.Role)
	if err == nil {
		err = checkSuccessor(n.Config(), next.config)
	}
	if err != nil {
		n.reloadFailed.Set(1)
		n.Log.Error("new configuration ignored", "error", err)
		return err
	}
	n.reloadFailed.Set(0)
	close(n.current.Swap(next).replaced)
	n.Log.Info("configuration reloaded", "stores", len(next.config.Topology().Stores()),
		"certificate_expiry", next.credentials.Certificate.Leaf.NotAfter)
	return nil
}

// checkSuccessor refuses a configuration that changes what an id means.
func checkSuccessor(old, next *config.Cluster) error {
	switch {
	case old.ID != next.ID:
		return errors.New("it belongs to another cluster")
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
			// Stamps are taken first, so a write during the reload causes another.
			if now := n.stampFiles(); asked || now != seen {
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
	return fileStamps{stampFile(n.path), stampFile(cfg.CAFile()), stampFile(cfg.CertFile(n.Self))}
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

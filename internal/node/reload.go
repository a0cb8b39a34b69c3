package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// pollInterval is how soon a changed file is noticed without a SIGHUP.
const pollInterval = 2 * time.Second

// ErrRemoved is why a gateway or a router stops by itself. A gateway's host may keep its certificate, so
// if it went on it would serve for ever with the tokens of its last configuration.
var ErrRemoved = errors.New("this node is no longer in the configuration")

// ErrRenumbered is why a router stops, to be started again: it was removed and then added under its old name,
// and has seen only the second file. Its part in its site follows from its id, which a running node cannot change.
var ErrRenumbered = errors.New("this node has a new id in the configuration, and starts again")

// reloads is the state of a node's reloading.
type reloads struct {
	removed func(cause error)
	// learned wakes the goroutine that reloads, when a peer has passed on a newer revocation list.
	learned chan struct{}

	// mu keeps a slow reload from replacing the result of a later one. It is taken before sources.mu.
	mu sync.Mutex
	// unreadable says that the last reload could not read a file, which may be mended with no write to it.
	unreadable bool
	// saved is the settings whose sources the data folder has.
	saved *settings
}

// Reload reads the node's files again. If they are wrong the node carries on with what it had,
// less what they revoke. The error, which is logged, says why they are not wholly in use.
func (n *Node) Reload() error {
	n.reloads.mu.Lock()
	defer n.reloads.mu.Unlock()
	cfg, credentials, err := n.readNext()
	_, n.reloads.unreadable = errors.AsType[*fs.PathError](err)
	if err != nil {
		n.ignore(err)
	} else {
		n.follow(cfg, credentials, n.storesInUse(cfg))
		n.Log.Info("configuration reloaded", "revision", cfg.Revision, "stores", len(cfg.Topology().Stores()),
			"certificate_expiry", credentials.Certificate.Leaf.NotAfter)
	}
	if n.Self.Role == cell.RoleGateway && n.Config().Drains(n.Credentials().Certificate.Leaf) {
		err = ErrRemoved
		n.ignore(err)
	}
	if (errors.Is(err, ErrRemoved) || errors.Is(err, ErrRenumbered)) && n.reloads.removed != nil {
		n.reloads.removed(err)
	}
	n.saveLocked()
	return n.failure()
}

func (n *Node) readNext() (*config.Cluster, *pki.Credentials, error) {
	cfg, err := config.Load(n.path)
	if err != nil {
		return nil, nil, err
	}
	if err := n.admit(cfg); err != nil {
		return nil, nil, err
	}
	// A file of version 1 may only have been cut short.
	if _, listed := cfg.Named(n.Self.Name); !listed && cfg.Complete && !n.Self.Role.KeepsData() {
		return nil, nil, ErrRemoved
	}
	self, err := findSelf(cfg, n.path, n.Self.Name, n.Self.Role)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := cfg.Credentials(self)
	if errors.Is(err, pki.ErrRevoked) && self.Host() != n.Self.Host() && !n.Self.Role.KeepsData() {
		err = ErrRemoved // Its name has passed to another machine.
	}
	if err == nil && self.Role == cell.RoleRouter && self.ID != n.Self.ID {
		err = ErrRenumbered
	}
	return cfg, credentials, err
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
			case <-n.reloads.learned:
				// Its next certificate may be on the disk already.
				asked = n.Credentials().Recheck(n.Credentials().Certificate.Leaf) != nil
			case <-poll.C:
			}
			// Stamps are taken first, so a write during the reload causes another.
			if now, retry := n.stampFiles(), n.tend(); asked || retry || now != seen {
				seen = now
				_ = n.Reload() // Logged, and shown in the metrics.
			}
		}
	})
}

// tend does what needs no new file, and reports whether one is to be read again.
func (n *Node) tend() (retry bool) {
	n.reloads.mu.Lock()
	defer n.reloads.mu.Unlock()
	n.followRoutes()
	if err := n.forgetDeparted(); err != nil {
		n.Log.Error("cannot forget a store that has left the configuration", "error", err)
	}
	n.saveLocked()
	return n.reloads.unreadable
}

// fileStamp changes when a file is written, replaced or given other rights. It is zero if the file
// is missing.
type fileStamp struct {
	inode          uint64
	size, modified int64
	mode           fs.FileMode
	owner, group   uint32
}

// fileStamps covers cluster.yaml, the authorities and the node's certificate.
type fileStamps [3]fileStamp

func (n *Node) stampFiles() fileStamps { return stampKeys(stampFile(n.path), n.Config(), n.Self) }

func stampKeys(file fileStamp, cfg *config.Cluster, self config.Node) fileStamps {
	return fileStamps{file, stampFile(cfg.CAFile()), stampFile(cfg.CertFileInUse(self))}
}

func stampFile(path string) fileStamp {
	info, err := os.Stat(path)
	if err != nil {
		return fileStamp{}
	}
	stamp := fileStamp{size: info.Size(), modified: info.ModTime().UnixNano(), mode: info.Mode()}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		stamp.inode, stamp.owner, stamp.group = stat.Ino, stat.Uid, stat.Gid
	}
	return stamp
}

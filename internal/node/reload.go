package node

import (
	"cmp"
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
	// learned wakes the goroutine that reloads, when a peer has passed on a newer roster.
	learned chan struct{}
	// learning has a roster parsed once, though every peer passes it on at the same time. It is taken before sources.mu.
	learning sync.Mutex

	// mu keeps a slow reload from replacing the result of a later one. It is taken before sources.mu.
	mu sync.Mutex
	// file is the last cluster.yaml that the node could use, and edited says that the CA has not signed it.
	file   *config.Cluster
	edited bool
	// followedPath is where FollowedFile is.
	followedPath string
	// unreadable says that the last reload could not read a file, which may be mended with no write to it.
	// unsaved says that it could not write FollowedFile.
	unreadable, unsaved bool
}

// Reload reads the node's files again, and follows the newest configuration that it has. If it cannot, it carries
// on with what it had, less what that one revokes. The error, which is logged, says why.
func (n *Node) Reload() error {
	n.reloads.mu.Lock()
	defer n.reloads.mu.Unlock()
	fileErr := n.readFileLocked()
	newest, saveErr := n.saveLocked()
	var next *inUse
	var err error
	switch {
	// The controller takes the word of a member or a store that it has a revision to hold through a restart [savesFirst].
	case saveErr != nil && n.Self.Role.KeepsData():
	case fileErr == nil || newest != n.sources.inUse.from:
		next, err = n.prepareLocked(newest)
	}
	_, n.reloads.unreadable = errors.AsType[*fs.PathError](errors.Join(err, fileErr))
	n.endReload(next, cmp.Or(err, fileErr, saveErr))
	if next != nil {
		n.Log.Info("configuration reloaded", "revision", newest.Revision, "stores", len(newest.Topology().Stores()),
			"certificate_expiry", next.credentials.Certificate.Leaf.NotAfter)
	}
	if (errors.Is(err, ErrRemoved) || errors.Is(err, ErrRenumbered)) && n.reloads.removed != nil {
		n.reloads.removed(err)
	}
	return n.failure()
}

func (n *Node) readFileLocked() error {
	file, err := config.Load(n.path)
	if err != nil {
		return err
	}
	signed, _ := file.Roster(n.Credentials().Trusted) // One that is not signed is followed, but not passed on.
	if err := n.admitFile(file, signed); err != nil {
		return err
	}
	n.reloads.file, n.reloads.edited = file, signed == nil
	return nil
}

// prepareLocked reads what the node needs to run on a configuration.
func (n *Node) prepareLocked(newest *config.Cluster) (*inUse, error) {
	cfg := newest.OnMachine(n.reloads.file, n.reloads.edited)
	// A file of version 1 may only have been cut short.
	if _, listed := cfg.Named(n.Self.Name); !listed && cfg.Complete && !n.Self.Role.KeepsData() {
		return nil, ErrRemoved
	}
	self, err := findSelf(cfg, n.describe(newest), n.Self.Name, n.Self.Role)
	if err != nil {
		return nil, err
	}
	credentials, err := cfg.Credentials(self)
	switch {
	case errors.Is(err, pki.ErrRevoked) && self.Host() != n.Self.Host() && !n.Self.Role.KeepsData():
		return nil, ErrRemoved // Its name has passed to another machine.
	case err != nil:
		return nil, err
	case self.Role == cell.RoleRouter && self.ID != n.Self.ID:
		return nil, ErrRenumbered
	}
	return &inUse{newest, cfg, credentials, n.storesInUse(cfg)}, nil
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
				asked = true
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

// tend does what needs no new file, and reports whether a reload is to be tried again.
func (n *Node) tend() (retry bool) {
	n.reloads.mu.Lock()
	defer n.reloads.mu.Unlock()
	n.followRoutes()
	if err := n.forgetDeparted(); err != nil {
		n.Log.Error("cannot forget a store that has left the configuration", "error", err)
	}
	return n.reloads.unreadable || n.reloads.unsaved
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

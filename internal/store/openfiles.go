package store

import (
	"cmp"
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage"
)

const (
	// workFiles are for what is open for a moment, as in a flush, a snapshot or a check.
	workFiles = 512
	// leastCachedFiles are the fewest tables and segments that a store keeps open.
	leastCachedFiles = 256
)

// cachedFiles is how many tables and segments the limit on open files leaves room for.
func (s *store) cachedFiles(limits Limits) (int, error) {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	cluster := s.node.Config()
	callers := cmp.Or(len(cluster.Routers()), len(cluster.Gateways()))
	connections := len(cluster.Topology().Nodes)*int(msg.Lanes) + callers
	return shareFiles(int(min(files.Cur, math.MaxInt32)), storage.FixedFiles(limits.LogBytes), connections)
}

// shareFiles gives the cache half of what is left beyond every need. The other half is for snapshots on their way, and nodes that are added later.
func shareFiles(limit, fixed, connections int) (cached int, _ error) {
	need := fixed + workFiles + leastCachedFiles + connections
	spare := limit - limit/node.FileShare - need
	if spare < 0 {
		return 0, fmt.Errorf("this store needs %d open files, and its limit is %d: raise that with `ulimit -n`, or LimitNOFILE in its unit",
			need+need/(node.FileShare-1), limit)
	}
	return leastCachedFiles + spare/2, nil
}

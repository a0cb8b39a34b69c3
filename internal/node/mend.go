package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// MendInterval lies between two readings, from the disk, of the small files that a start needs.
const MendInterval = 10 * time.Second

// UseFile runs a function that loads or replaces a small file in the data folder. From then on MendFiles keeps the file so.
func (n *Node) UseFile(name string, use func() error) error {
	return n.mirror.Use(filepath.Join(n.Self.DataDir, name), use)
}

// MendFiles reads those files from the disk, and writes again any that is damaged. It returns what was wrong.
// The node does so by itself every MendInterval.
func (n *Node) MendFiles() error {
	fault := n.mirror.Mend()
	if fault == nil {
		return nil
	}
	if tell := n.mended.Load(); tell != nil {
		(*tell)(fault)
	} else {
		n.Log.Error("a file is damaged on the disk, and is being replaced", "error", fault)
	}
	return fault
}

// ReportMended has what MendFiles finds told to a function, in place of the log.
func (n *Node) ReportMended(tell func(fault error)) { n.mended.Store(&tell) }

func (n *Node) keepMending(ctx context.Context) {
	for range clock.Every(ctx, MendInterval) {
		_ = n.MendFiles() // A fault has been reported.
	}
}

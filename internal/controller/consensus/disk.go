package consensus

import (
	"math"
	"slices"
	"time"
)

// Disk keeps a list of records. Each change is atomic. They become durable in order, perhaps after they return.
type Disk interface {
	// Load returns the records, or none if the disk is empty or damaged. It first finishes every change.
	Load() ([][]byte, error)
	Append(record []byte) error
	// Replace leaves the one record in place of all.
	Replace(record []byte) error
	// Pending counts the changes that are not durable yet. When that falls, the Node needs a Flush.
	Pending() (int, error)
}

// MemoryDisk is a Disk for tests and simulations. slices.Clone copies it.
type MemoryDisk [][]byte

// Load implements Disk.
func (d *MemoryDisk) Load() ([][]byte, error) { return slices.Clone(*d), nil }

// Append implements Disk.
func (d *MemoryDisk) Append(record []byte) error {
	*d = append(*d, record)
	return nil
}

// Replace implements Disk.
func (d *MemoryDisk) Replace(record []byte) error {
	*d = MemoryDisk{record}
	return nil
}

// Pending implements Disk.
func (*MemoryDisk) Pending() (int, error) { return 0, nil }

// SlowDisk is a MemoryDisk whose syncs take time. The changes that arrive during one share the next.
// A crash, after which the SlowDisk is made anew, loses those that are pending.
type SlowDisk struct {
	Disk     *MemoryDisk
	Now      func() time.Duration
	SyncTime time.Duration

	pending []change
}

// change is one that becomes durable in the sync from began to ends.
type change struct {
	record      []byte
	replaces    bool
	began, ends time.Duration
}

// Load implements Disk.
func (d *SlowDisk) Load() ([][]byte, error) {
	d.finish(math.MaxInt64)
	return d.Disk.Load()
}

// Append implements Disk.
func (d *SlowDisk) Append(record []byte) error { return d.begin(change{record: record}) }

// Replace implements Disk.
func (d *SlowDisk) Replace(record []byte) error {
	return d.begin(change{record: record, replaces: true})
}

// Pending implements Disk.
func (d *SlowDisk) Pending() (int, error) {
	d.finish(d.Now())
	return len(d.pending), nil
}

func (d *SlowDisk) begin(c change) error {
	now := d.Now()
	c.began = now
	if n := len(d.pending); n > 0 && d.pending[n-1].began >= now {
		c.began = d.pending[n-1].began
	} else if n > 0 {
		c.began = max(now, d.pending[n-1].ends)
	}
	c.ends = c.began + d.SyncTime
	d.pending = append(d.pending, c)
	d.finish(now)
	return nil
}

func (d *SlowDisk) finish(now time.Duration) {
	for ; len(d.pending) > 0 && d.pending[0].ends <= now; d.pending = d.pending[1:] {
		if d.pending[0].replaces {
			*d.Disk = nil
		}
		*d.Disk = append(*d.Disk, d.pending[0].record)
	}
}

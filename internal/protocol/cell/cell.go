// Package cell holds the vocabulary that every role shares: cells, epochs, log
// positions, the record of a cell and the nodes of a cluster.
package cell

import (
	"cmp"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// Count is the number of cells.
const Count = 256

// ID names a cell.
type ID uint8

// Of returns the cell that holds an account, in a cluster without Regions. Stored data depends on it, so it
// can never change.
func Of(account string) ID { return ID(xxhash.Sum64String(account) >> 56) }

// Epoch rises at every change of a cell's record. The first is 1.
type Epoch uint64

// Position is a place in one cell's log. The first entry is at 1.
type Position uint64

// Mark names a log entry. One store writes each epoch's entries, so two logs
// that hold the same mark are equal up to it. The zero Mark is the empty log.
type Mark struct {
	Epoch    Epoch    `json:"epoch"`
	Position Position `json:"position"`
}

// Less orders marks by epoch, then by position.
func (m Mark) Less(o Mark) bool { return m.Compare(o) < 0 }

// Compare gives the order of Less in the form that package slices takes.
func (m Mark) Compare(o Mark) int {
	if m.Epoch != o.Epoch {
		return cmp.Compare(m.Epoch, o.Epoch)
	}
	return cmp.Compare(m.Position, o.Position)
}

// Plus shifts a mark. A restored cell's application sees its marks above those in the archive.
func (m Mark) Plus(o Mark) Mark { return Mark{m.Epoch + o.Epoch, m.Position + o.Position} }

func (m Mark) String() string { return fmt.Sprintf("%d/%d", m.Epoch, m.Position) }

// Seeded is the mark of state that was written straight to the stores before
// the cluster first ran. Epoch 1 is always isolated, so no entry shares it.
var Seeded = Mark{Epoch: 1, Position: 1}

// Entry is one entry of a cell's log.
type Entry struct {
	Epoch Epoch
	// Changes is what the entry does to the state, in the form of kv.Changes.
	// It is empty for a marker and for a write that changed nothing.
	Changes []byte
	// Digest says what the state's digests are after the entry; see package integrity. Logs store it, and archives do not.
	Digest []byte
	// Reads has the keys and values of the home's state that the entry was made
	// from, in the same form. It is for the standby to check, and is not stored.
	Reads []byte
}

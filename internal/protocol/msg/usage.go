package msg

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Usage is what a store has room for, and what its copies cost. The controller places cells by it.
type Usage struct {
	// Cores is how many the process may use.
	Cores uint32
	// FreeBytes is what more copies may take of the disk.
	FreeBytes uint64
	Copies    []CopyUsage
	// BusyPercent is how busy its cores are, with the kernel's and other processes' work.
	BusyPercent uint32
}

// CopyUsage describes one copy. Its rates are for a second, and zero unless the store is the home.
type CopyUsage struct {
	Cell  cell.ID
	Bytes uint64
	// Answers is in the units of Load.Work, and Entries counts those sent to the standby.
	Answers, Entries uint64
	// Cold says that the store has yet to load what it keeps in memory for the copy.
	Cold bool
	// Received is the work of taking other cells' messages, in the units of Answers.
	Received uint64
}

func codeUsage(c *codec.Coder, u *Usage) {
	codec.Uint(c, &u.Cores)
	codec.Uint(c, &u.FreeBytes)
	codec.Slice(c, &u.Copies, cell.Count, func(c *codec.Coder, u *CopyUsage) {
		codec.Uint(c, &u.Cell)
		codec.Uint(c, &u.Bytes)
		codec.Uint(c, &u.Answers)
		codec.Uint(c, &u.Entries)
		codec.Bool(c, &u.Cold)
		codec.Uint(c, &u.Received)
	})
	codec.Uint(c, &u.BusyPercent)
}

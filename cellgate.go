package cellgate

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// App is an application. Name, Open, Endpoints, Final and Inquiry are required.
type App struct {
	// Name is written in a cluster's configuration and data folders, which programs
	// of any other name then refuse. It is lower-case letters, digits and dashes.
	Name string
	// Open starts a cell's Machine on its state, and must not keep that reader. A
	// failover waits for it, so it should read little.
	Open func(id Cell, state kv.Reader) (Machine, error)
	// Schema names the tables that are append-only. All others are kept in memory, if they fit.
	Schema kv.Schema
	// AccessHints are hints for the storage engine.
	AccessHints kv.AccessHints

	// Endpoints is the HTTP API. They are tried in order, so list the busiest first.
	Endpoints []Endpoint
	// FurtherScopes lists those that no endpoint does, and that only a Command.Scope asks for.
	FurtherScopes []string
	// Headers names, in canonical form, the headers that Request.Header can return
	// beside Idempotency-Key. An endpoint refuses those that it does not take.
	Headers []string
	// Final reports whether a write's result makes all its other attempts harmless,
	// as one recorded under its idempotency key does. A refusal that is not recorded
	// does not: a delayed attempt may yet succeed, so the caller is told "unknown".
	Final func(result []byte) bool
	// Inquiry turns the body of a KeyedWrite into that of a write that changes nothing.
	// Its result is the one recorded for that write. It is not Final if the key is unused, or another write has it.
	// The Machine reads that record from its Tx, which shows in which epoch the write was made.
	Inquiry func(body []byte) []byte

	// Describe names a command or a query that is quarantined: its endpoint, and whose it is. An operation
	// is closed once several of its calls have been quarantined, so without this each new one restarts a store.
	Describe func(body []byte) (operation, subject string)
	// CheckID lets `locate` refuse an id. Its error reads on from "the id".
	CheckID func(id string) error
	// Tables describes the state for people and other systems. `cell lost` lists the
	// rows of the first one, which should have a row for each write.
	Tables []Table
	// Reports are further tables for `export`, whose rows are worked out from many keys.
	Reports []Report
	// Audit lets `verify` check the application's own rules, beside comparing copies.
	Audit *Audit

	// WithRegions returns the application for a cluster that has regions, and a cluster can have them only if this is set.
	// Have Regional set it. A function of your own must return the whole App, with all that the program has set on it,
	// and that one must find every id's cell by Regions.CellOf, and never by CellOf.
	WithRegions func(Regions) App
}

// Cells is the number of cells.
const Cells = cell.Count

// Cell numbers a cell, from 0 to Cells - 1.
type Cell = cell.ID

// CellOf returns the cell that holds an id's data, in a cluster without [Regions]. It will never change.
func CellOf(id string) Cell { return cell.Of(id) }

// Table shows some of the state's keys as rows.
type Table struct {
	Name    string
	Columns []string
	// Row returns a string, an int64 or a time.Time for each column, or nil if the key is
	// not of this table. The value is not empty. It may be called concurrently.
	Row func(key, value []byte) ([]any, error)
	// Prefix, if set, starts all of its keys, so that `export` need not read the others.
	Prefix string
	// NewestFirst says that of related rows the later have the lower keys. `export` then
	// reads the keys backwards, and so gives the rows in the order in which they were written.
	NewestFirst bool
	// AppendOnly says that a row is never changed or deleted. A feed can then tell which rows a force has lost.
	AppendOnly bool
	// InFlight says that its rows are the messages which are unsettled. `restore` lists them, since they may end otherwise than they did.
	InFlight bool
	// Deleted, if set, is like Row, and returns the row by which a feed tells that a key has been deleted.
	Deleted func(key []byte) ([]any, error)
	// Omits, if set, reports whether a key's new value shows a write for which the table has no row, whatever rows its log
	// entry has besides. `cell lost` then says that its list may be short. A deleted key has an empty value.
	Omits func(key, value []byte) bool
}

// Audit checks rules that span a cell or the cluster, such as that no money is made.
type Audit struct {
	// Summarize runs in a store. It reads a cell's state, which does not change
	// meanwhile, and returns JSON of at most a few megabytes. It and the next two may run for several cells at once.
	Summarize func(id Cell, state kv.Reader) ([]byte, error)
	// Checkpoint and SummarizeSince, if both are set, spare a routine `verify` the rows that it has read before. In their
	// state, Get sees every row, but Scan sees the append-only ones only from an earlier checkpoint on. That is nil at first.
	// The state is a kv.Tiered.
	//
	// Checkpoint's scans also stop short of the newest. It returns what later calls need to know of all append-only
	// rows up to there, or nil if it cannot. SummarizeSince returns what Summarize would, or nil to have that called.
	Checkpoint, SummarizeSince func(id Cell, earlier []byte, state kv.Reader) ([]byte, error)
	// Reconcile runs in `verify`, on the summaries of the cells that could be read.
	// They are of nearly, but not always exactly, one instant. It may be called more than once.
	Reconcile func([]Summary) Books
}

// Summary is what Audit.Summarize made of a cell whose last entry was At.
type Summary struct {
	Cell Cell
	At   Mark
	JSON []byte
	// Later is set only for a cell that Books.Reread has asked for. It is a second summary,
	// which has every write that the cell had committed when any first one was made.
	Later []byte
}

// Books is what Audit.Reconcile found.
type Books struct {
	// Problems describes each rule that is broken.
	Problems []string
	// Exact says that every rule could be checked in full.
	Exact bool
	// Reread lists the cells that lack a write which others show that they have made. Each was read too early, or has
	// lost it. `verify` reads them again, once, and repeats the call with Summary.Later for those that are serving.
	Reread []Cell
	// Figures is printed by `verify --json`, as "books".
	Figures any
	// Text gives lines for `verify`, each a title, a tab and a value. exact is
	// false if the copies that were read may lack writes, or Exact is false.
	Text func(exact bool) []string
}

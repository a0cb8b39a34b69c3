package cellgate

// Report is a table for `export` that sums up one cut of a backup.
type Report struct {
	Name    string
	Columns []string
	// Tables lists the first bytes of the keys that it reads.
	Tables string
	// New begins one, for the regions of the cluster that wrote the backup.
	New func(Regions) Tally
}

// Tally makes a Report. A cut has a snapshot of each cell, and the log since. Calls for different cells may be concurrent.
type Tally interface {
	// Add takes each key once, with its value in the snapshot and that at the cut. Either may be empty, and all are
	// valid only during the call. Of an append-only table, it at first gets only the rows that the log has.
	Add(id Cell, key, before, value []byte) error
	// NeedsHistory follows that for all cells. If it is true, Add gets the cell's other rows too, for which all its history is read.
	NeedsHistory(id Cell) bool
	// Rows comes last. Their values are as a Table's.
	Rows() ([][]any, error)
}

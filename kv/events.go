package kv

// Events has Cellgate keep an index of the rows of an application's first table, in the order in which they are
// written. GET /v1/events is served from that. None of these fields may change once a cluster has run.
type Events struct {
	// Index and Progress are two tables that the application leaves to Cellgate. The first is Numbered, and the second hot.
	Index, Progress byte
	// Tables lists those whose keys can give a row. What they had before there was an index comes first, table by table.
	Tables string
	// Has, if set, reports whether a key of those gives a row. A deleted key has an empty value. It spares the index the
	// others, and is called for each change, so it must be quick.
	Has func(key, value []byte) bool
	// NewestFirst is as in that first table.
	NewestFirst bool
}

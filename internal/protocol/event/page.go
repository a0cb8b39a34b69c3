package event

import (
	"github.com/ferrowise/cellgate/codec"
)

// Stage is the part of a cell's events in which a Position lies.
type Stage uint8

const (
	// Start is before all events, and Now after those that have been committed when it is asked about.
	Start Stage = iota + 1
	Now
	// Since is a little before the cluster's time that Row has, in Unix seconds. It stands for a Now that could not be asked about.
	Since
	// Earlier is among the rows from before there was an index, and Newer among the rest.
	Earlier
	Newer
)

// Position is a place between two of a cell's events. The zero Position is none.
type Position struct {
	Stage Stage
	// Row counts the rows of the index that have been begun, and Left the events of the last that are still to come.
	Row  uint64
	Left uint32
	// Sum is the sweep's, or the head's after that row. Branch names the row's.
	Sum, Branch uint32
}

func (p *Position) code(c *codec.Coder) {
	codec.Uint(c, &p.Stage)
	codec.Uint(c, &p.Row)
	codec.Uint(c, &p.Left)
	codec.Uint(c, &p.Sum)
	codec.Uint(c, &p.Branch)
}

const (
	// UsualPageEvents and usualPageBytes keep a store's turn short.
	UsualPageEvents, usualPageBytes = 2048, 256 << 10
	// MaxPageEvents is for a cell that writes more than a usual page in a round trip. The bytes grow in proportion.
	MaxPageEvents = 4 * UsualPageEvents
)

// Query asks a copy for the events after a position.
type Query struct {
	After Position
	Limit int
}

func (q *Query) code(c *codec.Coder) {
	q.After.code(c)
	codec.Int(c, &q.Limit)
}

// Encode returns the body of a request.
func (q Query) Encode() []byte { return encode(q.code) }

// DecodeQuery undoes Encode.
func DecodeQuery(body []byte) (q Query, err error) {
	c := codec.Reader(body)
	q.code(&c)
	q.Limit = min(max(q.Limit, 1), MaxPageEvents)
	return q, c.Done()
}

// Verdict says what lies beyond a page.
type Verdict uint8

const (
	// End means that the copy has no later event, and More that it has.
	End Verdict = iota
	More
	// Sweeping means that the next events are earlier rows, which have yet to be indexed.
	Sweeping
	// Withdrawn means that the query's position covers events which the cell has lost. Next is from before the first of those.
	Withdrawn
	// Ahead means that the position is past the copy's last event. If the cell has no later one, it stands for Withdrawn.
	Ahead
)

// Event is a row as it was written. A deleted one has no value.
type Event struct {
	Key, Value []byte
	// After is the position just past it.
	After Position
}

// Page answers a Query.
type Page struct {
	Events []Event
	// Next is where to go on. It may differ from the query's though there are no events.
	Next    Position
	Verdict Verdict
	// UnixMicro is the cluster's time at which a home answered Now, and otherwise zero. It needs version.V3.
	UnixMicro int64
}

func (p *Page) code(c *codec.Coder) {
	codec.Slice(c, &p.Events, MaxPageEvents, func(c *codec.Coder, e *Event) {
		codec.Bytes(c, &e.Key)
		codec.Bytes(c, &e.Value)
		e.After.code(c)
	})
	p.Next.code(c)
	codec.Uint(c, &p.Verdict)
	if c.More(p.UnixMicro != 0) {
		codec.Int(c, &p.UnixMicro)
	}
}

// Encode returns the body of a reply.
func (p *Page) Encode() []byte {
	const usualOverhead = 24
	size := usualOverhead
	for i := range p.Events {
		size += len(p.Events[i].Key) + len(p.Events[i].Value) + usualOverhead
	}
	c := codec.Writer(make([]byte, 0, size))
	p.code(&c)
	return c.Buffer()
}

// DecodePage undoes Encode. The events point into body.
func DecodePage(body []byte) (p Page, err error) {
	c := codec.Reader(body)
	p.code(&c)
	return p, c.Done()
}

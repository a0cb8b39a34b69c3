package msg

import (
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Request is one attempt at a client's request, from a gateway to a home.
type Request struct {
	// ID is the sender's name for this attempt; the Reply repeats it.
	ID   uint64
	Cell cell.ID
	// Epoch is the only epoch in which the request may be taken. A store that
	// has not reached it keeps the request for a moment, so a gateway may send
	// held requests to a next home, stamped with the epoch that will be open.
	Epoch cell.Epoch
	Write bool
	// Timeout is how long the request is worth keeping in a queue.
	Timeout time.Duration
	// Patience is the whole timeout that the caller has declared, or zero.
	Patience time.Duration
	// Cost is the work that it asks of the store, in the application's cheapest requests.
	Cost uint32
	// Shed is the width of the Band that it has passed, by which a store counts the requests that it is spared.
	Shed Width
	// Body is a command or query for the cell's machine.
	Body []byte
	// Store is the store that the gateway chose, to which routers deliver it.
	Store cell.NodeID
	// AsOf, if not zero, asks for Reply.Predates.
	AsOf cell.Epoch
	// MayShare says that a write has a key, and may be given the result of an equal one that said so too.
	MayShare bool
	// Opened says that the sender knows the cell to be open in Epoch, and does not only expect it.
	Opened bool
	// Await says that an empty result of this read means "not yet". The home then answers Awaiting.
	Await bool
	// Permit says that Body is Permits, which the store answers by itself. Cell only picks that store. It needs version.V2.
	Permit bool
	// AtStandby says that Store is the cell's standby, which is asked to answer this read if it can.
	AtStandby bool
	// Party is zero before version.V2.
	Party Party
	// Events says that Body is an event.Query, which any copy may answer. It needs version.V2.
	Events bool
	// Trace is nil unless the request is sampled.
	Trace *Trace
	// Roster is the earliest revision by which the caller's token, or the key of a node on the way, was checked.
	// A store that knows of a later change to those refuses the attempt. It is zero before version.V3.
	Roster cell.RosterTag
}

// AwaitTime is how long a home keeps a read that awaits a result. Its gateway then sends it again, which
// also makes up for a reply that was lost.
const AwaitTime = 3 * time.Second

// Status is the fate of a Request.
type Status uint8

// Every status but Done, Unknown, Queued and Awaiting is a refusal: that attempt was not
// appended and never will be.
const (
	// Done means that the Reply's Body is the machine's answer.
	Done Status = iota
	// Stale means that the store's record is newer than the request's epoch.
	Stale
	// Behind means that the store did not learn the request's epoch in time.
	Behind
	// Unavailable means that the store cannot serve the cell in this epoch.
	Unavailable
	// Overloaded means that a queue or a limit is full.
	Overloaded
	// Unknown means that the write was appended and the home has since sealed, or
	// that a router forwarded the request and has since lost its next hop.
	Unknown
	// Queued means that it is still waiting in the store's queue, and that another Reply will follow.
	Queued
	// Awaiting means that the home keeps the read. Another Reply follows if it has a result within AwaitTime.
	Awaiting
	// AskHome means that a standby leaves this read to the home, above all since a row that it needs is changing.
	AskHome
	// NoHistory means that the request needs a row of cold history, and that no place has given it in time. It needs version.V2.
	NoHistory
)

// Reply answers a Request.
type Reply struct {
	ID     uint64
	Cell   cell.ID
	Status Status
	// Route is the store's view of the cell, unless the status is Done and the cell is open.
	Route *cell.Route
	Body  []byte
	// Predates says that nothing which the write read has changed since the epoch Request.AsOf.
	Predates bool
	// TooLarge goes with Overloaded, and says that another attempt would fare no better.
	TooLarge bool
	// Shared goes with Done, and says that the write was not run: Body is the committed result of an equal one.
	Shared bool
	// Banded says that Band is what the store sheds at present. A router's own reply says nothing of that.
	Banded bool
	Band   Band
	// DiskFull goes with Overloaded, and says that one of the cell's pair is out of disk.
	DiskFull bool
	// SiteNumber is one more than the store's site, or zero. A gateway's file may not list the store yet.
	SiteNumber uint8
	// Neglected goes with a Band for writes. It has the cells that have long taken none, whose next is to pass.
	Neglected cell.Set
	// Accounts has the hot accounts of the reply's cell, whose widths replace Band.Hot. Tenants, unless it is empty,
	// replaces Band.All, and its last is for every tenant that it does not list. Neither is ever changed.
	Accounts, Tenants []Share
	// Quarantined says that the call is barred. It goes with Unavailable, or with Done if the home has committed that the write's key has no result.
	Quarantined bool
}

// Subscribe asks a member or a store for changes from now on, and is repeated
// to keep them coming. A gateway gets Routes and a store gets Records. The
// source answers with its whole table if Sum differs from its own, and with an
// empty list otherwise. Only a gateway's confirming a push gets no answer.
type Subscribe struct {
	// Sum adds up the epochs that the sender knows. It falls only when the cluster has been replaced.
	Sum uint64
	// Gateways is a store's or a router's word on those beneath it, or a gateway's on
	// itself. Of the sources that a gateway or router tries, only one is given it.
	Gateways RouteCoverage
}

// RouteCoverage says how many of a set of gateways have the latest routes.
type RouteCoverage struct {
	// Current of the Count gateways have confirmed the present table.
	Count, Current int
	// Spread is the time from the latest change to its latest confirmation.
	Spread time.Duration
	// Ahead is the highest Subscribe.Sum of a gateway or a router that knows more than its source, or zero.
	Ahead uint64
	// Later has their epochs that the receiver may lack, or is nil. A sum can hide those, but earlier releases send no more.
	Later *cell.Epochs
}

// Plus joins two sets.
func (c RouteCoverage) Plus(d RouteCoverage) RouteCoverage {
	return RouteCoverage{c.Count + d.Count, c.Current + d.Current, max(c.Spread, d.Spread), max(c.Ahead, d.Ahead), c.Later.Max(d.Later)}
}

// CodeRouteCoverage gives the layout of a RouteCoverage.
func CodeRouteCoverage(c *codec.Coder, v *RouteCoverage) {
	codec.Int(c, &v.Count)
	codec.Int(c, &v.Current)
	codec.Int(c, &v.Spread)
	codec.Uint(c, &v.Ahead)
	codec.Optional(c, &v.Later, cell.CodeEpochs)
}

// Routes tells a gateway of routes. For each cell it keeps the highest epoch.
type Routes struct {
	Routes []cell.Route
	// Reach is set only by routers.
	Reach Reach
	// Age is how long the sender has kept its table, or zero if it does not vouch for it.
	Age time.Duration
	// Stranded is set by a router that sends to other routers, when none of them answers it.
	Stranded bool
	// Unchanged is how long a router has had the newest of these routes.
	Unchanged time.Duration
}

// Reach says how much use a router is. A higher one is better.
type Reach uint8

// The kinds of Reach.
const (
	// CutOff means that no other site answers, so no request can be served.
	CutOff Reach = iota
	// Unready means that requests are forwarded, but would do better elsewhere.
	Unready
	// Ready means that every cell which is promised writes can be reached.
	Ready
)

// RouteQuery asks a store for Routes: those of Cells, or all if there are none.
type RouteQuery struct{ Cells []cell.ID }

// EpochQuery asks one store what its own copy of a cell knows, which may be more than it would tell a RouteQuery.
// Routers pass it on as they do a Request. It gets a Reply with the status Stale and the copy's route.
type EpochQuery struct {
	ID    uint64
	Cell  cell.ID
	Store cell.NodeID
}

func (*EpochQuery) kind() kind { return kindEpochQuery }
func (*Request) kind() kind    { return kindRequest }
func (*Reply) kind() kind      { return kindReply }
func (*Subscribe) kind() kind  { return kindSubscribe }
func (*Routes) kind() kind     { return kindRoutes }
func (*RouteQuery) kind() kind { return kindRouteQuery }

func (m *Request) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Epoch)
	codec.Bool(c, &m.Write)
	codec.Int(c, &m.Timeout)
	codec.Int(c, &m.Patience)
	codec.Uint(c, &m.Cost)
	codec.Uint(c, &m.Shed)
	codec.Bytes(c, &m.Body)
	codec.Uint(c, &m.Store)
	codec.Uint(c, &m.AsOf)
	codec.Bool(c, &m.MayShare)
	codec.Bool(c, &m.Opened)
	codec.Bool(c, &m.Await)
	codec.Bool(c, &m.Permit)
	codec.Bool(c, &m.AtStandby)
	codec.Uint(c, &m.Party.Account)
	codec.Uint(c, &m.Party.Tenant)
	codec.Bool(c, &m.Events)
	codec.Optional(c, &m.Trace, codeTrace)
	codec.Uint(c, &m.Roster)
}

func (m *Reply) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Status)
	codec.Optional(c, &m.Route, cell.CodeRoute)
	codec.Bytes(c, &m.Body)
	codec.Bool(c, &m.Predates)
	codec.Bool(c, &m.TooLarge)
	codec.Bool(c, &m.Shared)
	codec.Bool(c, &m.Banded)
	codeBand(c, &m.Band)
	codec.Bool(c, &m.DiskFull)
	codec.Uint(c, &m.SiteNumber)
	if m.Band.ShedsWrites() {
		cell.CodeSet(c, &m.Neglected)
	}
	for share := range codec.Items(c, &m.Accounts, MaxShares) {
		codeShare(c, share)
	}
	for share := range codec.Items(c, &m.Tenants, MaxShares) {
		codeShare(c, share)
	}
	codec.Bool(c, &m.Quarantined)
}

func (m *Subscribe) code(c *codec.Coder) {
	codec.Uint(c, &m.Sum)
	codec.Struct(c, &m.Gateways, CodeRouteCoverage)
}

func (m *Routes) code(c *codec.Coder) {
	codec.Slice(c, &m.Routes, cell.Count, cell.CodeRoute)
	codec.Uint(c, &m.Reach)
	codec.Int(c, &m.Age)
	codec.Bool(c, &m.Stranded)
	codec.Int(c, &m.Unchanged)
}

func (m *RouteQuery) code(c *codec.Coder) { codec.Slice(c, &m.Cells, cell.Count, codec.Uint[cell.ID]) }

func (m *EpochQuery) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.Store)
}

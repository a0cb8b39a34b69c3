// Package msg defines the messages between nodes and their encoding.
//
// The network may lose, delay and reorder any message, and repeat any but a
// Request, whose refusal must be final. Every protocol here sends what matters
// again until it sees the effect.
package msg

import (
	"errors"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Version numbers the wire, and peers of different versions refuse each other. It
// stays as it is when a kind is added, or a field at the end of a struct: see "The wire" in docs/formats.md.
const Version = 5

// ErrUnknownKind means that a message is of a kind that only a later release knows.
var ErrUnknownKind = errors.New("unknown kind of message")

// MaxBytes bounds an encoded message.
const MaxBytes = 8 << 20

// Addr says where a message goes or came from.
type Addr struct {
	Node cell.NodeID
	// Via, if not zero, is the store that passes the message on. It lets two
	// nodes talk across a cut link. An answer goes back the same way.
	Via cell.NodeID
	// Far, if not zero, is a second such store, between Via and Node. Two are
	// enough to join any site to three that all reach each other, and to their partners.
	Far cell.NodeID
}

// To returns the direct address of a node.
func To(node cell.NodeID) Addr { return Addr{Node: node} }

// Message is a pointer to one of this package's message types. Nobody changes a
// message, or the slices in it, after sending or receiving it.
type Message interface {
	kind() kind
	code(c *codec.Coder)
}

// Lane is a class of traffic with a connection of its own, so that a slow class
// cannot hold up a more urgent one.
type Lane uint8

// The lanes.
const (
	// LaneMain carries requests, records and the log to a standby.
	LaneMain Lane = iota
	// LaneBeat carries signs of life, and nothing else.
	LaneBeat
	// LaneSpare carries the log to a spare.
	LaneSpare
	// LaneBulk carries snapshots, and the work of `cellgate verify`.
	LaneBulk
	Lanes
)

type kind uint8

// A kind's number is part of the wire format: add new ones at the end.
const (
	kindRequest kind = iota
	kindReply
	kindSubscribe
	kindRoutes
	kindRouteQuery
	kindRecords
	kindNotice
	kindAppend
	kindAck
	kindOutboxBatch
	kindOutboxAck
	kindBeat
	kindConsensus
	kindGossip
	kindSnapshotQuery
	kindSnapshotPart
	kindVerify
	kindVerified
	kindTraffic
	kindHealth
	kindPing
	kindBundle
	kindDigest
	kindBeatRequest
	kindBackupOrder
	kindBackupReport
	kindRestore
	kindReserve
	kindBackupRelay
	kindSnapshotAck
	kindPong
	kindEpochQuery
	kindSegmentQuery
	kindSegmentPart
	kindRunaways
	kindQuarantine
	kindBackupGossip
	kindBackupConfirm
)

// senders is a set of roles. A router has a gateway's rights on a connection that it has dialled.
type senders uint8

const (
	byGateway senders = 1 << iota
	byStore
	byController
	byRouter
)

func sendersOf(role cell.Role) senders {
	switch role {
	case cell.RoleGateway:
		return byGateway
	case cell.RoleStore:
		return byStore
	case cell.RoleController:
		return byController
	case cell.RoleRouter:
		return byRouter
	}
	return 0
}

var kinds = [...]struct {
	make    func() Message
	senders senders
	lane    Lane
}{
	kindRequest:       {func() Message { return new(Request) }, byGateway, LaneMain},
	kindReply:         {func() Message { return new(Reply) }, byStore | byRouter, LaneMain},
	kindSubscribe:     {func() Message { return new(Subscribe) }, byGateway | byStore, LaneMain},
	kindRoutes:        {func() Message { return new(Routes) }, byStore | byController | byRouter, LaneMain},
	kindRouteQuery:    {func() Message { return new(RouteQuery) }, byGateway, LaneMain},
	kindEpochQuery:    {func() Message { return new(EpochQuery) }, byGateway, LaneMain},
	kindRecords:       {func() Message { return new(Records) }, byController | byStore, LaneMain},
	kindNotice:        {func() Message { return new(Notice) }, byStore, LaneMain},
	kindAppend:        {func() Message { return new(Append) }, byStore, LaneMain},
	kindAck:           {func() Message { return new(Ack) }, byStore, LaneMain},
	kindOutboxBatch:   {func() Message { return new(OutboxBatch) }, byStore, LaneMain},
	kindOutboxAck:     {func() Message { return new(OutboxAck) }, byStore, LaneMain},
	kindBeat:          {func() Message { return new(Beat) }, byStore, LaneBeat},
	kindConsensus:     {func() Message { return new(Consensus) }, byController, LaneMain},
	kindGossip:        {func() Message { return new(Gossip) }, byController, LaneBeat},
	kindSnapshotQuery: {func() Message { return new(SnapshotQuery) }, byStore, LaneBulk},
	kindSnapshotPart:  {func() Message { return new(SnapshotPart) }, byStore, LaneBulk},
	kindSnapshotAck:   {func() Message { return new(SnapshotAck) }, byStore, LaneBulk},
	kindSegmentQuery:  {func() Message { return new(SegmentQuery) }, byStore, LaneBulk},
	kindSegmentPart:   {func() Message { return new(SegmentPart) }, byStore, LaneBulk},
	kindVerify:        {func() Message { return new(Verify) }, byController, LaneBulk},
	kindVerified:      {func() Message { return new(Verified) }, byStore, LaneBulk},
	kindTraffic:       {func() Message { return new(Traffic) }, byGateway | byController, LaneMain},
	kindPing:          {func() Message { return new(Ping) }, byGateway, LaneMain},
	kindPong:          {func() Message { return new(Pong) }, byStore | byRouter, LaneMain},
	kindBundle:        {func() Message { return new(Bundle) }, byStore, LaneMain},
	kindDigest:        {func() Message { return new(Digest) }, byStore, LaneBeat},
	kindBeatRequest:   {func() Message { return new(BeatRequest) }, byController, LaneMain},
	kindHealth:        {func() Message { return new(Health) }, byStore | byController, LaneMain},
	kindBackupOrder:   {func() Message { return new(BackupOrder) }, byController, LaneMain},
	kindBackupReport:  {func() Message { return new(BackupReport) }, byStore, LaneMain},
	kindBackupRelay:   {func() Message { return new(BackupRelay) }, byController, LaneMain},
	kindBackupGossip:  {func() Message { return new(BackupGossip) }, byController, LaneMain},
	kindBackupConfirm: {func() Message { return new(BackupConfirm) }, byController, LaneMain},
	kindRestore:       {func() Message { return new(Restore) }, byController, LaneBulk},
	kindRunaways:      {func() Message { return new(Runaways) }, byStore, LaneMain},
	kindQuarantine:    {func() Message { return new(Quarantine) }, byController, LaneMain},
	kindReserve:       {func() Message { return new(Reserve) }, byController, LaneMain},
}

// Allowed reports whether a peer in this role may send m.
func Allowed(role cell.Role, m Message) bool { return kinds[m.kind()].senders&sendersOf(role) != 0 }

// LaneOf returns the lane that carries m.
func LaneOf(m Message) Lane {
	if a, ok := m.(*Append); ok && a.ToSpare {
		return LaneSpare
	}
	return kinds[m.kind()].lane
}

// Encode appends m to buf.
func Encode(buf []byte, m Message) []byte {
	c := codec.WireWriter(append(buf, byte(m.kind())))
	run(m, &c)
	return c.Buffer()
}

// run has a coder read or write m. A call through the interface would allocate it, so the commonest kinds are named.
func run(m Message, c *codec.Coder) {
	switch m := m.(type) {
	case *Request:
		m.code(c)
	case *Reply:
		m.code(c)
	case *Append:
		m.code(c)
	case *Ack:
		m.code(c)
	case *OutboxBatch:
		m.code(c)
	case *OutboxAck:
		m.code(c)
	default:
		onHeap := *c
		m.code(&onHeap)
		*c = onHeap
	}
}

// Decode reads one message, which keeps pointers into buf. Any input gives
// a message, ErrUnknownKind or codec.ErrMalformed.
func Decode(buf []byte) (Message, error) {
	if len(buf) == 0 {
		return nil, codec.ErrMalformed
	}
	if int(buf[0]) >= len(kinds) {
		return nil, ErrUnknownKind
	}
	m := kinds[buf[0]].make()
	c := codec.WireReader(buf[1:])
	run(m, &c)
	if err := c.Done(); err != nil {
		return nil, err
	}
	return m, nil
}

package consensus

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// maxImageEntries bounds the entries of a decoded image.
const maxImageEntries = 1 << 20

type kind uint8

const (
	kindRaft kind = iota
	kindHello
	kindAnswer
	kindStatus
	kindOffer
	// kindExtent is an answer without its log.
	kindExtent
)

// packet is what members send each other. It can gain fields as a message can, and one of an unknown kind is ignored.
type packet struct {
	kind kind
	// token is the sender's, and toToken the receiver's as the sender knows it.
	token, toToken uint64
	// history is that of the sender's log.
	history uint64

	raft   *pb.Message // kindRaft
	nonce  uint64      // the booting member's; in a kindOffer, the id of its boot
	hello  hello       // kindHello
	answer answer      // kindAnswer, kindExtent
	offer  offer       // kindOffer
	status status      // kindStatus
}

// hello asks for an answer.
type hello struct {
	// held is the phase of the answer that the sender has, and brief says that it wants no log.
	held  uint64
	brief bool
	// entering is a history whose offer the sender is taking.
	entering uint64
}

func (p *packet) encode() []byte {
	c := codec.WireWriter(nil)
	p.code(&c)
	return c.Buffer()
}

func decodePacket(buf []byte) (*packet, error) {
	p, c := new(packet), codec.WireReader(buf)
	p.code(&c)
	return p, c.Done()
}

func (p *packet) code(c *codec.Coder) {
	codec.Uint(c, &p.kind)
	codec.Uint(c, &p.token)
	codec.Uint(c, &p.toToken)
	switch p.kind {
	case kindRaft:
		codeRaft(c, &p.raft)
	case kindHello:
		codec.Uint(c, &p.nonce)
		codec.Uint(c, &p.hello.held)
		codec.Bool(c, &p.hello.brief)
		codec.Uint(c, &p.hello.entering)
	case kindAnswer, kindExtent:
		codec.Uint(c, &p.nonce)
		codeAnswer(c, &p.answer, p.kind == kindAnswer)
	case kindOffer:
		codec.Uint(c, &p.nonce)
		codec.Uint(c, &p.offer.history)
		codec.Uint(c, &p.offer.term)
		codePosition(c, &p.offer.last)
		codec.Uint(c, &p.offer.maker)
	case kindStatus:
		codeStatus(c, &p.status)
	default:
		c.Fail()
	}
	// The parts above have no lengths, so a new field of any of them must go below.
	codec.Uint(c, &p.history)
	codec.Bool(c, &p.status.syncing)
	codec.Bool(c, &p.status.hampered)
	codec.Bool(c, &p.answer.barren)
}

func codeAnswer(c *codec.Coder, a *answer, withLog bool) {
	if withLog {
		a.log = cmp.Or(a.log, new(image))
		codec.Struct(c, a.log, codeImage)
		if a.log.snapshot == nil || !a.log.orderly() {
			c.Fail()
			return
		}
		a.extent = a.log.extent()
	} else {
		codec.Uint(c, &a.term)
		codePosition(c, &a.commit)
		codePosition(c, &a.last)
		codeLineage(c, &a.lineage)
	}
	codec.Uint(c, &a.phase)
	codec.Bool(c, &a.running)
}

func codeRaft(c *codec.Coder, m **pb.Message) {
	if !c.Reading() {
		buf, err := proto.Marshal(*m)
		invariant.Check(err == nil, "a Raft message can be encoded")
		codec.Bytes(c, &buf)
		return
	}
	var buf []byte
	codec.Bytes(c, &buf)
	*m = new(pb.Message)
	if proto.Unmarshal(buf, *m) != nil {
		c.Fail()
	}
}

func codeStatus(c *codec.Coder, b *status) {
	codec.Uint(c, &b.term)
	codec.Uint(c, &b.stance)
	codePosition(c, &b.last)
	trips := b.trips[1:]
	codec.Slice(c, &trips, int(cell.FirstStore), codec.Int[time.Duration])
	copy(b.trips[1:], trips)
	codec.Int(c, &b.sent)
	codec.Int(c, &b.echo)
	codec.Uint(c, &b.sight)
	codec.Bool(c, &b.unfit)
	codec.Bool(c, &b.outdated)
}

func codePosition(c *codec.Coder, p *position) {
	codec.Uint(c, &p.term)
	codec.Uint(c, &p.index)
}

func codeImage(c *codec.Coder, im *image) {
	codeLog(c, im)
	codeLineage(c, &im.lineage)
}

func codeLineage(c *codec.Coder, l *lineage) {
	codec.Slice(c, (*[]founding)(l), maxImageEntries, func(c *codec.Coder, f *founding) {
		codec.Uint(c, &f.history)
		codec.Uint(c, &f.seed)
	})
}

func codeLog(c *codec.Coder, im *image) {
	codec.Uint(c, &im.term)
	codec.Uint(c, &im.vote)
	codec.Uint(c, &im.commit)
	codec.Optional(c, &im.snapshot, func(c *codec.Coder, s *snapshot) {
		codePosition(c, &s.at)
		codec.Bytes(c, &s.state)
	})
	codec.Slice(c, &im.entries, maxImageEntries, codeEntry)
	if c.Reading() && !im.orderly() {
		c.Fail()
	}
}

func codeEntry(c *codec.Coder, e **pb.Entry) {
	at, data := position{(*e).GetTerm(), (*e).GetIndex()}, (*e).GetData()
	codePosition(c, &at)
	codec.Bytes(c, &data)
	if c.Reading() {
		*e = &pb.Entry{Term: &at.term, Index: &at.index, Data: data}
	}
}

// orderly reports whether the library can be given the image.
func (im *image) orderly() bool {
	for i, e := range im.entries {
		if e.GetIndex() != im.entries[0].GetIndex()+uint64(i) {
			return false
		}
	}
	if im.snapshot == nil {
		return true
	}
	base := im.snapshot.at.index
	return base >= origin.index && base <= im.commit && im.commit <= im.last().index &&
		im.last().index == base+uint64(len(im.entries))
}

package msg

import (
	"iter"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// MaxBundleMessages has room for a Beat, a Subscribe and a Health, and for some that a pause has left.
	MaxBundleMessages = 16
	// MaxDigestBundles bounds a Digest.
	MaxDigestBundles = 512
)

// Bundle has a store's encoded messages for all the members. The store sends it to
// aggregators in its own site, which pass it on unread.
type Bundle struct{ Messages [][]byte }

// Digest is what an aggregator sends to each member: the Bundles that it has
// gathered since the last, and its own.
type Digest struct{ Bundles []HeldBundle }

// HeldBundle is a Bundle that has waited at an aggregator.
type HeldBundle struct {
	Store cell.NodeID
	Held  time.Duration
	Bundle
}

// BeatRequest is a member's request that a store do without aggregators for a while.
type BeatRequest struct{}

// Unpack yields each message with the store that made it, as if it had come straight
// from there. An aggregator speaks only for its own site, and only of these kinds.
func (m *Digest) Unpack(t *cell.Topology, aggregator cell.NodeID) iter.Seq2[Addr, Message] {
	return func(yield func(Addr, Message) bool) {
		sender, known := t.Node(aggregator)
		for _, b := range m.Bundles {
			store, listed := t.Node(b.Store)
			if !known || !listed || store.Site != sender.Site || b.Store.Role() != cell.RoleStore {
				continue
			}
			for _, encoded := range b.Messages {
				inner, _ := Decode(encoded) // One that fails to decode is nil, and so of no kind.
				switch inner := inner.(type) {
				case *Beat:
					inner.Load.At += b.Held // The wait says nothing of the store's own queues.
				case *Subscribe, *Health:
				default:
					continue
				}
				if !yield(To(b.Store), inner) {
					return
				}
			}
		}
	}
}

func (*Bundle) kind() kind      { return kindBundle }
func (*Digest) kind() kind      { return kindDigest }
func (*BeatRequest) kind() kind { return kindBeatRequest }

func (m *Bundle) code(c *codec.Coder)  { codec.Slice(c, &m.Messages, MaxBundleMessages, codec.Bytes) }
func (*BeatRequest) code(*codec.Coder) {}

func (m *Digest) code(c *codec.Coder) {
	codec.Slice(c, &m.Bundles, MaxDigestBundles, func(c *codec.Coder, b *HeldBundle) {
		codec.Uint(c, &b.Store)
		codec.Int(c, &b.Held)
		b.code(c)
	})
}

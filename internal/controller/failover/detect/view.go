package detect

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// View is what one member tells the others.
type View struct {
	// Sent is the sender's clock, which puts its views in order.
	Sent time.Duration
	// Abstains says that the sender hears no majority. It then neither accuses
	// nor vouches: the fault is likely its own.
	Abstains bool
	// Sites and Stores, which is sorted, are those that the sender suspects.
	Sites  cell.SiteSet
	Stores []cell.NodeID
	// Unsure has the sites that the sender would suspect, but that may be connecting.
	Unsure cell.SiteSet
	// Unheard has the sites from which nothing has come for a long while. It
	// is filled in even when the sender abstains, and shows cut links.
	Unheard cell.SiteSet
	// Passed has other members' views, which the sender passes on. Theirs are left out.
	Passed []Passed
}

// Passed is a view, and whose it is.
type Passed struct {
	Member cell.NodeID
	*View
}

// SameOpinion reports whether two views differ only in their time, and in what they pass on.
func (v *View) SameOpinion(o *View) bool {
	return v.Abstains == o.Abstains && v.Sites == o.Sites && v.Unsure == o.Unsure && v.Unheard == o.Unheard && slices.Equal(v.Stores, o.Stores)
}

// CodeView gives the layout of a View.
func CodeView(c *codec.Coder, v *View, maxStores int) {
	codeOpinion(c, v, maxStores)
	codec.Slice(c, &v.Passed, cell.Members, func(c *codec.Coder, p *Passed) {
		codec.Uint(c, &p.Member)
		codec.Optional(c, &p.View, func(c *codec.Coder, v *View) { codeOpinion(c, v, maxStores) })
		if p.Member < 1 || p.Member > cell.Members || p.View == nil {
			c.Fail()
		}
	})
}

func codeOpinion(c *codec.Coder, v *View, maxStores int) {
	codec.Int(c, &v.Sent)
	codec.Bool(c, &v.Abstains)
	codec.Uint(c, &v.Sites)
	codec.Uint(c, &v.Unsure)
	codec.Uint(c, &v.Unheard)
	codec.Slice(c, &v.Stores, maxStores, codec.Uint[cell.NodeID])
}

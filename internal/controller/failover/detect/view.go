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
	Sites  [cell.Sites]bool
	Stores []cell.NodeID
	// Unheard has the sites from which nothing has come for a long while. It
	// is filled in even when the sender abstains, and shows cut links.
	Unheard [cell.Sites]bool
	// Passed has other members' views, which the sender passes on. Theirs are left out.
	Passed [cell.Sites]*View
}

// SameOpinion reports whether two views differ only in their time, and in what they pass on.
func (v *View) SameOpinion(o *View) bool {
	return v.Abstains == o.Abstains && v.Sites == o.Sites && v.Unheard == o.Unheard && slices.Equal(v.Stores, o.Stores)
}

// CodeView gives the layout of a View.
func CodeView(c *codec.Coder, v *View, maxStores int) {
	codeOpinion(c, v, maxStores)
	for site := range v.Passed {
		codec.Optional(c, &v.Passed[site], func(c *codec.Coder, v *View) { codeOpinion(c, v, maxStores) })
	}
}

func codeOpinion(c *codec.Coder, v *View, maxStores int) {
	codec.Int(c, &v.Sent)
	codec.Bool(c, &v.Abstains)
	for site := range cell.Sites {
		codec.Bool(c, &v.Sites[site])
		codec.Bool(c, &v.Unheard[site])
	}
	codec.Slice(c, &v.Stores, maxStores, codec.Uint[cell.NodeID])
}

package msg

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// CodeLocalities gives the layout of a cell.Topology's NamedLocalities.
func CodeLocalities(c *codec.Coder, localities *[]cell.Locality) {
	codec.Slice(c, localities, cell.MaxRegions, func(c *codec.Coder, l *cell.Locality) {
		codec.Uint(c, &l.Home)
		codec.Uint(c, &l.Near)
		codec.Uint(c, &l.Sites)
	})
}

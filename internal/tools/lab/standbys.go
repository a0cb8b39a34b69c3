package lab

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// takeStandbys keeps the lab's setting unless another is given. The manifest is written first, and must not keep one that is then refused.
func (l *Lab) takeStandbys(n int) error {
	confined := func(r config.Region) bool { return r.Sites != nil && len(r.Sites) < config.TwoStandbysSites }
	switch {
	case n == 0:
	case n == 1:
		l.Standbys = 0
	case n != 2:
		return fmt.Errorf("%w: a cell has 1 or 2 standbys, not %d", ErrInvalid, n)
	case len(l.SiteNames()) < config.TwoStandbysSites || slices.ContainsFunc(l.RegionSpecs, confined):
		return fmt.Errorf("%w: two standbys need %d sites, and as many in each region", ErrInvalid, config.TwoStandbysSites)
	case !l.finalized():
		return fmt.Errorf("%w: a node on b12e7723 would refuse the key \"standbys\": run `cellgate upgrade finalize` first", ErrInvalid)
	default:
		l.Standbys = n
	}
	return nil
}

// Package geography is the reference network of the lab and the simulator.
package geography

import (
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// UsualSites is how many sites they have unless they are told otherwise.
const UsualSites = 5

var roundTripMillis = [cell.MaxSites][cell.MaxSites]time.Duration{
	{0, 30, 50, 70, 90, 40, 60, 80, 50},
	{30, 0, 40, 60, 80, 50, 40, 70, 70},
	{50, 40, 0, 30, 60, 70, 50, 40, 60},
	{70, 60, 30, 0, 40, 80, 70, 50, 40},
	{90, 80, 60, 40, 0, 60, 80, 30, 50},
	{40, 50, 70, 80, 60, 0, 30, 60, 40},
	{60, 40, 50, 70, 80, 30, 0, 50, 70},
	{80, 70, 40, 50, 30, 60, 50, 0, 60},
	{50, 70, 60, 40, 50, 40, 70, 60, 0},
}

// RoundTrip returns the delay there and back between two sites.
func RoundTrip(a, b cell.Site) time.Duration { return roundTripMillis[a][b] * time.Millisecond }

// Names returns those of the first sites: a, b and so on.
func Names(sites int) []string { return strings.Split("abcdefghi"[:sites], "") }

// MemberSite returns the site of a controller member, counting from zero, and what follows
// the site's name in the member's. They are dealt to the sites in turn, so three have 2, 2 and 1.
func MemberSite(member, sites int) (site cell.Site, suffix string) {
	if member >= sites {
		suffix = "2"
	}
	return cell.Site(member % sites), suffix
}

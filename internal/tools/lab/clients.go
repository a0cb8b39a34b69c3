package lab

import (
	"time"

	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

// Target is the lab as a load generator or a checker sees it.
func (i Info) Target() caller.Target {
	target := caller.Target{Token: i.Token, TLS: i.trust, Regions: i.Regions}
	for _, n := range i.Gateways() {
		target.Gateways = append(target.Gateways, caller.Gateway{URL: n.URL, Site: n.Site})
	}
	return target
}

// RoundTrips has RoundTrip for every two sites, in the checker's form.
func (l *Lab) RoundTrips() map[string]map[string]time.Duration {
	trips := map[string]map[string]time.Duration{}
	for _, a := range l.SiteNames() {
		trips[a] = map[string]time.Duration{}
		for _, b := range l.SiteNames() {
			trips[a][b] = l.RoundTrip(a, b)
		}
	}
	return trips
}

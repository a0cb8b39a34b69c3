package route

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// The site's routers refuse a host's router while their files lack it.
func TestAGatewayGoesRoundAHostRouterThatIsShutOut(t *testing.T) {
	if knownbug.Shows(t, "no write reached a store") {
		return
	}
	s := newSite()
	s.deaf = hostRouter
	s.pass(3 * pulsePeriod)
	if s.write(Request{}); len(s.arrived) == 0 {
		t.Error("no write reached a store")
	}
}

package eventloop

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// servedInASurge models the first 5 s of a surge at one of twelve HTTPS gateways on 45% of a core. The door is the real one, and the
// costs are from journal/full-routers-and-hosts.md. Every client always has a request, and if crowded, more always wait in the lobby.
func servedInASurge(clients int, crowded bool) (served int) {
	const (
		slowdown                 = 27
		request, turn, handshake = 20 * time.Microsecond, 65 * time.Microsecond, 500 * time.Microsecond
		roundTrip                = 65 * time.Millisecond
	)
	s := &Server{first: new(Loop), cfg: usual(secure(func(string) {}))}
	s.deal.Store(&deal{loops: []*Loop{s.first}})
	var replies []time.Duration
	for i := range clients {
		replies = append(replies, roundTrip*time.Duration(i)/time.Duration(clients))
	}
	for now, unread := time.Duration(0), 0; now < 5*time.Second; {
		s.first.lag.beginTurn(now, unread, false, false)
		s.first.lag.wait = max(s.first.lag.wait, 2*lateAfter) // It waits for its neighbours.
		s.origin, s.served = time.Now().Add(-now), s.served+unread
		answered, admitted := 0, 0
		for ; len(replies) > 0 && replies[0] <= now; replies = replies[1:] {
			answered++
		}
		if crowded {
			admitted = s.allowance()
		}
		for range admitted {
			s.noteAdmitted()
		}
		now += slowdown * (turn + time.Duration(unread)*request + time.Duration(admitted)*handshake)
		for range unread {
			replies = append(replies, now+roundTrip)
		}
		served, unread = served+answered, answered+admitted
	}
	return served
}

func expectSurgeToBeServed(t *testing.T, clients int) {
	const ample = 250
	share := 100 * servedInASurge(clients, true) / servedInASurge(ample, false)
	if t.Logf("from %d clients, %d%% of the capacity is served", clients, share); share < 85 {
		t.Error("that is under 85%")
	}
}

func TestAFullHostWithEnoughClientsSpendsLittleOnMore(t *testing.T) { expectSurgeToBeServed(t, 200) }

// Half of the capacity needs only so many.
func TestAFullHostServesASurgeThatNeedsNewConnections(t *testing.T) {
	if knownbug.Shows(t, `that is under 85%`) {
		return
	}
	expectSurgeToBeServed(t, 55)
}

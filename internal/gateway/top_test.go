package gateway

import (
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

var noRegions = new(cell.Topology)

// The margins are over eight standard deviations.
func TestAFloodIsSampledAndItsHotPayeeFound(t *testing.T) {
	const requests = 200_000
	var s sampler
	for i := range requests {
		s.maybeCount(&cellgate.Command{ID: strconv.Itoa(i), Payee: "shop"}, "partner")
	}
	if s.samples > 10*samplesPerStep {
		t.Errorf("%d of the requests were drawn", s.samples)
	}
	top := s.take(noRegions)
	for i, name := range map[int]string{msg.TopPayees: "shop", msg.TopTokens: "partner"} {
		if got := top[i]; len(got) != 1 || got[0].Name != name || got[0].Count < requests*0.75 || got[0].Count > requests*1.25 {
			t.Errorf("of %d requests for %s, the counts are %v", requests, name, got)
		}
	}
	if got := top[msg.TopPayers]; len(got) > 0 && got[0].Count > requests/100 {
		t.Errorf("no payer paid twice, and yet the counts are %v", got)
	}

	s.take(noRegions) // A quiet second.
	s.maybeCount(&cellgate.Command{ID: "ann"}, "partner")
	if got := s.take(noRegions); len(got[msg.TopAccounts]) != 1 || got[msg.TopAccounts][0] != (msg.Hitter{Name: "ann", Count: 1}) || got[msg.TopPayers] != nil {
		t.Errorf("after the flood, one read is counted as %v", got)
	}
}

func TestAConfinedRegionsIDsAreNotReported(t *testing.T) {
	var s sampler
	s.maybeCount(&cellgate.Command{ID: "eu:ann", Payee: "us:shop"}, "eu:partner")
	top := s.take(&cell.Topology{
		Regions:    cell.NewRegions(cell.Region{Name: "eu", Cells: 8}, cell.Region{Name: "us", Cells: 8}),
		Localities: map[string]cell.Locality{"eu": {Sites: 7}},
	})
	if top[msg.TopAccounts] != nil || top[msg.TopPayers] != nil || len(top[msg.TopPayees]) != 1 || len(top[msg.TopTokens]) != 1 {
		t.Errorf("the report has %v", top)
	}
}

// BenchmarkSampler includes the reports, at 100,000 requests a second for as many accounts.
func BenchmarkSampler(b *testing.B) {
	commands := make([]cellgate.Command, 100_000)
	for i := range commands {
		commands[i] = cellgate.Command{ID: "user-" + strconv.Itoa(i), Payee: "shop-" + strconv.Itoa(i)}
	}
	var s sampler
	for i := 0; b.Loop(); i++ {
		s.maybeCount(&commands[i%len(commands)], "wallet")
		if i%len(commands) == 0 {
			s.take(noRegions)
		}
	}
}

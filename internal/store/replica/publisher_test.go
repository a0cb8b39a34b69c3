package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestStorePassesRoutesOnAndCountsItsGateways(t *testing.T) {
	var (
		now     time.Duration
		lengths []int
		epochs  [cell.Count]cell.Epoch
	)
	gateway, itself := msg.To(cell.FirstGuest), msg.RouteCoverage{Count: 1}
	route := func(id cell.ID) cell.Route { return cell.Route{Cell: id, Epoch: epochs[id]} }
	h := replica.NewRoutePublisher(&cell.Topology{}, route, func(_ msg.Addr, m msg.Message) {
		lengths = append(lengths, len(m.(*msg.Routes).Routes))
	})
	expect := func(what string, current int, want ...int) {
		t.Helper()
		now, lengths = now+time.Second, nil
		if reported := h.Tick(now, nil).Gateways; !slices.Equal(lengths, want) || reported.Count != 1 || reported.Current != current {
			t.Errorf("%s: sent lists of %v routes and reported %+v, want %v and %d of 1 current", what, lengths, reported, want, current)
		}
	}
	h.HearSubscribe(now, gateway, &msg.Subscribe{Gateways: itself})
	expect("a store that knows nothing", 1)
	epochs[1], epochs[2] = 4, 4
	expect("the first table", 0, 2, 2)
	h.HearSubscribe(now, gateway, &msg.Subscribe{Sum: 8, Gateways: itself})
	expect("a confirmation", 1)
	h.HearSubscribe(now, gateway, &msg.Subscribe{Sum: 8, Gateways: itself})
	expect("a renewal", 1, 0)
	epochs[2] = 6
	expect("two moves of one cell", 0, 1)
}

func TestStoreVouchesForItsRoutesOnlyOnceAMemberHas(t *testing.T) {
	var told *msg.Routes
	h := replica.NewRoutePublisher(&cell.Topology{}, func(id cell.ID) cell.Route { return cell.Route{Cell: id, Epoch: 5} },
		func(_ msg.Addr, m msg.Message) { told = m.(*msg.Routes) })
	ageAt := func(now time.Duration) time.Duration {
		h.HearSubscribe(now, msg.To(cell.FirstGuest), &msg.Subscribe{})
		h.Tick(now, nil)
		return told.Age
	}
	ageAt(time.Second)
	if age := ageAt(time.Minute); age != 0 {
		t.Errorf("a table that is only the disk's has the age %v", age)
	}
	h.HearLed(time.Minute)
	h.HearLed(time.Minute + time.Second)
	if age := ageAt(time.Minute + 4*time.Second); age != 4*time.Second {
		t.Errorf("4 s after it was confirmed, the table has the age %v", age)
	}
}

func TestAStorePassesOnJustTheEpochsThatItLacks(t *testing.T) {
	h := replica.NewRoutePublisher(&cell.Topology{}, func(id cell.ID) cell.Route { return cell.Route{Cell: id, Epoch: 5} }, func(msg.Addr, msg.Message) {})
	h.HearSubscribe(0, msg.To(cell.FirstGuest), &msg.Subscribe{Gateways: msg.RouteCoverage{Later: &cell.Epochs{4, 5, 6}}})
	if later := h.Tick(0, nil).Gateways.Later; later == nil || *later != (cell.Epochs{2: 6}) {
		t.Errorf("the members are shown %v", later)
	}
}

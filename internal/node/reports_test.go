package node

import (
	"reflect"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestReportsAddUpAndAGatewaySpeaksOnlyForItself(t *testing.T) {
	const gateway, router = cell.FirstGuest, cell.FirstRouterGuest
	ten := &msg.Traffic{
		Span: 2 * time.Second, Answered: 100, Routers: []msg.RouterHealth{{ID: cell.FirstRouter}},
		Health: msg.Health{Processes: 10, Ready: 10, Builds: []msg.Build{{Version: "v1", Processes: 10}}},
	}
	var reports Reports
	now := time.Now()
	for _, from := range []cell.NodeID{gateway, router, router, router + 1} {
		reports.Hear(now, from, ten)
	}
	connected := func(id cell.NodeID) bool { return id != router+1 }
	var sum msg.Traffic
	for _, report := range reports.Fresh(now.Add(time.Second), connected) {
		sum.Add(report)
	}
	want := msg.Health{Processes: 11, Ready: 11, Builds: []msg.Build{{Version: "v1", Processes: 11}}}
	if !reflect.DeepEqual(sum.Health, want) || len(sum.Routers) != 1 || float64(sum.Answered)/sum.Span.Seconds() != 100 {
		t.Errorf("the sum is %+v", sum)
	}
	if age := sum.Routers[0].Age; age != time.Second || ten.Routers[0].Age != 0 {
		t.Errorf("the router's word is %v old", age)
	}
	if left := reports.Fresh(now.Add(ReportLife+1), connected); len(left) > 0 {
		t.Errorf("old reports stand: %+v", left)
	}
}

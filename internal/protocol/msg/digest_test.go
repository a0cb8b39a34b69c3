package msg

import (
	"reflect"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAnAggregatorSpeaksOnlyForItsSitesStores(t *testing.T) {
	const aggregator, near, far, unknown = cell.FirstStore, cell.FirstStore + 1, cell.FirstStore + 2, cell.FirstStore + 3
	topology := &cell.Topology{Nodes: []cell.Node{{ID: cell.Member(0)}, {ID: aggregator}, {ID: near}, {ID: far, Site: 1}}}
	bundle := Bundle{Messages: [][]byte{
		Encode(nil, &Beat{Seq: 7, Load: Load{At: time.Second}}), Encode(nil, &Records{}), {0xff}, nil, Encode(nil, &Subscribe{Sum: 3}),
	}}
	var digest Digest
	for _, store := range []cell.NodeID{cell.Member(0), far, near, unknown} {
		digest.Bundles = append(digest.Bundles, HeldBundle{store, time.Second, bundle})
	}
	var got []Message
	for from, m := range digest.Unpack(topology, aggregator) {
		if got = append(got, m); from != To(near) {
			t.Errorf("a %T is taken to be from %v", m, from)
		}
	}
	if want := []Message{&Beat{Seq: 7, Load: Load{At: 2 * time.Second}}, &Subscribe{Sum: 3}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

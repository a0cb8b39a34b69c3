package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

// prober has one message, which is stored nowhere, once it has heard of a force.
type prober struct {
	*mirror
	probes int
}

func (p *prober) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return p, nil }
func (p *prober) Forced()                                                 { p.probes = 1 }
func (p *prober) Pending() int                                            { return p.probes }

func (p *prober) Destinations(_ cell.Position, visit func(cell.ID)) {
	if p.probes > 0 {
		visit(otherCell)
	}
}

func (p *prober) Settle(kv.Tx, replica.Stamp, cell.ID, []byte) error {
	p.probes = 0
	return nil
}

func TestAMachineHearsOfAForceAndSettlesWhatItHasNotStored(t *testing.T) {
	for plan, want := range map[string]int{"a a b": 0, "a a b forced": 1} {
		s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
		p, disk := &prober{mirror: &mirror{debtor: &debtor{store: s.stores[0], state: cell.Serving}}}, &memdisk.Disk{}
		p.disk, p.group = disk, replica.NewGroup(s.now, p.self, p, []replica.Stored{disk.Stored(theCell)})
		s.play(t, "isolate\nplan "+plan+"\ntell a b\nrun 50ms\nopen\ntell a b")
		p.epoch = s.record.Epoch
		if batches, _ := p.run(s, 10*time.Second); batches != want {
			t.Errorf("after the plan %q it sent %d batches", plan, batches)
		}
		p.probes = 1
		if stalled := p.group.Outboxes(s.now).Stalled; stalled != 0 {
			t.Errorf("a new message counts as stalled for %v", stalled)
		}
	}
}

package replica_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestACellThatCallersKeepFullStillTakesTransfers(t *testing.T) {
	b := newHeavyCell(t)
	if out := b.play(t, strings.Repeat("write a x\n", largeEntries)); !strings.Contains(out, "overloaded") {
		t.Fatalf("the cell is not full: %.100s", out)
	}
	b.named("a").group.Step(b.now, msg.To(b.named("d").self.Store), &msg.OutboxBatch{Cell: theCell, Epoch: b.record.Epoch, Body: []byte("paid:yes")})
	b.play(t, "run 500ms")
	if out := b.play(t, "read a paid?\nrun 50ms"); !strings.Contains(out, "done yes") {
		t.Errorf("the batch was not taken: %s", out)
	}
}

package appkit

import (
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate"
)

// The shop has enough of the messages that package outbox would give it a lane, if appkit named their recipients.
func TestMessagesBetweenTwoCellsKeepTheirOrderBesideACrowdedReceiver(t *testing.T) {
	type notice struct {
		To string
		N  int
	}
	last := -1
	c := newCluster(t, New("numbers",
		Write("tell", "/v1/senders/{id}", func(tx *Tx, n notice) (int, error) {
			tx.Send("hear", n.To, n.N)
			return 1, nil
		}),
		Receive("hear", func(tx *Tx, n int) error {
			if n > last+1 { // The rig may run one twice.
				t.Errorf("%s heard %d after its cell had heard %d", tx.ID(), n, last)
			}
			last = max(last, n)
			return nil
		})))
	mate := idsOf(1, func(id cellgate.Cell) bool { return id == cellgate.CellOf("shop") })[0]
	for n := range 300 {
		to := "shop"
		if n%30 == 29 {
			to = mate
		}
		c.expect("1", "tell", "ada", fmt.Sprint(n), fmt.Sprintf(`{"To": %q, "N": %d}`, to, n))
	}
	if left := c.carry(2); left > 0 || last != 299 {
		t.Errorf("%d groups are left, and the last that was heard is %d", left, last)
	}
}

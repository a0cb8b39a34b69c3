package appkit

import (
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate"
)

func TestACrowdedReceiverIsOvertakenOnlyByOthersAndKeepsItsOrder(t *testing.T) {
	type notice struct {
		To []string
		N  int
	}
	c := newCluster(t, New("numbers",
		Write("tell", "/v1/senders/{id}", func(tx *Tx, n notice) (int, error) {
			for _, to := range n.To {
				tx.Send("hear", to, n.N)
			}
			return 1, nil
		}),
		Receive("hear", func(tx *Tx, n int) error {
			var heard []int
			if tx.Get("heard", &heard); len(heard) > 0 && heard[len(heard)-1] >= n {
				t.Errorf("%s heard %d after %d", tx.ID(), n, heard[len(heard)-1])
			}
			tx.Put("heard", append(heard, n))
			return nil
		}),
		Read("count", "/v1/receivers/{id}", func(tx *Tx) (int, error) {
			var heard []int
			tx.Get("heard", &heard)
			return len(heard), nil
		})))
	from, to := cellgate.CellOf("ada"), cellgate.CellOf("shop")
	mate := idsOf(1, func(id cellgate.Cell) bool { return id == to })[0]
	for n := range 300 {
		receivers := `"shop"`
		if n%30 == 0 {
			receivers += fmt.Sprintf(`, %q`, mate)
		}
		c.expect("1", "tell", "ada", fmt.Sprint(n), fmt.Sprintf(`{"To": [%s], "N": %d}`, receivers, n))
		if n%100 == 0 {
			delete(c.homes, from)
		}
	}
	c.carryLane(from, to, 1)
	c.expect("0", "count", "shop", "", "")
	c.carryBatch(from, to)
	c.expect("10", "count", mate, "", "")
	if got := c.call("count", "shop", "", ""); len(got) > 2 {
		t.Errorf("%s of the shop's 300 messages came with its cell-mate's", got)
	}
	if left := c.carry(1); left > 0 {
		t.Errorf("%d groups are left", left)
	}
	c.expect("300", "count", "shop", "", "")
}

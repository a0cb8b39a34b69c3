package appkit

import (
	"strings"
	"testing"
)

func TestABurstOfMessagesIsSpreadOverCalls(t *testing.T) {
	decoded := 0
	c := newCluster(t, New("prices",
		Write("order", "/v1/shops/{id}", func(tx *Tx, _ struct{}) (int, error) {
			tx.Put("prices", strings.Repeat("x", 100<<10))
			for range 300 {
				tx.Send("look", tx.ID(), 1)
			}
			return 1, nil
		}),
		Receive("look", func(tx *Tx, _ int) error {
			var prices string
			tx.Get("prices", &prices)
			decoded += len(prices)
			return nil
		})))
	if c.expect("1", "order", "ann", "k", "{}"); decoded > 4*MaxReadBytes {
		t.Errorf("one call decoded %d MiB of records", decoded>>20)
	}
	left := c.carry(10)
	if left != 0 || decoded != 300*100<<10 {
		t.Errorf("%d of 300 messages have run, and %d groups are left", decoded/(100<<10), left)
	}
}

package appkit

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestABurstOfMessagesIsSpreadOverCalls(t *testing.T) {
	if knownbug.Shows(t, `one call decoded`) {
		return
	}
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
}

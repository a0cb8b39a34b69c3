package appkit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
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

// stock is a strict type, which counts the bytes that it is given.
type stock struct{ Lines map[string]map[string]int }

var stockBytes int

func (s *stock) UnmarshalJSON(text []byte) error {
	stockBytes += len(text)
	return unmarshalKnown(text, &struct {
		Lines *map[string]map[string]int
	}{&s.Lines})
}

// newStock has 400 lines, of so many kinds.
func newStock(kinds int) stock {
	s := stock{map[string]map[string]int{}}
	for i := range 400 {
		s.Lines[fmt.Sprint("sku", i)] = map[string]int{fmt.Sprint("size", i%kinds): 1}
	}
	return s
}

func TestAMapsValuesAreNotEachTriedAsAKind(t *testing.T) {
	text := marshal(newStock(1))
	stockBytes = 0
	if waits[any, stock](t, string(text)) || stockBytes > 150*len(text) {
		t.Errorf("the message waits, or was decoded %d times", stockBytes/len(text))
	}
}

func TestTheTrialsOfManyMessagesAreSpreadOverCalls(t *testing.T) {
	if testing.Short() {
		t.Skip("decodes 20 MiB in one goroutine, which takes the race detector half a minute")
	}
	long.Test(t)
	const messages = 4
	received := 0
	c := newCluster(t, New("stocks",
		Write("order", "/v1/shops/{id}", func(tx *Tx, _ struct{}) (int, error) {
			for range messages {
				tx.Send("count", "bob", newStock(400))
			}
			return 1, nil
		}),
		Receive("count", func(*Tx, stock) error {
			received++
			return nil
		})))
	stockBytes = 0
	if c.expect("1", "order", "ann", "k", "{}"); stockBytes > 2*maxWorkBytes {
		t.Errorf("the write decoded %d MiB", stockBytes>>20)
	}
	stockBytes = 0
	if c.carry(1); stockBytes > 3*maxWorkBytes {
		t.Errorf("two calls of Receive decoded %d MiB", stockBytes>>20)
	}
	if left := c.carry(messages); left != 0 || received != messages {
		t.Errorf("%d of %d messages have run, and %d groups are left", received, messages, left)
	}
}

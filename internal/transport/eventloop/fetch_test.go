package eventloop

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// Only speed depends on it, so nothing else would show that a new release of Go had moved them.
func TestTheKeysOfTLSAreFound(t *testing.T) {
	found := make(chan [2]cipherMemory, 1)
	cfg := usual(secure(func(string) {}))
	cfg.Open = func(c *Conn) Handler {
		return handlerFunc(func(inTurn bool) {
			select {
			case found <- [2]cipherMemory{c.readKeys, c.sendKeys}:
			default:
			}
			echo{c}.Ready(inTurn)
		})
	}
	r := newRig(t, poll.NewParking, cfg)
	r.exchange(r.dial(), "hello", "hello")
	for _, keys := range <-found {
		if len(keys[0]) == 0 || len(keys[1]) == 0 {
			t.Errorf("found objects of %d and %d bytes", len(keys[0]), len(keys[1]))
		}
	}
}

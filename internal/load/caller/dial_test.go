package caller

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
)

func TestHandshakesToOneGatewayAreBounded(t *testing.T) {
	mute, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	e, err := NewEndpoint("https://"+mute.Addr().String(), "token", nil)
	if err != nil {
		t.Fatal(err)
	}
	for range maxHandshakes {
		e.handshakes <- struct{}{}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, _, err := e.dial(ctx); !errors.Is(err, errNoTurn) {
		t.Errorf("with every turn taken, a dial gave %v", err)
	}

	// A handshake that fails gives its turn back.
	<-e.handshakes
	var server sync.WaitGroup
	defer server.Wait()
	server.Go(func() {
		if c, err := mute.Accept(); err == nil {
			_ = c.Close()
		}
	})
	if _, _, err := e.dial(t.Context()); err == nil || errors.Is(err, errNoTurn) || len(e.handshakes) != maxHandshakes-1 {
		t.Errorf("got %v, with %d turns taken", err, len(e.handshakes))
	}
}

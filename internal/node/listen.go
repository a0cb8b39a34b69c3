package node

import (
	"context"
	"net"
	"sync"

	"github.com/ferrowise/cellgate/internal/node/config"
)

// Listen listens on one of the node's addresses, and on each later port that its configuration gives
// for it. Peers get a new file at different times, so the earlier ports stay open until a restart.
func (n *Node) Listen(settings net.ListenConfig, address func(config.Node) string) (net.Listener, error) {
	ctx, stop := context.WithCancel(context.Background())
	l := &listeners{ctx: ctx, stop: stop, settings: settings, accepted: make(chan accepted)}
	first := address(n.Self)
	if err := l.open(first); err != nil {
		stop()
		return nil, err
	}
	if first != address(n.configured) { // A flag has chosen it.
		return l, nil
	}
	l.wg.Go(func() {
		for open := map[string]bool{first: true}; ctx.Err() == nil; {
			changed := n.Changed()
			if self, _ := n.Config().Named(n.Self.Name); self.Host() == n.Self.Host() && !open[address(self)] {
				err := l.open(address(self))
				open[address(self)] = err == nil
				if err != nil {
					n.Log.Error("cannot listen on the new port, and keeps the old", "error", err)
				}
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	return l, nil
}

// listeners joins several listeners into one.
type listeners struct {
	ctx      context.Context // It ends at Close.
	stop     context.CancelFunc
	settings net.ListenConfig
	first    net.Addr
	accepted chan accepted
	wg       sync.WaitGroup
}

type accepted struct {
	conn net.Conn
	err  error
}

func (l *listeners) open(address string) error {
	listener, err := l.settings.Listen(l.ctx, "tcp", address)
	if err != nil {
		return err
	}
	if l.first == nil {
		l.first = listener.Addr()
	}
	l.wg.Go(func() {
		<-l.ctx.Done()
		_ = listener.Close() // Nothing is lost if this fails.
	})
	l.wg.Go(func() {
		for l.ctx.Err() == nil {
			conn, err := listener.Accept()
			select {
			case l.accepted <- accepted{conn, err}:
			case <-l.ctx.Done():
				if err == nil {
					_ = conn.Close() // Nobody has seen it.
				}
			}
		}
	})
	return nil
}

func (l *listeners) Accept() (net.Conn, error) {
	select {
	case a := <-l.accepted:
		return a.conn, a.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listeners) Addr() net.Addr { return l.first }

func (l *listeners) Close() error {
	l.stop()
	l.wg.Wait()
	return nil
}

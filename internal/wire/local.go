package wire

import (
	"net"
	"runtime"

	"github.com/ferrowise/cellgate/internal/pki"
)

// A host's router also listens on a Unix socket, where a message costs no
// acknowledgement and no trip through the network's stack. Its name is abstract, so
// there is no file to place or clean up. TLS proves both ends, as on any connection.
// Without such names, or with the two in different containers, TCP serves instead.

const hasAbstractNames = runtime.GOOS == "linux"

func localName(router pki.Identity) string { return "@cellgate/" + router.Cluster + "/" + router.Name }

func (w *Net) listenOnHost() {
	if !w.node.Self.HostRouter || !hasAbstractNames {
		return
	}
	listener, err := new(net.ListenConfig).Listen(w.ctx, "unix", localName(w.node.Config().Identity(w.node.Self)))
	if err != nil {
		w.node.Log.Warn("this host's gateways will connect by TCP", "error", err)
		return
	}
	w.wg.Go(func() { w.accept(listener) })
}

func (w *Net) connect(p *peer) (net.Conn, error) {
	if p.onHost && hasAbstractNames {
		if conn, err := w.dialer.Dialer.DialContext(p.ctx, "unix", localName(p.identity)); err == nil {
			return conn, nil
		}
	}
	return w.dialer.DialContext(p.ctx, "tcp", p.address)
}

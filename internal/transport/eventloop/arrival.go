package eventloop

import "time"

// Arrival is the past of the input that has just been read. A process cannot tell how long that lay in its
// socket while it was paused or behind, but the kernel can. Only Linux is asked.
type Arrival struct {
	// Age is the time since the last of it came. Waited leaves out the part before the previous answer,
	// which a peer that sends ahead has chosen itself.
	Age, Waited time.Duration
	// Delayed says that it is a connection's first, and that the TCP handshake was slow to end. A full
	// listener drops a handshake's last packet. The peer then thinks that it is connected, and its kernel
	// retransmits the request for minutes, even after a close. The close follows a round trip later.
	// With TLS the peer would have waited for the server first.
	Delayed bool
}

// slowHandshake is longer than a round trip to any client.
const slowHandshake = 500 * time.Millisecond

// Arrival costs a system call.
func (c *Conn) Arrival() Arrival {
	age, slow := inputHistory(c.fd)
	if c.answered {
		return Arrival{Age: age, Waited: min(age, c.loop.now()-c.active)}
	}
	return Arrival{Age: age, Waited: age, Delayed: slow && c.tls == nil}
}

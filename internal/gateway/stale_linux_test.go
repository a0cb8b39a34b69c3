package gateway

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func (r *rig) writesRun() cell.Position {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	return r.cluster.position
}

// stall stops the event loop, as a pause would, once it has read the next request.
func (r *rig) stall() (resume func()) {
	r.gathering.Lock()
	return r.gathering.Unlock
}

func TestAPausedGatewayRunsNoWriteWhoseCallerHasGone(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	for name, secure := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: lender.TLS.Certificates}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRigWith(t, Options{}, secure)
			payment := r.head(len(five)) + five
			var read, unread, ahead, hurried, present *rawClient
			for _, c := range []**rawClient{&read, &unread, &ahead, &hurried, &present} {
				*c = r.dial(t, healthz)
				(*c).answer().is(http.StatusOK)
				(*c).send(healthz).answer().is(http.StatusOK) // By now the loop has it, and not its handshake's goroutine.
			}
			resume := r.stall()
			read.send(payment)
			time.Sleep(100 * time.Millisecond)
			unread.send(payment).Close()
			ahead.send(payment + payment).Close()
			read.Close()
			hurried.send(strings.Replace(payment, "60000", "300", 1))
			present.send(payment)
			if secure == nil {
				r.dial(t, payment).Close()
			}
			time.Sleep(2 * staleAfter)
			resume()

			hurried.answer().is(http.StatusTooManyRequests)
			present.answer().is(http.StatusNotFound)
			eventually(t, "only those who stayed are connected", func() bool { return r.clients.Conns() == 2 })
			if n := r.writesRun(); n != 1 {
				t.Errorf("%d writes were run, and one caller was waiting", n)
			}
		})
	}
}

// listener finds the descriptor that the event loop has taken over.
func (r *rig) listener(t *testing.T) int {
	_, port, _ := net.SplitHostPort(r.address)
	for _, file := range must(os.ReadDir("/proc/self/fd")) {
		fd := must(strconv.Atoi(file.Name()))
		name, _ := unix.Getsockname(fd)
		listens, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		if in, ok := name.(*unix.SockaddrInet4); ok && listens == 1 && strconv.Itoa(in.Port) == port {
			return fd
		}
	}
	t.Fatal("no listener")
	return 0
}

// A full listener drops the last packet of a handshake, as the filter does here. The request comes when it is
// retransmitted. Across a network, a close made long before follows it by a round trip.
func TestARetransmittedWriteWaitsForTheCloseBehindIt(t *testing.T) {
	const tcpFlags, syn, roundTrip = 13, 2, 100 * time.Millisecond
	r := newRig(t, Options{})
	onlySYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: tcpFlags},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET, K: 1 << 16},
		{Code: unix.BPF_RET},
	}
	listener := r.listener(t)
	if err := unix.SetsockoptSockFprog(listener, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 4, Filter: &onlySYN[0]}); err != nil {
		t.Fatal(err)
	}
	payment := r.head(len(five)) + five
	gone, present := r.dial(t, payment), r.dial(t, payment)
	time.Sleep(1100 * time.Millisecond)
	if err := unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the request has come", func() (acknowledged bool) {
		_ = must(gone.Conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			acknowledged = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) == 0
		})
		return acknowledged
	})
	time.Sleep(roundTrip)
	_ = gone.Conn.(*net.TCPConn).CloseWrite()

	gone.answer().is(http.StatusTooManyRequests)
	present.answer().is(http.StatusNotFound)
	if n := r.writesRun(); n != 1 {
		t.Errorf("%d writes were run, and one caller was waiting", n)
	}
}

package wire

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

func TestAReplyCarriesTheAcknowledgementOfWhatWasRead(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer far.Close()
	accepted, err := listener.Accept()
	must(err)
	s, err := newSocket(accepted)
	must(err)
	poller, err := poll.NewPortable()
	must(err)
	defer poller.Close()
	near := s.detach(poller)
	defer near.Close()
	must(near.watch())

	const rounds = 500
	buf := make([]byte, 64)
	for round := range rounds {
		for i := range 2 {
			_, err := far.Write([]byte{byte(2*round + i)})
			must(err)
		}
		for got := 0; got < 2; {
			near.release()
			if len(poller.Wait(poll.Forever, nil)) == 0 {
				continue
			}
			near.allowReads()
			n, err := near.Read(buf)
			must(err)
			for _, b := range buf[:n] {
				if b != byte(2*round+got) {
					t.Fatalf("round %d: byte %d was lost or read twice", round, got)
				}
				got++
			}
		}
		s.tryWrite([]byte{0})
		_, err := io.ReadFull(far, buf[:1])
		must(err)
	}
	info, err := unix.GetsockoptTCPInfo(near.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	must(err)
	if bare := info.Segs_out - info.Data_segs_out; bare > rounds/2 {
		t.Errorf("%d replies came with %d bare acknowledgements", rounds, bare)
	}
}

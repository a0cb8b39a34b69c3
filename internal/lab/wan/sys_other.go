//go:build !linux

package wan

import (
	"time"

	"golang.org/x/sys/unix"
)

func newPoller() (poller, error) { return newPortablePoller() }

func write(fd int, data []byte) (int, error) { return unix.Write(fd, data) }

func sleep(d time.Duration) { time.Sleep(d) }

// stampArrivals does nothing, as only Linux stamps the bytes of a TCP stream.
func stampArrivals(int) {}

func receive(fd int, buf []byte) (n int, waited time.Duration, err error) {
	n, err = unix.Read(fd, buf)
	return n, 0, err
}

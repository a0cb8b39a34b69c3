//go:build !linux

package wan

import (
	"time"

	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// stampArrivals does nothing, as only Linux stamps the bytes of a TCP stream.
func stampArrivals(int) {}

func receive(fd int, buf []byte) (n int, waited time.Duration, err error) {
	n, err = rawio.Read(fd, buf)
	return n, 0, err
}

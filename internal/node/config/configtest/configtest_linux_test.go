package configtest

import (
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"testing"
)

func TestAFreeAddressLeavesNoSocketBehind(t *testing.T) {
	var port uint16
	t.Run("in use", func(t *testing.T) { port = netip.MustParseAddrPort(FreeAddress(t)).Port() })
	sockets, err := os.ReadFile("/proc/net/tcp")
	if err != nil {
		t.Fatal(err)
	}
	// The columns are the local address, the remote one and the state. 06 is TIME_WAIT.
	if left := regexp.MustCompile(fmt.Sprintf(`: 0100007F:%04X \S+ 06 `, port)).Find(sockets); left != nil {
		t.Errorf("port %d is still taken%s", port, left)
	}
}

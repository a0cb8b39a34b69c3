package configtest

import (
	"net/netip"
	"testing"

	"github.com/prometheus/procfs"
)

func TestAFreeAddressLeavesNoSocketBehind(t *testing.T) {
	var port uint64
	t.Run("in use", func(t *testing.T) { port = uint64(netip.MustParseAddrPort(FreeAddress(t)).Port()) })
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		t.Fatal(err)
	}
	sockets, err := proc.NetTCP()
	if err != nil {
		t.Fatal(err)
	}
	const timeWait = 6
	for _, s := range sockets {
		if s.LocalPort == port && s.St == timeWait {
			t.Errorf("port %d is still taken", port)
		}
	}
}

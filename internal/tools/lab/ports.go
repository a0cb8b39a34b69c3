package lab

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
)

// A lab takes ports in blocks, from beneath the range that the kernel gives to
// outgoing connections: one of those could take a port while its node is down.
//
// A block is free if every port in it is. Its first port is never used by a
// node. A command listens on it from choosing the block until the nodes have
// their own ports, so labs that start together never choose the same one.
const (
	blockPorts = 128
	firstPort  = 80 * blockPorts
	// lastPort is beneath the default ephemeral ranges of Linux and macOS.
	lastPort = 32767
	// minPorts is the least room worth keeping to, if that range was widened.
	minPorts = 64 * blockPorts
)

// block is the first port of a block.
type block uint16

func blockOf(port uint16) block { return block(port / blockPorts * blockPorts) }

func loopback(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

func listen(port uint16) (net.Listener, error) {
	return net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(loopback(port)))
}

func portIsFree(port uint16) bool {
	listener, err := listen(port)
	return err == nil && listener.Close() == nil
}

// claims are the blocks that this command holds.
type claims map[block]net.Listener

func (c claims) claim(b block) bool {
	if c[b] == nil {
		listener, err := listen(uint16(b))
		if err != nil {
			return false
		}
		c[b] = listener
	}
	return true
}

func (c claims) drop(b block) {
	_ = c[b].Close()
	delete(c, b)
}

func (c claims) release() {
	for b := range c {
		c.drop(b)
	}
}

// reclaim claims the ports of a lab that is down, and forgets those that have
// been taken since. It returns how many it forgot.
func (c claims) reclaim(ports map[string]uint16) (lost int) {
	for key, port := range ports {
		if !c.claim(blockOf(port)) || !portIsFree(port) {
			delete(ports, key)
			lost++
		}
	}
	return lost
}

// assign gives a port to each key that has none.
func (c claims) assign(ports map[string]uint16, keys []string) error {
	inUse := map[block]bool{}
	for _, port := range ports {
		inUse[blockOf(port)] = true
	}
	candidates := shuffledBlocks()
	var free []uint16
	for _, key := range keys {
		for ports[key] == 0 && len(free) == 0 {
			if len(candidates) == 0 {
				return errors.New("too few loopback ports are free: stop another lab, or ask for fewer gateways")
			}
			if b := candidates[0]; !inUse[b] {
				free = c.claimWhole(b)
			}
			candidates = candidates[1:]
		}
		if ports[key] == 0 {
			ports[key], free = free[0], free[1:]
		}
	}
	return nil
}

// claimWhole returns a block's ports, or none if any is in use.
func (c claims) claimWhole(b block) []uint16 {
	if !c.claim(b) {
		return nil
	}
	ports := make([]uint16, blockPorts-1)
	for i := range ports {
		ports[i] = uint16(b) + uint16(i) + 1
		if !portIsFree(ports[i]) {
			c.drop(b)
			return nil
		}
	}
	return ports
}

// shuffledBlocks lists the blocks in random order, which makes it unlikely that
// a lab takes the ports of one that is down.
func shuffledBlocks() []block {
	end := lastPort + 1
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		var ephemeral int
		if _, err := fmt.Sscan(string(text), &ephemeral); err == nil && ephemeral >= firstPort+minPorts {
			end = min(end, ephemeral)
		}
	}
	var blocks []block
	for _, i := range rand.Perm((end - firstPort) / blockPorts) {
		blocks = append(blocks, block(firstPort+i*blockPorts))
	}
	return blocks
}

// Package dial connects to a cluster's hosts by name, when some or all of the
// name servers are silent. They usually stand in the same sites as the cluster, so
// a lost site takes one along.
package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// serverPatience is how long the hasty lookup waits for one name server. The
	// system's own wait is 5 s, and is spent on the first server at every lookup.
	serverPatience = 300 * time.Millisecond
	// A lookup may take knownPatience if the name's last addresses are there to
	// fall back on, and otherwise unknownPatience.
	knownPatience, unknownPatience = time.Second, 30 * time.Second
)

// Dialer makes TCP connections. Its zero value is ready, and it is safe for concurrent use.
type Dialer struct {
	// Dialer's Timeout is for each connection attempt, and leaves out the lookup.
	Dialer net.Dialer
	// reach connects to a name server. Tests replace it.
	reach func(ctx context.Context, network, address string) (net.Conn, error)
	// known maps a host's name to its last []netip.Addr.
	known sync.Map
}

// DialContext connects to the first of the host's addresses that accepts.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addrs, err := d.resolve(ctx, host)
	for _, addr := range addrs {
		conn, failure := d.Dialer.DialContext(ctx, network, net.JoinHostPort(addr.Unmap().String(), port))
		if failure == nil {
			return conn, nil
		}
		err = errors.Join(err, failure)
	}
	return nil, err
}

func (d *Dialer) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr}, nil
	}
	last, known := d.known.Load(host)
	patience := unknownPatience
	if known {
		patience = knownPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	addrs, err := d.lookUp(ctx, host)
	if err == nil {
		d.known.Store(host, addrs)
	} else if known {
		return last.([]netip.Addr), nil // The peer's certificate shows whether they are still right.
	}
	return addrs, err
}

// lookUp races the system's own lookup, which outwaits a slow name server, with one
// that soon passes on from a silent one. Only the system's failure is final.
func (d *Dialer) lookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasty := make(chan []netip.Addr, 1)
	go func() {
		addrs, err := (&net.Resolver{PreferGo: true, Dial: d.reachHastily}).LookupNetIP(ctx, "ip", host)
		hasty <- addrs
		if err == nil {
			cancel()
		}
	}()
	addrs, err := (&net.Resolver{Dial: d.reach, PreferGo: d.reach != nil}).LookupNetIP(ctx, "ip", host)
	cancel()
	if other := <-hasty; err != nil && len(other) > 0 {
		return other, nil
	}
	return addrs, err
}

func (d *Dialer) reachHastily(ctx context.Context, network, address string) (net.Conn, error) {
	reach := d.reach
	if reach == nil {
		reach = (&net.Dialer{Timeout: serverPatience}).DialContext
	}
	conn, err := reach(ctx, network, address)
	if err == nil {
		time.AfterFunc(serverPatience, func() { _ = conn.Close() }) // The resolver then asks the next server.
	}
	return conn, err
}

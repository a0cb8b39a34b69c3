// Package dial connects to a cluster's hosts by name, when some or all of the name servers are silent or slow,
// or some of a name's addresses are dead. Both usually stand in the cluster's own sites, so a lost site takes one along.
package dial

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// headStart is how long an address is tried alone before the next is tried too (RFC 8305).
	headStart = 250 * time.Millisecond
	// avoidFor is how long an address that has failed is tried after the others.
	avoidFor = time.Minute
)

// Dialer makes TCP connections. Its zero value is ready, and it is safe for concurrent use.
type Dialer struct {
	// Dialer's Timeout is for each connection attempt, and again for its handshake. It leaves out the lookup.
	Dialer net.Dialer
	// reach connects to a name server. Tests replace it.
	reach func(ctx context.Context, network, address string) (net.Conn, error)
	// known maps a host's name to its last []netip.Addr, and lookups to the *lookup that is under way.
	known, lookups sync.Map

	mu sync.Mutex
	// failedAt is by address and port.
	failedAt map[string]time.Time
}

// DialContext connects to the first of the host's addresses that accepts.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d.dial(ctx, address, func(ctx context.Context, address string) (net.Conn, error) {
		return d.Dialer.DialContext(ctx, network, address)
	})
}

// DialTLS connects to the first of the host's addresses that completes a handshake. So it
// also passes over a machine that has hung, and an old address that another machine has taken.
func (d *Dialer) DialTLS(ctx context.Context, network, address string, settings *tls.Config) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address) // dial reports a bad one.
	settings = settings.Clone()
	settings.ServerName = cmp.Or(settings.ServerName, host)
	return d.dial(ctx, address, func(ctx context.Context, address string) (net.Conn, error) {
		tcp, err := d.Dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(d.Dialer.Timeout, lookupPatience))
		defer cancel()
		conn := tls.Client(tcp, settings)
		if err := conn.HandshakeContext(ctx); err != nil {
			_ = tcp.Close() // The handshake may have closed it.
			return nil, err
		}
		return conn, nil
	})
}

// Avoid has the next dials try an address after the host's others. It is for one that accepted, and was then of no use.
func (d *Dialer) Avoid(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failedAt == nil {
		d.failedAt = map[string]time.Time{}
	}
	d.failedAt[address] = time.Now()
}

// order joins addresses with a port. Those that have lately failed come last, and the latest of all.
func (d *Dialer) order(addrs []netip.Addr, port string) (addresses []string) {
	for _, addr := range addrs {
		addresses = append(addresses, net.JoinHostPort(addr.Unmap().String(), port))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.failedAt, func(_ string, at time.Time) bool { return time.Since(at) > avoidFor })
	slices.SortStableFunc(addresses, func(a, b string) int { return d.failedAt[a].Compare(d.failedAt[b]) })
	return addresses
}

type connector func(ctx context.Context, address string) (net.Conn, error)

func (d *Dialer) dial(ctx context.Context, address string, connect connector) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addrs, stale := d.resolve(ctx, host)
	if len(addrs) == 0 {
		return nil, stale
	}
	conn, err := d.race(ctx, d.order(addrs, port), connect)
	if err != nil {
		return nil, errors.Join(err, stale)
	}
	return conn, nil
}

// race starts each attempt when the one before has failed or had its head start. It returns once all have ended.
func (d *Dialer) race(ctx context.Context, addresses []string, connect connector) (first net.Conn, err error) {
	type outcome struct {
		index int
		conn  net.Conn
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	for started, ended := 0, 0; ; {
		var next <-chan time.Time
		if i := started; i < len(addresses) && first == nil {
			started, next = i+1, time.After(headStart)
			go func() {
				conn, err := connect(ctx, addresses[i])
				outcomes <- outcome{i, conn, err}
			}()
		}
		if ended == started {
			break
		}
		select {
		case <-next:
		case o := <-outcomes:
			ended++
			switch {
			case o.err != nil:
				err = errors.Join(err, o.err)
			case first != nil:
				_ = o.conn.Close()
			default:
				first = o.conn
				cancel()
				for _, beaten := range addresses[:o.index] {
					d.Avoid(beaten)
				}
			}
		}
	}
	if first != nil {
		return first, nil
	}
	return nil, err
}

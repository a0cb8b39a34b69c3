package dial

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// serverPatience is how long the hasty lookup waits for one name server. The
	// system's own wait is 5 s, and is spent on the first server at every lookup.
	serverPatience = 300 * time.Millisecond
	// A dial waits knownPatience for a lookup if the name's last addresses are there to fall back on.
	// The lookup goes on for up to lookupPatience, so that a later dial has its answer.
	knownPatience, lookupPatience = time.Second, time.Minute
	// hastyPause comes before the hasty lookup begins again.
	hastyPause = time.Second
)

// resolve returns a host's addresses. If they are those of an earlier lookup, it also says why.
func (d *Dialer) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr}, nil
	}
	var impatient <-chan time.Time
	if _, known := d.known.Load(host); known {
		impatient = time.After(knownPatience)
	}
	var failure error
	l := d.lookUp(ctx, host)
	select {
	case <-l.done:
		failure = l.err
	case <-impatient:
		failure = fmt.Errorf("no name server has answered for %s within %v", host, knownPatience)
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered", Name: host, IsTimeout: true}
	}
	addrs, known := d.known.Load(host)
	switch {
	case !known:
		return nil, failure
	case failure != nil: // The peer's certificate shows whether they are still right.
		return addrs.([]netip.Addr), fmt.Errorf("the last known address was used: %w", failure)
	}
	return addrs.([]netip.Addr), nil
}

// lookup is shared by the dials that wait for it. err is set before done is closed.
type lookup struct {
	done chan struct{}
	err  error
}

// lookUp starts a lookup, unless one is under way. It outlives ctx.
func (d *Dialer) lookUp(ctx context.Context, host string) *lookup {
	shared, underWay := d.lookups.LoadOrStore(host, &lookup{done: make(chan struct{})})
	l := shared.(*lookup)
	if !underWay {
		go func() {
			l.err = d.learn(context.WithoutCancel(ctx), host)
			d.lookups.Delete(host)
			close(l.done)
		}()
	}
	return l
}

// learn races the system's own lookup, which outwaits a slow name server, with one
// that soon passes on from a silent one. Only the system's failure is final.
func (d *Dialer) learn(ctx context.Context, host string) error {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	hasty := make(chan []netip.Addr, 1)
	go func() {
		hasty <- d.lookUpHastily(ctx, host)
		cancel()
	}()
	addrs, err := (&net.Resolver{Dial: d.reach, PreferGo: d.reach != nil}).LookupNetIP(ctx, "ip", host)
	cancel()
	if other := <-hasty; err != nil && len(other) > 0 {
		addrs, err = other, nil
	}
	if err == nil {
		d.known.Store(host, addrs)
	}
	return err
}

// lookUpHastily tries until it succeeds or ctx ends, so a name server that comes back is heard at once.
func (d *Dialer) lookUpHastily(ctx context.Context, host string) []netip.Addr {
	for {
		if addrs, err := (&net.Resolver{PreferGo: true, Dial: d.reachHastily}).LookupNetIP(ctx, "ip", host); err == nil {
			return addrs
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(hastyPause):
		}
	}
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

package drill

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// quickly is the time for a refusal, and eventually the time for hanging up
	// on a client that says too little. The nodes' own limits are 10 s at most.
	quickly    = 5 * time.Second
	eventually = 20 * time.Second
	// crowd is how many clients make each mistake at once.
	crowd = 20
	// maxGrowth is far below what a node would need if it kept what it is sent.
	maxGrowth = 200 << 20
	hugeBytes = 32 << 20
)

// mistake is what a broken client sends to one of the lab's ports.
type mistake struct {
	what string
	// head is sent first, and then so many bytes of filler.
	head   string
	filler int64
	// want lists the HTTP statuses that may answer it. Hanging up is always allowed.
	want   string
	within time.Duration
}

func httpMistakes(request, token string) []mistake {
	start := request + " HTTP/1.1\r\nHost: lab\r\nConnection: close\r\nIdempotency-Key: k\r\nAuthorization: Bearer " + token + "\r\n"
	length := func(n int) string { return fmt.Sprintf("Content-Length: %d\r\n\r\n", n) }
	return []mistake{
		{"bytes that are not HTTP", "\x00\xff\x16\x03 nonsense\r\n\r\n", 0, "400", quickly},
		{"a header without end", start + "Filler: ", hugeBytes, "431", quickly},
		{"a huge body", start + length(hugeBytes), hugeBytes, "400 413", quickly},
		{"a huge chunk", start + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", hugeBytes), hugeBytes, "400 413", quickly},
		{"a negative length", start + length(-1), 0, "400", quickly},
		{"two lengths", start + "Content-Length: 2\r\n" + length(12) + `{"amount":1}`, 0, "400", quickly},
		{"JSON nested without end", start + length(60_000) + strings.Repeat("[", 60_000), 0, "400", quickly},
		{"half of its headers", start, 0, "400 408", eventually},
		{"half of its body", start + length(12) + `{"amo`, 0, "400 408", eventually},
	}
}

var peerMistakes = []mistake{
	{"nothing", "", 0, "", eventually},
	{"HTTP", "GET / HTTP/1.1\r\n\r\n", 0, "", quickly},
	{"a flood that is not TLS", "", hugeBytes, "", quickly},
	{"half of a TLS greeting", "\x16\x03\x01\x02\x00\x01", 0, "", eventually},
}

// badInput has broken clients call on one site's nodes, all at once.
func (r *run) badInput(site string) {
	cluster, err := r.lab.Config()
	r.must(err)
	before := r.memory(site)
	group, ctx := errgroup.WithContext(r.ctx)
	send := func(name, address string, mistakes ...mistake) {
		for _, m := range mistakes {
			r.fault(func() error { return nil }, "%d clients send %s to %s", crowd, m.what, name)
			for range crowd {
				group.Go(func() error { return m.make(ctx, name, address) })
			}
		}
	}
	for _, n := range cluster.Nodes {
		switch {
		case n.SiteName != site:
			continue
		case n.Role == cell.RoleGateway:
			send(n.Name, n.HTTP, httpMistakes("POST /v1/accounts/"+r.canaries[0]+"/deposits", r.info.Token)...)
			continue
		case n.Role == cell.RoleController:
			send(n.Name, n.HTTP, httpMistakes("POST /v1/changes", r.info.AdminToken)...)
		}
		send(n.Name+" as peers", n.Address, peerMistakes...)
		r.fault(func() error { return callWithoutCertificate(ctx, n.Address) }, "a peer without a certificate calls %s", n.Name)
	}
	r.must(group.Wait())
	for name, bytes := range r.memory(site) {
		r.demand(bytes-before[name] < maxGrowth, "%s grew from %.0f to %.0f bytes", name, before[name], bytes)
	}
	r.say("each was refused in time, and no node grew by %d MiB", maxGrowth>>20)
}

func (m mistake) make(ctx context.Context, name, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Now().Add(m.within)); err != nil {
		return err
	}
	// A node may hang up before it has been sent everything.
	_, err = io.Copy(conn, io.MultiReader(strings.NewReader(m.head), io.LimitReader(filler{}, m.filler)))
	reply, readErr := io.ReadAll(conn)
	if errors.Is(errors.Join(err, readErr), os.ErrDeadlineExceeded) {
		return fmt.Errorf("%s was sent %s, and had not hung up after %v", name, m.what, m.within)
	}
	if rest, ok := bytes.CutPrefix(reply, []byte("HTTP/1.1 ")); ok && !strings.Contains(m.want, fmt.Sprintf("%.3s", rest)) {
		return fmt.Errorf("%s was sent %s, and answered %.200q", name, m.what, reply)
	}
	return nil
}

type filler struct{}

func (filler) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = ' '
	}
	return len(p), nil
}

func callWithoutCertificate(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, quickly)
	defer cancel()
	//nolint:gosec // The node is the lab's own, and it is the caller who is on trial.
	conn, err := (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", address)
	if err != nil {
		return ctx.Err() // A failed handshake is a refusal.
	}
	defer func() { _ = conn.Close() }()
	if err := conn.SetDeadline(time.Now().Add(quickly)); err != nil {
		return err
	}
	if n, err := conn.Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("%s did not turn away a peer without a certificate", address)
	}
	return nil
}

// memory returns what each of a site's nodes has taken from the system, which never falls.
func (r *run) memory(site string) map[string]float64 {
	sizes := map[string]float64{}
	for _, n := range r.find(site) {
		sizes[n.Name] = r.metric(n.Name, "go_memstats_sys_bytes")
	}
	return sizes
}

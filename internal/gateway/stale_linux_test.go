package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet/service"
)

// stall stops the event loop, as a pause would, once it has read the next request.
func (r *rig) stall() (resume func()) {
	held, resumed := make(chan struct{}), make(chan struct{})
	r.onRequest.Store(new(func() {
		go r.shards.First.Step(func(*dispatcher, time.Duration) {
			close(held)
			<-resumed
		})
		<-held
	}))
	return func() { close(resumed) }
}

func TestAPausedGatewayRunsNoWriteWhoseCallerHasGone(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		payment := r.head(len(five)) + five
		var read, unread, ahead, hurried, present *rawClient
		for _, c := range []**rawClient{&read, &unread, &ahead, &hurried, &present} {
			*c = r.kept(t)
		}
		resume := r.stall()
		read.send(payment)
		time.Sleep(100 * time.Millisecond)
		unread.send(payment).Close()
		ahead.send(payment + payment).Close()
		read.Close()
		hurried.send(strings.Replace(payment, "60000", "300", 1))
		present.send(payment)
		if !r.secure {
			r.dial(t, payment).Close()
		}
		time.Sleep(2 * staleAfter)
		resume()

		hurried.answer().is(http.StatusTooManyRequests)
		present.answer().is(http.StatusNotFound)
		eventually(t, "only those who stayed are connected", func() bool { return r.clients.Conns() == 2 })
		if n := r.writesRun(); n != 1 {
			t.Errorf("%d writes were run, and one caller was waiting", n)
		}
	})
}

// listener finds the descriptor that the event loop has taken over.
func (r *rig) listener(t *testing.T) int {
	_, port, _ := net.SplitHostPort(r.address)
	for _, file := range must(os.ReadDir("/proc/self/fd")) {
		fd := must(strconv.Atoi(file.Name()))
		name, _ := unix.Getsockname(fd)
		listens, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		if in, ok := name.(*unix.SockaddrInet4); ok && listens == 1 && strconv.Itoa(in.Port) == port {
			return fd
		}
	}
	t.Fatal("no listener")
	return 0
}

// A full listener drops the last packet of a handshake, as the filter does here. The request comes when it is
// retransmitted. Across a network, a close made long before follows it by a round trip.
func TestARetransmittedWriteWaitsForTheCloseBehindIt(t *testing.T) {
	long.Test(t)
	const tcpFlags, syn, roundTrip = 13, 2, 100 * time.Millisecond
	r := newRig(t, Options{})
	onlySYN := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: tcpFlags},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET, K: 1 << 16},
		{Code: unix.BPF_RET},
	}
	listener := r.listener(t)
	if err := unix.SetsockoptSockFprog(listener, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 4, Filter: &onlySYN[0]}); err != nil {
		t.Fatal(err)
	}
	payment := r.head(len(five)) + five
	gone, present := r.dial(t, payment), r.dial(t, payment)
	time.Sleep(1100 * time.Millisecond)
	if err := unix.SetsockoptInt(listener, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the request has come", func() (acknowledged bool) {
		_ = must(gone.Conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			acknowledged = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) == 0
		})
		return acknowledged
	})
	time.Sleep(roundTrip)
	_ = gone.Conn.(*net.TCPConn).CloseWrite()

	gone.answer().is(http.StatusTooManyRequests)
	present.answer().is(http.StatusNotFound)
	if n := r.writesRun(); n != 1 {
		t.Errorf("%d writes were run, and one caller was waiting", n)
	}
}

// kept dials a connection that the loop has, and not its handshake's goroutine.
func (r *rig) kept(t *testing.T) *rawClient {
	c := r.dial(t, healthz)
	c.answer().is(http.StatusOK)
	c.send(healthz).answer().is(http.StatusOK)
	return c
}

// pause stalls the loop while f runs, at the cost of one write.
func (r *rig) pause(t *testing.T, f func()) {
	c := r.kept(t)
	resume := r.stall()
	c.send(r.head(len(five)) + five)
	time.Sleep(100 * time.Millisecond)
	f()
	resume()
	c.answer().is(http.StatusNotFound)
	c.Close()
}

// A close waits in the caller's kernel, behind the requests that the gateway's has no room for.
func TestAPausedGatewayFindsACloseBehindAFullWindow(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		const payments = 1000
		stream := strings.Repeat(r.head(len(five))+five, payments)
		gone, present := r.kept(t), r.kept(t)
		r.pause(t, func() {
			gone.send(stream).Close()
			present.send(stream)
			time.Sleep(2 * staleAfter)
		})
		for range payments {
			present.answer().is(http.StatusNotFound)
		}
		eventually(t, "only the one who stayed is connected", func() bool { return r.clients.Conns() == 1 })
		if n := r.writesRun() - 1; n != payments {
			t.Errorf("%d writes were run, and %d had a caller", n, payments)
		}
	})
}

func TestNothingStartsATimeOutAgainAfterAPause(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		head := strings.Replace(r.head(len(five)), "60000", "400", 1)
		asking := strings.Replace(head, "Host:", "Expect: 100-continue\r\nHost:", 1)
		eager, polite, split, followed, second := r.kept(t), r.kept(t), r.kept(t), r.kept(t), r.kept(t)
		fresh := r.kept(t)
		r.pause(t, func() {
			if !r.secure {
				fresh = r.dial(t, "")
			}
			eager.send(asking + five)
			polite.send(asking)
			split.send(head)
			followed.send(head + five)
			fresh.send(head + five)
			second.send(healthz + head + five)
			time.Sleep(2 * staleAfter)
			followed.send(healthz)
			fresh.send(healthz)
		})
		for _, c := range []*rawClient{eager, polite} {
			if got := c.answer().StatusCode; got != http.StatusContinue {
				t.Fatalf("a caller who asked whether to go on got %d", got)
			}
		}
		second.answer().is(http.StatusOK)
		for _, c := range []*rawClient{eager, polite.send(five), split.send(five), followed, fresh, second} {
			c.answer().is(http.StatusTooManyRequests)
		}
		if n := r.writesRun() - 1; n != 0 {
			t.Errorf("%d writes were run after their time-outs", n)
		}
	})
}

func TestAPauseIsNotHeldAgainstLaterRequests(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	const pause = 2 * time.Second
	payment := strings.Replace(r.head(len(five)), "60000", "1900", 1) + five
	idle, late, stalled := r.kept(t), r.kept(t), r.kept(t)
	resume := r.stall()
	stalled.send(r.head(len(five)) + five)
	time.Sleep(pause)
	late.send(payment)
	resume()
	stalled.answer().is(http.StatusNotFound)
	stalled.send(payment + payment)
	late.answer().is(http.StatusNotFound)
	for range 2 { // The loop has now looked at every socket.
		late.send(healthz).answer().is(http.StatusOK)
	}
	for _, c := range []*rawClient{stalled, idle.send(payment + payment), late.send(payment + payment), r.dial(t, payment+payment)} {
		c.answer().is(http.StatusNotFound)
		c.answer().is(http.StatusNotFound)
	}
}

func TestWritesBehindAHalfCloseAreServedHoweverLongTheyTakeInAll(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	const payments, each = 40, 10 * time.Millisecond
	r.spoil(func(*msg.Reply) bool { time.Sleep(each); return true })
	c := r.dial(t, strings.Repeat(r.head(len(five))+five, payments))
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	for range payments {
		c.answer().is(http.StatusNotFound)
	}
}

// It is read straight after an answer, so only the pause shows its age.
func TestAWriteBehindAnotherIsNotRunAfterAPauseForACallerWhoHasGone(t *testing.T) {
	long.Test(t)
	r := newRig(t, Options{})
	c := r.kept(t)
	r.pause(t, func() {
		c.send(healthz + r.head(len(five)) + five)
		_ = c.Conn.(*net.TCPConn).CloseWrite()
		time.Sleep(2 * staleAfter)
	})
	c.answer().is(http.StatusOK)
	c.answer().is(http.StatusTooManyRequests)
}

// The close waits behind what the window has held back, and a peer that has only half closed answers no probe with a reset.
func TestAHalfClosedPipelineThatOverfillsTheWindowIsNotPaidAfterAPause(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		const depth = 1500
		payment := strings.Replace(r.head(len(five)), "60000", "1400", 1) + five
		c := r.kept(t)
		r.pause(t, func() {
			c.send(strings.Repeat(payment, depth))
			_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
			time.Sleep(1500 * time.Millisecond)
		})
		_ = c.SetReadDeadline(time.Now().Add(5 * time.Second))
		_, _ = io.Copy(io.Discard, c.Conn)
		if n := r.writesRun() - 1; n > 0 {
			t.Errorf("%d writes were run after their time-outs", n)
		}
	})
}

// Health checks have no time-out, so the payments behind them are the first to show the pause.
func TestAWriteThatAFullWindowHeldBackEndsItsConnectionOnceItsTimeOutMayHavePassed(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		const checks = 300
		window := strings.Repeat(strings.Replace(healthz, "Host:", "Padding: "+strings.Repeat("x", 1000)+"\r\nHost:", 1), checks)
		payment := strings.Replace(r.head(len(five)), "60000", "1400", 1) + five
		hurried, patient, rested := r.kept(t), r.kept(t), r.kept(t)
		r.pause(t, func() {
			hurried.send(window + payment + payment)
			patient.send(window + r.head(len(five)) + five)
			rested.send(window)
			time.Sleep(1500 * time.Millisecond)
		})
		for _, c := range []*rawClient{hurried, patient, rested} {
			for range checks {
				c.answer().is(http.StatusOK)
			}
		}
		refusal := hurried.answer()
		refusal.is(http.StatusTooManyRequests)
		if !refusal.Close {
			t.Error("the connection is kept, and would refuse every later payment too")
		}
		patient.answer().is(http.StatusNotFound)
		time.Sleep(2 * closeTime)
		rested.send(payment).answer().is(http.StatusNotFound)
		if n := r.writesRun() - 1; n != 2 {
			t.Errorf("%d writes were run, and two were within their time-outs", n)
		}
	})
}

// A large body takes most of a window. Across a network, what that held back comes only a round trip after it is read.
func TestALargeFirstBodyDoesNotHideAFullWindow(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		const roundTrip = 100 * time.Millisecond
		hurried := func(request string) string { return strings.Replace(request, "60000", "1400", 1) }
		padded := five + strings.Repeat(" ", 50<<10)
		present, gone := r.kept(t), r.kept(t)
		r.pause(t, func() {
			present.send(hurried(r.head(len(padded)) + padded))
			gone.send(r.head(len(padded)) + padded)
			time.Sleep(1500 * time.Millisecond)
		})
		time.Sleep(roundTrip)
		gone.Close()
		present.answer().is(http.StatusTooManyRequests)
		present.send(hurried(r.head(len(five)) + five)).answer().is(http.StatusTooManyRequests)
		eventually(t, "both have gone", func() bool { present.Close(); return r.clients.Conns() == 0 })
		if n := r.writesRun() - 1; n != 0 {
			t.Errorf("%d writes were run, too late or for nobody", n)
		}
	})
}

// The caller sends a request for each answer, so its socket is never empty.
func TestAPauseIsHeldOnlyAgainstThePartOfAPipelineThatHadCome(t *testing.T) {
	long.Test(t)
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		const depth = 100
		payment := strings.Replace(r.head(len(five)), "60000", "1400", 1) + five
		c := r.kept(t)
		exchange := func(status int) {
			t.Helper()
			for range depth {
				c.answer().is(status)
				c.send(payment)
			}
		}
		r.pause(t, func() {
			c.send(strings.Repeat(payment, depth))
			time.Sleep(1500 * time.Millisecond)
		})
		exchange(http.StatusTooManyRequests)
		exchange(http.StatusNotFound)
		exchange(http.StatusNotFound)
		_ = c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		for range depth {
			c.answer().is(http.StatusNotFound)
		}
	})
}

func TestAGatewayThatUsedUpARequestsTimeSendsItsCallerElsewhere(t *testing.T) {
	t.Parallel()
	r := newRig(t, Options{})
	c := r.kept(t)
	r.pause(t, func() {
		c.send(strings.Replace(r.head(len(five)), "60000", "300", 1) + five)
		time.Sleep(500 * time.Millisecond)
	})
	c.answer().is(http.StatusTooManyRequests).has("Cellgate-Ready", "false")
}

// slowly makes each request cost the gateway so much time.
func slowly(cost time.Duration) cellgate.App {
	return beforeEachAnswer(func() {
		for began := time.Now(); time.Since(began) < cost; {
		}
	})
}

// steadily holds a busy gateway to one answer in so much time. Unlike slowly, it needs no free core for that,
// and makes up for any time that the machine keeps from it.
func steadily(gap time.Duration) cellgate.App {
	var answers atomic.Int64
	began := sync.OnceValue(time.Now)
	return beforeEachAnswer(func() { time.Sleep(time.Until(began().Add(time.Duration(answers.Add(1)) * gap))) })
}

func beforeEachAnswer(f func()) cellgate.App {
	app := service.App
	app.Endpoints = slices.Clone(app.Endpoints)
	for i, e := range app.Endpoints {
		app.Endpoints[i].Render = func(buf []byte, reply cellgate.Reply) (cellgate.Response, error) {
			f()
			return e.Render(buf, reply)
		}
	}
	return app
}

// Each caller would wait for four fifths of its time-out.
func TestAFullGatewayRefusesInTimeAndKeepsOnlyTheCallersThatItCanServe(t *testing.T) {
	long.Test(t)
	t.Run("undeclared", func(t *testing.T) { expectThinning(t, "", time.Millisecond) })
	t.Run("declared", func(t *testing.T) { expectThinning(t, "Cellgate-Timeout-Ms: 1000\r\n", 200*time.Microsecond) })
}

func expectThinning(t *testing.T, timeout string, cost time.Duration) {
	const callers = 4000
	r := newRigFor(t, slowly(cost), Options{}, nil)
	request := "GET /v1/accounts/ada HTTP/1.1\r\nHost: x\r\n" + timeout + "Authorization: Bearer " + r.wallet + "\r\n\r\n"
	var all sync.WaitGroup
	var refused, served atomic.Int64
	var done atomic.Bool
	begin := make(chan struct{})
	for range callers {
		c := r.dial(t, "")
		all.Go(func() {
			defer c.Close()
			<-begin
			for in := bufio.NewReader(c); !done.Load(); {
				must(io.WriteString(c, request))
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Error(err)
					return
				}
				resp.Body.Close()
				switch {
				case resp.StatusCode == http.StatusNotFound:
					served.Add(1)
				case resp.StatusCode == http.StatusTooManyRequests && resp.Header.Get("Cellgate-Ready") == "false":
					refused.Add(1)
				default:
					t.Errorf("got %s", resp.Status)
				}
				if resp.Close {
					return
				}
			}
		})
	}
	eventually(t, "all are connected", func() bool { return r.clients.Conns() == callers && r.hasRoom() })
	close(begin)
	eventually(t, "it refuses, and says that it is full", func() bool { return refused.Load() > 0 && !r.hasRoom() })
	eventually(t, "it refuses nobody for a second", func() bool {
		before := refused.Load()
		time.Sleep(time.Second)
		return refused.Load() == before && r.clients.Conns() < callers/2
	})
	if left := r.clients.Conns(); left < 100 || served.Load() == 0 {
		t.Errorf("it has kept %d callers, and served %d requests", left, served.Load())
	}
	done.Store(true)
	all.Wait()
}

// A failover leaves such a backlog at a gateway that is nearly full.
func TestABacklogThatWouldDrainInTimeCostsNoCallerItsConnection(t *testing.T) {
	long.Test(t)
	const callers, each, cost = 3000, 3, 200 * time.Microsecond // Each request would wait 0.6 s.
	r := newRigFor(t, steadily(cost), Options{}, nil)
	request := "GET /v1/accounts/ada HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + r.wallet + "\r\n\r\n"
	var all sync.WaitGroup
	var lost atomic.Int64
	begin := make(chan struct{})
	for range callers {
		c := r.dial(t, "")
		all.Go(func() {
			<-begin
			in := bufio.NewReader(c)
			for range each {
				must(io.WriteString(c, request))
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Error(err)
					return
				}
				if resp.Body.Close(); resp.StatusCode != http.StatusNotFound || resp.Close {
					lost.Add(1)
					return
				}
			}
		})
	}
	eventually(t, "all are connected", func() bool { return r.clients.Conns() == callers && r.hasRoom() })
	close(begin)
	if all.Wait(); lost.Load() > 0 {
		t.Errorf("%d of %d callers were turned away", lost.Load(), callers)
	}
}

package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// leave ends a caller's sending in the quietest way: with TLS, the socket stays open in both directions.
func (c *rawClient) leave() {
	if err := c.Conn.(interface{ CloseWrite() error }).CloseWrite(); err != nil {
		c.t.Fatal(err)
	}
}

// lastAnswer also checks that the connection ends after it.
func (c *rawClient) lastAnswer() response {
	c.t.Helper()
	a := c.answer()
	if !a.Close {
		c.t.Errorf("the connection was kept after %d %s", a.StatusCode, a.body)
	} else if rest := must(io.ReadAll(c.reader)); len(rest) > 0 {
		c.t.Errorf("the last answer was followed by %.100q", rest)
	}
	return a
}

func (r *rig) balance() string {
	return fmt.Sprintf("GET /v1/accounts/ada HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nCellgate-Timeout-Ms: 60000\r\n\r\n", r.wallet)
}

func TestAHangUpEndsAHeldRequestAndAllBehindIt(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		r.move(6, cell.Isolated, false)
		payment := r.head(len(five)) + five
		for _, parts := range [][2]string{{payment, ""}, {r.balance() + payment, ""}, {r.balance(), strings.Repeat(payment, 100)}} {
			c := r.dial(t, parts[0])
			r.awaitWaiting(t, 1)
			c.send(parts[1]).leave()
			r.awaitWaiting(t, 0)
			c.lastAnswer().is(http.StatusServiceUnavailable)
		}
	})
}

// The dispatcher asks for no caller while it expects a reply.
func TestAWriteBehindASlowAnswerIsNotRunForACallerWhoHasGone(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		c := r.kept(t)
		r.spoil(func(*msg.Reply) bool {
			r.cluster.spoil = nil
			c.leave()
			time.Sleep(closeTime)
			return true
		})
		c.send(r.balance() + r.head(len(five)) + five).lastAnswer()
		if n := r.writesRun(); n != 0 {
			t.Errorf("%d writes were run", n)
		}
	})
}

func TestAPausedGatewaySeesAnyKindOfClose(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		c := r.kept(t)
		r.pause(t, func() {
			c.send(r.head(len(five)) + five).leave()
			time.Sleep(2 * staleAfter)
		})
		c.lastAnswer().is(http.StatusTooManyRequests)
	})
}

func TestLookingForACloseLosesNoRequest(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		c := r.dial(t, strings.Replace(r.head(0), deposit, "PUT /v1/accounts/ada", 1))
		c.answer().is(http.StatusCreated)
		r.move(6, cell.Isolated, false)
		const payments, size = 40, 3000
		go func() {
			for i := range payments {
				c.send(strings.Replace(r.head(size), key, fmt.Sprint(key, i), 1) + padded(size))
			}
		}()
		r.awaitWaiting(t, 1)
		if _, secure := c.Conn.(*tls.Conn); secure {
			time.Sleep(closeTime) // The dispatcher looks for the caller in this time.
		}
		r.move(9, cell.Open, false)
		for i := range payments {
			c.answer().is(http.StatusOK, fmt.Sprintf(`"balance":%d,`, 5*(i+1)))
		}
	})
}

func TestAWriteBehindManyShortHoldsIsNotRunForACallerWhoHasGone(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, r *rig) {
		const reads = 12
		r.move(6, cell.Isolated, false)
		hurried := strings.Replace(r.balance(), "60000", "100", 1)
		c := r.kept(t)
		c.send(strings.Repeat(hurried, reads) + r.head(len(five)) + five).leave()
		for range reads {
			if c.answer().Close {
				return
			}
		}
		t.Error("the connection went on to the write, 1.2 s after its caller had gone")
	})
}

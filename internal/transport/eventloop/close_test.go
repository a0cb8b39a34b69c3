package eventloop

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestNoResetFollowsACloseOnUnreadInput(t *testing.T) {
	refuse := func(cfg *Config) {
		cfg.Open = func(c *Conn) Handler {
			return handlerFunc(func(bool) {
				if n, _ := c.Read(make([]byte, 1)); n == 0 {
					c.Release(false)
					return
				}
				c.Send([]byte("no"))
				c.Close()
			})
		}
	}
	inEachForm(t, refuse, func(r *rig) {
		c := r.dial()
		for range 3 {
			if _, err := io.WriteString(c, strings.Repeat("?", 20<<10)); err != nil {
				r.t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond)
		}
		if got, err := io.ReadAll(c); string(got) != "no" || err != nil {
			r.t.Errorf("got %q, %v", got, err)
		}
	})
}

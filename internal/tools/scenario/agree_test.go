package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestARunGoesAheadOnAllHostsOrOnNone(t *testing.T) {
	long.Test(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs Linux's loopback addresses")
	}
	ctx, stop := context.WithCancel(t.Context())
	var servers sync.WaitGroup
	defer servers.Wait()
	defer stop()
	network := fmt.Sprintf("127.8.%d.", rand.N(250))
	shared := trial{
		Loaders: []string{network + "1", network + "2"}, Nodes: []Node{{Name: "c-store-1", Host: network + "3"}},
		Plan: Plan{Steps: []Step{{Do: "freeze", On: "c-.*"}}},
	}
	var hosts []*Host
	for i, client := range []int{0, 1, -1} {
		h := &Host{Name: fmt.Sprint(network, i+1), Work: t.TempDir(), trial: shared, client: client, secret: "ours"}
		if err := os.Mkdir(h.result(""), 0o755); err != nil {
			t.Fatal(err)
		}
		hosts = append(hosts, h)
		servers.Go(func() { _ = h.serve(ctx) })
	}
	// goAhead counts those of the hosts that would carry a run out. The second prepares as given.
	goAhead := func(hosts []*Host, start int64, second error) int {
		errs := make([]error, len(hosts))
		var running sync.WaitGroup
		for i, h := range hosts {
			h.Start = start
			running.Go(func() { errs[i] = h.agree(ctx, func() error { return map[int]error{1: second}[i] }) })
		}
		running.Wait()
		return len(where(errs, func(err error) bool { return err == nil }))
	}
	now := time.Now().Unix()
	for _, c := range []struct {
		name   string
		hosts  []*Host
		start  int64
		second error
		want   int
	}{
		{"in good time", hosts, now + 60, nil, 3},
		{"a store's host that asks again", hosts[2:], now + 60, nil, 1},
		{"a start that has passed", hosts, now - 1, nil, 0},
		{"a load host that is not fit", hosts, now + 61, errors.New("its clock is off"), 0},
		{"the store's host is not told", hosts[:2], now + 4, nil, 0},
		{"and is told too late", hosts[2:], now + 4, nil, 0},
	} {
		if got := goAhead(c.hosts, c.start, c.second); got != c.want {
			t.Errorf("%s: %d hosts went ahead, want %d", c.name, got, c.want)
		}
	}
}

// Command capacity measures how many requests a second a store serves on a given number of cores.
//
//	go build ./cmd/cellgate && go run ./internal/tools/capacity -cores 4
//
// It starts five stores and the controller, with no delay between them, and speaks to the stores as gateways
// do. One store has the cores to itself, and only the cells that it is home to are loaded. So the rest of the
// cluster, which stands by for those, needs about as many cores again. With -all, the five stores share the
// cores and every cell is loaded. Each answer is checked, and at the end each balance that was written.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/wallet"
)

type options struct {
	binary, dir, wrap, storeFlags string
	cores, window, rate           int
	all, transfers                bool
	history                       wallet.SeedSpec
	warmup, duration              time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "./cellgate", "the program that the nodes run")
	flag.StringVar(&o.dir, "dir", "", "where to make the lab's temporary folder")
	flag.IntVar(&o.cores, "cores", 1, "cores for the measured store")
	flag.BoolVar(&o.all, "all", false, "measure all five stores, on the same cores")
	flag.BoolVar(&o.transfers, "transfers", false, "send only transfers, in place of the reference mix")
	flag.StringVar(&o.wrap, "wrap", "", "a command that runs a measured store, for instance in a cgroup")
	flag.StringVar(&o.storeFlags, "store-flags", "", "further flags for a measured store")
	flag.IntVar(&o.window, "window", 4000, "requests in flight for each core, at most")
	flag.IntVar(&o.rate, "rate", 0, "requests a second (default: as many as are answered)")
	flag.IntVar(&o.history.Users, "users", 500_000, "accounts in the cluster")
	flag.IntVar(&o.history.Entries, "entries", 2_000_000, "entries in their ledgers")
	flag.DurationVar(&o.warmup, "warmup", 2*time.Second, "load before the measurement")
	flag.DurationVar(&o.duration, "duration", 5*time.Second, "length of the measurement")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	r, err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "capacity:", err)
		os.Exit(1)
	}
	r.print(os.Stdout)
}

func run(ctx context.Context, o options) (_ *result, err error) {
	c, err := startCluster(ctx, o)
	defer func() { err = errors.Join(err, c.remove()) }()
	if err != nil {
		return nil, err
	}
	t, err := connect(ctx, c, o)
	defer func() { err = errors.Join(err, t.close()) }()
	if err != nil {
		return nil, err
	}
	if err := c.holdMoves(ctx); err != nil {
		return nil, err
	}
	stop := t.start(ctx)
	clock.Sleep(ctx, o.warmup)
	t.takeTally()
	before, began := c.cpuSeconds(), time.Now()
	clock.Sleep(ctx, o.duration)
	r := &result{span: time.Since(began), cpu: c.cpuSeconds(), tally: t.takeTally()}
	stop()
	for part := range r.cpu {
		r.cpu[part] -= before[part]
	}
	return r, t.checkBalances(ctx)
}

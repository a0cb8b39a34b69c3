package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func loadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Send wallet traffic, and record every answer for `check`",
		Long: "Sends open-loop traffic to the accounts user-0 to user-N, which must exist, and records each attempt.\n" +
			"It moves money, so it is for test clusters. Ctrl-C ends it early with a whole record.",
		Example: "  cellgate load --dir /tmp/lab --record /tmp/record --users 100000 --rate 5000 --duration 1m\n" +
			"  cellgate load --config cluster.yaml --record record --rate 150000 --client 3/20 --start 2027-01-05T12:00:00Z",
		Args: cobra.NoArgs,
	}
	var (
		options       load.Options
		asJSON, quiet bool
	)
	gateways, flags := addGateways(cmd), cmd.Flags()
	addTraffic(cmd, &options)
	flags.StringVar(&options.Dir, "record", "", "write the record to this `folder`")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "how long to send for; 0 means until interrupted")
	flags.Var(&partFlag{&options.Client, &options.Clients}, "client", "be client I of N, counting from 0; they share the rate")
	flags.Func("start", "start at this `instant`, in RFC 3339 or Unix seconds; all clients need the same", func(text string) (err error) {
		options.Start, err = parseInstant(text)
		return err
	})
	flags.DurationVar(&options.ProbeAfter, "probe-after", 0, "begin the probes this long after the start")
	flags.DurationVar(&options.StormFrom, "storm-from", 0, "begin the storm this long after the start")
	flags.DurationVar(&options.StormUntil, "storm-until", 0, "end the storm this long after the start; 0 means never")
	flags.Float64Var(&options.Merchant, "merchant", 0, "make this `share` of the requests transfers to user-0")
	flags.Float64Var(&options.Surge, "surge", 0, "send this `multiple` of the rate as new requests")
	flags.DurationVar(&options.SurgeFrom, "surge-from", 0, "begin the surge this long after the start")
	flags.DurationVar(&options.SurgeUntil, "surge-until", 0, "end the surge this long after the start; 0 means never")
	flags.BoolVar(&options.LeastBusy, "balance", false, "send each request to the less busy of two gateways of a site, as a balancer would")
	flags.BoolVar(&options.Balanced, "readyz", false, "send nothing to a gateway whose /readyz fails, as a balancer would")
	flags.BoolVar(&options.ProbeAll, "probe-all", false, "probe every cell from this client, not its share; give it to one client in each site")
	flags.IntVar(&options.Probers, "probers", 0, "have the last `N` clients send every probe and nothing else, so that no storm can delay one")
	flags.IntVar(&options.Connections, "connections", 0, fmt.Sprintf("the most connections to open (default %d), or with --http2 streams (default %d)", load.DefaultConnections, load.DefaultStreams))
	flags.BoolVar(&asJSON, "json", false, "print the totals as JSON")
	flags.BoolVar(&quiet, "quiet", false, "print no progress")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if options.Dir == "" {
			return command.Usage(errors.New("name a folder for the record with --record DIR"))
		}
		if err := options.Validate(); err != nil {
			return command.Usage(err)
		}
		options.Target, err = gateways()
		if err != nil {
			return err
		}
		go threads.Fit(1)
		threads.Prompt()
		run, err := load.Start(cmd.Context(), options)
		if err != nil {
			return err
		}
		stats, err := awaitLoad(cmd, run, quiet)
		if err != nil {
			return err
		}
		cmd.PrintErr(load.Shortfall(stats.Dropped+stats.Late, stats.Dropped+stats.Answered+stats.Failed))
		if asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(stats)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s; seed %d\n", stats, stats.Seed)
		return err
	}
	return cmd
}

func awaitLoad(cmd *cobra.Command, run *load.Run, quiet bool) (stats load.Stats, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		stats, err = run.Wait()
	}()
	for {
		select {
		case <-done:
			return stats, err
		case <-time.After(time.Second):
			if !quiet {
				cmd.PrintErrf("%4.0f s: %s\n", run.Elapsed().Seconds(), run.Stats())
			}
		}
	}
}

// addTraffic adds the flags that load and bench share.
func addTraffic(cmd *cobra.Command, o *load.Options) {
	flags := cmd.Flags()
	flags.IntVar(&o.Users, "users", 1_000_000, "the number of accounts")
	flags.Float64Var(&o.Rate, "rate", 20_000, "requests a second, in all")
	flags.StringVar((*string)(&o.Workload), "workload", string(load.Reference), "reference, peers (70% reads, 30% deposits), transfers, hot (one account, closed loop), payee or payer (transfers to or from one account, beside its cell-mates), regional (users like eu:user-0, at their home sites), commerce (holds, fees, refunds, payments) or cards (limits, pockets)")
	flags.IntVar(&o.Callers, "callers", 4096, "the hot workload's callers, in all")
	flags.Float64Var(&o.Storm, "storm", 0, "hang up on a slow answer and retry at once, offering up to this `multiple` of the new requests")
	flags.DurationVar(&o.HangUp, "hang-up", load.DefaultHangUp, "how long a storm's callers wait for an answer")
	flags.BoolVar(&o.HTTP2, "http2", false, "send requests as streams of a few HTTP/2 connections, instead of over HTTP/1.1")
	flags.Uint64Var(&o.Seed, "seed", 0, "the workload's seed; 0 draws a fresh one")
	flags.DurationVar(&o.ProbeEvery, "probe-every", 100*time.Millisecond, "how often each site writes to each cell, to measure outages")
}

// addGateways adds the flags that name gateways and their token.
func addGateways(cmd *cobra.Command) func() (load.Target, error) {
	cluster, flags := command.AddTarget(cmd), cmd.Flags()
	urls := flags.StringSlice("gateway", nil, "use this gateway, as `SITE=URL`, not the configured ones; may be repeated")
	sites := flags.StringSlice("site", nil, "use only the gateways of this `site`; may be repeated")
	caFile := flags.String("ca", "", "trust the authorities in this `file`")
	return func() (t load.Target, err error) {
		t.Token = os.Getenv("CELLGATE_WALLET_TOKEN")
		if len(*urls) == 0 || cluster.Given() {
			t, err = configuredGateways(cluster)
			if err != nil {
				return t, err
			}
		} else if t.Token == "" {
			return t, command.Usage(errors.New("with --gateway alone, put the token in CELLGATE_WALLET_TOKEN"))
		}
		if len(*urls) > 0 {
			t.Gateways = nil
		}
		for _, text := range *urls {
			site, url, _ := strings.Cut(text, "=")
			if site == "" || url == "" {
				return t, command.Usage(fmt.Errorf("--gateway %q is not of the form SITE=URL", text))
			}
			t.Gateways = append(t.Gateways, load.Gateway{URL: url, Site: site})
		}
		t.Gateways = slices.DeleteFunc(t.Gateways, func(g load.Gateway) bool { return len(*sites) > 0 && !slices.Contains(*sites, g.Site) })
		if *caFile != "" {
			bundle, err := pki.ReadBundle(*caFile)
			if err != nil {
				return t, err
			}
			t.TLS = &tls.Config{RootCAs: bundle.Pool(), MinVersion: tls.VersionTLS12}
		}
		if !cluster.Given() {
			t.Regions, err = askRegions(cmd.Context(), t)
		}
		return t, err
	}
}

func askRegions(ctx context.Context, t load.Target) (regions cell.Regions, _ error) {
	settings := client.Config{Token: t.Token, TLS: t.TLS}
	for _, g := range t.Gateways {
		settings.Gateways = append(settings.Gateways, g.URL)
	}
	c, err := client.New(settings)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	table, err := c.Cells(ctx)
	for _, r := range table.Regions {
		regions = append(regions, cell.Region{Name: r.Name, First: cell.ID(r.First), Cells: r.Cells})
	}
	return regions, err
}

func configuredGateways(cluster *command.Target) (t load.Target, err error) {
	cfg, err := cluster.Load()
	if err != nil {
		return t, err
	}
	t.Regions = cfg.Topology().Regions
	for _, g := range cfg.Gateways() {
		t.Gateways = append(t.Gateways, load.Gateway{URL: cfg.URL(g), Site: g.SiteName})
	}
	t.Token, err = cfg.Token(config.WalletToken)
	if err != nil {
		return t, err
	}
	t.TLS, err = cfg.ClientTLS(cell.RoleGateway)
	return t, err
}

func parseInstant(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, text)
}

// partFlag is a flag of the form I/N.
type partFlag struct{ index, count *int }

func (*partFlag) Type() string { return "I/N" }

func (p *partFlag) String() string {
	if *p.count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", *p.index, *p.count)
}

func (p *partFlag) Set(text string) error {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count {
		return errors.New("use I/N, with I from 0 to N-1")
	}
	*p.index, *p.count = index, count
	return nil
}

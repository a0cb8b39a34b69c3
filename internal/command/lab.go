package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// labCommands builds the commands under `lab`, which share its --dir.
type labCommands struct{ dir string }

func labCommand() *cobra.Command {
	c := new(labCommands)
	cmd := commandGroup("lab", "Run a cluster on this machine, and break it",
		c.up(), c.info(), c.cut(), c.degrade(), c.limit(), c.push(), c.proxy(), c.moveMember(), c.restart(),
		c.onSite("add-site", "f", "Start one more site, which takes cells after `site add`", (*lab.Lab).AddSite),
		c.onSite("remove-site", "c", "End a site that has no member, after `site drain` and `site retire`", (*lab.Lab).RemoveSite),
		c.whole("down", "Stop the lab, keeping its data", (*lab.Lab).Down),
		c.whole("heal", "End every cut and other network fault", (*lab.Lab).Heal),
		c.onNodes("kill", "Kill a node or a site with SIGKILL", (*lab.Lab).Kill),
		c.onNodes("stop", "Shut a node or a site down with SIGTERM", (*lab.Lab).Stop),
		c.onNodes("pause", "Freeze a node or a site with SIGSTOP", (*lab.Lab).Pause),
		c.onNodes("resume", "Wake a node or a site with SIGCONT", (*lab.Lab).Resume),
		c.onNodes("start", "Start a node or a site on whatever its data folder holds", (*lab.Lab).Start),
	)
	cmd.Long = "Runs three to nine sites, a onwards, on this machine: each node its own process, with 30 to 90 ms between sites.\n" +
		"A fault is in force when its command returns."
	cmd.Example = "  cellgate lab up --dir /tmp/lab\n  cellgate lab cut c --dir /tmp/lab\n  cellgate status --dir /tmp/lab\n" +
		"  cellgate lab heal --dir /tmp/lab\n  cellgate lab down --dir /tmp/lab"
	cmd.PersistentFlags().StringVar(&c.dir, "dir", "", "the lab's `folder`")
	return cmd
}

// LabError makes a wrong argument a usage error.
func LabError(err error) error {
	if errors.Is(err, lab.ErrInvalid) {
		return exitError{exitUsage, err}
	}
	return err
}

var errNoLabDir = exitError{exitUsage, errors.New("name the lab's folder with --dir DIR")}

// onLab completes a command that acts on an existing lab.
func (c *labCommands) onLab(cmd *cobra.Command, args cobra.PositionalArgs, run func(*lab.Lab, []string) error) *cobra.Command {
	cmd.Args = args
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if c.dir == "" {
			return errNoLabDir
		}
		l, err := lab.Open(c.dir)
		if err != nil {
			return err
		}
		return LabError(run(l, args))
	}
	return cmd
}

func (c *labCommands) whole(name, short string, act func(*lab.Lab) error) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Example: "  cellgate lab " + name + " --dir /tmp/lab"}
	return c.onLab(cmd, cobra.NoArgs, func(l *lab.Lab, _ []string) error { return act(l) })
}

func (c *labCommands) onNodes(name, short string, act func(*lab.Lab, string) error) *cobra.Command {
	cmd := &cobra.Command{
		Use: name + " NODE|SITE", Short: short,
		Example: fmt.Sprintf("  cellgate lab %[1]s store-b1 --dir /tmp/lab\n  cellgate lab %[1]s c --dir /tmp/lab", name),
	}
	return c.onLab(cmd, cobra.ExactArgs(1), func(l *lab.Lab, args []string) error { return act(l, args[0]) })
}

func (c *labCommands) onSite(name, example, short string, act func(*lab.Lab, context.Context, string) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " SITE", Short: short, Example: fmt.Sprintf("  cellgate lab %s %s --dir /tmp/lab", name, example)}
	return c.onLab(cmd, cobra.ExactArgs(1), func(l *lab.Lab, args []string) error { return act(l, cmd.Context(), args[0]) })
}

func (c *labCommands) restart() *cobra.Command {
	cmd := &cobra.Command{
		Use: "restart NODE|SITE", Short: "Stop a node or a site and start it again, perhaps on another program",
		Example: `  cellgate lab restart store-b1 --dir /tmp/lab
  cellgate rollout --run 'cellgate lab restart $CELLGATE_NODE --program ./new --dir /tmp/lab' --dir /tmp/lab`,
	}
	program := cmd.Flags().String("program", "", "run the program in this `file`, until the next \"lab up\"")
	return c.onLab(cmd, cobra.ExactArgs(1), func(l *lab.Lab, args []string) error { return l.Restart(args[0], *program) })
}

func (c *labCommands) moveMember() *cobra.Command {
	cmd := &cobra.Command{
		Use: "move-member MEMBER SITE", Short: "Start a controller member at another site, on an empty folder",
		Example: "  cellgate lab move-member controller-c f --dir /tmp/lab",
	}
	return c.onLab(cmd, cobra.ExactArgs(2), func(l *lab.Lab, args []string) error { return l.MoveMember(cmd.Context(), args[0], args[1]) })
}

// AddLabShape gives a command the flags that shape a lab, and returns their reader.
func AddLabShape(cmd *cobra.Command) func() (lab.Options, error) {
	var options lab.Options
	flags := cmd.Flags()
	flags.IntVar(&options.Sites, "sites", 0, "give a new lab `N` sites, from 3 to 9 (default 5)")
	flags.BoolVar(&options.Regions, "regions", false, "give a new lab a region for each site, named like it and at home there")
	flags.IntVar(&options.RegionSites, "region-sites", 0, "with --regions, confine each region's copies to its `N` nearest sites (default all)")
	flags.IntVar(&options.Stores, "stores", 0, "run `N` stores in each site (default 1, or 2 with 16 cores)")
	flags.IntVar(&options.Gateways, "gateways", 0, "run `N` gateways in each site (default 1, or 2 with 16 cores)")
	flags.Float64Var(&options.DelayScale, "delay-scale", 0, "multiply the round trips by `X` (default 1)")
	flags.IntVar(&options.Routers, "routers", 0, "run `N` routers in each site (default none)")
	flags.IntVar(&options.GatewaysPerHost, "gateways-per-host", 0, "with --routers, give each `N` gateways a further router, as on one host")
	flags.BoolVar(&options.HTTPS, "https", false, "have a new lab serve its APIs with TLS, as a real cluster does")
	flags.IntVar(&options.Standbys, "standbys", 0, "how many standbys each write waits for, 1 or 2; a running lab can change it (default 1)")
	flags.DurationVar(&options.HistoryLocal, "history-local", 0, "with --history-at, keep history on the stores for this `long`, at least 1s (default 720h)")
	flags.StringArrayVar(&options.HistoryAt, "history-at", nil, "move older history to this `URL`, file:///FOLDER or s3://BUCKET/PREFIX; repeat it for more places")
	flags.StringVar(&options.ArchiveKey, "archive-key", "", "encrypt the backup and cold history with the keys in this `file`")
	flags.Float64Var(&options.PushShare, "push-share", 0, "the `share` of gateways, 0 to 1, that \"lab push\" acts on")
	return func() (lab.Options, error) {
		switch {
		case flags.Changed("sites") && lab.CheckSites(options.Sites) != nil:
			return options, LabError(lab.CheckSites(options.Sites))
		case flags.Changed("stores") && options.Stores < 1, flags.Changed("gateways") && options.Gateways < 1:
			return options, exitError{exitUsage, errors.New("a site needs at least one store and one gateway")}
		case flags.Changed("standbys") && options.Standbys != 1 && options.Standbys != 2:
			return options, exitError{exitUsage, errors.New("--standbys must be 1 or 2")}
		case options.DelayScale < 0:
			return options, exitError{exitUsage, errors.New("--delay-scale must not be negative")}
		case flags.Changed("history-local") && options.HistoryLocal == 0:
			return options, exitError{exitUsage, errors.New("--history-local must be at least 1s")}
		case options.Routers < 0:
			return options, exitError{exitUsage, errors.New("--routers must not be negative")}
		case flags.Changed("delay-scale") && options.DelayScale == 0:
			options.DelayScale = lab.NoDelay
		}
		if flags.Changed("routers") && options.Routers == 0 {
			options.Routers = lab.NoRouters
		}
		options.Application = application(cmd)
		options.Progress = func(step string) { cmd.PrintErrln(step) }
		return options, checkRegions(cmd, options.Regions)
	}
}

func (c *labCommands) up() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start the lab, or start it again from its data",
		Long: "Starts whatever is down, wakes whatever is paused and heals the network. Returns when every cell serves,\n" +
			"and leaves the lab running. A flag that is left out keeps the value that the lab has.",
		Example: "  cellgate lab up --dir /tmp/lab\n  cellgate lab up --dir /tmp/big --stores 2 --gateways 400 --routers 2 --delay-scale 2",
		Args:    cobra.NoArgs,
	}
	shape := AddLabShape(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options, err := shape()
		if err != nil {
			return err
		}
		if c.dir == "" {
			return errNoLabDir
		}
		start := time.Now()
		l, err := lab.Up(cmd.Context(), c.dir, options)
		if err != nil {
			return LabError(err)
		}
		info, err := l.Info()
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The lab is up after %.1f s. Site a's first gateway is %s; `%s lab info` has the token.\n",
			time.Since(start).Seconds(), info.Gateways()[0].URL, cmd.Root().Name())
		return err
	}
	return cmd
}

func (c *labCommands) info() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "info",
		Short:   "Print the tokens and the nodes, as JSON",
		Example: "  cellgate lab info --dir /tmp/lab | jq -r '.nodes[] | select(.role == \"gateway\") | .url'",
	}
	cmd.Flags().Bool("json", true, "print JSON, as is done anyway")
	return c.onLab(cmd, cobra.NoArgs, func(l *lab.Lab, _ []string) error {
		info, err := l.Info()
		if err != nil {
			return err
		}
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return out.Encode(info)
	})
}

func (c *labCommands) cut() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cut SITE [SITE]",
		Short:   "Silently drop a site's traffic with the others, or one link's",
		Example: "  cellgate lab cut c --dir /tmp/lab\n  cellgate lab cut a b --one-way --dir /tmp/lab",
	}
	oneWay := cmd.Flags().Bool("one-way", false, "drop only what the first site sends to the second")
	return c.onLab(cmd, cobra.RangeArgs(1, 2), func(l *lab.Lab, sites []string) error {
		if len(sites) == 2 {
			return l.CutLink(sites[0], sites[1], *oneWay)
		}
		if *oneWay {
			return exitError{exitUsage, errors.New("--one-way needs two sites")}
		}
		return l.Cut(sites[0])
	})
}

func (c *labCommands) degrade() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "degrade",
		Short:   "Add packet loss and jitter to every link between sites",
		Example: "  cellgate lab degrade --loss 2 --jitter 20ms --dir /tmp/lab",
	}
	loss := cmd.Flags().Float64("loss", 0, "the `percent` of packets lost each way")
	jitter := cmd.Flags().Duration("jitter", 0, "the most that is added at random to a round trip")
	return c.onLab(cmd, cobra.NoArgs, func(l *lab.Lab, _ []string) error { return l.Degrade(*loss, *jitter) })
}

func (c *labCommands) limit() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "limit SITE",
		Short:   "Let only some traffic pass between a site and the others",
		Example: "  cellgate lab limit c --packet-bytes 8500 --dir /tmp/lab\n  cellgate lab limit c --inward --kbit 500 --dir /tmp/lab",
	}
	var limit lab.Limit
	cmd.Flags().IntVar(&limit.PacketBytes, "packet-bytes", 0, "a write of more `bytes` is lost, and holds up its connection")
	cmd.Flags().IntVar(&limit.Kbit, "kbit", 0, "the `rate` of each link, in kbit/s")
	cmd.Flags().Float64Var(&limit.DeadPercent, "dead", 0, "the `percent` of connections that carry nothing")
	cmd.Flags().DurationVar(&limit.Delay, "delay", 0, "add this `time` to each round trip")
	cmd.Flags().Float64Var(&limit.LossPercent, "loss", 0, "the `percent` of packets that are lost")
	cmd.Flags().BoolVar(&limit.Inward, "inward", false, "limit only what goes to the site")
	return c.onLab(cmd, cobra.ExactArgs(1), func(l *lab.Lab, args []string) error { return l.Limit(args[0], limit) })
}

func (c *labCommands) push() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "push",
		Short:   "Delay or block the controller's push to some gateways",
		Example: "  cellgate lab up --gateways 10 --push-share 0.1 --dir /tmp/lab\n  cellgate lab push --delay 10s --dir /tmp/lab",
	}
	delay := cmd.Flags().Duration("delay", 0, "hold the push back for this long")
	block := cmd.Flags().Bool("block", false, "hold it back until the lab is healed")
	return c.onLab(cmd, cobra.NoArgs, func(l *lab.Lab, _ []string) error {
		if *block == cmd.Flags().Changed("delay") {
			return exitError{exitUsage, errors.New("give either --delay or --block")}
		}
		if *block {
			return l.BlockPush()
		}
		return l.DelayPush(*delay)
	})
}

// proxy is the process that `lab up` starts for each site's share of the network.
func (c *labCommands) proxy() *cobra.Command {
	cmd := &cobra.Command{Use: "proxy SITE", Hidden: true}
	return c.onLab(cmd, cobra.ExactArgs(1), func(l *lab.Lab, args []string) error {
		return l.RunProxy(cmd.Context(), args[0], slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil)))
	})
}

package command

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Target is the cluster that a command works on.
type Target struct {
	dir, config string
	cmd         *cobra.Command
}

// AddTarget gives a command, and those under it, --dir and --config.
func AddTarget(cmd *cobra.Command) *Target {
	t := &Target{cmd: cmd}
	flags := cmd.PersistentFlags()
	flags.StringVar(&t.dir, "dir", "", "the `folder` of a lab, or one that holds "+config.FileName)
	flags.StringVar(&t.config, "config", "", "the cluster's configuration `file`")
	return t
}

// Given reports whether either flag was given.
func (t *Target) Given() bool { return t.dir != "" || t.config != "" }

// path returns the configuration file that the flags name.
func (t *Target) path() (string, error) {
	if (t.dir == "") == (t.config == "") {
		return "", exitError{exitUsage, errors.New("name the cluster with either --dir DIR or --config FILE")}
	}
	if t.dir != "" {
		return filepath.Join(t.dir, config.FileName), nil
	}
	return t.config, nil
}

// Load reads the configuration that the flags name, which must be of this program's application.
func (t *Target) Load() (*config.Cluster, error) {
	path, err := t.path()
	if err != nil {
		return nil, err
	}
	cluster, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	return cluster, cmp.Or(cluster.CheckApplication(application(t.cmd)), checkRegions(t.cmd, len(cluster.Regions) > 0))
}

// runAsNode makes cmd run one node of a cluster: it adds the flags that the
// three roles share, starts the node, calls run and closes the node.
func runAsNode(cmd *cobra.Command, role cell.Role, run func(context.Context, *node.Node) error) *cobra.Command {
	var (
		name    string
		options node.Options
		tune    sync.Once
	)
	cluster, flags := AddTarget(cmd), cmd.Flags()
	flags.StringVar(&name, "name", "", "this node's `name` in the configuration")
	flags.StringVar(&options.Metrics, "metrics", "", "serve metrics on this `address`, not the configured one")
	flags.TextVar(&options.LogLevel, "log-level", options.LogLevel, "the least `level` to log: debug, info, warn or error")
	if role.KeepsData() {
		flags.StringVar(&options.DataDir, "data", "", "keep data in this `folder`, not the configured one")
	}
	if role != cell.RoleGateway {
		flags.StringVar(&options.Listen, "listen", "", "accept other nodes on this `address`, not the configured one")
	}
	if role == cell.RoleGateway || role == cell.RoleController {
		flags.StringVar(&options.HTTPListen, "http", "", "serve HTTP on this `address`, not the configured one")
	}
	cmd.Args, cmd.Annotations = cobra.NoArgs, map[string]string{roleKey: string(role)}
	runOnce := func(path string) (again bool, err error) {
		ctx, stop := context.WithCancelCause(cmd.Context())
		defer stop(nil)
		options.Removed, options.Up, options.Application = stop, tellSystemd, application(cmd)
		options.CacheDir = os.Getenv("CACHE_DIRECTORY") // As systemd sets it.
		n, err := node.Start(ctx, path, name, role, options)
		if err != nil {
			return false, err
		}
		if err := checkRegions(cmd, len(n.Config().Regions) > 0); err != nil {
			return false, errors.Join(err, n.Close())
		}
		slog.SetDefault(n.Log) // An application's own lines then share the format, and never wait.
		tune.Do(func() { tuneRuntime(role) })
		// A node that was removed has logged that. It does not fail, or its unit would restart it for ever.
		err = errors.Join(run(ctx, n), n.Close())
		return errors.Is(context.Cause(ctx), node.ErrRenumbered) && cmd.Context().Err() == nil, err
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := outlastSideChannels(cmd); err != nil {
			return err
		}
		path, err := cluster.path()
		if err != nil {
			return err
		}
		if name == "" {
			return exitError{exitUsage, errors.New("say which node this is with --name NAME")}
		}
		for again := true; again && err == nil; {
			again, err = runOnce(path)
		}
		return err
	}
	return cmd
}

// tellSystemd ends `systemctl start`, and lets a reload through.
func tellSystemd() {
	if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
		slog.Warn("could not tell systemd of the start", "error", err)
	}
}

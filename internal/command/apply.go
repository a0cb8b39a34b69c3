package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
)

const applyHelp = `Change a running cluster to match its file of sites, which init's help describes.

Run it on the folder that init wrote. The members commit the new configuration, unless
another change came first, and every node follows it. Nodes that are down get it when
they return. Files need copying only to a machine with a new process or a new key, and
apply lists those.

A machine that is no longer in the file loses its rights. A store is dropped only if it
is retired, or --remove-store names it. One run adds or removes at most one site, and
moves at most one member. A place of history is dropped only once another is proven to
have all of it, or with --accept-loss.

A change that revokes a node, or takes a token or a right away, needs no quorum.

It exits with 3 if the change was refused and the folder is as it was, and with 4 if the
folder has the change and the cluster is not known to: then run it again.`

// applyPatience is how long nodes are given to report a new revision. They do so every second.
const applyPatience = 30 * time.Second

// applyReport is what apply prints.
type applyReport struct {
	*admin.Applied
	Changes []string      `json:"changes"`
	Copies  []config.Copy `json:"copies"`
	DryRun  bool          `json:"dry_run"`
}

func applyCommand(app cellgate.App) *cobra.Command {
	var (
		by                    string
		timeout               time.Duration
		asJSON, dryRun, fetch bool
	)
	cmd := &cobra.Command{
		Use:   "apply SITES.yaml",
		Short: "Change a running cluster's machines, settings, tokens or certificates",
		Long:  applyHelp,
		Example: `  cellgate apply sites.yaml --dir prod --dry-run
  cellgate apply sites.yaml --dir prod
  cellgate apply sites.yaml --dir prod --revoke a-store-1
  cellgate apply sites.yaml --dir prod --rotate-token wallet
  cellgate apply sites.yaml --dir prod --fetch`,
		Args: cobra.ExactArgs(1),
	}
	cluster, changes, flags := AddTarget(cmd), addPlanFlags(cmd), cmd.Flags()
	flags.BoolVar(&dryRun, "dry-run", false, "say what would change and what would need copying, and change nothing")
	flags.BoolVar(&fetch, "fetch", false, "bring an old copy of the folder up to the cluster's revision, and then make a dry run")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	flags.StringVar(&by, "by", "", "the `name` to record in the events (default user@host)")
	flags.DurationVar(&timeout, "timeout", applyPatience, "how long to wait for the nodes to follow")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if timeout <= 0 || fetch && dryRun {
			return Usage(errors.New("--timeout must be positive, and --fetch writes the folder, so it cannot go with --dry-run"))
		}
		folder, err := cluster.Load()
		if err != nil {
			return err
		}
		if path, _ := cluster.path(); filepath.Base(path) != config.FileName || !sameFolder(filepath.Dir(path), folder.KeyDir) {
			return Usage(errors.New("apply changes the folder that init wrote: name that with --dir"))
		}
		spec, err := loadSpec(cmd, app, args[0])
		if err == nil && fetch {
			err = fetchRoster(cmd, folder)
		}
		if err != nil {
			return err
		}
		plan, err := admin.PlanApply(cmd.Context(), spec, folder.KeyDir, changes())
		if err != nil {
			return applyError(err)
		}
		report := applyReport{Changes: append([]string{}, plan.Describe()...), Copies: plan.Copies(), DryRun: dryRun || fetch}
		if !report.DryRun {
			beginPlaces(cmd, plan.Plan)
			report.Applied, err = plan.Apply(cmd.Context(), cmp.Or(by, whoAsks()), timeout)
		}
		if err == nil || errors.Is(err, admin.ErrUnfinished) {
			err = errors.Join(err, Show(cmd.OutOrStdout(), asJSON, report, func(w io.Writer) { report.print(adviceWriter{cmd, w}) }))
		}
		return applyError(err)
	}
	return cmd
}

func sameFolder(dir, absolute string) bool {
	dir, err := filepath.Abs(dir)
	return err == nil && dir == absolute
}

func applyError(err error) error {
	switch {
	case errors.Is(err, admin.ErrUnfinished):
		return exitError{exitPartial, err}
	case errors.Is(err, admin.ErrTooSoon), errors.Is(err, admin.ErrOldFolder), errors.Is(err, config.ErrOvertaken):
		return exitError{exitRefused, err}
	}
	return changeError(err)
}

func fetchRoster(cmd *cobra.Command, folder *config.Cluster) error {
	client, err := admin.NewClient(folder)
	if err != nil {
		return err
	}
	defer client.Close()
	encoded, err := client.FetchRoster(cmd.Context())
	if err != nil {
		return err
	}
	fetched, err := config.Fetch(folder, encoded)
	if err == nil {
		cmd.PrintErrf("The folder has revision %d. Whatever others have added must be in your file of sites too, or it would be removed.\n", fetched.Revision)
	}
	return err
}

func (r applyReport) print(w io.Writer) {
	title := "Changes"
	if r.DryRun {
		title = "Would"
	}
	printChanges(w, title, r.Changes)
	var copies []string
	for _, c := range r.Copies {
		copies = append(copies, c.Host+": "+strings.Join(c.Files, " ")+note(len(c.Start) > 0, "and start "+strings.Join(c.Start, " ")))
	}
	printChanges(w, "Copy to", copies)
	switch {
	case r.DryRun:
		fmt.Fprintf(w, "%d changes. Nothing was applied.\n", len(r.Changes))
		return
	case r.Applied == nil:
		return
	case r.Committed:
		fmt.Fprintf(w, "Revision %d is committed.\n", r.Revision)
	default:
		fmt.Fprintf(w, "Revision %d is with the members in reach, and the next leader commits it.\n", r.Revision)
	}
	if len(r.Behind) > 0 {
		fmt.Fprintf(w, "Yet to have it, or its keys: %s.\n", strings.Join(r.Behind, ", "))
	}
	if len(r.Silent) > 0 {
		fmt.Fprintf(w, "Not heard from: %s. A node that is down gets it as it connects.\n", strings.Join(r.Silent, ", "))
	}
}

// signRoster gives a cluster that has just been finalized its first roster. Only the folder with the CA's key can.
func (c *console) signRoster(ctx context.Context, by string) error {
	plan, err := admin.PlanSigning(ctx, c.config.KeyDir)
	if plan != nil {
		_, err = plan.Apply(ctx, by, applyPatience)
	}
	return err
}

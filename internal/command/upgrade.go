package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

func upgradeCommand() *cobra.Command {
	return commandGroup("upgrade", "Show the cluster's version, or commit the next", upgradeStatusCommand(), finalizeCommand())
}

func upgradeStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Short:   "Show the cluster's version, and each node that cannot run the next",
		Example: "  cellgate upgrade status --dir prod",
		Args:    cobra.NoArgs,
	}
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) error {
		u, err := c.Upgrade(ctx)
		if err != nil {
			return err
		}
		return c.show(u, func(w io.Writer) { printUpgrade(w, u) })
	})
}

func printUpgrade(w io.Writer, u admin.Upgrade) {
	fmt.Fprintf(w, "The cluster is at version %d.\n", u.Version)
	switch {
	case u.Next == 0:
		fmt.Fprintln(w, "No node's program supports a later one.")
	case len(u.Waiting) == 0:
		fmt.Fprintf(w, "Every node supports version %d. Until `cellgate upgrade finalize`, any node can go back.\n", u.Next)
	default:
		fmt.Fprintf(w, "Version %d waits for these:\n", u.Next)
		for _, n := range u.Waiting {
			fmt.Fprintf(w, "  %s\t%s\n", n.Name, n.Reason)
		}
	}
}

func finalizeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finalize",
		Short: "Commit the next version, after which no node can go back",
		Long: `Commit each later version that every node supports, after which no node can go back.

Run it once every node runs the new program, and you have seen that it works. Until then
the cluster writes nothing that the program before could not read, and refuses the features
that would. Afterwards it refuses a node that runs that program.

It is refused while any node but a retired store is silent or runs an earlier program.
It returns when every node that is up has taken the version, and does nothing if there is
no next one.`,
		Example: "  cellgate upgrade finalize --dir prod",
		Args:    cobra.NoArgs,
	}
	req := newChange(failover.OpFinalize)
	addChangeFlags(cmd, req)
	cmd.Flags().BoolVar(&req.IgnoreSilent, "ignore-silent", false, "do not wait for gateways and routers that have not reported")
	timeout := cmd.Flags().Duration("timeout", time.Minute, "how long to wait for the nodes to take the version")
	return operatorCommand(cmd, func(ctx context.Context, c *console, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, *timeout)
		defer cancel()
		u, err := c.Upgrade(ctx)
		if err != nil {
			return err
		}
		outcome := &admin.Outcome{Change: failover.Change{Warnings: []string{}, Cells: []int{}}, DryRun: req.DryRun}
		outcome.Summary = fmt.Sprintf("the cluster is at version %d already", u.Version)
		req.By = cmp.Or(req.By, whoAsks())
		// A cluster may have passed over a release. Its versions are then committed one by one.
		for next, again := u, true; again; again = next.Next != 0 && len(next.Waiting) == 0 {
			if next.Next != 0 {
				outcome, err = c.finalize(ctx, *req)
				if err != nil {
					return changeError(err)
				}
			}
			if req.DryRun {
				break
			}
			if err := c.awaitVersion(ctx, max(next.Version, next.Next)); err != nil {
				return err
			}
			next, err = c.Upgrade(ctx)
			if err != nil {
				return err
			}
		}
		if !req.DryRun {
			if err := c.signRoster(ctx, req.By); err != nil {
				outcome.Warnings = append(outcome.Warnings, "nodes pass only revocations on until you run apply on the folder that init wrote: "+err.Error())
			}
		}
		return c.show(outcome, func(w io.Writer) {
			if u.Next == 0 {
				printUpgrade(w, u)
			} else {
				printOutcome(w, outcome, false)
			}
		})
	})
}

// finalize makes the leader's check first, since a leader on an earlier program would only call the change unknown.
// It gives nodes that have just started a few seconds to report.
func (c *console) finalize(ctx context.Context, req admin.Change) (*admin.Outcome, error) {
	const reportsDue, poll = 4 * time.Second, 250 * time.Millisecond
	for start := time.Now(); ; {
		u, err := c.Upgrade(ctx)
		if err != nil {
			return nil, err
		}
		err = u.Check(req.Request)
		if err == nil {
			return c.Change(ctx, req)
		}
		if time.Since(start) > reportsDue || !clock.Sleep(ctx, poll) {
			return nil, err
		}
	}
}

// awaitVersion returns once every node that reports has taken a version, so that none still refuses its features.
func (c *console) awaitVersion(ctx context.Context, v version.Version) error {
	behind := "the members"
	for {
		if status, err := c.Status(ctx); err == nil && status.FromLeader() {
			behind = status.Behind(v)
			if behind == "" {
				return nil
			}
		}
		if !clock.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("version %d is committed, but not yet known to have reached %s", v, behind)
		}
	}
}

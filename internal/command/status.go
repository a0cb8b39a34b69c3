package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func statusCommand() *cobra.Command {
	var check, restart bool
	cmd := operatorCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the cells, sites and stores, and what is being done",
		Example: `  cellgate status --dir lab
  cellgate status --config /etc/cellgate/cluster.yaml --json
  cellgate status --dir lab --check || echo "look at the cluster"
  until cellgate status --dir lab --safe-to-restart > /dev/null; do sleep 1; done`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, c *console, _ []string) error {
		status := c.Status
		if restart {
			status = func(ctx context.Context) (*admin.Status, error) { return admin.AwaitFreshWord(ctx, c.Status) }
		}
		s, err := status(ctx)
		if err != nil {
			return err
		}
		if err := c.show(s, func(w io.Writer) { printStatus(w, s) }); err != nil {
			return err
		}
		switch {
		case restart:
			return s.SafeToRestart()
		case check:
			return s.Check()
		}
		return nil
	})
	cmd.Flags().BoolVar(&check, "check", false, "exit with 1 at any outage: callers are not being served; planned moves pass")
	cmd.Flags().BoolVar(&restart, "safe-to-restart", false, "exit with 1 at any outage or risk: a node is down or could not start again, or cells lack a copy or have yet to move back")
	return cmd
}

func printStatus(w io.Writer, s *admin.Status) {
	switch {
	case s.FromLeader():
		fmt.Fprintf(w, "Leader\t%s, term %d\n", s.Leader, s.Term)
	case s.Booting:
		fmt.Fprintf(w, "Leader\tNONE: %s has started, and waits to hear from three other members\n", s.Member)
	case s.Leader == "":
		fmt.Fprintf(w, "Leader\tNONE: no cell can fail over. This is the view of %s\n", s.Member)
	default:
		fmt.Fprintf(w, "Leader\t%s, which did not answer. This is the view of %s\n", s.Leader, s.Member)
	}
	fmt.Fprintf(w, "Cells\t%s\n", describeCells(s))
	fmt.Fprintf(w, "Gateways\t%d of %d have the present routes", s.Gateways.Current, s.ExpectedGateways())
	if s.Gateways.SpreadMillis > 0 {
		fmt.Fprintf(w, "; the last change reached them in %.0f ms", s.Gateways.SpreadMillis)
	}
	fmt.Fprintln(w)
	printRouters(w, s)
	printBusiest(w, s)
	printVersions(w, s)
	if s.Lost > 0 {
		fmt.Fprintf(w, "RECORDS LOST\t%d cells\n", s.Lost)
	}
	for _, l := range s.Links {
		fmt.Fprintf(w, "Cut link\tfrom %s to %s\n", l.From, l.To)
	}
	for _, h := range s.Holds {
		fmt.Fprintf(w, "Hold\t%s, until %s, by %q: %q\n", h.Scope, h.Expires.Local().Format(time.DateTime), h.Who, h.Reason)
	}
	for _, op := range s.Operations {
		fmt.Fprintf(w, "Under way\t%s: %d cells to go\n", strings.TrimSpace(op.Kind+" "+op.Target), op.Remaining)
	}
	for _, f := range s.Diagnose() {
		fmt.Fprintf(w, "%s\t%s: %s\n", strings.ToUpper(string(f.Severity)), f.Code, f.Detail)
	}
	printRegions(w, s)
	printSites(w, s)
	printWaiting(w, s.GroupWaits())
}

func describeCells(s *admin.Status) string {
	if !s.HasRecords() {
		return "the controller has no records"
	}
	// A cell whose pair is down keeps its state while it cannot fail over, but does not serve.
	closedIn := map[cell.State]int{}
	for _, c := range s.Cells {
		if c.Closed {
			closedIn[c.State]++
		}
	}
	var parts []string
	for state := cell.Serving; state <= cell.Open; state++ {
		n := s.Count(state)
		if state.Active() {
			n -= closedIn[state]
		}
		if n > 0 || state == cell.Serving {
			parts = append(parts, fmt.Sprintf("%d %s", n, state))
		}
	}
	protected, onThree, onTwo, lagMillis := 0, 0, 0, int64(0)
	for _, c := range s.Cells {
		if c.OnTwoSites {
			onTwo++
		}
		if len(c.Standbys) > 1 {
			onThree++
		} else if c.Protected {
			protected++
		}
		lagMillis = max(lagMillis, c.StandbyLag.Millis)
	}
	if n := s.Closed(); n > 0 {
		parts[len(parts)-1] += fmt.Sprintf("; %d TAKE NO WRITES", n)
	}
	copies := fmt.Sprint(protected, " with a ready spare")
	if onThree+onTwo > 0 {
		copies = fmt.Sprintf("%d on three sites, %d on two in place of three, %s", onThree, onTwo, copies)
	}
	return fmt.Sprintf("%s; %s; worst standby lag %d ms", strings.Join(parts, ", "), copies, lagMillis)
}

func printRegions(w io.Writer, s *admin.Status) {
	if len(s.Regions) > 0 {
		fmt.Fprint(w, "\nREGION\tCELLS\tHOME\tAT HOME\tCOPIES AT\n")
	}
	for _, r := range s.Regions {
		fmt.Fprintf(w, "%s\t%d to %d\t%s\t%d of %d\t%s\n", r.Name, r.First, int(r.First)+r.Cells-1,
			strings.Join(r.Home, ", "), r.AtHome, r.Cells, cmp.Or(strings.Join(r.Sites, ", "), "any site"))
	}
}

func printSites(w io.Writer, s *admin.Status) {
	row := func(name, health string, l admin.Load) {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\n", name, health, l.Homes, l.Standbys, l.Spares)
	}
	fmt.Fprint(w, "\nSITE, STORE\tHEALTH\tHOMES\tSTANDBYS\tSPARES\n")
	for _, site := range s.Sites {
		health := "dead"
		if site.Alive {
			health = "up" + note(!site.MemberAlive, "controller member down") + note(site.Members != 1, fmt.Sprintf("%d members", site.Members))
		}
		row(site.Name, health+note(site.Evacuated, "evacuated"), site.Load)
		for _, store := range s.Stores {
			if store.Site == site.Name {
				row("  "+store.Name, string(store.Health)+note(store.Mode != failover.ModeActive, string(store.Mode))+
					note(store.Slow, "slow")+note(store.Leaving, "shutting down")+note(store.Full, "disk full"), store.Load)
			}
		}
	}
}

// printWaiting explains one cell of each group.
func printWaiting(w io.Writer, groups []admin.WaitGroup) {
	for _, g := range groups {
		title, ids := "Waiting", listCells(g.Cells)
		if g.Stuck { // An operator may have to act on each.
			title, ids = "STUCK", fmt.Sprintf("%d cells: %s", len(g.Cells), strings.Trim(fmt.Sprint(g.Cells), "[]"))
		}
		fmt.Fprintf(w, "\n%s, %s: %s\n", title, g.Wait, ids)
		if g.DownStores != nil {
			fmt.Fprintf(w, "  down, and in their pairs: %s\n", strings.Join(g.DownStores, ", "))
		}
		fmt.Fprintf(w, "  cell %d: %s\n", g.Example, g.Reason)
		if g.Remedy != "" {
			fmt.Fprintf(w, "  remedy: %s\n", g.Remedy)
		}
	}
}

package command

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const initHelp = `Write a cluster's configuration, certificates and tokens, from a file like this:

  sites:
    - name: a
      controller: 10.0.1.1
      stores: [10.0.1.2, 10.0.1.3]
      routers: [10.0.1.5, 10.0.1.6]     # optional; for hundreds of gateways
      gateways: [{host: 10.0.1.4, count: 4}]
    # ...and two to eight more sites
  regions:                              # optional; ids like eu:ann live in their region's cells
    - {name: eu, cells: 96, home: [a], sites: [a, b, c]}
  tokens:                               # optional; each is written to secrets/NAME.token
    - {name: reports, scopes: [read]}
    - {name: shop, scopes: [pay], tenant: shop, accounts: [shop-], rate: 500, expires: 2030-01-31}

There are five controllers in all, and at most two in a site. So of three sites, two
have "controllers: [HOST, HOST]", and of seven, two have none.

A machine needs cluster.yaml, ca.crt and its own nodes' files from certs/. No node
needs secrets/.

Once the cluster runs, change it with apply. Run again on the same folder, init makes the
same changes but only writes them there. That is for a cluster that is stopped, or whose
upgrade from b12e7723 is not finalized.`

const copyAdvice = `Copy ca.crt and each new certificate to their machines first. Then run apply on this folder, or
if the cluster is stopped or its upgrade is not finalized, copy %s to every machine. status names the nodes that lack revision %d.
`

func initCommand(app cellgate.App) *cobra.Command {
	var (
		out            string
		changes        func() config.Changes
		asJSON, dryRun bool
	)
	cmd := &cobra.Command{
		Use:   "init SITES.yaml --out DIR",
		Short: "Make a cluster's configuration, certificates and tokens",
		Long:  initHelp,
		Example: `  cellgate init sites.yaml --out prod
  cellgate init sites.yaml --out prod --dry-run`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) != 1 || out == "" {
				return exitError{exitUsage, errors.New("init needs one file of sites, and --out DIR")}
			}
			spec, err := loadSpec(cmd, app, args[0])
			if err != nil {
				return err
			}
			plan, err := admin.PlanInit(cmd.Context(), spec, out, changes())
			if err == nil && !dryRun {
				_, err = plan.Apply()
			}
			if err == nil && !dryRun {
				beginPlaces(cmd, plan)
			}
			switch {
			case errors.Is(err, admin.ErrTooSoon):
				return exitError{exitRefused, err}
			case err != nil:
				return err
			case asJSON:
				return printInitJSON(cmd.OutOrStdout(), plan)
			case dryRun:
				printDryRun(cmd.OutOrStdout(), plan)
				return nil
			}
			return printInit(cmd.OutOrStdout(), plan, out)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the `folder` to write, or to update")
	changes = addPlanFlags(cmd)
	flags.BoolVar(&dryRun, "dry-run", false, "say what would change, and write nothing")
	flags.BoolVar(&asJSON, "json", false, "print each process and its certificate as JSON")
	return cmd
}

// addPlanFlags gives init or apply the flags for what a file of sites does not say.
func addPlanFlags(cmd *cobra.Command) func() config.Changes {
	var (
		changes        config.Changes
		rotate, retire []string
	)
	flags := cmd.Flags()
	flags.BoolVar(&changes.RenewCerts, "renew-certs", false, "give every node a new certificate, from the newest CA")
	flags.BoolVar(&changes.NewCA, "new-ca", false, "make a new CA, trusted beside the old; then renew the certificates")
	flags.StringVar(&changes.CA, "ca", "", "use the CA whose certificate and ECDSA key are in this `file`, for a new cluster or with --new-ca")
	flags.BoolVar(&changes.RetireCA, "retire-ca", false, "trust only the newest CA, once the certificates are renewed")
	flags.StringSliceVar(&changes.Revoke, "revoke", nil, "refuse every certificate that this `node` has had, and give it a new one; a host's gateways share theirs")
	flags.StringSliceVar(&rotate, "rotate-token", nil, "make a new token of this `name` (wallet, admin or a named one); the old stays valid")
	flags.StringSliceVar(&retire, "retire-token", nil, "leave only the newest token of this `name` valid")
	flags.StringSliceVar(&changes.RemoveStores, "remove-store", nil, "let this `store`, which the file of sites no longer has, leave the cluster")
	flags.StringSliceVar(&changes.RestoreStores, "restore-store", nil, "undo the removal of this `store`, which the file of sites has again")
	flags.BoolVar(&changes.Unchecked, "unchecked", false, "go ahead though too few members answer, or they are in doubt, or revoke several stopped members; every machine that may run again must have had the last change")
	flags.BoolVar(&changes.AcceptLoss, "accept-loss", false, "take a place out of history, though the cells that the refusal names may have rows that are only there")
	return func() config.Changes {
		changes.RotateTokens, changes.RetireTokens = tokenKinds(rotate), tokenKinds(retire)
		return changes
	}
}

func loadSpec(cmd *cobra.Command, app cellgate.App, path string) (*config.Spec, error) {
	spec, err := config.LoadSpec(path)
	if err != nil {
		return nil, err
	}
	spec.Application, spec.WritingScopes = application(cmd), app.WritingScopes()
	return spec, cmp.Or(spec.CheckScopes(app.Scopes()), checkRegions(cmd, len(spec.Regions) > 0))
}

func beginPlaces(cmd *cobra.Command, plan *config.Plan) {
	if failure := plan.BeginPlaces(cmd.Context()); failure != nil {
		cmd.PrintErrf("Warning: %v\nWhere a new folder of history is mounted, make the empty file .cellgate-history in it.\n", failure)
	}
}

func tokenKinds(names []string) (kinds []config.TokenKind) {
	for _, name := range names {
		kinds = append(kinds, config.TokenKind(name))
	}
	return kinds
}

// relativeCertFile is a node's certificate file, from the cluster's folder.
func relativeCertFile(cfg *config.Cluster, n config.Node) string {
	folder, file := filepath.Split(cfg.CertFile(n))
	return filepath.Join(filepath.Base(folder), file)
}

func printChanges(w io.Writer, title string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(w, "%s:\n  %s\n\n", title, strings.Join(lines, "\n  "))
	}
}

func printDryRun(w io.Writer, plan *config.Plan) {
	printChanges(w, "Would", plan.Describe())
	printChanges(w, "Would write", plan.Files())
	fmt.Fprintf(w, "%d files would change. Nothing was written.\n", len(plan.Files()))
}

func printInit(w io.Writer, plan *config.Plan, dir string) error {
	cfg := plan.Cluster
	printChanges(w, "Changes", plan.Describe())
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tADDRESS\tCERTIFICATE")
	for _, n := range cfg.Nodes {
		name := n.Name
		if n.Count > 1 {
			name += fmt.Sprintf(" (and .2 to .%d)", n.Count)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", name, n.Role, cmp.Or(n.Address, n.HTTP), relativeCertFile(cfg, n))
	}
	for _, r := range cfg.Retired {
		fmt.Fprintf(table, "%s\tretired\t-\t-\n", r.Name)
	}
	fmt.Fprintf(table, "\nCluster %s is in %s. Copy %s, ca.crt and each node's certificate to its machine, then run\n"+
		"  cellgate ROLE --config %[3]s --name NAME\nKeep %s off the nodes: it has the tokens and the CA's key.\n",
		cfg.ID, dir, config.FileName, filepath.Join(dir, "secrets"))
	if cfg.Revision == 1 {
		fmt.Fprintf(table, "Once the nodes of a new cluster run, `cellgate found --dir %s` lets it serve.\n", dir)
	}
	for _, kind := range cfg.TokenKinds() {
		if older := cfg.OlderTokens(kind); older > 0 {
			fmt.Fprintf(table, "Older %s tokens that are still valid: %d. --retire-token %[1]s ends them.\n", kind, older)
		}
	}
	if len(plan.Describe()) > 0 {
		fmt.Fprintf(table, "\n"+copyAdvice, config.FileName, cfg.Revision)
	}
	return table.Flush()
}

func printInitJSON(w io.Writer, plan *config.Plan) error {
	cfg := plan.Cluster
	type process struct {
		Name        string    `json:"name"`
		Role        cell.Role `json:"role"`
		Site        string    `json:"site"`
		Host        string    `json:"host"`
		URL         string    `json:"url,omitempty"`
		Metrics     string    `json:"metrics,omitempty"`
		DataDir     string    `json:"data_dir,omitempty"`
		Certificate string    `json:"certificate"`
	}
	var nodes []process
	for _, n := range slices.Concat(cfg.Members(), cfg.Stores(), cfg.Routers(), cfg.Gateways()) {
		p := process{n.Name, n.Role, n.SiteName, n.Host(), "", n.Metrics, n.DataDir, relativeCertFile(cfg, n)}
		if n.HTTP != "" {
			p.URL = cfg.URL(n)
		}
		nodes = append(nodes, p)
	}
	return json.NewEncoder(w).Encode(map[string]any{
		"cluster": cfg.ID, "revision": cfg.Revision, "nodes": nodes,
		"changes": append([]string{}, plan.Describe()...), "files": append([]string{}, plan.Files()...),
	})
}

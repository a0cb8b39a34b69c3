package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/command"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/wallet/importer"
	"github.com/ferrowise/cellgate/wallet/resend"
)

// resendRun is one run of `cellgate resend`. Its exported fields are the JSON output.
type resendRun struct {
	Read *resend.Counts `json:"read,omitempty"`
	*resend.Report
	Error string `json:"error,omitempty"`

	cluster        *command.Target
	dryRun, asJSON bool
	cfg            *config.Cluster
	// secrets has each token that is known to be usable, by its name.
	secrets map[string]string
}

func resendCommand() *cobra.Command {
	r := resendRun{secrets: map[string]string{}}
	cmd := &cobra.Command{
		Use:   "resend FILE...",
		Short: "After a restore, make the callers' lost writes again",
		Long: `After a restore, make the callers' lost writes again. Keep callers away until it ends.

Each line of a file is a request, with what its caller learned:

  {"token":"shop","method":"POST","path":"/v1/accounts/ann/transfers","key":"k1",
   "body":{"to":"bob","amount":5},"status":200,"answer":{"version":7},"ended":"completed"}

The status is 0 if no answer came. Give it the rows of "export in-flight --format jsonl"
too. docs/backup.md has the rest.

It sends each payment under its own key and token, once the money is there. It corrects
what has ended otherwise than it did, and lists every difference. It exits with 1 if one
needs somebody to act. It is safe to interrupt, and to run again.`,
		Example: `  cellgate resend --config cluster.yaml --dry-run in-flight.jsonl checkout.jsonl top-ups.jsonl
  cellgate resend --config cluster.yaml in-flight.jsonl checkout.jsonl top-ups.jsonl`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 {
				return command.Usage(errors.New("name the files of requests, or - for standard input"))
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			failure := r.run(cmd, args)
			if failure != nil {
				r.Error = failure.Error()
			}
			return errors.Join(failure, command.Show(cmd.OutOrStdout(), r.asJSON, r, r.print))
		},
	}
	r.cluster = command.AddTarget(cmd)
	cmd.Flags().BoolVar(&r.dryRun, "dry-run", false, "only check the files and their tokens; needs no running cluster")
	cmd.Flags().BoolVar(&r.asJSON, "json", false, "print the result as JSON")
	return cmd
}

func (r *resendRun) run(cmd *cobra.Command, paths []string) (err error) {
	r.cfg, err = r.cluster.Load()
	if err != nil {
		return err
	}
	if _, err := r.tenantOf(string(config.WalletToken)); err != nil {
		return err
	}
	log := &resend.Log{TenantOf: r.tenantOf, Payer: r.payer}
	for _, path := range paths {
		err = errors.Join(err, readRequests(cmd, log, path))
	}
	if err != nil {
		return fmt.Errorf("%w\nnothing was sent", err)
	}
	r.Read = new(log.Count())
	switch {
	case *r.Read == resend.Counts{}:
		return errors.New("the files have no write that was, or may have been, applied or declined")
	case r.dryRun:
		return nil
	}
	return r.send(cmd.Context(), log)
}

func readRequests(cmd *cobra.Command, log *resend.Log, path string) error {
	if path == "-" {
		return log.Read("standard input", cmd.InOrStdin())
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return log.Read(path, f)
}

// tenantOf also keeps the token, which it makes sure that the cluster takes under that name.
func (r *resendRun) tenantOf(name string) (string, error) {
	secret, err := r.cfg.Token(config.TokenKind(name))
	kind, named := r.cfg.Find([]byte(secret))
	switch {
	case !r.cfg.HasToken(config.TokenKind(name)):
		return "", fmt.Errorf("the cluster has no token %q: add it with the tenant that it had, or name another of that tenant", name)
	case err != nil:
		return "", err
	case string(kind) != name:
		return "", fmt.Errorf("the %s token at hand is not the cluster's", name)
	case named != nil && named.Expired(time.Now()):
		return "", fmt.Errorf("token %q has expired: extend it, or name another of its tenant", name)
	}
	r.secrets[name] = secret
	if named == nil {
		return "", nil
	}
	return named.Tenant, nil
}

// payer is a resend.Log's Payer. Of those that will do, it prefers one with no rate.
func (r *resendRun) payer(tenant, account string) (name string) {
	for _, t := range r.cfg.NamedTokens {
		_, usable := r.secrets[string(t.Name)]
		if usable && t.Tenant == tenant && slices.Contains(t.Scopes, "pay") && t.Reaches(account) && (name == "" || t.Rate == 0) {
			name = string(t.Name)
		}
	}
	return name
}

func (r *resendRun) send(ctx context.Context, log *resend.Log) error {
	members, err := admin.NewClient(r.cfg)
	if err != nil {
		return err
	}
	defer members.Close()
	founded, err := foundingOf(ctx, members)
	if err != nil {
		return err
	}
	target, err := importer.TargetOf(r.cfg)
	if err != nil {
		return err
	}
	for _, t := range r.cfg.NamedTokens {
		_, _ = r.tenantOf(string(t.Name)) // payer may choose any that can be used.
	}
	clients := map[string]*client.Client{}
	for name, secret := range r.secrets {
		clients[name], err = client.New(client.Config{Gateways: target.Gateways, TLS: target.TLS, Token: secret})
		if err != nil {
			return err
		}
		defer clients[name].Close()
	}
	lostAfter, regions := backup.LostAfter(members), r.cfg.Topology().Regions
	r.Report, err = log.Send(ctx, resend.Target{
		Client:  func(token string) *client.Client { return clients[token] },
		Restore: strconv.FormatInt(founded.Unix(), 36),
		EndedAt: func(ctx context.Context, account string) (time.Time, error) {
			return lostAfter(ctx, regions.CellOf(account))
		},
	})
	if err != nil {
		return fmt.Errorf("%w\nit is unfinished, and safe to run again; keep callers away until it has finished", err)
	}
	if n := r.Unresolved(); n > 0 {
		return fmt.Errorf("it has finished, but %d of the differences are lost writes or advances: add the requests that are missing and run it again, or book them as the restore's loss", n)
	}
	return nil
}

// foundingOf returns when the cluster was founded, which differs for each restore.
func foundingOf(ctx context.Context, members *admin.Client) (time.Time, error) {
	status, err := members.Status(ctx)
	switch {
	case err != nil:
		return time.Time{}, err
	case status.Restoring():
		return time.Time{}, errors.New("the restore is unfinished: run it again first")
	}
	return status.Incarnation.Founded, nil
}

func (r *resendRun) print(w io.Writer) {
	if n := r.Read; n != nil {
		fmt.Fprintf(w, "read: %d applied, %d declined or cancelled, %d unanswered, %d openings and imports, %d in flight at the cut\n", n.Applied, n.Declined, n.Unanswered, n.Setup, n.InFlight)
	}
	if r.Report == nil {
		return
	}
	if len(r.Findings) > 0 {
		fmt.Fprintln(w, "KIND\tACCOUNT\tTENANT\tKEY\tDETAIL")
	}
	for _, f := range r.Findings {
		if f.Pocket != "" {
			f.Detail = fmt.Sprintf("in the pocket %q, %s", f.Pocket, f.Detail)
		}
		fmt.Fprintf(w, "%s\t%q\t%s\t%q\t%s\n", f.Kind, f.Account, cmp.Or(f.Tenant, cellgate.MainTenant), f.Key, f.Detail)
	}
	fmt.Fprintf(w, "this run sent %d requests again and cancelled %d keys; differences: %d\n", r.Sent, r.Cancelled, len(r.Findings))
}

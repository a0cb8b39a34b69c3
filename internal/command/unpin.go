package command

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/backup/archive"
)

func backupUnpinCommand() *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use:   "unpin --from URL [PIN]",
		Short: "List what restores have pinned in an archive, or let one pin's history expire",
		Long: `List what restores have pinned in an archive, or let one pin's history expire.

A restore pins the history that its cluster has yet to fetch. A pin is named by the cut, and by when
that cluster was founded. Remove it once that cluster is gone, or has every store up and a
status that lacks history_borrowed. This needs no cluster.`,
		Example: `  cellgate backup unpin --from s3://ledger/eu
  cellgate backup unpin --from s3://ledger/eu 86400-20270131T093000.000000000Z`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			url, err := archiveURL("--from", from)
			if err != nil {
				return err
			}
			a, err := archive.Open(cmd.Context(), url)
			if err != nil {
				return err
			} else if len(args) > 0 {
				return a.Unpin(cmd.Context(), args[0])
			}
			pins, err := a.Pins(cmd.Context())
			for _, name := range pins {
				fmt.Fprintln(cmd.OutOrStdout(), name)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "the archive's `URL`")
	return cmd
}

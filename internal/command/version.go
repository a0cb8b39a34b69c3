package command

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

func versionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "version",
		Short:   "Print this program's version",
		Example: "  cellgate version\n  cellgate version --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			build := node.Build()
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(struct {
					node.BuildInfo
					Wire int `json:"wire"`
					// Supports is the latest cluster version that the program can run.
					Supports version.Version `json:"supports"`
				}{build, msg.Version, version.Newest})
			}
			if build.Commit != "" {
				build.Version += fmt.Sprintf(", commit %.12s", build.Commit)
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "cellgate %s, wire version %d, cluster versions up to %d, %s %s\n",
				build.Version, msg.Version, version.Newest, build.Go, build.Platform)
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

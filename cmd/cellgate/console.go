package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/admin"
)

// console is what an operator's command works with.
type console struct {
	*admin.Client
	out, progress io.Writer
	json          bool
}

// operatorCommand gives cmd the flags and the client that all operator's
// commands share.
func operatorCommand(cmd *cobra.Command, run func(context.Context, *console, []string) error) *cobra.Command {
	cluster, c := addTarget(cmd), new(console)
	cmd.Flags().BoolVar(&c.json, "json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := cluster.load()
		if err != nil {
			return err
		}
		if c.Client, err = admin.NewClient(cfg); err != nil {
			return err
		}
		defer c.Close()
		c.out, c.progress = cmd.OutOrStdout(), cmd.ErrOrStderr()
		return run(cmd.Context(), c, args)
	}
	return cmd
}

// show prints v as JSON, or else calls text, whose tabs are aligned.
func (c *console) show(v any, text func(io.Writer)) error {
	if c.json {
		return json.NewEncoder(c.out).Encode(v)
	}
	w := tabwriter.NewWriter(c.out, 0, 0, 2, ' ', 0)
	text(w)
	return w.Flush()
}

// listCells counts cells and names the first few.
func listCells(ids []int) string {
	const most = 12
	if len(ids) == 1 {
		return fmt.Sprint("cell ", ids[0])
	}
	names := strings.Trim(fmt.Sprint(ids[:min(len(ids), most)]), "[]")
	if len(ids) > most {
		names += " ..."
	}
	return fmt.Sprintf("%d cells (%s)", len(ids), names)
}

// note returns a remark to follow a word, if it applies.
func note(applies bool, remark string) string {
	if applies {
		return ", " + remark
	}
	return ""
}

package command

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// console is what an operator's command works with.
type console struct {
	*admin.Client
	cmd           *cobra.Command
	regions       cell.Regions
	config        *config.Cluster
	configPath    string
	out, progress io.Writer
	json          bool
}

// operatorCommand gives cmd the flags and the client that all operator's
// commands share.
func operatorCommand(cmd *cobra.Command, run func(context.Context, *console, []string) error) *cobra.Command {
	cluster, c := AddTarget(cmd), &console{cmd: cmd}
	cmd.Flags().BoolVar(&c.json, "json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg, err := cluster.Load()
		if err != nil {
			return err
		}
		c.Client, err = admin.NewClient(cfg)
		if err != nil {
			return err
		}
		defer c.Close()
		c.config = cfg
		c.configPath, _ = cluster.path() // Load has checked the flags.
		c.regions, c.out, c.progress = cfg.Topology().Regions, cmd.OutOrStdout(), adviceWriter{cmd, cmd.ErrOrStderr()}
		return run(cmd.Context(), c, args)
	}
	return cmd
}

// show is Show for what the cluster says, which may include advice.
func (c *console) show(v any, text func(io.Writer)) error {
	return Show(c.out, c.json, v, func(w io.Writer) { text(adviceWriter{c.cmd, w}) })
}

// Show prints v as JSON, or else calls text, whose tabs are aligned.
func Show(out io.Writer, asJSON bool, v any, text func(io.Writer)) error {
	if asJSON {
		return json.NewEncoder(out).Encode(v)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	text(w)
	return w.Flush()
}

// ProgressBar returns a progress bar that shows only on a terminal.
func ProgressBar(what string, total int64, unit progressbar.Option) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total, unit,
		progressbar.OptionSetDescription(what),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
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

package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

// siteLoss is a line of `cellgate capacity`.
type siteLoss struct {
	Site string `json:"site"`
	admin.Loss
	Unabsorbed int `json:"unabsorbed_cells"`
	// TooFewLeft says that some cells could not fail over, whatever the load.
	TooFewLeft bool `json:"too_few_left"`
}

func capacityCommand() *cobra.Command {
	return operatorCommand(&cobra.Command{
		Use:   "capacity",
		Short: "Show whether the stores could bear the loss of each site, under the present load",
		Long: `For each site, show the busiest store's load and the fullest store's free disk if that site
were lost now. Exits with 1 if a loss would not fit. It goes by the present load, so run it at the peak.`,
		Example: `  cellgate capacity --dir lab`,
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, c *console, _ []string) error {
		s, err := c.view(ctx)
		if err != nil {
			return err
		}
		losses, err := lossesOf(s)
		if err != nil {
			return err
		}
		return cmp.Or(c.show(map[string]any{"sites": losses}, func(w io.Writer) { printLosses(w, losses) }), checkLosses(losses))
	})
}

func lossesOf(s *admin.Status) (losses []siteLoss, _ error) {
	for _, site := range s.Sites {
		if site.IfLost == nil {
			return nil, errors.New("there is no estimate: it needs a leader that runs this release, and a report from every store that is up")
		}
		loss := siteLoss{site.Name, *site.IfLost, site.Unabsorbed, !s.Outlasts(site.Name)}
		loss.Fits = loss.Fits && !loss.TooFewLeft
		losses = append(losses, loss)
	}
	return losses, nil
}

func checkLosses(losses []siteLoss) error {
	var sites []string
	for _, l := range losses {
		if !l.Fits {
			sites = append(sites, l.Site)
		}
	}
	if sites != nil {
		return fmt.Errorf("the other stores could not bear the loss of site %s", strings.Join(sites, " or "))
	}
	return nil
}

func printLosses(w io.Writer, losses []siteLoss) {
	fmt.Fprintln(w, "IF LOST\tBUSIEST\tCORES\tMACHINE BUSY\tFULLEST\tFREE\tFITS")
	for _, l := range losses {
		verdict := "yes"
		if !l.Fits {
			verdict = "NO" + note(l.TooFewLeft, "too few sites or members would be left for some cells") +
				note(len(l.Overloaded) > 0, fmt.Sprint("stores overloaded: ", len(l.Overloaded))) +
				note(l.Unabsorbed > 0, fmt.Sprint("cells with no room for a third copy: ", l.Unabsorbed))
		}
		fmt.Fprintf(w, "%s\t%s\t%.2f\t%.0f%%\t%s\t%s\t%s\n", l.Site, l.Busiest, l.CPU, 100*l.Busy, l.Fullest, humanize.IBytes(l.FreeBytes), verdict)
	}
}

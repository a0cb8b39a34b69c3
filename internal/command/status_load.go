package command

import (
	"fmt"
	"io"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

const shownBusiest = 3

// printBusiest prints nothing for an idle cluster.
func printBusiest(w io.Writer, s *admin.Status) {
	var cells, stores []string
	var total uint64
	for _, c := range s.Cells {
		total += c.Work
	}
	if total == 0 {
		return
	}
	for _, c := range s.BusiestCells(shownBusiest) {
		cells = append(cells, fmt.Sprintf("%d on %s (%d)", c.Cell, c.HomeStore, c.Work))
	}
	for _, store := range s.BusiestStores(shownBusiest) {
		stores = append(stores, fmt.Sprintf("%s (%d, %.2f cores)", store.Name, store.Work, store.CPU))
	}
	fmt.Fprintf(w, "Busiest cells\t%s; the mean is %.1f units of work a second\n", strings.Join(cells, ", "), float64(total)/float64(len(s.Cells)))
	fmt.Fprintf(w, "Busiest stores\t%s\n", strings.Join(stores, ", "))
}

package demo

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// The room that the live board needs.
const (
	BoardWidth  = 80
	BoardHeight = 12
)

// plainInterval is how often plain output says how the cluster is doing.
const plainInterval = 5 * time.Second

// style is an ANSI graphic rendition.
type style string

const (
	bold  style = "1"
	faint style = "2"
	red   style = "1;31"
	green style = "32"
)

// looks has a shape for each state as well as a colour, for those who cannot
// tell the colours apart.
var looks = map[cell.State]struct {
	shape   string
	style   style
	meaning string
}{
	cell.Isolated:   {"×", red, "the copies seal, so the old home commits no more"},
	cell.CatchingUp: {"▲", "33", "a new pair of sites copies the log's last entries"},
	cell.Promoted:   {"◆", "35", "the new pair owns the cell"},
	cell.Open:       {"□", "36", "gateways release the requests that they held"},
	cell.Serving:    {"■", green, "normal work"},
}

// screen tells the story in lines that stay. On a terminal, it also keeps a
// board of the cells beneath them.
type screen struct {
	out  io.Writer
	live bool
	// cutSite is the site that is cut off, if any.
	cutSite string

	board     string        // as it is on the terminal
	lastPlain time.Duration // when plain output last described the cluster
}

func (s *screen) paint(st style, text string) string {
	if !s.live {
		return text
	}
	return "\x1b[" + string(st) + "m" + text + "\x1b[0m"
}

// write replaces the board with some lines and a new board. It is one write, so
// that nothing flickers.
func (s *screen) write(lines, board string) {
	if n := strings.Count(s.board, "\n"); n > 0 {
		lines = fmt.Sprintf("\r\x1b[%dA\x1b[J", n) + lines
	}
	s.board = board
	_, _ = io.WriteString(s.out, lines+board) // The demo goes on to its clean-up unread.
}

func (s *screen) clear() { s.write("", "") }

func (s *screen) step(format string, args ...any) {
	s.write("\n"+s.paint(bold, fmt.Sprintf(format, args...))+"\n", s.board)
}

func (s *screen) say(format string, args ...any) {
	s.write("  "+fmt.Sprintf(format, args...)+"\n", s.board)
}

func (s *screen) state(state cell.State, text string) string {
	return s.paint(looks[state].style, text)
}

// draw shows the cluster as it is now.
func (s *screen) draw(status *admin.Status, elapsed time.Duration, stats load.Stats) {
	traffic := fmt.Sprintf("%2.0f s: %d requests answered", elapsed.Seconds(), stats.Answered)
	if !s.live {
		if elapsed-s.lastPlain >= plainInterval {
			s.lastPlain = elapsed
			s.say("%s; %d cells serving; homes: %s", traffic, status.Count(cell.Serving), homes(status))
		}
		return
	}
	board := "\n"
	for _, site := range siteNames {
		board += "  " + s.row(status, site) + "\n"
	}
	board += "\n"
	for _, state := range moveOrder {
		board += "  " + s.state(state, looks[state].shape) + fmt.Sprintf(" %d %s", status.Count(state), state)
	}
	s.write("", board+"\n  "+s.paint(faint, traffic+". Each row has the cells that a site is home to.")+"\n")
}

// row draws the cells that a site is home to.
func (s *screen) row(status *admin.Status, site string) string {
	const maxShapes = BoardWidth - len("  a cut 256 ") - 1
	var shapes []string
	for _, c := range status.Cells {
		if c.Home == site {
			shapes = append(shapes, s.state(c.State, looks[c.State].shape))
		}
	}
	label := s.paint(bold, site) + "    "
	if site == s.cutSite {
		label = s.paint(red, site+" cut")
	}
	return fmt.Sprintf("%s %3d %s", label, len(shapes), strings.Join(shapes[:min(len(shapes), maxShapes)], ""))
}

// timeline says when the cells entered each state.
func (s *screen) timeline(cutAt time.Time, events []admin.Event) {
	s.say("%s", s.paint(faint, "state        cells  after the cut"))
	for _, state := range moveOrder {
		if p := passageOf(state, events); p.cells > 0 {
			s.say("%s %5d  %.2f-%.2f s  %s", s.state(state, fmt.Sprintf("%-12s", state)), p.cells,
				p.first.Sub(cutAt).Seconds(), p.last.Sub(cutAt).Seconds(), s.paint(faint, looks[state].meaning))
		}
	}
}

// trace follows one cell that lost its home, epoch by epoch.
func (s *screen) trace(before *admin.Status, events []admin.Event) {
	i := slices.IndexFunc(events, func(e admin.Event) bool { return before.Cells[*e.Cell].Home == s.cutSite })
	if i < 0 {
		return
	}
	was := before.Cells[*events[i].Cell]
	s.write("\n", s.board)
	s.say("Each move raises the cell's epoch, and an older epoch is refused. Cell %d:", was.Cell)
	line := func(epoch cell.Epoch, state cell.State, home, standby string) {
		s.say("  epoch %2d  %s home %s, standby %s", epoch, s.state(state, fmt.Sprintf("%-12s", state)), home, standby)
	}
	line(was.Epoch, was.State, was.HomeStore, was.StandbyStore)
	for _, e := range events {
		if *e.Cell == was.Cell {
			line(e.Epoch, e.State, e.Home, e.Standby)
		}
	}
	s.write("\n", s.board)
}

func (s *screen) verdict(report *check.Report, probeEvery time.Duration) {
	for _, v := range report.Violations {
		s.say("%s", s.paint(red, v.String()))
	}
	outage, bound := report.Outages[0], ""
	if outage.Unended {
		bound = " or more"
	}
	s.say("write outage: %s for the slowest cell, probed every %v (the promise is %.0f s)",
		s.paint(bold, fmt.Sprintf("%.2f s%s", outage.Longest.Seconds(), bound)), probeEvery, check.Bound.Seconds())
	s.say("failed requests at surviving sites: %d", report.FailedAtSurvivors)
	s.say("read latency before the cut: %s", report.Reads)
	s.say("write latency before the cut: %s", report.Writes)
	if !report.Passed() {
		s.say("check: %s", s.paint(red, report.Verdict()))
		return
	}
	s.say("No acknowledged write was lost or doubled, no read was stale, and the money adds up.")
	s.say("check: %s", s.paint(green, report.Verdict()))
}

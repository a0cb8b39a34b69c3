package failover_test

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// TestTraces runs the scripts in testdata. Regenerate them with -rewrite, and
// read the diff. Each block has one command, and then one more on each line:
//
//	new stores=N [sites=abcde]   a cluster with N stores a site, led from the third site
//	watch CELL…                  the cells whose every move is shown
//	run DURATION                 shows those moves, and counts all others
//	show CELL                    a cell's record, and what it waits for
//	sites                        each site's homes and standbys
//	cut SITE [SITE [one-way]], part STORE STORE, heal
//	flap SITE [SITE] N           cuts a site or a link N times, for a second each, and shows no moves
//	kill|start|wipe|leave|fill|starve|deafen|stall|unstall|strain|crowd|uncrowd STORE…; damage STORE CELL
//	load STORE… [wait=D] [logwait=D] [late=D] [work=N] [cpu=D] [shedding]   the usual is work=1000 cpu=200ms
//	lag DURATION STORE…          writes wait so long in these stores' pairs, while probes pass
//	rate N [CELL]                requests a second, for each cell or for one; speed FACTOR STORE…
//	machine PERCENT STORE…       these stores' machines are so busy
//	fixed DURATION STORE…        their CPU time in a second with no load
//	disk COPIES STORE…           these stores' disks hold so many cells
//	stores                       each store's roles and CPU time, and what the disks could not absorb
//	spoil CELL STORE…            these copies keep their logs, but their states cannot be read
//	blind|unblind STORE…         no state on these stores can be read, nor any that they fetch
//	unconfirm CELL STORE...      their digests are provisional
//	dispute CELL STORE           as home, it says that its standby's state differs
//	write|unwrite CELL STORE…    adds an entry to these stores' logs, or takes one away as an old disk would
//	elect SITE, lose-controller, add-store SITE
//	restart-controller, back-up, restore-controller   all five members, on their disks or on the backup
//	ask OP [FIELD=VALUE…]        an operator's request
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata/traces", func(t *testing.T, path string) {
		if !slices.Contains(quickTraces, filepath.Base(path)) {
			long.Test(t)
		}
		t.Parallel()
		s := &script{t: t}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			first := []string{d.Cmd}
			for _, arg := range d.CmdArgs {
				first = append(first, arg.String())
			}
			s.do(first)
			for line := range strings.Lines(d.Input) {
				s.do(strings.Fields(line))
			}
			return s.out.String()
		})
	})
}

// A trace takes seconds, so only these run among the quick tests.
var quickTraces = strings.Fields("site_cut leader_lost restart move")

type script struct {
	*cluster
	t       *testing.T
	out     strings.Builder
	watched []cell.ID
	shown   uint64
	backup  []byte
}

func (s *script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func cellID(text string) cell.ID { return cell.ID(must(strconv.ParseUint(text, 10, 8))) }

func site(name string) cell.Site { return cell.Site(slices.Index(siteNames[:], name)) }

func (s *script) named(name string) *puppet {
	n, ok := s.topology.Named(name)
	if !ok {
		s.t.Fatalf("no store %q", name)
	}
	return s.store(n.ID)
}

func (s *script) name(id cell.NodeID) string {
	if id == 0 {
		return "-"
	}
	return s.store(id).Name
}

func (s *script) do(words []string) {
	args := words[1:]
	switch words[0] {
	case "new":
		letters := strings.TrimPrefix(append(args, "abcde")[1], "sites=")
		s.cluster, s.shown = newClusterAt(s.t, letters, must(strconv.Atoi(strings.TrimPrefix(args[0], "stores=")))), 0
	case "watch":
		s.watched = nil
		for _, arg := range args {
			s.watched = append(s.watched, cellID(arg))
		}
	case "run":
		s.trace(must(time.ParseDuration(args[0])))
	case "show":
		s.show(cellID(args[0]))
	case "sites":
		s.sites()
	case "cut":
		s.cutLinks(args)
	case "flap":
		s.flap(args[:len(args)-1], must(strconv.Atoi(args[len(args)-1])))
	case "part":
		s.apart[[2]cell.NodeID{s.named(args[0]).ID, s.named(args[1]).ID}] = true
	case "heal":
		s.cut = [cell.MaxSites][cell.MaxSites]bool{}
		clear(s.apart)
	case "damage":
		s.boots++
		p := &s.named(args[0]).cells[cellID(args[1])]
		*p = puppetCopy{record: p.record, boot: s.boots}
	case "spoil":
		for _, name := range args[1:] {
			s.boots++
			p := &s.named(name).cells[cellID(args[0])]
			p.boot, p.unsound = s.boots, true
		}
	case "unconfirm":
		for _, name := range args[1:] {
			s.named(name).cells[cellID(args[0])].unconfirmed = true
		}
	case "dispute":
		s.named(args[1]).cells[cellID(args[0])].disputed = true
	case "write":
		for _, name := range args[1:] {
			s.named(name).cells[cellID(args[0])].last.Position++
		}
	case "unwrite":
		for _, name := range args[1:] {
			s.named(name).cells[cellID(args[0])].last.Position--
		}
	case "lag":
		for _, name := range args[1:] {
			s.named(name).lag = must(time.ParseDuration(args[0]))
		}
	case "rate":
		for id := range s.rates {
			if len(args) == 1 || cell.ID(id) == cellID(args[1]) {
				s.rates[id] = must(strconv.ParseFloat(args[0], 64))
			}
		}
	case "speed":
		for _, name := range args[1:] {
			s.named(name).speed = must(strconv.ParseFloat(args[0], 64))
		}
	case "fixed":
		for _, name := range args[1:] {
			s.named(name).fixedCost = must(time.ParseDuration(args[0]))
		}
	case "machine":
		for _, name := range args[1:] {
			s.named(name).busyPercent = uint32(must(strconv.ParseUint(args[0], 10, 32)))
		}
	case "disk":
		s.cellBytes = 1000
		for _, name := range args[1:] {
			s.named(name).diskBytes = s.cellBytes * must(strconv.ParseUint(args[0], 10, 64))
		}
	case "losses":
		s.showLosses()
	case "stores":
		s.showStores()
	case "load":
		s.setLoad(args)
	case "elect":
		s.elect(site(args[0]))
	case "lose-controller":
		s.newController()
		s.shown = 0
	case "back-up":
		s.backup = s.state.Snapshot()
	case "restart-controller":
		s.restartController(s.state.Snapshot())
	case "restore-controller":
		s.restartController(s.backup)
	case "add-store":
		s.addStore(site(args[0]))
	case "ask":
		s.ask(args)
	default:
		for _, name := range args {
			s.fault(words[0], s.named(name))
		}
	}
}

func (s *script) restartController(disk []byte) {
	s.newController()
	if err := s.state.Restore(disk); err != nil {
		s.t.Fatal(err)
	}
	s.state.Doubt()
	s.shown = s.state.LastEvent()
}

func (s *script) fault(kind string, store *puppet) {
	switch kind {
	case "kill":
		store.down = true
	case "wipe":
		store.cells = [cell.Count]puppetCopy{}
		s.restart(store)
	case "start":
		s.restart(store)
	case "leave":
		store.leaving = true
	case "fill":
		store.full = true
	case "strain":
		store.load.Wait, store.load.Shedding, store.load.Work = 60*time.Millisecond, true, 700
	case "crowd", "uncrowd":
		store.crowded = kind == "crowd"
	case "deafen":
		store.deaf = true
	case "blind", "unblind":
		store.blind = kind == "blind"
		for id := range store.cells {
			if p := &store.cells[id]; store.blind && p.last.Position > 0 {
				p.stoodDown, p.unsound = p.record.Epoch, true
			}
		}
	case "starve":
		store.starved = true
	case "stall":
		store.stalledAt = new(s.now)
	case "unstall":
		store.stalledAt = nil
	default:
		s.t.Fatalf("no command %q", kind)
	}
}

func (s *script) setLoad(args []string) {
	var stores []*puppet
	load, late := usualLoad, time.Duration(0)
	durations := map[string]*time.Duration{"wait": &load.Wait, "logwait": &load.LogWait, "cpu": &load.CPU, "late": &late}
	for _, arg := range args {
		switch key, value, _ := strings.Cut(arg, "="); {
		case durations[key] != nil:
			*durations[key] = must(time.ParseDuration(value))
		case key == "work":
			load.Work = must(strconv.ParseUint(value, 10, 64))
		case key == "shedding":
			load.Shedding = true
		default:
			stores = append(stores, s.named(arg))
		}
	}
	for _, store := range stores {
		store.load, store.late = load, late
	}
}

func (s *script) cutLinks(args []string) {
	from := site(args[0])
	for to := range s.topology.Sites().All {
		if to != from && (len(args) == 1 || to == site(args[1])) {
			s.cut[from][to] = true
			s.cut[to][from] = s.cut[to][from] || len(args) < 3
		}
	}
}

func (s *script) flap(sites []string, times int) {
	for range times {
		s.cutLinks(sites)
		s.run(time.Second)
		s.cut = [cell.MaxSites][cell.MaxSites]bool{}
		s.run(time.Second)
	}
	s.shown = s.state.LastEvent()
}

// trace runs the cluster, and prints what happened and how things stand.
func (s *script) trace(d time.Duration) {
	start, copies := s.wall(), s.copies
	moves := map[string]int{}
	var last time.Duration
	for ; d > 0; d -= tick {
		s.run(tick)
		for _, e := range s.state.Events(s.shown) {
			s.shown = e.Seq
			if e.Epoch == 0 {
				continue
			}
			last = max(e.Time.Sub(start), 0)
			if e.State == cell.Isolated || e.State == cell.Serving && e.Cause != failover.CauseReady {
				moves[fmt.Sprintf("%s (%s)", e.State, e.Cause)]++
			}
			if slices.Contains(s.watched, e.Cell) {
				s.printf("%6.2fs cell %d epoch %d %-11s %s %s %-2s %s", last.Seconds(), e.Cell, e.Epoch, e.State,
					s.name(e.Home), s.name(e.Standby), s.name(e.Spare), strings.TrimSpace(string(e.Cause)+" "+e.By))
			}
		}
	}
	states := map[string]int{}
	for id := range cell.Count {
		status := s.coordinators[s.leader].Cell(s.now, s.wall(), s.state, cell.ID(id))
		if status.Wait == nil {
			states["settled"]++
		} else {
			states[fmt.Sprintf("%s (%s)", status.Record.State, status.Wait.Reason)]++
		}
	}
	if len(moves) > 0 {
		s.printf("moves: %s; the last at %.2fs; %d cells copied", tally(moves), last.Seconds(), s.copies-copies)
	}
	s.printf("cells: %s", tally(states))
}

func tally(counts map[string]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[key], " ", key))
	}
	return strings.Join(parts, ", ")
}

func (s *script) show(id cell.ID) {
	status := s.coordinators[s.leader].Cell(s.now, s.wall(), s.state, id)
	r := status.Record
	s.printf("cell %d epoch %d %s %s %s %s marker=%v base=%d forced=%d stuck=%t", id, r.Epoch, r.State,
		s.name(r.Home.Store), s.name(r.Standby.Store), s.name(r.Spare), r.Marker, r.Base, r.Forced, r.Stuck)
	for _, g := range s.state.GivenUp(id) {
		s.printf("  the force of epoch %d gave up a pair that had reached position %d", g.Epoch, g.Reached)
	}
	if w := status.Wait; w != nil {
		s.printf("  %s: %s", w.Reason, w.Detail)
		if w.Remedy != "" {
			s.printf("  remedy: %s", w.Remedy)
		}
	}
}

func (s *script) sites() {
	homes, standbys := map[string]int{}, map[string]int{}
	for _, r := range s.state.Records() {
		homes[siteNames[s.store(r.Home.Store).Site]]++
		standbys[siteNames[s.store(r.Standby.Store).Site]]++
	}
	s.printf("homes: %s; standbys: %s", tally(homes), tally(standbys))
}

func (s *script) showStores() {
	for _, store := range s.stores {
		var roles [3]int
		for _, r := range s.state.Records() {
			if role := slices.Index([]cell.NodeID{r.Home.Store, r.Standby.Store, r.Spare}, store.ID); role >= 0 {
				roles[role]++
			}
		}
		s.printf("%s %3d %v", store.Name, roles, store.load.CPU.Round(10*time.Millisecond))
	}
	if s.cellBytes > 0 {
		var unabsorbed []int
		for _, loss := range s.coordinators[s.leader].Losses(s.now, s.state) {
			unabsorbed = append(unabsorbed, loss.Unabsorbed)
		}
		s.printf("no room after each site's loss: %v; overfull: %t", unabsorbed, s.overfull > 0)
	}
}

func (s *script) showLosses() {
	for site, l := range s.coordinators[s.leader].Losses(s.now, s.state) {
		s.printf("without %s: %s uses %.2f cores, %.0f%%; overloaded: %d; %s has room for %d cells; unabsorbed: %d",
			siteNames[site], s.name(l.Busiest), l.Cores, 100*l.Busy, len(l.Overloaded), s.name(l.Fullest), l.Room/max(s.cellBytes, 1), l.Unabsorbed)
	}
}

func (s *script) ask(args []string) {
	req := failover.Request{Op: failover.Op(args[0]), By: "ann"}
	texts := map[string]*string{"site": &req.Site, "store": &req.Store, "home": &req.Home, "standby": &req.Standby, "reason": &req.Reason}
	for _, arg := range args[1:] {
		switch key, value, _ := strings.Cut(arg, "="); key {
		case "cell":
			req.Cell = new(cellID(value))
		case "if-epoch":
			req.IfEpoch = cell.Epoch(must(strconv.Atoi(value)))
		case "for":
			req.For = must(time.ParseDuration(value))
		case "failover":
			req.Failover = true
		case "keeps":
			req.Keeps = value
		case "confirm-stopped":
			req.ConfirmStopped = true
		default:
			*texts[key] = value
		}
	}
	change, err := s.coordinators[s.leader].Change(s.now, s.wall(), s.state, req)
	if refusal, ok := errors.AsType[*failover.Refusal](err); ok {
		s.printf("refused, %s: %s", refusal.Code, refusal.Detail)
		return
	}
	if err = errors.Join(err, s.apply(change.Command)); err != nil {
		s.t.Fatal(err)
	}
	s.printf("ok: %s (%d cells)", change.Summary, len(change.Cells))
	for _, warning := range change.Warnings {
		s.printf("  warning: %s", warning)
	}
}

package failover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// MaxHold is the longest hold, so that a forgotten one ends by itself.
	MaxHold = 7 * 24 * time.Hour
	// maxTextBytes bounds an operator's name and reason.
	maxTextBytes = 256
)

// draft is a Change in the making. Most operations only edit a constraint, and have the planner
// derive the wanted placement. The leader then moves the cells by the same steps as in a failback.
type draft struct {
	*round
	Request
	next     *settings
	signed   *signOff
	backup   *Backup
	summary  string
	warnings []string
}

var operations = map[Op]func(*draft) error{
	OpMove: (*draft).move, OpEvacuate: (*draft).evacuate, OpRestore: (*draft).restore,
	OpAdd: (*draft).add, OpDrain: (*draft).drain, OpRetire: (*draft).retire, OpRebalance: (*draft).rebalance,
	OpHold: (*draft).placeHold, OpRelease: (*draft).release, OpStop: (*draft).stop,
	OpForce: (*draft).force, OpSignOff: (*draft).signOff, OpRecover: (*draft).recoverRecords, OpBackup: (*draft).setBackup,
}

// Change checks an operator's request against the state and the health of the
// stores, and changes neither. An error is a *Refusal.
func (b *Coordinator) Change(now time.Duration, wall time.Time, state *State, req Request) (Change, error) {
	d := &draft{round: b.newRound(now, wall, state), Request: req, next: state.settings.next()}
	d.next.holds = state.Holds(wall)
	if err := d.check(); err != nil {
		return Change{}, err
	}
	if err := operations[req.Op](d); err != nil {
		return Change{}, err
	}
	cmd := command{time: wall, steps: d.steps, settings: d.next, by: cmp.Or(req.By, "operator"), note: d.summary, asks: d.redirected(), signOff: d.signed, backup: d.backup}
	if req.IfEpoch != 0 {
		cmd.ifCell, cmd.ifEpoch = *req.Cell, req.IfEpoch
	}
	change := Change{Summary: d.summary, Cells: []int{}}
	held := 0
	for _, id := range cmd.asks {
		change.Cells = append(change.Cells, int(id))
		if d.hold(state.Record(id)) != nil {
			held++
		}
	}
	for _, s := range d.steps {
		if req.Op != OpStop { // A cell whose force is ended goes nowhere.
			change.Cells = append(change.Cells, int(s.cell))
		}
	}
	if held > 0 {
		d.warn("a hold covers %d of these cells, which stay where they are until it ends", held)
	}
	change.Command, change.Warnings = encode(&cmd, codeCommand), d.warnings
	return change, nil
}

func (d *draft) check() error {
	switch {
	case operations[d.Op] == nil:
		return refuse(CodeInvalid, "unknown operation %q", d.Op)
	case d.unread() != "":
		return refuse(CodeInvalid, "%s takes no %s", d.Op, d.unread())
	case !plainText(d.By) || !plainText(d.Reason):
		return refuse(CodeInvalid, "a name or a reason is at most %d bytes of text on one line", maxTextBytes)
	case d.Cell == nil && (d.IfEpoch != 0 || d.Op == OpMove || d.Op == OpForce || d.Op == OpSignOff):
		return refuse(CodeInvalid, "name a cell")
	case !d.state.Started() && d.Op != OpRecover && d.Op != OpRetire:
		return refuse(CodeNotNow, "the controller has no records yet")
	case d.lacksStores(d.state) && d.Op != OpHold && d.Op != OpRelease:
		return refuse(CodeNotNow, "the leader's cluster.yaml lacks stores that hold cells; "+copyConfiguration)
	case d.IfEpoch != 0 && d.record().Epoch != d.IfEpoch:
		return refuse(CodeWrongEpoch, "cell %d is in epoch %d, not %d", *d.Cell, d.record().Epoch, d.IfEpoch)
	}
	return nil
}

func plainText(s string) bool {
	return len(s) <= maxTextBytes && utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl)
}

// redirected lists the cells that the new settings send somewhere they are not.
func (d *draft) redirected() []cell.ID {
	if d.steps != nil || !d.state.Started() || d.Op == OpHold || d.Op == OpRelease || d.Op == OpSignOff || d.Op == OpBackup {
		return nil
	}
	var ids []cell.ID
	for _, r := range d.records(d.state) {
		target, stops := d.next.target(d.topology, r.Cell), d.itinerary(r)
		// Asking again for what is under way lists what is left of it.
		asked := target != d.target(r.Cell) || d.state.asked[r.Cell] != "" && d.Cell == nil ||
			d.Op == OpRebalance || sameValue(d.Cell, &r.Cell) || slices.ContainsFunc(stops, d.vacates)
		if asked && slices.ContainsFunc(stops, func(p Placement) bool { return p != target }) || d.stranded(r) {
			ids = append(ids, r.Cell)
		}
	}
	return ids
}

// itinerary returns where a cell is, and where a switch that is under way or proposed is taking it.
func (d *round) itinerary(r cell.Record) []Placement {
	stops := []Placement{place.Of(r), d.nextPlacement(r)}
	if w := d.watch(r.Cell); w.epoch == r.Epoch && w.proposedPair != (Placement{}) {
		stops = append(stops, w.proposedPair)
	}
	return stops
}

// vacates reports whether the change tells a cell to leave a placement. One that a fault has put
// there never belonged there, so its target stays the same.
func (d *draft) vacates(p Placement) bool {
	if n, _ := d.topology.Named(d.Store); d.Op == OpDrain {
		return p.Has(n.ID)
	}
	return d.Op == OpEvacuate && (d.topology.SiteNameOf(p.Home) == d.Site || d.topology.SiteNameOf(p.Standby) == d.Site)
}

// stranded reports whether the change tells a cell to leave a store, and no other can take it.
func (d *draft) stranded(r cell.Record) bool {
	n, _ := d.topology.Named(d.Store)
	wanted := d.next.wanted[r.Cell]
	return d.Op == OpDrain && r.Names(n.ID) && (wanted.Has(n.ID) || wanted.Spare == 0)
}

// derive has the planner follow a change of the constraints, and warns of what it could not do.
func (d *draft) derive(improve func(*place.Planner)) {
	if !d.state.Started() {
		return
	}
	d.next.paused = false
	was := d.next.wanted
	d.replan(d.next, improve)
	var unpinned, stranded int
	for _, r := range d.records(d.state) {
		if d.next.pinned[r.Cell] && !d.next.wanted[r.Cell].SamePair(was[r.Cell]) {
			d.next.pinned[r.Cell] = false
			unpinned++
		}
		if d.stranded(r) {
			stranded++
		}
	}
	if unpinned > 0 {
		d.warn("this undoes the move of %d cells", unpinned)
	}
	if stranded > 0 {
		d.warn("%d cells stay until a store at another site is up and has room for them", stranded)
	}
}

func (d *draft) record() cell.Record { return d.state.Record(*d.Cell) }

func (d *draft) say(format string, args ...any) { d.summary = fmt.Sprintf(format, args...) }

func (d *draft) warn(format string, args ...any) {
	d.warnings = append(d.warnings, fmt.Sprintf(format, args...))
}

func (d *draft) namedSite(name string) (cell.Site, error) {
	i := slices.Index(d.topology.SiteNames[:], name)
	if i < 0 {
		return 0, refuse(CodeInvalid, "no site is called %q; the sites are %s", name, strings.Join(d.topology.SiteNames[:], ", "))
	}
	return cell.Site(i), nil
}

func (d *draft) namedStore(name string) (*store, error) {
	n, _ := d.topology.Named(name)
	if s := d.store(n.ID); s != d.nobody {
		return s, nil
	}
	return nil, refuse(CodeInvalid, "the controller's configuration has no store called %q", name)
}

// scope returns what the request names, and that in words.
func (d *draft) scope() (Scope, string, error) {
	switch id := d.Cell; {
	case id != nil && d.Site != "":
		return Scope{}, "", refuse(CodeInvalid, "name a cell or a site, not both")
	case id != nil:
		return Scope{Cell: id}, fmt.Sprintf("cell %d", *id), nil
	case d.Site != "":
		site, err := d.namedSite(d.Site)
		return Scope{Site: &site}, "the cells of site " + d.Site, err
	}
	return Scope{}, "all cells", nil
}

func (d *draft) placeHold() error {
	scope, what, err := d.scope()
	switch {
	case err != nil:
		return err
	case strings.TrimSpace(d.Reason) == "":
		return refuse(CodeInvalid, "a hold needs a reason")
	case d.For <= 0 || d.For > MaxHold:
		return refuse(CodeInvalid, "a hold needs an expiry, at most %v away", MaxHold)
	}
	hold := Hold{scope, d.Failover, d.Reason, cmp.Or(d.By, "operator"), d.wall.Add(d.For)}
	if i := slices.IndexFunc(d.next.holds, func(h Hold) bool { return h.equal(scope) }); i >= 0 {
		was := d.next.holds[i]
		left := was.Until.Sub(d.wall).Round(time.Second)
		if was.By != hold.By && (was.Failover && !hold.Failover || was.Until.After(hold.Until)) {
			return refuse(CodeNotNow, "%s holds %s for another %v (%s), and this hold is shorter or weaker; release that one first", was.By, what, left, was.Reason)
		}
		d.warn("this replaces the hold by %s, which had %v left (%s)", was.By, left, was.Reason)
		d.next.holds = slices.Delete(d.next.holds, i, i+1)
	}
	d.next.holds = append(d.next.holds, hold)
	if d.Failover {
		d.warn("a held cell that loses its home or standby takes no writes until the hold ends")
		d.say("hold every move of %s, failovers too, for %v: %s", what, d.For, d.Reason)
	} else {
		d.say("hold every move of %s, except failovers, for %v: %s", what, d.For, d.Reason)
	}
	return nil
}

func (d *draft) release() error {
	scope, what, err := d.scope()
	if err != nil {
		return err
	}
	before := len(d.next.holds)
	d.next.holds = slices.DeleteFunc(d.next.holds, func(h Hold) bool { return scope == Scope{} || h.equal(scope) })
	if len(d.next.holds) == before {
		d.warn("there was no hold on %s", what)
	} else if len(d.next.holds) > 0 {
		d.warn("%d other holds remain", len(d.next.holds))
	}
	d.say("release %s", what)
	return nil
}

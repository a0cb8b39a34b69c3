package operator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/placement"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

const (
	// MaxHold is the longest hold, so that a forgotten one ends by itself.
	MaxHold = 7 * 24 * time.Hour
	// maxTextBytes bounds an operator's name and reason.
	maxTextBytes = 256
)

// Cluster is what a request is checked against. All its parts are of one moment.
type Cluster struct {
	Health    *health.Judge
	Placement *placement.Round
	Leap      *rules.Leap
	Salvager  *rules.Salvager
	// Explain says what a cell waits for.
	Explain func(cell.Record) wait.Wait
}

func (c Cluster) draft(req Request) *draft {
	return &draft{Moment: c.Health.Moment, health: c.Health, placement: c.Placement, leap: c.Leap, salvager: c.Salvager, explain: c.Explain, Request: req}
}

// draft is a Change in the making. Most operations only edit a constraint, and have the planner
// derive the wanted placement. The leader then moves the cells by the same steps as in a failback.
type draft struct {
	*facts.Moment
	health    *health.Judge
	placement *placement.Round
	leap      *rules.Leap
	salvager  *rules.Salvager
	explain   func(cell.Record) wait.Wait

	Request
	steps    []meta.Step
	next     *meta.Settings
	forced   *meta.Force
	kept     string
	signed   *meta.SignOff
	backup   *meta.Backup
	ruling   *meta.Ruling
	version  version.Version
	summary  string
	warnings []string
	losses   []string
}

var operations = map[Op]func(*draft) error{
	OpMove: (*draft).move, OpEvacuate: (*draft).evacuate, OpRestore: (*draft).restore,
	OpAdd: (*draft).add, OpDrain: (*draft).drain, OpRetire: (*draft).retire, OpRebalance: (*draft).rebalance,
	OpHold: (*draft).placeHold, OpRelease: (*draft).release, OpStop: (*draft).stop,
	OpForce: (*draft).force, OpSignOff: (*draft).signOff, OpRecover: (*draft).recoverRecords, OpBackup: (*draft).setBackup,
	OpFound: (*draft).found, OpFinalize: (*draft).finalize, OpNote: (*draft).note, OpRetry: (*draft).retry, OpDrop: (*draft).drop,
}

// Check checks an operator's request against the state and the health of the
// stores, and changes neither. An error is a *Refusal.
func Check(c Cluster, req Request) (Change, error) {
	d := c.draft(req)
	d.next = d.State.Settings().Next()
	d.next.Holds = d.State.Holds(d.Wall)
	d.forgetRemovedSites()
	if err := d.check(); err != nil {
		return Change{}, err
	}
	if err := operations[req.Op](d); err != nil {
		return Change{}, err
	}
	cmd := meta.Command{Time: d.Wall, Steps: d.steps, Settings: d.next, By: cmp.Or(req.By, "operator"), Note: d.summary, Asks: d.redirected(), SignOff: d.signed, Backup: d.backup, Force: d.forced}
	cmd.Version, cmd.Ruling = d.version, d.ruling
	if req.IfEpoch != 0 {
		cmd.IfCell, cmd.IfEpoch = *req.Cell, req.IfEpoch
	}
	change := Change{Summary: d.summary, Cells: []int{}, Keeps: d.kept, Losses: d.losses}
	held := 0
	for _, id := range cmd.Asks {
		change.Cells = append(change.Cells, int(id))
		if d.Hold(d.State.Record(id)) != nil {
			held++
		}
	}
	for _, s := range d.steps {
		if req.Op != OpStop { // A cell whose force is ended goes nowhere.
			change.Cells = append(change.Cells, int(s.Cell))
		}
	}
	if held > 0 {
		d.warn("a hold covers %d of these cells, which stay where they are until it ends", held)
	}
	change.Command, change.Warnings = cmd.Encode(), d.warnings
	return change, nil
}

func (d *draft) check() error {
	switch {
	case operations[d.Op] == nil:
		return refuse(CodeInvalid, "unknown operation %q", d.Op)
	case d.unread() != "":
		return refuse(CodeInvalid, "%s takes no %s", d.Op, d.unread())
	case !PlainText(d.By) || !PlainText(d.Reason):
		return refuse(CodeInvalid, "a name or a reason is at most %d bytes of text on one line", maxTextBytes)
	case d.Cell == nil && (d.IfEpoch != 0 || d.Op == OpMove || d.Op == OpForce || d.Op == OpSignOff):
		return refuse(CodeInvalid, "name a cell")
	case !d.State.Started() && d.Op != OpRecover && d.Op != OpRetire && d.Op != OpFound:
		return refuse(CodeNotNow, "the controller has no records yet")
	case d.LacksStores() && d.Op != OpHold && d.Op != OpRelease:
		return refuse(CodeNotNow, "the leader's cluster.yaml lacks stores that hold cells; "+wait.CopyConfiguration)
	case d.DoubtsRegions() && slices.Contains([]Op{OpMove, OpAdd, OpDrain, OpRetire, OpRebalance}, d.Op):
		return refuse(CodeNotNow, "the leader's cluster.yaml is not the newest, and may list a region's old sites; "+wait.CopyConfiguration)
	case d.IfEpoch != 0 && d.record().Epoch != d.IfEpoch:
		return refuse(CodeWrongEpoch, "cell %d is in epoch %d, not %d", *d.Cell, d.record().Epoch, d.IfEpoch)
	}
	return nil
}

// PlainText reports whether an operator's name or reason is fit for an event.
func PlainText(s string) bool {
	return len(s) <= maxTextBytes && utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl)
}

// redirected lists the cells that the new settings send somewhere they are not.
func (d *draft) redirected() []cell.ID {
	if d.steps != nil || d.ruling != nil || !d.State.Started() || d.Op == OpHold || d.Op == OpRelease || d.Op == OpSignOff || d.Op == OpBackup || d.Op == OpFinalize || d.Op == OpNote {
		return nil
	}
	// A retirement is a step towards `recover`, before which no cell moves.
	if d.Op == OpRetire && slices.ContainsFunc(d.Records[:], func(r cell.Record) bool { return d.Behind(r) || d.Rivalled(r) }) {
		return nil
	}
	var ids []cell.ID
	for _, r := range d.Records {
		target, stops := d.next.Target(d.Topology, r.Cell), d.placement.Itinerary(r)
		// Asking again for what is under way lists what is left of it.
		asked := target != d.Target(r.Cell) || d.State.Asked(r.Cell) != "" && d.Cell == nil ||
			d.Op == OpRebalance || d.Cell != nil && *d.Cell == r.Cell || slices.ContainsFunc(stops, d.vacates) || d.recalls(target)
		if asked && slices.ContainsFunc(stops, func(p place.Placement) bool { return p != target }) || d.stranded(r) || d.resizes(r) {
			ids = append(ids, r.Cell)
		}
	}
	return ids
}

// vacates reports whether the change tells a cell to leave a placement. One that a fault has put
// there never belonged there, so its target stays the same.
func (d *draft) vacates(p place.Placement) bool {
	if d.Op == OpDrain {
		return d.namesAny(p)
	}
	return d.Op == OpEvacuate && (d.Topology.SiteNameOf(p.Home) == d.Site || d.Topology.SiteNameOf(p.Standby) == d.Site)
}

// recalls reports whether the change asks for the cells of a pair's site, which then fail back at an operator's pace.
func (d *draft) recalls(p place.Placement) bool {
	return d.Op == OpRestore && d.placement.AllUp(p) && (d.Topology.SiteNameOf(p.Home) == d.Site || d.Topology.SiteNameOf(p.Standby) == d.Site)
}

// resizes reports whether the change takes a cell's second standby away, or gives it back, though its placement may stay as it is.
func (d *draft) resizes(r cell.Record) bool {
	atSite := func(store cell.NodeID) bool { return store != 0 && d.Topology.SiteNameOf(store) == d.Site }
	if d.Op == OpEvacuate {
		mayBeWidening := d.WantsSecond(r.Cell) && d.placement.Proposed(r.Cell)
		return atSite(r.Second.Store) || atSite(r.Plan.Second.Store) || mayBeWidening && atSite(r.Spare)
	}
	return d.Op == OpRestore && d.WantsSecond(r.Cell) && !r.HasSecond() && atSite(r.Spare)
}

// stranded reports whether the change tells a cell to leave a store, and no other can take it.
func (d *draft) stranded(r cell.Record) bool {
	wanted := d.next.Wanted[r.Cell]
	return d.Op == OpDrain && (d.namesAny(place.Of(r)) || d.namesAny(d.placement.NextPlacement(r))) && (d.namesAny(wanted) || wanted.Spare == 0)
}

// derive has the planner follow a change of the constraints, and warns of what it could not do.
func (d *draft) derive(improve func(*place.Planner)) {
	if !d.State.Started() {
		return
	}
	d.next.Paused = false
	was := d.next.Wanted
	d.placement.Replan(d.next, improve)
	var unpinned, stranded int
	for _, r := range d.Records {
		if d.next.Pinned[r.Cell] && !d.next.Wanted[r.Cell].SamePair(was[r.Cell]) {
			d.next.Pinned[r.Cell] = false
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

func (d *draft) record() cell.Record { return d.State.Record(*d.Cell) }

func (d *draft) say(format string, args ...any) { d.summary = fmt.Sprintf(format, args...) }

func (d *draft) warn(format string, args ...any) {
	d.warnings = append(d.warnings, fmt.Sprintf(format, args...))
}

func (d *draft) namedSite(name string) (cell.Site, error) {
	site, ok := d.Topology.SiteNamed(name)
	if !ok {
		return 0, refuse(CodeInvalid, "no site is called %q; the sites are %s", name, strings.Join(d.Topology.NamesOf(d.Topology.Sites()), ", "))
	}
	return site, nil
}

func (d *draft) namedStore(name string) (*facts.Store, error) {
	n, _ := d.Topology.Named(name)
	if s := d.store(n.ID); s != facts.Nobody {
		return s, nil
	}
	return nil, refuse(CodeInvalid, "the controller's configuration has no store called %q", name)
}

// scope returns what the request names, and that in words.
func (d *draft) scope() (meta.Scope, string, error) {
	switch id := d.Cell; {
	case id != nil && d.Site != "":
		return meta.Scope{}, "", refuse(CodeInvalid, "name a cell or a site, not both")
	case id != nil:
		return meta.Scope{Cell: id}, fmt.Sprintf("cell %d", *id), nil
	case d.Site != "":
		site, err := d.namedSite(d.Site)
		return meta.Scope{Site: &site}, "the cells of site " + d.Site, err
	}
	return meta.Scope{}, "all cells", nil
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
	hold := meta.Hold{Scope: scope, Failover: d.Failover, Reason: d.Reason, By: cmp.Or(d.By, "operator"), Until: d.Wall.Add(d.For)}
	if i := slices.IndexFunc(d.next.Holds, func(h meta.Hold) bool { return h.Equal(scope) }); i >= 0 {
		was := d.next.Holds[i]
		left := was.Until.Sub(d.Wall).Round(time.Second)
		if was.By != hold.By && (was.Failover && !hold.Failover || was.Until.After(hold.Until)) {
			return refuse(CodeNotNow, "%s holds %s for another %v (%s), and this hold is shorter or weaker; release that one first", was.By, what, left, was.Reason)
		}
		d.warn("this replaces the hold by %s, which had %v left (%s)", was.By, left, was.Reason)
		d.next.Holds = slices.Delete(d.next.Holds, i, i+1)
	}
	d.next.Holds = append(d.next.Holds, hold)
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
	before := len(d.next.Holds)
	d.next.Holds = slices.DeleteFunc(d.next.Holds, func(h meta.Hold) bool { return scope == meta.Scope{} || h.Equal(scope) })
	if len(d.next.Holds) == before {
		d.warn("there was no hold on %s", what)
	} else if len(d.next.Holds) > 0 {
		d.warn("%d other holds remain", len(d.next.Holds))
	}
	d.say("release %s", what)
	return nil
}

// MayForce reports whether a force of a cell would be accepted.
func MayForce(c Cluster, id cell.ID, confirmStopped bool) bool {
	return c.draft(Request{Op: OpForce, Cell: &id, ConfirmStopped: confirmStopped}).force() == nil
}

func (d *draft) store(id cell.NodeID) *facts.Store { return d.Heard.Store(id) }

// needRollout refuses a change that gives stores their first copies, until rule 1 allows it.
func (d *draft) needRollout() error {
	if rules.RolledOut(d.Moment) {
		return nil
	}
	const must = "revision %d of cluster.yaml must first reach three members, and the stores of all sites but one; "
	if down := rules.RolloutAwaits(d.Moment); down != nil {
		return refuse(CodeNotNow, must+"not known to have it are %s: "+wait.StartOrRetire, d.Topology.Revision, d.Names(down...))
	}
	return refuse(CodeNotNow, must+"apply it, or before an upgrade is finalized, copy it to every machine", d.Topology.Revision)
}

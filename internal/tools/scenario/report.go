package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

const (
	fullPercent                             = 90
	busiestStores, fullStores, slowestCells = 3, 6, 5
	// roleLoad and roleProbe are those of hosts with no node.
	roleLoad, roleProbe cell.Role = "load", "probe"

	legend = `Times are s from the step's start. x/y is median/most, over hosts or over seconds. A role's columns:
  hosts' % busy, steal, kernel, iowait | MB/s read, written | TCP segments/s in, out, resent | a process's CPU %, most MiB
busiest: a store (b3 is b-store-3), its host's % busy, steal, its CPU %, replies/s, of them shed, and segments/s both ways
time: where a role's hosts' cores went, in mean %: its own code, its system calls, other programs and interrupts, stolen, idle on the disk, idle | disks' % busy
a/b/c is when half, nine tenths and all of the cells had got that far
survivors: requests whose first attempt went to a site that was not lost, without the seconds of an outage
cell: its gap, or its wait by stages; home+standby (host % busy) at its start > end; its probes that failed in the step; the most that one left late
longest write: any attempt from a surviving site. A planned move's is its cell's longest probe, sent in the second around it`
)

// report has what was seen of a plan's run, and writes each step's figures. It checks nothing.
type report struct {
	plan  Plan
	start time.Time
	nodes []Node
	// roles and usage are by host.
	roles   map[string]cell.Role
	usage   map[string]usage
	notes   []note
	before  *admin.Status
	events  []admin.Event
	traffic check.Report
	// serverCores is zero in a lab.
	serverCores float64

	out strings.Builder
}

func newReport(plan Plan, start time.Time, nodes []Node) *report {
	r := &report{plan: plan, start: start, nodes: nodes, roles: map[string]cell.Role{}, usage: map[string]usage{}, before: new(admin.Status)}
	for _, n := range nodes {
		r.roles[n.Host] = n.Role // Gateways come last, so a host's router does not count.
	}
	return r
}

func (r *report) line(format string, args ...any) { fmt.Fprintf(&r.out, format+"\n", args...) }

func (r *report) at(e admin.Event) float64 { return e.Time.Sub(r.start).Seconds() }

// text is the report on the steady phase and each named step.
func (r *report) text() string {
	r.out.Reset()
	hosts, processes := figures{}, figures{}
	for _, role := range r.roles {
		hosts[string(role)]++
	}
	for _, n := range r.nodes {
		processes[string(n.Role)]++
	}
	r.line("hosts: %s; processes: %s\n%s", counted(hosts), counted(processes), legend)
	slices.SortFunc(r.notes, func(a, b note) int { return cmp.Compare(a.At, b.At) })
	r.window(r.plan.parts()[0])
	faults := 0
	for _, step := range r.plan.Steps {
		if step.Name != "" {
			r.window(part{step.Name, step.At, step.Until})
		}
		if step.Lost != nil {
			r.outage(step, faults)
			faults++
		}
	}
	r.aims()
	return r.out.String() + "\n"
}

func (r *report) window(whole part) {
	p := period{float64(whole.begin), float64(whole.end)}
	r.line("\n%s (%d to %d s)", whole.name, whole.begin, whole.end)
	r.callers(whole)
	for _, role := range []cell.Role{cell.RoleStore, cell.RoleController, cell.RoleRouter, cell.RoleGateway, roleLoad, roleProbe} {
		r.role(role, p)
	}
	onHosts := where(r.nodes, func(n Node) bool { return n.Role == cell.RoleRouter && r.roles[n.Host] != n.Role })
	if len(onHosts) > 0 {
		r.line(" hosts' routers, CPU %% %s", spread(onHosts, 0, func(n Node) float64 { return r.usage[n.Host].cpu(n.Name, p) }))
	}
	r.stores(p)
	r.control(p)
	r.waits(p)
	r.faults(p)
}

func served(s check.Second) float64     { return float64(s.Reads.Total() + s.Writes.Total()) }
func readP99(s check.Second) float64    { return p99(s.Reads) }
func writeP99(s check.Second) float64   { return p99(s.Writes) }
func probesLate(s check.Second) float64 { return 1000 * s.ProbesLate.Seconds() }

func (r *report) callers(p part) {
	series := r.series(p)
	if len(series) == 0 {
		return
	}
	var total float64
	var attempts, failed, atSurvivors, dropped, late int64
	codes, causes := figures{}, ""
	for _, s := range series {
		total, attempts = total+served(s), max(attempts, s.Answered+s.Failed)
		failed, atSurvivors, dropped, late = failed+s.Failed, atSurvivors+s.FailedAtSurvivors, dropped+s.Dropped, late+s.Late
		for code, n := range s.Codes {
			codes[code] += float64(n)
		}
	}
	if len(codes) > 0 {
		causes = " (" + counted(codes) + ")"
	}
	r.line(" served/s mean %.0f, least %.0f; most attempts/s %d; p99 ms read %s, write %s",
		total/float64(len(series)), slices.Min(each(series, served)), attempts, spread(series, 0, readP99), spread(series, 0, writeP99))
	r.line(" failed %d, at survivors %d%s; generator dropped %d, late %d, probes late ms %s",
		failed, atSurvivors, causes, dropped, late, spread(series, 0, probesLate))
	_, outside := r.survivors(p)
	r.line(" survivors' p99 ms: read %s, write %s; median: read %s, write %s",
		figure(p99(outside.Reads)), figure(p99(outside.Writes)), figure(median(outside.Reads)), figure(median(outside.Writes)))
	r.out.WriteString(shortfall(series))
}

// rates has the figures of each host of a role for which they are known.
func (r *report) rates(role cell.Role, p period) (hosts []figures) {
	for host, u := range r.usage {
		if r.roles[host] == role {
			hosts = append(hosts, u.host(p))
		}
	}
	return where(hosts, func(f figures) bool { return f != nil })
}

// processes returns the nodes of a role that have hosts of their own, with samples.
func (r *report) processes(role cell.Role) []Node {
	return where(r.nodes, func(n Node) bool { return n.Role == role && r.roles[n.Host] == role && r.usage[n.Host] != nil })
}

// sighting is one sample of one node.
type sighting struct {
	nodeSample
	at   float64
	site string
}

func (r *report) sightings(role cell.Role, p period) (all []sighting) {
	for _, n := range r.processes(role) {
		for _, row := range r.usage[n.Host].within(p) {
			if s, up := row.Nodes[n.Name]; up {
				all = append(all, sighting{s, row.At, n.Site})
			}
		}
	}
	slices.SortFunc(all, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	return all
}

func (r *report) role(role cell.Role, p period) {
	hosts, seen := r.rates(role, p), r.sightings(role, p)
	if len(hosts) == 0 && len(seen) == 0 {
		return
	}
	group := func(unit float64, keys ...string) string {
		return strings.Join(each(keys, func(key string) string { return spread(hosts, 0, func(f figures) float64 { return f[key] / unit }) }), " ")
	}
	columns := []string{group(1, cpuShares...), group(1e6, "read", "written"), group(1, "in", "out", "resent")}
	if len(seen) > 0 {
		decimals := map[cell.Role]int{cell.RoleGateway: 1}[role]
		cpu := spread(r.processes(role), decimals, func(n Node) float64 { return r.usage[n.Host].cpu(n.Name, p) })
		columns = append(columns, fmt.Sprintf("%s %.0f", cpu, slices.Max(each(seen, func(s sighting) float64 { return s.MiB }))))
	}
	r.line(" %-10s %s", role, strings.Join(columns, " | "))
	r.timeSpent(role, p)
}

func (r *report) stores(p period) {
	stores := r.processes(cell.RoleStore)
	// In a lab the stores share a machine, and their own CPU decides.
	busy := func(n Node) float64 { return r.usage[n.Host].host(p)["busy"] + r.usage[n.Host].cpu(n.Name, p)/1e6 }
	r.line(" busiest: %s", strings.Join(each(top(stores, busiestStores, busy), func(n Node) string {
		u := r.usage[n.Host]
		host := u.host(p)
		return fmt.Sprintf("%s %.0f %.0f %.0f %.0f %.0f %.0f", short(n.Name), host["busy"], host["steal"], u.cpu(n.Name, p),
			u.replies(n.Name, p, ""), u.replies(n.Name, p, "overloaded"), host["in"]+host["out"])
	}), "; "))
	fullFor := func(n Node) float64 { _, total := r.usage[n.Host].full(p, fullPercent); return total }
	if full := where(stores, func(n Node) bool { return fullFor(n) > 0 }); len(full) > 0 {
		r.line(" %d over %d%%: %s", len(full), fullPercent, strings.Join(each(top(full, fullStores, fullFor), func(n Node) string {
			when, total := r.usage[n.Host].full(p, fullPercent)
			return fmt.Sprintf("%s %.0f..%.0f (%.0f s)", short(n.Name), when.begin-p.begin, when.end-p.begin, total)
		}), ", "))
	}
}

func inMillis(metric string) func(sighting) float64 {
	return func(s sighting) float64 { return 1000 * s.Metrics[metric] }
}

// shortOfCopies reports whether some cell lacks a whole standby or a ready spare, other than in a planned move.
func shortOfCopies(leader figures) bool {
	return leader[`finding{code="cells_unprotected",level="risk"}`] > 0
}

func (r *report) control(p period) {
	stores := where(r.sightings(cell.RoleStore, p), func(s sighting) bool { return len(s.Metrics) > 0 })
	leaders := where(r.sightings(cell.RoleController, p), func(s sighting) bool { return s.Metrics["leading"] != 0 })
	lasted := func(state string, holds func(figures) bool) string {
		switch times := where(leaders, func(s sighting) bool { return holds(s.Metrics) }); {
		case len(times) == 0:
			return ""
		case holds(leaders[len(leaders)-1].Metrics):
			return "; " + state + " to the end"
		default:
			return fmt.Sprintf("; %s to %.1f", state, times[len(times)-1].at-p.begin)
		}
	}
	r.line(" leader %s; apply lag ms %s; held back %% %s%s%s%s",
		strings.Join(distinct(each(leaders, func(s sighting) string { return s.site })), ","),
		spread(leaders, 0, inMillis(`lag_seconds{follower="standby"}`)),
		spread(stores, 0, func(s sighting) float64 { return 100 * (1 - cmp.Or(s.Metrics["admitted_ratio"], 1)) }),
		lasted("unsettled", func(m figures) bool { return m["cells_unsettled"] > 0 }),
		cmp.Or(lasted("short of three copies", shortOfCopies), "; three copies throughout"),
		lasted("gateways behind", func(m figures) bool { return m["gateways_current"] < 0.99*m["gateways"] }))
	if backups := where(leaders, func(s sighting) bool { return s.Metrics["backup_on"] != 0 }); len(backups) > 0 {
		r.line(" the backup's age, s: %s", spread(backups, 1, func(s sighting) float64 { return s.Metrics["backup_age_seconds"] }))
	}

	moves := where(r.events, func(e admin.Event) bool { return e.Cell != nil && e.State != 0 && p.has(r.at(e)) })
	if len(moves) == 0 {
		return
	}
	causes, decided := figures{}, ""
	for _, state := range []cell.State{cell.Isolated, cell.Open} {
		if times := each(where(moves, func(e admin.Event) bool { return e.State == state }), r.at); len(times) > 0 {
			decided += fmt.Sprintf("; %s %s", state, progress(times, func(at float64) float64 { return at - p.begin }))
		}
	}
	for _, e := range where(moves, func(e admin.Event) bool { return e.State == cell.Isolated }) {
		causes[fmt.Sprint(e.Cause)]++
	}
	// A push's spread is sampled again and again until the next push, and counts once.
	pushes := distinct(each(where(leaders, func(s sighting) bool { return s.at >= r.at(moves[0])+0.5 }), inMillis("route_spread_seconds")))
	r.line(" moves: %s; push ms %s", strings.TrimPrefix(counted(causes)+decided, "; "), spread(pushes, 0, func(ms float64) float64 { return ms }))
}

// faults says when the steps took effect, in a line for each kind.
func (r *report) faults(p period) {
	verb := func(n note) string { first, _, _ := strings.Cut(n.Text, " "); return first }
	notes := where(r.notes, func(n note) bool { return p.has(n.At) })
	for _, kind := range distinct(each(notes, verb)) {
		same, more := where(notes, func(n note) bool { return verb(n) == kind }), ""
		if len(same) > 1 {
			more = fmt.Sprintf(", and %d more by %.3f", len(same)-1, same[len(same)-1].At-p.begin)
		}
		r.line(" %s at %.3f%s", same[0].Text, same[0].At-p.begin, more)
	}
}

// timeline has a line for each second. Its failures and latencies are those of surviving sites.
func (r *report) timeline() string {
	r.out.Reset()
	r.line("  s  served  failed  read_p99 write_p99 probes_late  store_busy store_steal gateway_steal  load_busy")
	for at, s := range r.traffic.Series[:min(len(r.traffic.Series), r.plan.Seconds)] {
		share := func(role cell.Role, of string) string {
			return spread(r.rates(role, period{float64(at) + 0.5, float64(at) + 0.501}), 0, func(f figures) float64 { return f[of] })
		}
		r.line("%3d %7.0f %7d %9.0f %9.0f %11.0f %11s %11s %13s %10s", at, served(s), s.FailedAtSurvivors, p99(s.Survivors.Reads), p99(s.Survivors.Writes), probesLate(s),
			share(cell.RoleStore, "busy"), share(cell.RoleStore, "steal"), share(cell.RoleGateway, "steal"), share(roleLoad, "busy"))
	}
	return r.out.String()
}

func short(store string) string {
	return strings.NewReplacer("-store-", "", "store-", "").Replace(store)
}

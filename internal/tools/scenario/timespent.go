package scenario

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// timeSpent divides the time of a role's hosts' cores among its uses, which add up to all of it.
// A lab has no such line, as its nodes share one machine.
func (r *report) timeSpent(role cell.Role, p period) {
	if r.serverCores == 0 {
		return
	}
	var cores, own, calls, busy, stolen, onDisk float64
	for _, n := range r.processes(role) {
		u := r.usage[n.Host]
		own += u.cpu(n.Name, p)
		calls += 100 * u.rate(n.Name, p, func(s nodeSample) (float64, bool) { return s.Kernel, true })
	}
	for host, u := range r.usage {
		if f := u.host(p); r.roles[host] == role && f != nil {
			n := u[0].Host["cores"]
			cores, busy, stolen, onDisk = cores+n, busy+n*f["busy"], stolen+n*f["steal"], onDisk+n*f["iowait"]
		}
	}
	if own == 0 || cores == 0 {
		return
	}
	r.line("  time      %.1f %.1f %.1f %.1f %.1f %.1f | %s", (own-calls)/cores, calls/cores, (busy-stolen-own)/cores, stolen/cores, onDisk/cores,
		100-(busy+onDisk)/cores, spread(r.rates(role, p), 0, func(f figures) float64 { return 100 * f["disk"] }))
}

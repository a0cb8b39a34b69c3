package scenario

import (
	"slices"
	"sort"
	"strings"
)

// period is a part of a run, in seconds from its start.
type period struct{ begin, end float64 }

func (p period) has(at float64) bool { return p.begin <= at && at < p.end }

// usage is one machine's samples in order, from which it works out rates.
type usage []sample

func (u usage) from(at float64) int {
	return sort.Search(len(u), func(i int) bool { return u[i].At >= at })
}

func (u usage) within(p period) usage { return u[u.from(p.begin):u.from(p.end)] }

// span returns the samples of a period, or if it has fewer than two, those on either side too.
func (u usage) span(p period) usage {
	if rows := u.within(p); len(rows) > 1 {
		return rows
	}
	return u[max(u.from(p.begin)-1, 0):min(u.from(p.end)+1, len(u))]
}

var cpuShares = []string{"busy", "steal", "kernel", "iowait"}

// host returns the machine's cpuShares in percent and its other counters for each second, or nil if they are unknown.
func (u usage) host(p period) figures {
	if rows := u.span(p); len(rows) > 0 {
		return between(rows[0], rows[len(rows)-1])
	}
	return nil
}

func between(first, last sample) figures {
	ticks := last.Host["ticks"] - first.Host["ticks"]
	if ticks <= 0 {
		return nil
	}
	rates := figures{}
	for key, was := range first.Host {
		per := last.At - first.At
		if slices.Contains(cpuShares, key) {
			per = ticks / 100
		}
		rates[key] = (last.Host[key] - was) / per
	}
	return rates
}

// full returns from when until when in a period the machine was busier than percent, and for how long in all.
func (u usage) full(p period, percent float64) (when period, total float64) {
	for i := 1; i < len(u); i++ {
		if first, last := u[i-1], u[i]; p.has((first.At+last.At)/2) && between(first, last)["busy"] > percent {
			if total == 0 {
				when.begin = first.At
			}
			when.end, total = last.At, total+last.At-first.At
		}
	}
	return when, total
}

// rate returns the rise a second in a node's counter, which a restart resets.
func (u usage) rate(name string, p period, read func(nodeSample) (value float64, known bool)) float64 {
	var times []float64
	var rise, was float64
	for _, row := range u.span(p) {
		n, up := row.Nodes[name]
		now, known := read(n)
		if !up || !known {
			continue
		}
		if now < was {
			was = 0
		}
		if len(times) > 0 {
			rise += now - was
		}
		was, times = now, append(times, row.At)
	}
	if len(times) < 2 {
		return 0
	}
	return rise / (times[len(times)-1] - times[0])
}

// cpu is a node's, in percent of a core.
func (u usage) cpu(name string, p period) float64 {
	return 100 * u.rate(name, p, func(n nodeSample) (float64, bool) { return n.CPU, true })
}

// replies counts a store's replies a second whose status begins as given.
func (u usage) replies(name string, p period, status string) float64 {
	return u.rate(name, p, func(n nodeSample) (sum float64, known bool) {
		for key, value := range n.Metrics {
			if strings.HasPrefix(key, `replies_total{status="`+status) {
				sum += value
			}
		}
		return sum, len(n.Metrics) > 0
	})
}

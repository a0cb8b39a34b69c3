package scenario

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/consumer"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

const (
	// The phases whose results a load host publishes.
	phaseLoad, phaseCheck = "load", "check"
	// Each host publishes that it has joined a run, and the first load host whether that goes ahead.
	phaseJoin, phaseGo = "join", "go"

	samplesPatience, figuresPatience = 30 * time.Second, 45 * time.Second
	recordPatience, checkPatience    = 3 * time.Minute, 15 * time.Minute
	// A command reaches all hosts within commandSpread. Until then a failure may be an earlier check's.
	commandSpread = 40 * time.Second
	progressEvery = 30 * time.Second
)

// ErrBroken means that a run came to its end, and a promise was not kept.
var ErrBroken = errors.New("a promise was broken")

// loaded is what a load host knows from its own record.
type loaded struct {
	Stats   load.Stats      `json:"stats"`
	Figures *check.Summary  `json:"figures"`
	Events  consumer.Tailed `json:"events"`
}

// Run follows the plan from the agreed start. A load host then reports and checks.
func (h *Host) Run(ctx context.Context) error {
	if h.client < 0 {
		if err := h.agree(ctx, func() error { return nil }); err != nil {
			return err
		}
		return h.follow(ctx)
	}
	if _, err := os.Stat(h.result(h.ofRun("record"))); err == nil {
		return errors.New("a run has had that start; choose a later one, or use `report` or `judge`")
	}
	o := h.Plan.traffic()
	var known check.Scenario
	err := h.agree(ctx, func() error {
		return together(
			func() (err error) { o.Target, err = h.target(); return err },
			func() (err error) { known, err = h.scenario(ctx); return err },
			func() error { return h.requireAgreement(ctx) })
	})
	if err != nil {
		return err
	}
	if err := publish(h, phaseLoad, func() (loaded, error) { return h.sendLoad(ctx, o, known) }); err != nil {
		if h.client != 0 || time.Now().Unix() < h.Start {
			return err
		}
		h.say("%v", err) // The others' figures are still worth having.
	}
	if err := h.Report(ctx); err != nil || h.NoCheck {
		return err
	}
	return h.Judge(ctx)
}

// target deals each site's gateways out to the load hosts, so that each has some in
// every site. If some hosts only probe, they are dealt all the gateways too.
func (h *Host) target() (t load.Target, err error) {
	client, clients := h.client, len(h.Loaders)-h.Plan.ProbeHosts
	if client >= clients {
		client, clients = client-clients, h.Plan.ProbeHosts
	}
	for _, site := range sitesOf(h.Nodes) {
		gateways := where(h.Nodes, func(n Node) bool { return n.Site == site && n.Role == cell.RoleGateway })
		hands := max(len(gateways), clients)
		first, end := hands*client/clients, hands*(client+1)/clients
		if h.Plan.Balance && len(gateways) > 1 {
			end = max(end, first+2) // Balancing needs a choice.
		}
		for i := first; len(gateways) > 0 && i < end; i++ {
			t.Gateways = append(t.Gateways, load.Gateway{URL: gateways[i%len(gateways)].URL, Site: site})
		}
	}
	cluster, err := h.cluster()
	if err != nil {
		return t, err
	}
	t.Token, err = cluster.Token(config.WalletToken)
	if err != nil {
		return t, err
	}
	t.TLS, err = cluster.ClientTLS(cell.RoleGateway)
	return t, err
}

// standbys has, for each cell, the site of the standby that is farthest from its home.
func standbys(s *admin.Status, roundTrips map[string]map[string]time.Duration) []string {
	return each(s.Cells, func(c admin.Cell) string {
		farthest := c.Standby
		for _, site := range c.Standbys {
			if roundTrips[c.Home][site] > roundTrips[c.Home][farthest] {
				farthest = site
			}
		}
		return farthest
	})
}

// scenario adds the network's floor to what the plan tells the checker, and saves where the cells are.
func (h *Host) scenario(ctx context.Context) (check.Scenario, error) {
	known := h.Plan.scenario()
	if h.client != 0 && h.Plan.RoundTrips == nil {
		return known, nil
	}
	status, err := h.status(ctx)
	if err != nil {
		return known, err
	}
	if sites := sitesOf(h.Nodes); h.Plan.RoundTrips != nil {
		known.RoundTrips = map[string]map[string]time.Duration{}
		for i, row := range h.Plan.RoundTrips {
			known.RoundTrips[sites[i]] = map[string]time.Duration{}
			for j, ms := range row {
				known.RoundTrips[sites[i]][sites[j]] = time.Duration(ms * float64(time.Millisecond))
			}
		}
		known.Standbys = standbys(status, known.RoundTrips)
	}
	return known, writeJSON(h.result(h.ofRun("status")+".json"), status)
}

func (h *Host) sendLoad(ctx context.Context, o load.Options, known check.Scenario) (result loaded, err error) {
	o.Dir, o.Start, o.Client, o.Clients = h.result(h.ofRun("record")), time.Unix(h.Start, 0), h.client, len(h.Loaders)
	go threads.Fit(1)
	threads.Prompt()
	run, err := load.Start(ctx, o)
	if err != nil {
		return result, err
	}
	result.Events, err = h.Plan.tailing(ctx, o.Target, h.client, len(h.Loaders)-h.Plan.ProbeHosts, func() (err error) {
		result.Stats, err = run.Wait()
		return err
	})
	if err != nil {
		return result, err
	}
	h.say("load ended: %s; seed %d", result.Stats, result.Stats.Seed)
	result.Figures, err = check.Measure(o.Dir, known)
	return result, err
}

// Report has the first load host gather and print a finished load's figures. It checks nothing.
func (h *Host) Report(ctx context.Context) error {
	if h.client != 0 {
		return nil
	}
	began, r := time.Now(), newReport(h.Plan, time.Unix(h.Start, 0), h.Nodes)
	for i, name := range h.Loaders {
		r.roles[name] = roleLoad
		if i >= len(h.Loaders)-h.Plan.ProbeHosts {
			r.roles[name] = roleProbe
		}
	}
	var totals string
	missing := together(
		func() error { return readJSON(h.result(h.ofRun("status")+".json"), r.before) },
		func() error { return h.gatherSamples(ctx, r) },
		func() (err error) { totals, err = h.gatherFigures(ctx, r); return err },
		func() error {
			return h.ask(ctx, func(ctx context.Context, c *admin.Client) (err error) { r.events, err = c.Events(ctx, 0); return err })
		})
	h.say("gathered the figures in %.0f s; they are kept in %s", time.Since(began).Seconds(), h.reportDir())
	version, _ := exec.CommandContext(ctx, h.Binary, "version").Output() // A report can do without it.
	text := string(version) + r.text() + totals
	if missing != nil {
		text += "MISSING: " + strings.ReplaceAll(missing.Error(), "\n", "\nMISSING: ") + "\n"
	}
	text += "check: NONE (nothing was checked for this report)\n"
	fmt.Fprint(h.Out, text)
	var events bytes.Buffer
	packed := gzip.NewWriter(&events)
	for _, e := range r.events {
		_ = json.NewEncoder(packed).Encode(e)
	}
	_ = packed.Close() // A buffer takes every write.
	return errors.Join(h.save("report.txt", text), h.save("timeline.txt", r.timeline()),
		h.save("series.csv", string(r.traffic.SeriesCSV())), h.save("events.jsonl.gz", events.String()))
}

// reportDir is apart from the records and samples, so that it is small enough to copy from anywhere.
func (h *Host) reportDir() string { return filepath.Join(h.Work, "reports", fmt.Sprint(h.Start)) }

func (h *Host) save(file, text string) error {
	dir := h.reportDir()
	return errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, file), []byte(text), 0o644))
}

func (h *Host) gatherSamples(ctx context.Context, r *report) error {
	// The few hosts that matter most are asked first, and no dead one may keep the rest waiting.
	hosts := top(slices.Sorted(maps.Keys(r.roles)), len(r.roles), func(host string) float64 { return -sampleEvery[r.roles[host]].Seconds() })
	texts, err := gather(ctx, hosts, samplesPatience, func(ctx context.Context, host string) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, samplesPatience/2)
		defer cancel()
		return h.fetch(ctx, host, fmt.Sprint("/samples/", h.Start, "/", h.Plan.Seconds))
	})
	for host, text := range texts {
		for line := range bytes.Lines(text) {
			var row struct {
				sample
				Note string `json:"note"`
			}
			if json.Unmarshal(line, &row) != nil {
				continue // A power loss may tear a line.
			}
			row.At -= float64(h.Start)
			if row.Note != "" {
				r.notes = append(r.notes, note{row.At, row.Note})
			} else {
				r.usage[host] = append(r.usage[host], row.sample)
			}
		}
		slices.SortFunc(r.usage[host], func(a, b sample) int { return cmp.Compare(a.At, b.At) })
		if rows := r.usage[host]; len(rows) > 0 && !slices.Contains(h.Loaders, host) {
			r.serverCores += rows[0].Host["cores"]
		}
	}
	if err != nil {
		r.serverCores = 0 // Some are unknown.
	}
	return wrap("samples of hosts", err)
}

func wrap(what string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}

// merge joins the load hosts' summaries. Each host asked for the standbys by itself, and
// a cell may have moved in between. They bear only on the latency above the floor.
func merge(parts []*check.Summary) (*check.Report, error) {
	for _, part := range parts {
		part.Scenario.Standbys = nil
	}
	return check.Merge(parts...)
}

// gatherFigures joins the load hosts' figures, and returns the lines on the whole run.
func (h *Host) gatherFigures(ctx context.Context, r *report) (totals string, err error) {
	got, err := gather(ctx, h.Loaders, figuresPatience, func(ctx context.Context, host string) (loaded, error) {
		return fetchPublished[loaded](ctx, h, host, phaseLoad)
	})
	all, err := slices.Collect(maps.Values(got)), wrap("traffic and probes of load hosts", err)
	merged, mergeErr := merge(each(all, func(l loaded) *check.Summary { return l.Figures }))
	if mergeErr != nil {
		return "", cmp.Or(err, mergeErr)
	}
	r.traffic = *merged
	var whole strings.Builder
	merged.Print(&whole)
	for line := range strings.Lines(whole.String()) {
		if slices.ContainsFunc([]string{"outage of", "read latency", "write latency", "requests/s:"}, func(p string) bool { return strings.HasPrefix(line, p) }) {
			totals += line
		}
	}
	if h.Plan.Consumer {
		var events consumer.Tailed
		for _, l := range all {
			events.Add(l.Events)
		}
		totals += events.String() + "\n"
	}
	if probers := where(all, func(l loaded) bool { return l.Stats.Deaf >= time.Millisecond }); len(probers) > 0 {
		totals += "longest that a load host did not look at its probes, ms: " + spread(probers, 0, func(l loaded) float64 { return 1000 * l.Stats.Deaf.Seconds() }) + "\n"
	}
	return totals, err
}

// Judge checks a load host's share of the cells. The first one then gives the verdict.
func (h *Host) Judge(ctx context.Context) error {
	if h.client < 0 {
		return nil
	}
	limit := recordPatience + cmp.Or(seconds(h.Plan.CheckSeconds), checkPatience)
	ctx, stop := context.WithTimeout(ctx, limit)
	defer stop()
	began, reading := time.Now(), new(check.Reading)
	var ended atomic.Int64
	go func() {
		for clock.Sleep(ctx, progressEvery) {
			h.say("%d of %d parts are in; here, read %d of %d ledgers in the cells begun", ended.Load(), len(h.Loaders), reading.Done.Load(), reading.Known.Load())
		}
	}()
	h.say("checking, for at most %.0f s", limit.Seconds())
	err := publish(h, phaseCheck, func() (*check.Summary, error) { return h.checkShare(ctx, reading) })
	if h.client != 0 {
		return err
	}
	var parts map[string]*check.Summary
	if err == nil {
		parts, err = gather(ctx, h.Loaders, limit, func(ctx context.Context, host string) (*check.Summary, error) {
			for {
				part, err := fetchPublished[*check.Summary](ctx, h, host, phaseCheck)
				if errors.Is(err, errFailed) && time.Since(began) < commandSpread && clock.Sleep(ctx, time.Second) {
					continue
				}
				ended.Add(1)
				if err != nil {
					stop() // Without one part there is no verdict.
				}
				return part, err
			}
		})
	}
	if err != nil {
		fmt.Fprintf(h.Out, "check: NONE (no verdict, as parts failed or are missing: %v. See trial.log there, and `judge` again)\n", err)
		return errors.New("the check did not finish")
	}
	return h.verdict(slices.Collect(maps.Values(parts)))
}

func (h *Host) verdict(parts []*check.Summary) error {
	const mostViolations = 3
	result, err := merge(parts)
	if err != nil {
		return err
	}
	for _, v := range result.Violations[:min(mostViolations, len(result.Violations))] {
		fmt.Fprintln(h.Out, "violation:", v)
	}
	fmt.Fprintln(h.Out, "check:", result.Verdict())
	var whole strings.Builder
	result.Print(&whole)
	err = h.save("check.txt", whole.String())
	if !result.Passed() {
		return errors.Join(ErrBroken, err)
	}
	return err
}

// checkShare copies this host's cells from every load host's record, and checks them.
func (h *Host) checkShare(ctx context.Context, reading *check.Reading) (*check.Summary, error) {
	var own published[loaded]
	err := readJSON(h.result(h.ofRun(phaseLoad)+".json"), &own)
	if err != nil || own.Failure != "" {
		return nil, fmt.Errorf("this host has no finished load with that start: %w", cmp.Or(err, errors.New(own.Failure)))
	}
	if err := own.Value.Events.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	dir := filepath.Join(h.Work, "cells")
	target, err := h.target()
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		return nil, err
	}
	// Each host begins with a different peer, so that none is asked by all at once.
	peers := slices.Concat(h.Loaders[h.client:], h.Loaders[:h.client])
	_, err = gather(ctx, peers, recordPatience, func(ctx context.Context, host string) (any, error) { return nil, h.copyCells(ctx, host, dir) })
	if err != nil {
		return nil, wrap("no record from load hosts", err)
	}
	h.say("has its cells from %d load hosts", len(peers))
	return check.Summarize(ctx, check.Options{
		Dir: dir, Ledgers: check.API(target), Scenario: own.Value.Figures.Scenario, Part: h.client, Parts: len(h.Loaders), Reading: reading,
	})
}

func (h *Host) copyCells(ctx context.Context, host, dir string) error {
	if _, err := fetchPublished[struct{}](ctx, h, host, phaseLoad); err != nil {
		return err
	}
	var files map[int][]byte
	body, err := h.fetch(ctx, host, fmt.Sprint("/cells/", h.Start, "/", h.client))
	err = cmp.Or(err, json.Unmarshal(body, &files))
	for id, data := range files {
		path := filepath.Join(dir, recordFile(id, slices.Index(h.Loaders, host)))
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644))
	}
	return err
}

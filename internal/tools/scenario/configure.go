package scenario

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/sys/textfile"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

const trialFile = "trial.json"

// trial is a plan and the machines that run it. Every host has a copy.
type trial struct {
	Plan    Plan     `json:"plan"`
	Nodes   []Node   `json:"nodes"`
	Loaders []string `json:"loaders"`
	// Configured is when the plan's days end.
	Configured time.Time `json:"configured"`
}

func (t trial) validate() error {
	switch {
	case len(t.Loaders) < 1 || len(t.Loaders) > min(cell.Count, history.MaxClients):
		return fmt.Errorf("there must be from 1 to %d load hosts", min(cell.Count, history.MaxClients))
	case t.Plan.ProbeHosts >= len(t.Loaders):
		return errors.New(`the plan's "probe_hosts" must be fewer than the load hosts`)
	case slices.ContainsFunc(t.Plan.Steps, Step.onPush):
		return errors.New("only a lab can delay or block the push")
	case slices.ContainsFunc(t.Nodes, func(n Node) bool { return slices.Contains(t.Loaders, n.Host) }):
		return errors.New("a load host can have no other role")
	}
	return t.Plan.fits(t.Nodes)
}

// Configure writes a cluster's configuration, keys and plan to a folder, from a
// file with HOST SITE ROLE on each line. Called again, it keeps the keys. cold may be nil.
func Configure(hostsFile, planFile, dir string, cold *config.History, out io.Writer) (err error) {
	t := trial{Configured: time.Now()}
	t.Plan, err = ReadPlan(planFile)
	if err != nil {
		return err
	}
	spec := &config.Spec{PlainHTTP: t.Plan.PlainHTTP, History: cold, Standbys: t.Plan.Standbys}
	t.Loaders, err = readHosts(hostsFile, spec)
	if err != nil {
		return err
	}
	shareGateways(spec, t.Plan.Gateways)
	change, err := config.NewPlan(spec, dir, config.Changes{})
	if err != nil {
		return fmt.Errorf("%s: %w", hostsFile, err)
	}
	c := change.Cluster
	t.Nodes = each(slices.Concat(c.Members(), c.Stores(), c.Routers(), c.Gateways()), func(n config.Node) Node {
		node := Node{Name: n.Name, Role: n.Role, Site: n.SiteName, Host: n.Host(), Metrics: n.Metrics}
		if n.HTTP != "" {
			node.URL = c.URL(n)
		}
		return node
	})
	if err := t.validate(); err != nil {
		return fmt.Errorf("%s on %s: %w", planFile, hostsFile, err)
	}
	if _, err := change.Apply(); err != nil {
		return err
	}
	if err := writeJSON(filepath.Join(dir, trialFile), t); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "%d nodes and %d load hosts. Copy %s to every host; it holds the cluster's secrets.\n", len(t.Nodes), len(t.Loaders), dir)
	return err
}

// readHosts fills in a spec's sites, and returns the load hosts.
func readHosts(path string, spec *config.Spec) (loaders []string, err error) {
	text, err := textfile.Read(path)
	seen := map[[3]string]bool{}
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		wrong := func(cause string) error {
			return fmt.Errorf("%s:%d: %.100q: %s", path, i+1, strings.TrimSpace(line), cause)
		}
		switch {
		case len(fields) != 3:
			return nil, wrong("each line must be HOST SITE ROLE, with spaces between them")
		case seen[[3]string(fields)] || slices.Contains(loaders, fields[0]):
			return nil, wrong("each line must be a different HOST SITE ROLE, and a load host has one line")
		}
		seen[[3]string(fields)] = true
		host, role := config.Host{Host: fields[0]}, cell.Role(fields[2])
		if role == roleLoad {
			loaders = append(loaders, host.Host)
			continue
		}
		at := slices.IndexFunc(spec.Sites, func(s config.SiteSpec) bool { return s.Name == fields[1] })
		if at < 0 {
			at, spec.Sites = len(spec.Sites), append(spec.Sites, config.SiteSpec{Name: fields[1]})
		}
		switch site := &spec.Sites[at]; {
		case role == cell.RoleController && len(site.Controllers) < cell.MaxMembersAtSite:
			site.Controllers = append(site.Controllers, host)
		case role == cell.RoleStore:
			site.Stores = append(site.Stores, host)
		case role == cell.RoleRouter:
			site.Routers = append(site.Routers, host)
		case role == cell.RoleGateway:
			site.Gateways = append(site.Gateways, host)
		default:
			return nil, wrong("in HOST SITE ROLE, the role must be controller (at most two a site), store, router, gateway or load")
		}
	}
	if err == nil && len(seen) == 0 {
		err = fmt.Errorf("%s: the file has no line of HOST SITE ROLE", path)
	}
	return loaders, err
}

// shareGateways spreads gateway processes evenly over their hosts, at least one on each.
func shareGateways(spec *config.Spec, processes int) {
	var hosts []*config.Host
	for _, site := range spec.Sites {
		for i := range site.Gateways {
			hosts = append(hosts, &site.Gateways[i])
		}
	}
	for i, host := range hosts {
		host.Count = new(max((processes-i+len(hosts)-1)/len(hosts), 1))
	}
}

func writeJSON(path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text, 0o644)
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	return cmp.Or(err, json.Unmarshal(text, into))
}

package lab

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab/wan"
)

// controlPatience is how long a proxy may take to start, or to obey.
const controlPatience = 30 * time.Second

// Cut silently drops a site's traffic with the others. Clients still reach its
// gateways. Like every network fault, it is in force when the call returns, adds
// to the faults before it, and lasts until Heal.
func (l *Lab) Cut(site string) error {
	cut, err := l.parseSite(site)
	if err != nil {
		return err
	}
	return l.changeFaults(func(f *wan.Faults) {
		for other := range cell.Site(cell.MaxSites) { // It is cut off from sites that are yet to be added too.
			f.Cut[cut][other], f.Cut[other][cut] = other != cut, other != cut
		}
	})
}

// CutLink silently drops the traffic between two sites or, if oneWay, only that
// from a to b.
func (l *Lab) CutLink(a, b string, oneWay bool) error {
	from, err := l.parseSite(a)
	if err != nil {
		return err
	}
	to, err := l.parseSite(b)
	if err != nil {
		return err
	}
	if from == to {
		return fmt.Errorf("%w: a link joins two different sites", ErrInvalid)
	}
	return l.changeFaults(func(f *wan.Faults) {
		f.Cut[from][to] = true
		f.Cut[to][from] = f.Cut[to][from] || !oneWay
	})
}

// Degrade makes every link between sites lose packets, each way, and adds up to
// jitter to each round trip. Zeros end it.
func (l *Lab) Degrade(lossPercent float64, jitter time.Duration) error {
	if !within(lossPercent, 100) || jitter < 0 {
		return fmt.Errorf("%w: loss is from 0 to 100 percent, and jitter is not negative", ErrInvalid)
	}
	return l.changeFaults(func(f *wan.Faults) { f.Loss, f.Jitter = lossPercent/100, jitter })
}

// DelayPush holds back all that the controller sends to the gateways chosen by
// Options.PushShare. Their traffic with the stores is untouched. Zero ends it.
func (l *Lab) DelayPush(delay time.Duration) error { return l.changePush(delay, false) }

// BlockPush is like DelayPush, with no end to the delay.
func (l *Lab) BlockPush() error { return l.changePush(0, true) }

func (l *Lab) changePush(delay time.Duration, cut bool) error {
	if l.PushShare == 0 {
		return fmt.Errorf("%w: no gateway is chosen for push faults: start the lab with --push-share", ErrInvalid)
	}
	if delay < 0 {
		return fmt.Errorf("%w: the delay is negative", ErrInvalid)
	}
	return l.changeFaults(func(f *wan.Faults) { f.PushDelay, f.PushCut = delay, cut })
}

// Heal ends every cut, and every other fault of the network.
func (l *Lab) Heal() error { return l.changeFaults(func(f *wan.Faults) { *f = wan.Faults{} }) }

// Faults returns what is wrong with the network now.
func (l *Lab) Faults() (wan.Faults, error) {
	var spec wan.Spec
	err := readFile(l.specPath(), &spec)
	return spec.Faults, err
}

const specFile = "wan.json"

func (l *Lab) specPath() string { return l.path(specFile) }

func (l *Lab) changeFaults(change func(*wan.Faults)) error {
	return l.locked(func() error {
		if !l.Running() {
			return ErrDown
		}
		var spec wan.Spec
		if err := readFile(l.specPath(), &spec); err != nil {
			return err
		}
		change(&spec.Faults)
		return l.applySpec(context.Background(), &spec)
	})
}

// applySpec saves the spec, starts any proxy that is down, and returns when all
// of them obey it. The caller holds the lab's lock.
func (l *Lab) applySpec(ctx context.Context, spec *wan.Spec) error {
	if err := writeFile(l.specPath(), spec); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, controlPatience)
	defer cancel()
	return each(ctx, l.SiteNames(), func(ctx context.Context, site string) error {
		p := l.process(proxyName(site))
		if !p.running() {
			threads := proxyAccuracy(runtime.NumCPU()).Threads + 1
			if err := p.start(l.command(threads, "lab", "proxy", "--dir", l.dir, site)); err != nil {
				return err
			}
		}
		return p.poll(ctx, func() error { return call(ctx, nil, http.MethodPost, l.url(p.name, useControl)+reloadPath, "") })
	})
}

func proxyName(site string) string { return "wan-" + site }

func (l *Lab) proxies() group {
	var g group
	for _, site := range l.SiteNames() {
		g = append(g, l.process(proxyName(site)))
	}
	return g
}

// Running reports whether the lab is up, though all of its nodes may be dead.
func (l *Lab) Running() bool { return slices.ContainsFunc(l.proxies(), process.running) }

// view is how some nodes see the network. Each view has a configuration file.
type view struct {
	site string
	// push is set for the gateways that push faults act on.
	push bool
	// gateways is set for gateways, which need not know of one another.
	gateways bool
}

func viewOf(n Node) view { return view{n.Site, n.PushFaults, n.Role == cell.RoleGateway} }

func (v view) name() string {
	if v.push {
		return "site-" + v.site + "-push"
	}
	return "site-" + v.site
}

func (v view) file() string {
	if v.gateways && !v.push {
		return v.name() + "-gateways.yaml"
	}
	return v.name() + ".yaml"
}

// detour is a proxy's listener that stands for a node in a view.
type detour struct {
	view view
	to   Node
}

// detours lists the listeners. A push view has its own for the members, and
// shares its site's for the stores.
func (l *Lab) detours() []detour {
	var detours []detour
	for _, n := range l.nodes() {
		for _, site := range l.SiteNames() {
			if n.Role.KeepsData() && n.Site != site {
				detours = append(detours, detour{view{site: site}, n})
			}
			if n.Role == cell.RoleController && l.PushShare > 0 {
				detours = append(detours, detour{view{site: site, push: true}, n})
			}
		}
	}
	return detours
}

// healthySpec describes the lab's network with no faults.
func (l *Lab) healthySpec() *wan.Spec {
	index := func(site string) cell.Site { return cell.Site(l.siteIndex(site)) }
	spec := &wan.Spec{}
	for _, a := range l.SiteNames() {
		for _, b := range l.SiteNames() {
			spec.Delay[index(a)][index(b)] = l.RoundTrip(a, b) / 2
		}
	}
	for _, d := range l.detours() {
		spec.Routes = append(spec.Routes, wan.Route{
			From: index(d.view.site), To: index(d.to.Site), Push: d.view.push,
			Listen: l.address(d.view.name(), d.to.Name), Target: l.address(d.to.Name, useWire),
		})
	}
	return spec
}

package lab

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/netip"
	"runtime"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

// Limits on a lab's size, for each site. A proxy needs two descriptors for each
// connection between a local gateway and a remote store.
const (
	MaxStores     = 32
	MaxGateways   = 1000
	MaxRouters    = 16
	maxDelayScale = 100
	// manyCores is the size of machine from which a lab has two stores and two
	// gateways in each site.
	manyCores = 16
)

// NoDelay as Options.DelayScale removes the delay between sites.
const NoDelay = -1

// NoRouters as Options.Routers removes the routers.
const NoRouters = -1

// Options shape a lab. A zero field keeps what the lab has, and in a new lab
// takes the default.
type Options struct {
	// Sites is for a new lab, and Lab.AddSite for one that runs. The default is five.
	Sites int
	// Regions gives a new lab a region for each site, named like it and at home there. RegionSites, unless
	// it is zero, confines each one's copies to that many sites: its home, and the nearest others.
	Regions     bool
	RegionSites int
	// Stores and Gateways are for each site. The default is 1, or 2 on a
	// machine with 16 cores. Stores can be added to a lab, but not removed.
	Stores, Gateways int
	// Routers is for each site. The default is none. With routers, each GatewaysPerHost
	// gateways share a further one, as those of one host would. The default is 1.
	Routers, GatewaysPerHost int
	// DelayScale multiplies the round trips. The default is 1.
	DelayScale float64
	// PushShare is the share of the gateways, from 0 to 1, that reach the
	// controller by routes of their own, for DelayPush and BlockPush.
	PushShare float64
	// HTTPS has a new lab serve its wallet and admin APIs with TLS, as a real cluster does.
	HTTPS bool
	// HistoryLocal and HistoryAt are as in config.History. One place is enough for a lab. The default is to keep all on the stores.
	HistoryLocal time.Duration
	HistoryAt    []string
	// ArchiveKey is as in config.Spec, but starts at the working folder. The default is to keep the lab's, which is at first none.
	ArchiveKey string
	// Standbys is as in config.Spec. The default is to keep the lab's, which is at first 1.
	Standbys int
	// Binary is the cellgate program that the nodes run. The default is this one.
	Binary string
	// Application names the one that Binary is built for. Empty means the wallet.
	Application string
	// Tethered ends the processes that this Lab starts when the calling process
	// ends, even by SIGKILL. It works only on Linux, so call Down as well.
	Tethered bool
	// StoreFlags go to each store that this Lab starts. The lab's folder does not keep them.
	StoreFlags []string
	// Cores, a list for Linux's taskset, likewise confines each node. The proxies stay on the caller's cores.
	Cores string
	// StoreThreads, unless zero, is likewise each store's GOMAXPROCS. The default is its share of the machine.
	StoreThreads int
	// Progress, if set, is told of each step.
	Progress func(step string)
}

// SiteNames returns the sites of a new lab with these options.
func (o Options) SiteNames() []string { return geography.Names(cmp.Or(o.Sites, geography.UsualSites)) }

// CheckSites refuses a number of sites that no lab can have.
func CheckSites(sites int) error {
	if sites < cell.MinSites || sites > cell.MaxSites {
		return fmt.Errorf("%w: a lab has %d to %d sites, not %d", ErrInvalid, cell.MinSites, cell.MaxSites, sites)
	}
	return nil
}

func (o Options) check() error {
	switch {
	case o.Sites != 0 && CheckSites(o.Sites) != nil:
		return CheckSites(o.Sites)
	case o.RegionSites != 0 && (!o.Regions || o.RegionSites < cell.MinSites || o.RegionSites > len(o.SiteNames())):
		return fmt.Errorf("%w: only a lab with regions can confine them, each to from %d to all of its sites", ErrInvalid, cell.MinSites)
	case o.Stores < 0 || o.Stores > MaxStores:
		return fmt.Errorf("%w: a site has 1 to %d stores, not %d", ErrInvalid, MaxStores, o.Stores)
	case o.Gateways < 0 || o.Gateways > MaxGateways:
		return fmt.Errorf("%w: a site has 1 to %d gateways, not %d", ErrInvalid, MaxGateways, o.Gateways)
	case o.Routers < NoRouters || o.Routers > MaxRouters:
		return fmt.Errorf("%w: a site has up to %d routers, not %d", ErrInvalid, MaxRouters, o.Routers)
	case o.GatewaysPerHost < 0:
		return fmt.Errorf("%w: a host cannot have %d gateways", ErrInvalid, o.GatewaysPerHost)
	case o.DelayScale != NoDelay && !within(o.DelayScale, maxDelayScale):
		return fmt.Errorf("%w: the delay scale is from 0 to %d, not %v", ErrInvalid, maxDelayScale, o.DelayScale)
	case !within(o.PushShare, 1):
		return fmt.Errorf("%w: the push share is from 0 to 1, not %v", ErrInvalid, o.PushShare)
	}
	return nil
}

// within reports whether x is from 0 to limit, which NaN is not.
func within(x, limit float64) bool { return x >= 0 && x <= limit }

func (o Options) report(format string, args ...any) {
	if o.Progress != nil {
		o.Progress(fmt.Sprintf(format, args...))
	}
}

// shape is what Options decide.
type shape struct {
	Sites           int     `json:"sites"`
	Stores          int     `json:"stores"`
	Gateways        int     `json:"gateways"`
	Routers         int     `json:"routers,omitempty"`
	GatewaysPerHost int     `json:"gateways_per_host,omitempty"`
	DelayScale      float64 `json:"delay_scale"`
	PushShare       float64 `json:"push_share"`
	HTTPS           bool    `json:"https,omitempty"`
}

func defaultShape() shape {
	if runtime.GOMAXPROCS(0) >= manyCores {
		return shape{Sites: geography.UsualSites, Stores: 2, Gateways: 2, DelayScale: 1}
	}
	return shape{Sites: geography.UsualSites, Stores: 1, Gateways: 1, DelayScale: 1}
}

func (s shape) with(o Options) shape {
	return shape{
		Sites:           cmp.Or(o.Sites, s.Sites),
		Stores:          cmp.Or(o.Stores, s.Stores),
		Gateways:        cmp.Or(o.Gateways, s.Gateways),
		Routers:         max(0, cmp.Or(o.Routers, s.Routers)),
		GatewaysPerHost: cmp.Or(o.GatewaysPerHost, s.GatewaysPerHost),
		DelayScale:      max(0, cmp.Or(o.DelayScale, s.DelayScale)),
		PushShare:       cmp.Or(o.PushShare, s.PushShare),
		HTTPS:           o.HTTPS || s.HTTPS,
	}
}

// manifest is all that a lab must remember. The rest follows from it. It names
// no path, so the folder can be moved.
type manifest struct {
	shape
	// Application is as in Options.
	Application string `json:"application,omitempty"`
	// Backup is as in config.Spec. It is empty in a lab that b12e7723 made, whose nodes may go back to that.
	Backup string `json:"backup,omitempty"`
	// History is nil if all of it stays on the stores.
	History    *config.History `json:"history,omitempty"`
	ArchiveKey string          `json:"archive_key,omitempty"`
	// Standbys is as in config.Spec.
	Standbys int `json:"standbys,omitempty"`
	// Ports has each port by its use, such as "store-a1/metrics".
	Ports       map[string]uint16 `json:"ports"`
	RegionSpecs []config.Region   `json:"regions,omitempty"`
	// Sites counts those that the lab has ever had. AddedSites of them came after its first start, and RemovedSites have left.
	AddedSites   int      `json:"added_sites,omitempty"`
	RemovedSites []string `json:"removed_sites,omitempty"`
	// MovedMembers has the site of each member that has been moved.
	MovedMembers map[string]string `json:"moved_members,omitempty"`
}

func (l *Lab) manifestPath() string { return l.path("lab.json") }

func (l *Lab) readManifest() error {
	l.Sites = geography.UsualSites // unless the file says
	err := readFile(l.manifestPath(), &l.manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w in %s: make one with `cellgate lab up`", ErrNoLab, l.dir)
	}
	return cmp.Or(err, CheckSites(l.Sites))
}

// The uses of ports.
const (
	useWire    = "wire"
	useHTTP    = "http"
	useAdmin   = "admin"
	useMetrics = "metrics"
	useControl = "control"
)

// usesByRole has a role's ports. The first shows that a node has started.
var usesByRole = map[cell.Role][]string{
	cell.RoleController: {useAdmin, useWire, useMetrics},
	cell.RoleStore:      {useWire, useMetrics},
	cell.RoleRouter:     {useWire, useMetrics},
	cell.RoleGateway:    {useHTTP, useMetrics},
}

func portKey(owner, use string) string { return owner + "/" + use }

func (m *manifest) address(owner, use string) netip.AddrPort {
	return loopback(m.Ports[portKey(owner, use)])
}

func (m *manifest) url(owner, use string) string {
	if m.HTTPS && (use == useHTTP || use == useAdmin) {
		return "https://" + m.address(owner, use).String()
	}
	return "http://" + m.address(owner, use).String()
}

// nodes lists the members, the stores, the routers and then the gateways, without pids.
func (l *Lab) nodes() []Node {
	var nodes []Node
	for i := range cell.Members {
		site, suffix := geography.MemberSite(i, l.Sites-l.AddedSites)
		n := l.node(cell.RoleController, geography.Names(l.Sites)[site], suffix)
		n.Site, n.AdminURL = cmp.Or(l.MovedMembers[n.Name], n.Site), l.url(n.Name, useAdmin)
		nodes = append(nodes, n)
	}
	for _, site := range l.SiteNames() {
		for i := range l.Stores {
			nodes = append(nodes, l.node(cell.RoleStore, site, fmt.Sprint(i+1)))
		}
	}
	for _, site := range l.SiteNames() {
		for i := range l.Routers {
			nodes = append(nodes, l.node(cell.RoleRouter, site, fmt.Sprint(i+1)))
		}
		for i := 0; l.Routers > 0 && l.GatewaysPerHost > 1 && i+1 < l.Gateways; i += l.GatewaysPerHost {
			nodes = append(nodes, l.hostRouter(site, i))
		}
	}
	// The first gateway of every site is chosen for push faults before the
	// second of any, so that the chosen ones are spread over the sites.
	chosen := int(math.Round(l.PushShare * float64(l.Gateways*l.Sites)))
	if l.PushShare > 0 {
		chosen = max(chosen, 1)
	}
	for s, site := range l.SiteNames() {
		for i := range l.Gateways {
			n := l.node(cell.RoleGateway, site, fmt.Sprint(i+1))
			n.URL, n.PushFaults = l.url(n.Name, useHTTP), i*l.Sites+s < chosen
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// OnHost reports whether the node is the router of a host.
func (n Node) OnHost() bool { return n.onHost }

// hostRouter returns the router that a site's i-th gateway has on its host, if it shares that with others.
func (l *Lab) hostRouter(site string, i int) Node {
	n := l.node(cell.RoleRouter, site, fmt.Sprint("-host", i/max(l.GatewaysPerHost, 1)+1))
	n.onHost = true
	return n
}

func (l *Lab) node(role cell.Role, site, number string) Node {
	name := string(role) + "-" + site + number
	return Node{
		Name: name, Role: role, Site: site,
		DataDir:    l.path(dataFolder, name),
		MetricsURL: l.url(name, useMetrics),
		Log:        l.process(name).log,
	}
}

// dataFolder holds a folder for each node.
const dataFolder = "data"

// portKeys lists the uses for which the lab needs a port.
func (l *Lab) portKeys() []string {
	var keys []string
	for _, site := range l.SiteNames() {
		keys = append(keys, portKey(proxyName(site), useControl))
	}
	for _, d := range l.detours() {
		keys = append(keys, portKey(d.view.name(), d.to.Name))
	}
	for _, n := range l.nodes() {
		for _, use := range usesByRole[n.Role] {
			keys = append(keys, portKey(n.Name, use))
		}
	}
	return keys
}

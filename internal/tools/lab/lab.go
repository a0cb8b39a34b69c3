// Package lab runs a cluster on one machine, each node its own
// process, with wide-area delay and faults applied from outside the nodes.
//
// A lab is a folder. No daemon looks after it: every command reads the folder,
// acts and exits, so any process may drive a lab that another one started.
//
//	lab.json       sizes and ports
//	cluster.yaml   the configuration for tools, with direct addresses
//	site-*.yaml    the nodes' configurations, which lead through the proxies
//	wan.json       the network's routes, delays and faults
//	bin/ data/ logs/ run/
package lab

import (
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

var (
	// ErrNoLab means that a folder holds no lab.
	ErrNoLab = errors.New("no lab")
	// ErrDown means that the lab must be up for this.
	ErrDown = errors.New("the lab is down: start it with `cellgate lab up`")
	// ErrInvalid marks an argument that makes no sense. Nothing was changed.
	ErrInvalid = errors.New("invalid argument")
)

// Lab is a handle on a lab's folder. It is safe for concurrent use, and keeps
// the sizes and ports that the lab had when it was opened.
type Lab struct {
	// Tokens are the named ones that UpdateKeys gives the lab. Its folder does not keep the list.
	Tokens []config.TokenSpec

	dir      string // absolute
	tethered bool
	// storeFlags, cores and storeThreads are as in Options.
	storeFlags   []string
	cores        string
	storeThreads int
	manifest
}

// Open returns the lab in dir, running or not. It fails with ErrNoLab if there
// is none.
func Open(dir string) (*Lab, error) {
	abs, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	l := &Lab{dir: abs}
	if err := l.readManifest(); err != nil {
		return nil, err
	}
	return l, nil
}

// Dir is the lab's folder, as an absolute path.
func (l *Lab) Dir() string { return l.dir }

// ConfigPath is the configuration for tools, which reaches every node directly.
func (l *Lab) ConfigPath() string { return l.path(config.FileName) }

func (l *Lab) path(elem ...string) string {
	return filepath.Join(append([]string{l.dir}, elem...)...)
}

// RoundTrip is the delay there and back between two sites. It is zero within a
// site, and for a name that is no site's.
func (l *Lab) RoundTrip(a, b string) time.Duration {
	from, to := l.siteIndex(a), l.siteIndex(b)
	if from < 0 || to < 0 {
		return 0
	}
	return time.Duration(float64(geography.RoundTrip(cell.Site(from), cell.Site(to))) * l.DelayScale)
}

// Info describes a lab to its clients.
type Info struct {
	// Token is for the wallet API, and AdminToken for imports and operations.
	Token      string       `json:"token"`
	AdminToken string       `json:"admin_token"`
	Nodes      []Node       `json:"nodes"`
	Regions    cell.Regions `json:"regions,omitempty"`
	// trust is nil unless the gateways serve HTTPS.
	trust *tls.Config
}

// Node is one of the lab's processes.
type Node struct {
	Name string    `json:"name"`
	Role cell.Role `json:"role"`
	// onHost marks the router of a host.
	onHost bool
	Site   string `json:"site"`
	// PID is zero if the node is down.
	PID int `json:"pid"`
	// DataDir stays empty for a gateway, which keeps nothing.
	DataDir string `json:"data_dir"`
	// URL is a gateway's wallet API, and empty for the other roles.
	URL string `json:"url"`
	// AdminURL is a controller member's admin API and web page.
	AdminURL   string `json:"admin_url,omitempty"`
	MetricsURL string `json:"metrics_url"`
	Log        string `json:"log"`
	// PushFaults marks a gateway that DelayPush and BlockPush act on.
	PushFaults bool `json:"push_faults,omitempty"`
}

// Gateways returns the gateways, by site.
func (i Info) Gateways() []Node {
	return slices.DeleteFunc(slices.Clone(i.Nodes), func(n Node) bool { return n.Role != cell.RoleGateway })
}

// Info lists the lab's nodes as they are now.
func (l *Lab) Info() (Info, error) {
	info, err := l.access()
	if err != nil {
		return Info{}, err
	}
	info.Nodes = l.nodes()
	for i, n := range info.Nodes {
		info.Nodes[i].PID, err = l.process(n.Name).pid()
		if err != nil {
			return Info{}, err
		}
	}
	return info, nil
}

// SiteNames returns the lab's sites.
func (l *Lab) SiteNames() []string {
	return slices.DeleteFunc(geography.Names(l.Sites), func(name string) bool { return slices.Contains(l.RemovedSites, name) })
}

// siteIndex returns a site's place in the lab's geography, or -1.
func (l *Lab) siteIndex(name string) int { return slices.Index(geography.Names(l.Sites), name) }

func (l *Lab) parseSite(name string) (cell.Site, error) {
	if !slices.Contains(l.SiteNames(), name) {
		return 0, fmt.Errorf("%w: no site %q: the sites are %s", ErrInvalid, name, strings.Join(l.SiteNames(), ", "))
	}
	return cell.Site(l.siteIndex(name)), nil
}

// find returns the node with this name, or the nodes of the site with it.
func (l *Lab) find(nodeOrSite string) ([]Node, error) {
	nodes := slices.DeleteFunc(l.nodes(), func(n Node) bool { return n.Name != nodeOrSite && n.Site != nodeOrSite })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%w: no node or site %q: `cellgate lab info` lists them", ErrInvalid, nodeOrSite)
	}
	return nodes, nil
}

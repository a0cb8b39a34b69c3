package config

import (
	"cmp"
	"fmt"

	"go.yaml.in/yaml/v3"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Spec is the short file that an operator writes: which hosts do what.
type Spec struct {
	// DataDir holds a folder for each member and store. A relative path starts
	// at the folder of cluster.yaml. The default is DefaultDataDir.
	DataDir   string `yaml:"data_dir"`
	PlainHTTP bool   `yaml:"plain_http"`
	// ArchiveKey names a file of keys, with which the backup and cold history are encrypted. A relative path starts as DataDir's does.
	ArchiveKey string `yaml:"archive_key"`
	// NoMetrics gives no node a metrics address.
	NoMetrics bool `yaml:"no_metrics"`
	// Backup is empty or NoBackup.
	Backup string `yaml:"backup"`
	// Standbys is 1 or 2; see standbys.go. Zero means 1.
	Standbys int `yaml:"standbys"`
	// History is nil if all of it stays on the stores.
	History *History `yaml:"history"`
	// PublicNames are more names for the gateways' certificates, such as that
	// of a load balancer in front of them.
	PublicNames []string    `yaml:"public_names"`
	Ports       Ports       `yaml:"ports"`
	Sites       []SiteSpec  `yaml:"sites"`
	Regions     []Region    `yaml:"regions"`
	Tokens      []TokenSpec `yaml:"tokens"`
	// Application names the program's application. Empty means the wallet.
	Application string `yaml:"-"`
	// WritingScopes are those of the application that allow any write. A new token with one must name its tenant.
	WritingScopes []string `yaml:"-"`

	source *source
}

// SiteSpec lists one site's hosts.
type SiteSpec struct {
	Name string `yaml:"name"`
	// A site has no member of the controller, one in Controller, or up to two in Controllers.
	Controller  Host   `yaml:"controller"`
	Controllers []Host `yaml:"controllers"`
	Stores      []Host `yaml:"stores"`
	// Routers are the site's own. If it has any, each host with several gateways gets one too.
	Routers  []Host `yaml:"routers"`
	Gateways []Host `yaml:"gateways"`
}

// Host is a machine and what runs on it. In a file, a bare string is its Host.
type Host struct {
	// Host is a DNS name or an IP address, with no port.
	Host string `yaml:"host"`
	// Name names the node. Without one, Init makes a name and recognises the
	// node on a later run by its site and host.
	Name string `yaml:"name"`
	// Count is the number of stores, routers or gateways on the host. Nil means one.
	Count *int `yaml:"count"`
	// Machine, if set, stands for Host in deciding which gateways share a router, and
	// names that router. It lets a lab pretend to have many hosts.
	Machine string `yaml:"-"`
}

// UnmarshalYAML reads either form of a Host.
func (h *Host) UnmarshalYAML(n *yaml.Node) error {
	if n.Kind == yaml.ScalarNode {
		return n.Decode(&h.Host)
	}
	type fields Host
	return n.Decode((*fields)(h))
}

func (h Host) count() int {
	if h.Count == nil {
		return 1
	}
	return *h.Count
}

// Ports gives the first port of each kind on a host. Zero means the default.
type Ports struct {
	Controller int `yaml:"controller"`
	Admin      int `yaml:"admin"`
	Store      int `yaml:"store"`
	Gateway    int `yaml:"gateway"`
	Metrics    int `yaml:"metrics"`
	Router     int `yaml:"router,omitempty"`
}

// DefaultDataDir is where nodes keep their data unless the Spec says otherwise.
const DefaultDataDir = "/var/lib/cellgate"

// maxPerHost keeps a full host's default ports below 16384, where some systems
// start those that they hand out for outgoing connections.
const maxPerHost = 4000

func (p Ports) withDefaults() Ports {
	return Ports{
		Controller: cmp.Or(p.Controller, 7000),
		Admin:      cmp.Or(p.Admin, 7050),
		Store:      cmp.Or(p.Store, 7100),
		Router:     cmp.Or(p.Router, 7500),
		Gateway:    cmp.Or(p.Gateway, 8000),
		Metrics:    cmp.Or(p.Metrics, 12000),
	}
}

// LoadSpec reads and checks a file of sites. An error names the line and cause.
func LoadSpec(path string) (*Spec, error) {
	src, err := readSource(path)
	if err != nil {
		return nil, err
	}
	return parseSpec(src)
}

func parseSpec(src *source) (*Spec, error) {
	s := &Spec{source: src}
	if err := src.decode(s); err != nil {
		return nil, err
	}
	if err := s.check(); err != nil {
		return nil, src.locate(err)
	}
	return s, nil
}

func (s *Spec) check() error {
	var v checker
	v.siteCount(len(s.Sites))
	v.backup(s.Backup)
	v.history(at("history"), s.History)
	for i, name := range s.PublicNames {
		v.host(at("public_names", i), name)
	}
	p := s.Ports
	for _, port := range []struct {
		key   string
		first int
	}{{"controller", p.Controller}, {"admin", p.Admin}, {"store", p.Store}, {"router", p.Router}, {"gateway", p.Gateway}, {"metrics", p.Metrics}} {
		v.require(port.first >= 0 && port.first <= maxPort, at("ports", port.key), "port %d is not from 1 to %d", port.first, maxPort)
	}
	members := 0
	for i, site := range s.Sites {
		site.check(&v, at("sites", i))
		members += len(site.members(nil))
	}
	v.memberCount(members, len(s.Sites))
	v.regions(s.Regions, s.siteNames())
	v.standbys(s.Standbys, s.Regions, s.siteNames())
	v.require(len(s.Tokens) <= maxNamedTokens, at("tokens"), "there are %d named tokens, and the most is %d", len(s.Tokens), maxNamedTokens)
	for i, t := range s.Tokens {
		t.check(&v, at("tokens", i))
	}
	return v.err
}

func (s SiteSpec) check(v *checker, p place) {
	v.name(p.at("name"), "site", s.Name)
	v.require(s.Controller == Host{} || s.Controllers == nil, p.at("controllers"), "site %q has both controller and controllers: list its members under one", s.Name)
	v.membersAtSite(p.at("controllers"), s.Name, len(s.Controllers))
	for _, m := range s.members(p) {
		m.check(v, m.place)
		v.require(m.count() == 1, m.place.at("count"), "a controller has no count: list two under controllers")
	}
	v.require(len(s.Stores) > 0, p.at("stores"), "site %q has no stores", s.Name)
	s.checkHosts(v, p.at("stores"), cell.RoleStore, s.Stores)
	s.checkHosts(v, p.at("routers"), cell.RoleRouter, s.Routers)
	s.checkHosts(v, p.at("gateways"), cell.RoleGateway, s.Gateways)
}

func (s SiteSpec) checkHosts(v *checker, p place, role cell.Role, hosts []Host) {
	for i, h := range hosts {
		h.check(v, p.at(i))
		v.require(role == cell.RoleGateway || h.Name == "" || h.count() == 1, p.at(i, "count"), "%ss with a name must be listed one by one", role)
		if h.Name == "" {
			v.once(p.at(i), fmt.Sprintf("%s host %q of site %q", role, h.Host, s.Name), "; give it a count or a name to run several")
		}
	}
}

func (h Host) check(v *checker, p place) {
	v.host(p.at("host"), h.Host)
	if h.Name != "" {
		v.name(p.at("name"), "node", h.Name)
	}
	v.require(h.count() >= 1 && h.count() <= maxPerHost, p.at("count"), "count %d is not from 1 to %d", h.count(), maxPerHost)
}

// Package config reads and writes a cluster's files: the short list of sites
// that an operator writes, and the cluster.yaml, certificates and tokens that
// Init makes from it.
package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// FileName is the name that Init gives a cluster's configuration.
	FileName = "cluster.yaml"
	// Version numbers the layout of cluster.yaml and the files beside it.
	// Version 1 had no revision, no last line, and one certificate for a site's gateways.
	// Version 2 had no history, did not name its CAs, and kept no list of withdrawn tokens.
	Version = 3
)

// Cluster is a cluster's configuration. It holds no secret. A running node
// shares one between goroutines, so change only a Clone.
type Cluster struct {
	Version int    `yaml:"version"`
	ID      string `yaml:"id"`
	// Revision rises with each run of Init that changes something.
	Revision uint64 `yaml:"revision,omitempty"`
	// KeyDir holds the certificates and tokens. Load makes it absolute.
	KeyDir string `yaml:"key_dir"`
	// ArchiveKey is empty, or names the file that ArchiveKeys reads.
	ArchiveKey string `yaml:"archive_key,omitempty"`
	// PlainHTTP turns TLS off for the wallet and admin APIs, never between nodes.
	PlainHTTP bool `yaml:"plain_http"`
	// Backup is empty or NoBackup.
	Backup string `yaml:"backup,omitempty"`
	// Standbys is 2, or zero for one; see standbys.go.
	Standbys int `yaml:"standbys,omitempty"`
	// ColdHistory is the Spec's History. HistoryOf gives a cell's.
	ColdHistory *History `yaml:"cold_history,omitempty"`
	// WalletTokens and AdminTokens list the tokens that are valid, oldest first.
	WalletTokens []Hash `yaml:"wallet_token_sha256"`
	AdminTokens  []Hash `yaml:"admin_token_sha256"`
	// NamedTokens are callers' tokens that are good only within their scopes.
	NamedTokens []NamedToken `yaml:"tokens,omitempty"`
	// Sites names the sites. A site's place here is its cell.Site, for ever.
	Sites []string `yaml:"sites,flow"`
	// RemovedSites has those of them that have left.
	RemovedSites []string `yaml:"removed_sites,flow,omitempty"`
	// Regions are in the order of their cells.
	Regions []Region `yaml:"regions,omitempty"`
	// LastMoved names the member that was last given another machine, and LastMovedIn is that revision.
	LastMoved   string `yaml:"last_moved_member,omitempty"`
	LastMovedIn uint64 `yaml:"last_moved_in,omitempty"`
	// Nodes has an entry for each member and store, and one for each group of
	// gateways. Gateways lists those one by one.
	Nodes []Node `yaml:"nodes"`
	// Retired lists removed stores, so that Init never reuses a name or an id.
	Retired []Retired `yaml:"retired,omitempty"`
	// Revoked lists the certificates that nodes and commands refuse.
	Revoked []Revoked `yaml:"revoked,omitempty"`
	// History has the ids of the latest revisions.
	History cell.Ancestry `yaml:"history,flow,omitempty"`
	// Authorities has the hash of each CA's certificate, oldest first. No other in CAFile is trusted.
	Authorities []Hash `yaml:"ca_sha256,omitempty"`
	// Superseded has those of Authorities whose certificates have all been renewed under a later one.
	Superseded []Hash `yaml:"superseded_sha256,omitempty"`
	// Endorsements has the certificate of each CA but the oldest, signed by the one before it. With
	// them a node that has not been given a new CA can still check what that one signs.
	Endorsements []Endorsement `yaml:"endorsements,omitempty"`
	// Withdrawn has the hash of each token and CA that was once valid, and can never be again.
	Withdrawn []Hash `yaml:"withdrawn_sha256,omitempty"`
	// Signature is the CA's, in base64, over the rest of the file (see Roster) or else over its RevocationList.
	Signature string `yaml:"signature,omitempty"`
	// Ports is what Init counted from. While it is unchanged, nodes keep theirs.
	Ports Ports `yaml:"ports,flow,omitempty"`
	// Complete is the file's last key, so a file that was cut short lacks it.
	Complete bool `yaml:"complete,omitempty"`

	topology *cell.Topology
	// heeded, unless it is nil, is the later revision whose tokens and revocations these are.
	heeded *Cluster
}

// Node describes one process, or a group of gateways on one host.
type Node struct {
	Name     string    `yaml:"name"`
	Role     cell.Role `yaml:"role"`
	SiteName string    `yaml:"site"`
	// Site is the place of SiteName in Cluster.Sites. Load and Init set it.
	Site cell.Site `yaml:"-"`
	// ID is zero for a gateway.
	ID cell.NodeID `yaml:"id,omitempty"`
	// Address is where other nodes dial a member, a store or a router.
	Address string `yaml:"address,omitempty"`
	// HTTP is where clients reach a gateway's wallet API or a member's admin API.
	HTTP string `yaml:"http,omitempty"`
	// Listen and HTTPListen say where to listen, if that differs from where
	// others connect, as it does behind a proxy.
	Listen     string `yaml:"listen,omitempty"`
	HTTPListen string `yaml:"http_listen,omitempty"`
	// Metrics is where Prometheus scrapes the node. Empty means nowhere.
	Metrics string `yaml:"metrics,omitempty"`
	// DataDir is empty for a gateway. Load makes it absolute.
	DataDir string `yaml:"data_dir,omitempty"`
	// relativeDataDir says that it was given as a relative path inside the folder, and so moves with the file.
	relativeDataDir bool
	// Count, if above 1, makes this a group of gateways on consecutive ports,
	// named NAME, NAME.2, NAME.3 and so on. Each of 2,000 gateways reads the
	// file, so it must not grow with their number.
	Count int `yaml:"count,omitempty"`
	// Router names the router on a gateway's host, if there is one.
	Router string `yaml:"router,omitempty"`
	// HostRouter marks a router that serves one host's gateways, and not its whole site.
	HostRouter bool `yaml:"host_router,omitempty"`
}

// Topology returns the sites, members and stores, as they were when loaded.
func (c *Cluster) Topology() *cell.Topology { return c.topology }

// Clone returns a copy that can be changed and saved.
func (c *Cluster) Clone() *Cluster {
	d := *c
	d.WalletTokens, d.AdminTokens = slices.Clone(c.WalletTokens), slices.Clone(c.AdminTokens)
	d.Sites, d.Nodes, d.Retired = slices.Clone(c.Sites), slices.Clone(c.Nodes), slices.Clone(c.Retired)
	d.RemovedSites, d.Regions = slices.Clone(c.RemovedSites), slices.Clone(c.Regions)
	d.Revoked, d.NamedTokens = slices.Clone(c.Revoked), slices.Clone(c.NamedTokens)
	d.History, d.Authorities, d.Withdrawn = slices.Clone(c.History), slices.Clone(c.Authorities), slices.Clone(c.Withdrawn)
	d.Endorsements, d.Superseded = slices.Clone(c.Endorsements), slices.Clone(c.Superseded)
	for i := range d.NamedTokens {
		t := &d.NamedTokens[i]
		t.Scopes, t.Hashes, t.Accounts = slices.Clone(t.Scopes), slices.Clone(t.Hashes), slices.Clone(t.Accounts)
	}
	return &d
}

// Named looks up one process by name.
func (c *Cluster) Named(name string) (Node, bool) {
	group, suffix, numbered := strings.Cut(name, ".")
	number := 1
	if numbered {
		number, _ = strconv.Atoi(suffix) // A bad number is 0, which no process has.
	}
	for _, n := range c.Nodes {
		if n.Name == group && number >= 1 && number <= n.processes() {
			n = n.process(number - 1)
			if n.Name == name {
				return n, true
			}
		}
	}
	return Node{}, false
}

// Node looks up a member or a store by id.
func (c *Cluster) Node(id cell.NodeID) (Node, bool) {
	i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.ID == id })
	if id == 0 || i < 0 {
		return Node{}, false
	}
	return c.Nodes[i], true
}

// Members returns the controller's members, by id.
func (c *Cluster) Members() []Node { return c.withRole(cell.RoleController) }

// Stores returns the stores, by id.
func (c *Cluster) Stores() []Node { return c.withRole(cell.RoleStore) }

// Routers returns the sites' and the hosts' routers, by id.
func (c *Cluster) Routers() []Node { return c.withRole(cell.RoleRouter) }

// Gateways returns each gateway process.
func (c *Cluster) Gateways() []Node { return c.withRole(cell.RoleGateway) }

func (c *Cluster) withRole(role cell.Role) []Node {
	var nodes []Node
	for _, n := range c.Nodes {
		for i := 0; n.Role == role && i < n.processes(); i++ {
			nodes = append(nodes, n.process(i))
		}
	}
	slices.SortStableFunc(nodes, func(a, b Node) int { return int(a.ID) - int(b.ID) })
	return nodes
}

// URL returns the base of a gateway's wallet API or a member's admin API.
func (c *Cluster) URL(n Node) string {
	if c.PlainHTTP {
		return "http://" + n.HTTP
	}
	return "https://" + n.HTTP
}

// ListenAddress is where a member or a store accepts other nodes.
func (n Node) ListenAddress() string { return listenAddress(n.Listen, n.Address) }

// HTTPListenAddress is where a gateway or a member accepts HTTP clients.
func (n Node) HTTPListenAddress() string { return listenAddress(n.HTTPListen, n.HTTP) }

// MetricsListenAddress is where the node serves metrics, or empty.
func (n Node) MetricsListenAddress() string { return listenAddress("", n.Metrics) }

// listenAddress picks every interface, because the name that others dial often
// means something else on the host itself. A loopback address stays private.
func listenAddress(override, public string) string {
	if override != "" || public == "" {
		return override
	}
	host, port, _ := splitAddress(public) // Checked when loaded.
	if ip, err := netip.ParseAddr(host); host == "localhost" || err == nil && ip.IsLoopback() {
		return public
	}
	return joinAddress("", port)
}

func (n Node) processes() int { return max(n.Count, 1) }

// process returns process i of a group, counting from 0.
func (n Node) process(i int) Node {
	n.Count = 0
	if i == 0 {
		return n
	}
	n.Name += "." + strconv.Itoa(i+1)
	for _, address := range []*string{&n.HTTP, &n.HTTPListen, &n.Metrics} {
		if host, port, err := splitAddress(*address); err == nil {
			*address = joinAddress(host, port+i)
		}
	}
	return n
}

// Host is the machine that the node runs on.
func (n Node) Host() string {
	address := n.Address
	if address == "" {
		address = n.HTTP
	}
	host, _, _ := splitAddress(address) // Checked when loaded.
	return host
}

const maxPort = 1<<16 - 1

func splitAddress(address string) (host string, port int, err error) {
	host, digits, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, errors.New("it should be HOST:PORT")
	}
	port, err = strconv.Atoi(digits)
	if err != nil || port < 1 || port > maxPort {
		return "", 0, fmt.Errorf("its port should be from 1 to %d", maxPort)
	}
	return host, port, nil
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// index fills in what is derived from a valid configuration.
func (c *Cluster) index() {
	c.topology = &cell.Topology{SiteNames: make([]string, len(c.Sites)), Revision: c.Revision, Ancestry: c.History, TwoStandbys: c.twoStandbys(), NoBackup: c.Backup == NoBackup}
	c.indexRegions()
	for _, r := range c.Retired {
		c.topology.LastRemoved = max(c.topology.LastRemoved, r.ID)
	}
	for i := range c.Nodes {
		c.Nodes[i].Site = cell.Site(slices.Index(c.Sites, c.Nodes[i].SiteName))
	}
	for _, n := range append(c.Members(), c.Stores()...) {
		c.topology.Nodes = append(c.topology.Nodes, cell.Node{ID: n.ID, Name: n.Name, Site: n.Site})
		c.topology.SiteNames[n.Site] = n.SiteName // A site that was removed counts while any of its stores is kept.
	}
}

package lab

import (
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxListedGateways is the most gateways in a site for which their view lists
// those of all the others. Every gateway parses its view when it starts. Stores and
// members need the whole list, as they let in nobody else.
const maxListedGateways = 20

// Config loads the configuration for tools.
func (l *Lab) Config() (*config.Cluster, error) { return config.Load(l.ConfigPath()) }

// UpdateKeys replaces tokens or certificates, as `cellgate init` would. Running
// nodes notice the new files by themselves.
func (l *Lab) UpdateKeys(changes config.Changes) error {
	return l.locked(func() error { return l.configure(changes) })
}

// IssueKeys is the first half of UpdateKeys: nodes get their new certificates, but
// keep their configurations until the next UpdateKeys.
func (l *Lab) IssueKeys(changes config.Changes) error {
	return l.locked(func() error {
		_, err := l.writeKeys(changes)
		return err
	})
}

// access returns what a client needs, apart from the nodes.
func (l *Lab) access() (Info, error) {
	cluster, err := l.Config()
	if err != nil {
		return Info{}, err
	}
	wallet, walletErr := cluster.Token(config.WalletToken)
	admin, adminErr := cluster.Token(config.AdminToken)
	trust, trustErr := cluster.ClientTLS(cell.RoleGateway)
	return Info{Token: wallet, AdminToken: admin, Regions: cluster.Topology().Regions, trust: trust}, errors.Join(walletErr, adminErr, trustErr)
}

// configure writes the keys, cluster.yaml and every view. The caller holds the
// lab's lock.
func (l *Lab) configure(changes config.Changes) error {
	cluster, err := l.writeKeys(changes)
	if err != nil {
		return err
	}
	for _, site := range l.SiteNames() {
		err = errors.Join(err, l.saveView(cluster, view{site: site}), l.saveView(cluster, view{site: site, gateways: true}))
		if l.PushShare > 0 {
			err = errors.Join(err, l.saveView(cluster, view{site: site, push: true, gateways: true}))
		}
	}
	return err
}

// writeKeys writes the keys and cluster.yaml. The caller holds the lab's lock.
func (l *Lab) writeKeys(changes config.Changes) (*config.Cluster, error) {
	cluster, err := config.Init(l.spec(), l.dir, changes)
	if err != nil {
		return nil, err
	}
	for i := range cluster.Nodes {
		l.setAddresses(&cluster.Nodes[i])
	}
	return cluster, cluster.Save(l.ConfigPath())
}

// spec describes the lab as an operator would describe a real cluster.
func (l *Lab) spec() *config.Spec {
	spec := &config.Spec{Application: l.Application, DataDir: dataFolder, PlainHTTP: !l.HTTPS, Sites: make([]config.SiteSpec, len(l.SiteNames()))}
	spec.Regions, spec.Backup, spec.History = slices.Clone(l.RegionSpecs), l.Backup, l.History
	for i, r := range spec.Regions {
		if r.Sites != nil { // A lab has no places of a region's own.
			spec.Regions[i].History = l.History
		}
	}
	spec.Tokens, spec.ArchiveKey, spec.Standbys = l.Tokens, l.ArchiveKey, l.Standbys
	for _, n := range l.nodes() {
		site := &spec.Sites[slices.Index(l.SiteNames(), n.Site)]
		site.Name = n.Site
		host := config.Host{Host: loopback(0).Addr().String(), Name: n.Name}
		switch n.Role {
		case cell.RoleController:
			site.Controllers = append(site.Controllers, host)
		case cell.RoleStore:
			site.Stores = append(site.Stores, host)
		case cell.RoleRouter:
			if !n.onHost { // Init adds the others.
				site.Routers = append(site.Routers, host)
			}
		case cell.RoleGateway:
			host.Machine = l.hostRouter(n.Site, len(site.Gateways)).Name
			site.Gateways = append(site.Gateways, host)
		}
	}
	return spec
}

func (l *Lab) setAddresses(n *config.Node) {
	fields := map[string]*string{useWire: &n.Address, useHTTP: &n.HTTP, useAdmin: &n.HTTP, useMetrics: &n.Metrics}
	for _, use := range usesByRole[n.Role] {
		*fields[use] = l.address(n.Name, use).String()
	}
}

// saveView writes the configuration with a view's detours in place of the real
// addresses. Admin and metrics addresses stay direct, as they are for clients.
func (l *Lab) saveView(direct *config.Cluster, v view) error {
	cluster := direct.Clone()
	if v.gateways && l.Gateways > maxListedGateways {
		cluster.Nodes = slices.DeleteFunc(cluster.Nodes, func(n config.Node) bool {
			return n.Role == cell.RoleGateway && n.SiteName != v.site
		})
	}
	for i, n := range cluster.Nodes {
		switch {
		case n.Role == cell.RoleController && v.push:
			cluster.Nodes[i].Address = l.address(v.name(), n.Name).String()
		case n.Role.KeepsData() && n.SiteName != v.site:
			cluster.Nodes[i].Address = l.address(view{site: v.site}.name(), n.Name).String()
		}
	}
	return cluster.Save(l.path(v.file()))
}

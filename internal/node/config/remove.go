package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Retired is a store that has been removed from the cluster.
type Retired struct {
	Name string      `yaml:"name"`
	ID   cell.NodeID `yaml:"id"`
	// SiteName and Address let a removal be undone. Version 1 did not keep them.
	SiteName string `yaml:"site,omitempty"`
	Address  string `yaml:"address,omitempty"`
}

// MissingStores is the error for a file of sites that leaves out stores whose
// removal nobody has asked for. An edited host looks just the same.
type MissingStores struct{ Stores []Node }

func (m *MissingStores) Error() string {
	var names []string
	for _, n := range m.Stores {
		names = append(names, n.Name)
	}
	return fmt.Sprintf("the file of sites no longer has %s, and nothing was written.\n"+
		"If a store only has a new address, name it there: {host: NEW, name: %s}.\n"+
		"To remove a store, drain it and then run `cellgate store retire`, or pass --remove-store %s.\n"+
		"For a whole site there are `cellgate site drain` and `cellgate site retire`.\n"+
		"If you distrust its machine, pass --revoke %[3]s as well",
		strings.Join(names, ", "), names[0], strings.Join(names, ","))
}

func (c *Cluster) retire(removed []Node) {
	for _, n := range removed {
		if n.Role == cell.RoleStore {
			c.Retired = append(c.Retired, Retired{n.Name, n.ID, n.SiteName, n.Address})
		}
	}
}

func (c *Cluster) isRetired(name string) bool {
	return slices.ContainsFunc(c.Retired, func(r Retired) bool { return r.Name == name })
}

// checkRemovals requires that the stores which leave old are those that were named.
func (c *Cluster) checkRemovals(old *Cluster, ch Changes) error {
	for _, name := range ch.RemoveStores {
		if !c.isRetired(name) {
			return fmt.Errorf("cannot remove %q: give the name of a store that the file of sites no longer has", name)
		}
	}
	missing := slices.DeleteFunc(old.Stores(), func(n Node) bool { return !c.isRetired(n.Name) || slices.Contains(ch.RemoveStores, n.Name) })
	if len(missing) > 0 {
		return &MissingStores{missing}
	}
	return nil
}

// WithStores returns the configuration as if these stores had never been removed.
func (c *Cluster) WithStores(names []string) (*Cluster, error) {
	var stores []Node
	for _, name := range names {
		i := slices.IndexFunc(c.Retired, func(r Retired) bool { return r.Name == name && r.Address != "" })
		if i < 0 {
			return nil, fmt.Errorf("cannot restore %q: %s lists no retired store of that name with an address", name, FileName)
		}
		stores = append(stores, c.Retired[i].Node())
	}
	return c.Keeping(stores), nil
}

// Node describes the store as far as its peers need.
func (r Retired) Node() Node {
	return Node{Name: r.Name, Role: cell.RoleStore, SiteName: r.SiteName, ID: r.ID, Address: r.Address}
}

// Keeping returns a copy of the configuration that has some stores which it had dropped.
// Their revocations stand.
func (c *Cluster) Keeping(stores []Node) *Cluster {
	c = c.Clone()
	for _, n := range stores {
		c.Retired = slices.DeleteFunc(c.Retired, func(r Retired) bool { return r.ID == n.ID })
		if _, listed := c.Node(n.ID); !listed {
			c.Nodes = append(c.Nodes, n)
		}
	}
	c.index()
	return c
}

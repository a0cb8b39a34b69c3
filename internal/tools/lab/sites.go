package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

// Each of these changes does to a running lab what an operator would do to a cluster: it runs init on
// another file of sites, copies the result to every node, and starts and stops processes. Each is refused where
// init would refuse it. Cells are left to the operator's commands, and faults stay in force. The Lab must not be in other use meanwhile.

// AddSite starts a site, which must have the next letter of the alphabet.
func (l *Lab) AddSite(ctx context.Context, site string) error {
	return l.changeSites(ctx, func(next *Lab) error {
		if slices.Index(geography.Names(cell.MaxSites), site) != next.Sites {
			return fmt.Errorf("%w: the lab has had sites a to %s, and a new one takes the next letter, up to i", ErrInvalid, geography.Names(next.Sites)[next.Sites-1])
		}
		next.Sites, next.AddedSites = next.Sites+1, next.AddedSites+1
		return nil
	})
}

// RemoveSite ends a site that has been retired and has no member, and takes it out of the regions.
func (l *Lab) RemoveSite(ctx context.Context, site string) error {
	return l.changeSites(ctx, func(next *Lab) error {
		if _, err := next.parseSite(site); err != nil {
			return err
		}
		if i := slices.IndexFunc(next.nodes(), func(n Node) bool { return n.Site == site }); i < cell.Members {
			return fmt.Errorf("%w: %s is at site %s: move it first, with `lab move-member`", ErrInvalid, next.nodes()[i].Name, site)
		}
		next.RemovedSites = append(next.RemovedSites, site)
		for i := range next.RegionSpecs {
			r := &next.RegionSpecs[i]
			r.Home, r.Near, r.Sites = remove(r.Home, site), remove(r.Near, site), remove(r.Sites, site)
			if len(r.Home) == 0 {
				r.Home, r.Near = r.Near, nil
			}
		}
		return nil
	})
}

func remove(names []string, name string) []string {
	return slices.DeleteFunc(names, func(other string) bool { return other == name })
}

// MoveMember starts a member at another site, on an empty folder.
func (l *Lab) MoveMember(ctx context.Context, member, site string) error {
	return l.changeSites(ctx, func(next *Lab) error {
		if !slices.ContainsFunc(next.nodes()[:cell.Members], func(n Node) bool { return n.Name == member && n.Site != site }) {
			return fmt.Errorf("%w: %q is not a member at another site: `cellgate lab info` lists them", ErrInvalid, member)
		}
		if next.MovedMembers == nil {
			next.MovedMembers = map[string]string{}
		}
		next.MovedMembers[member] = site
		// The proxies keep their old routes to it, so it needs new ones.
		maps.DeleteFunc(next.Ports, func(key string, _ uint16) bool { return strings.HasSuffix(key, portKey("", member)) })
		_, err := next.parseSite(site)
		return err
	})
}

// SetRegion gives one of the lab's regions other sites.
func (l *Lab) SetRegion(ctx context.Context, region config.Region) error {
	return l.changeSites(ctx, func(next *Lab) error {
		next.RegionSpecs = append(slices.DeleteFunc(next.RegionSpecs, func(r config.Region) bool { return r.Name == region.Name }), region)
		return nil
	})
}

func (l *Lab) changeSites(ctx context.Context, edit func(next *Lab) error) error {
	return l.locked(func() error {
		next := &Lab{dir: l.dir, tethered: l.tethered, storeFlags: l.storeFlags, cores: l.cores, storeThreads: l.storeThreads}
		if err := cmp.Or(next.readManifest(), edit(next)); err != nil {
			return err
		}
		if !l.Running() {
			return ErrDown
		}
		plan, err := admin.PlanInit(ctx, next.spec(), l.dir, config.Changes{})
		if err != nil {
			return err
		}
		ports := claims{}
		defer ports.release()
		if err := ports.assign(next.Ports, next.portKeys()); err != nil {
			return err
		}
		if err := writeFile(l.manifestPath(), &next.manifest); err != nil {
			return err
		}
		old := *l
		l.manifest = next.manifest
		var changes config.Changes
		for _, store := range plan.Cluster.Retired {
			changes.RemoveStores = append(changes.RemoveStores, store.Name)
		}
		if err := old.endLeavers(l); err != nil {
			return err
		}
		return l.startJoiners(ctx, &old, changes)
	})
}

// notIn lists the nodes that another manifest lacks, or has at another site.
func (l *Lab) notIn(other *Lab) []Node {
	others := other.nodes()
	return slices.DeleteFunc(l.nodes(), func(n Node) bool {
		return slices.ContainsFunc(others, func(o Node) bool { return o.Name == n.Name && o.Site == n.Site })
	})
}

// endLeavers stops the processes that next lacks, and erases their data. Gateways finish their work first.
func (l *Lab) endLeavers(next *Lab) error {
	leavers := l.notIn(next)
	_, err := l.group(slices.DeleteFunc(slices.Clone(leavers), func(n Node) bool { return n.Role != cell.RoleGateway })).terminate(stopPatience)
	proxies := slices.DeleteFunc(l.proxies(), func(p process) bool { return slices.Contains(next.proxies(), p) })
	err = errors.Join(err, append(l.group(leavers), proxies...).kill())
	for _, n := range leavers {
		err = errors.Join(err, os.RemoveAll(n.DataDir))
	}
	return err
}

func (l *Lab) startJoiners(ctx context.Context, old *Lab, changes config.Changes) (err error) {
	spec := l.healthySpec()
	spec.Faults, err = l.Faults()
	if err != nil {
		return err
	}
	if err := errors.Join(l.applySpec(ctx, spec), l.configure(changes)); err != nil {
		return err
	}
	started, err := l.launch(ctx, l.notIn(old))
	if err != nil {
		return err
	}
	return each(ctx, started, l.awaitListening)
}

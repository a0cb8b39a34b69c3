package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
)

// This file finds the objects that are in packs. A pack is written before its objects are removed,
// so whoever looks among the loose ones first, and then for packs, misses none.

const (
	// The packs of 16^groupDigits subfolders share a folder, which is called a group.
	groupDigits = 2
	// cachedLogFolders is how many subfolders of bundles have their indexes in memory. All those of manifests do.
	cachedLogFolders = 32
)

// packsOf returns the folder with the groups of the bundles' or the manifests' folder.
func (a *Archive) packsOf(folder string) string {
	return a.ID + "/packs" + strings.TrimPrefix(folder, a.ID)
}

// packStem starts the names of a subfolder's packs. Stems sort as their subfolders do.
func (a *Archive) packStem(subfolder string) string {
	stem := strings.TrimSuffix(a.packsOf(subfolder), "/")
	return stem[:len(stem)-groupDigits] + "/" + stem[len(stem)-groupDigits:]
}

// packedFrom returns the subfolder of a pack, or the start of the subfolders' names for a group.
func (a *Archive) packedFrom(packOrGroup string) string {
	group, name := path.Split(strings.TrimPrefix(packOrGroup, a.ID+"/packs"))
	if name != "" {
		name = name[:min(len(name), groupDigits)] + "/"
	}
	return a.ID + strings.TrimSuffix(group, "/") + name
}

// packList is a pointer that names all of a subfolder's packs.
func (a *Archive) packList(subfolder string) string {
	return a.ID + "/packed" + strings.TrimSuffix(strings.TrimPrefix(subfolder, a.ID), "/")
}

func subfolderOf(name string) string { return name[:strings.LastIndexByte(name, '/')+1] }

// packCache has the indexes that were read lately.
type packCache struct {
	searches singleflight.Group

	mu sync.Mutex
	// packs is by subfolder. logFolders has those of bundles, in the order in which they came.
	packs      map[string][]*pack
	logFolders []string
	// clearings counts the calls of clear. An index whose download began before one is not kept.
	clearings atomic.Uint64
}

// clear has every index read again, as by a new process.
func (c *packCache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.packs, c.logFolders = nil, nil
	c.clearings.Add(1)
}

func (c *packCache) of(subfolder string) []*pack {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.packs[subfolder]
}

func (c *packCache) add(subfolder string, p *pack, ofLog bool, clearings uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if clearings != c.clearings.Load() {
		return
	}
	if c.packs == nil {
		c.packs = map[string][]*pack{}
	}
	if ofLog && c.packs[subfolder] == nil {
		c.logFolders = append(c.logFolders, subfolder)
	}
	if len(c.logFolders) > cachedLogFolders {
		delete(c.packs, c.logFolders[0])
		c.logFolders = c.logFolders[1:]
	}
	others := slices.DeleteFunc(slices.Clone(c.packs[subfolder]), func(other *pack) bool { return other.name == p.name })
	c.packs[subfolder] = append(others, p)
}

// forget drops the subfolders of a folder that sort above one.
func (c *packCache) forget(folder, above string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.packs, func(subfolder string, _ []*pack) bool {
		return strings.HasPrefix(subfolder, folder) && subfolder > above
	})
}

// cachedPack is getPack, unless the index is in memory.
func (a *Archive) cachedPack(ctx context.Context, name string) (*pack, error) {
	subfolder := a.packedFrom(name)
	for _, p := range a.packs.of(subfolder) {
		if p.name == name {
			return p, nil
		}
	}
	clearings := a.packs.clearings.Load()
	p, err := a.getPack(ctx, name)
	if err == nil {
		a.packs.add(subfolder, p, strings.HasPrefix(subfolder, a.bundles()), clearings)
	}
	return p, err
}

// listPacks names those of a subfolder, in order.
func (a *Archive) listPacks(ctx context.Context, subfolder string) ([]string, error) {
	stem := a.packStem(subfolder)
	names, err := a.sorted(ctx, listing{folder: subfolderOf(stem), after: stem})
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, stem) }), err
}

// findPacks is like listPacks, but a short listing hides none.
func (a *Archive) findPacks(ctx context.Context, subfolder string) ([]string, error) {
	names, err := a.listPacks(ctx, subfolder)
	if err != nil {
		return nil, err
	}
	list, err := a.getPointer(ctx, a.packList(subfolder))
	for name := range strings.FieldsSeq(list) {
		names = including(names, name)
	}
	return names, err
}

// loadPacks returns those of a subfolder that can be read. If the error is Unusable, it is that of another one.
func (a *Archive) loadPacks(ctx context.Context, subfolder string) ([]*pack, error) {
	for {
		own := false
		found, err, _ := a.packs.searches.Do(subfolder, func() (any, error) {
			own = true
			var packs []*pack
			names, failure := a.findPacks(ctx, subfolder)
			for i := 0; i < len(names) && (failure == nil || Unusable(failure)); i++ {
				if p, err := a.cachedPack(ctx, names[i]); err != nil {
					failure = err
				} else {
					packs = append(packs, p)
				}
			}
			return packs, failure
		})
		if own || !errors.Is(err, context.Canceled) { // Another caller's context is no reason to give up.
			return found.([]*pack), err
		}
	}
}

// useStored passes on the sealed bytes of an object, wherever it is.
func (a *Archive) useStored(ctx context.Context, name string, use func(sealed []byte) error) error {
	return a.looseOrPacked(ctx, name, func() error { return a.useLoose(ctx, name, use) }, use)
}

// looseOrPacked succeeds if loose does, or else if a pack has the object and use takes it.
func (a *Archive) looseOrPacked(ctx context.Context, name string, loose func() error, use func(sealed []byte) error) error {
	if !strings.HasPrefix(name, a.bundles()) && !strings.HasPrefix(name, a.manifests()) {
		return loose()
	}
	settled, err := a.useMember(ctx, a.packs.of(subfolderOf(name)), name, use)
	if settled {
		return err
	}
	asLoose := loose()
	if !errors.Is(asLoose, ErrMissing) {
		return asLoose
	}
	packs, unread := a.loadPacks(ctx, subfolderOf(name))
	settled, err = a.useMember(ctx, packs, name, use)
	if settled {
		return err
	}
	err = cmp.Or(unread, err)
	if Unusable(err) {
		return lostPack{err}
	}
	return cmp.Or(err, asLoose)
}

// lostPack is the fault of a pack that has an object, or may have had it.
type lostPack struct{ error }

func (e lostPack) Unwrap() error { return e.error }

// useMember tries each pack that has an object. It reports false if there is none, or all are unusable.
func (a *Archive) useMember(ctx context.Context, packs []*pack, name string, use func(sealed []byte) error) (settled bool, err error) {
	for _, p := range packs {
		if s, ok := p.find(name); ok {
			err = a.useSpan(ctx, p.name, s, func(sealed, _ []byte) error { return use(sealed) })
			if !Unusable(err) {
				return true, err
			}
		}
	}
	return false, err
}

// withMembers returns some loose objects and those of some packs, in order. An unusable pack has none.
func (a *Archive) withMembers(ctx context.Context, loose, packs []string) ([]string, error) {
	members := make([][]string, len(packs))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(listingsAtOnce)
	for i, name := range packs {
		all.Go(func() error {
			p, err := a.cachedPack(ctx, name)
			if err != nil {
				return unlessUnusable(err)
			}
			subfolder := a.packedFrom(name)
			for _, m := range p.members {
				members[i] = append(members[i], subfolder+m.name)
			}
			return nil
		})
	}
	err := all.Wait()
	names := slices.Concat(append(members, loose)...)
	slices.Sort(names)
	return slices.Compact(names), err
}

func unlessUnusable(err error) error {
	if Unusable(err) {
		return nil
	}
	return err
}

// allManifests names them in order, loose or not.
func (a *Archive) allManifests(ctx context.Context) (names []string, err error) {
	var packs []string
	err = a.scanAll(ctx, a.manifests(), func(name string) { names = append(names, name) })
	if err == nil {
		err = a.scanAll(ctx, a.packsOf(a.manifests()), func(name string) { packs = append(packs, name) })
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(packs)
	if packs != nil {
		a.packs.forget(a.manifests(), a.packedFrom(packs[len(packs)-1]))
	}
	return a.withMembers(ctx, names, packs)
}

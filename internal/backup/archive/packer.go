package archive

import (
	"context"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// LooseCuts is how many cuts' objects stay loose, which is about half an hour's.
	LooseCuts = 2048
	// A pack ends with the object that takes it past packBytes.
	packBytes = 32 << 20
	// A subfolder is read in readsInTurn steps at most, which is two objects at once for each store.
	readsInTurn = 32
)

// Pack moves the bundles and manifests that are over LooseCuts older than a cut into packs. It removes only objects that it has
// just read back from a pack, and no pack is ever written twice. So it may be cut short, or run by two keepers at once.
func (a *Archive) Pack(ctx context.Context, newest uint64) error {
	if newest <= LooseCuts {
		return nil
	}
	bundles, manifests := subfolderOf(a.bundlesFrom((newest-LooseCuts)*SeqsPerCut)), subfolderOf(a.manifestsOf(newest-LooseCuts))
	if err := a.packEach(ctx, a.bundles(), func(subfolder string) bool { return len(subfolder) == len(bundles) && subfolder < bundles }); err != nil {
		return err
	}
	return a.packEach(ctx, a.manifests(), func(subfolder string) bool { return len(subfolder) == len(manifests) && subfolder > manifests })
}

func (a *Archive) packEach(ctx context.Context, folder string, isOld func(subfolder string) bool) error {
	children, err := a.subfolders(ctx, listing{folder: folder})
	for i := 0; i < len(children) && err == nil; i++ {
		if isOld(children[i]) {
			err = a.packSubfolder(ctx, children[i])
		}
	}
	return err
}

// packer works on one subfolder.
type packer struct {
	*Archive
	subfolder string
	// loose has the objects that are in no sound pack, and names all the packs.
	loose, names []string
}

func (a *Archive) packSubfolder(ctx context.Context, subfolder string) (err error) {
	p := packer{Archive: a, subfolder: subfolder}
	p.loose, err = a.sorted(ctx, listing{folder: subfolder})
	if err == nil {
		p.names, err = a.findPacks(ctx, subfolder)
	}
	for i := 0; i < len(p.names) && err == nil; i++ {
		err = unlessUnusable(p.resume(ctx, p.names[i]))
	}
	if err != nil {
		return err
	}
	return p.packRest(ctx)
}

// resume finishes with a pack if its writer did not.
func (p *packer) resume(ctx context.Context, name string) error {
	earlier, err := p.getPack(ctx, name)
	if err != nil || !slices.ContainsFunc(p.loose, earlier.has) {
		return err
	}
	return p.retireLoose(ctx, name)
}

// packRest leaves out a damaged object, so that a sound one can still be put in its place.
func (p *packer) packRest(ctx context.Context) error {
	var members []member
	var objects [][]byte
	var size int
	flush := func() error {
		next := &pack{p.packStem(p.subfolder) + "-" + randomName(), members}
		if err := p.putSealed(ctx, next.name, next.encode(objects)); err != nil {
			return err
		}
		members, objects, size, p.names = nil, nil, 0, append(p.names, next.name)
		return p.retireLoose(ctx, next.name)
	}
	for names := range slices.Chunk(slices.Clone(p.loose), max(checksAtOnce, len(p.loose)/readsInTurn)) {
		read, err := p.readLoose(ctx, names)
		for i := 0; i < len(read) && err == nil; i++ {
			if read[i] != nil {
				members = append(members, member{path.Base(names[i]), span{size: uint32(len(read[i]))}})
				objects, size = append(objects, read[i]), size+len(read[i])
			}
			if size >= packBytes {
				err = flush()
			}
		}
		if err != nil {
			return err
		}
	}
	if members == nil {
		return nil
	}
	return flush()
}

// readLoose returns the sealed bytes of each object, or nil if it is unusable.
func (a *Archive) readLoose(ctx context.Context, names []string) ([][]byte, error) {
	var all errgroup.Group
	read := make([][]byte, len(names))
	for i, name := range names {
		all.Go(func() error {
			return unlessUnusable(a.useLoose(ctx, name, func(sealed []byte) error {
				err := checkSeal(name, sealed)
				if err == nil {
					read[i] = sealed
				}
				return err
			}))
		})
	}
	return read, all.Wait()
}

// retireLoose removes the loose objects that are in a pack, if that is sound.
func (p *packer) retireLoose(ctx context.Context, name string) error {
	sound, err := p.checkPack(ctx, name, p.subfolder)
	if err != nil {
		return err
	}
	if err := p.putPointer(ctx, p.packList(p.subfolder), strings.Join(p.names, "\n")); err != nil {
		return err
	}
	packed := slices.DeleteFunc(slices.Clone(p.loose), func(name string) bool { return !sound.has(name) })
	p.loose = slices.DeleteFunc(p.loose, sound.has)
	for names := range slices.Chunk(packed, removeAtOnce) {
		if err := p.remove(ctx, names); err != nil {
			return err
		}
	}
	return nil
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Not every S3 server lists by name, or starts where it is asked to. So all order is made here.
// A listing may also be short without saying so: that it lacks an object proves nothing.

// A name takes about 10 µs to parse, on a member that may have one thread for its heartbeats too. So listings
// that run side by side take turns, of namesPerTurn names or one call.
const listingsAtOnce, namesPerSecond, namesPerTurn = 64, 50_000, 100

var errNotListed = errors.New("it was written, but the archive does not list it")

// scan visits the names in a folder and beneath it that sort above after, in any order, until visit returns false.
// after must not be an object's name, which some servers take for a place in their own order.
func (a *Archive) scan(ctx context.Context, folder, after string, visit func(name string) bool) error {
	return a.ask(ctx, listing{folder: folder, after: after}, visit)
}

func (a *Archive) ask(ctx context.Context, l listing, visit func(name string) bool) error {
	// A listing may be long, so the limit is on its silences.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(callTimeout, func() { cancel(fmt.Errorf("no answer in %v", callTimeout)) })
	defer silence.Stop()
	err := a.bucket.list(ctx, l, func(name string) bool {
		silence.Reset(callTimeout)
		return name <= l.after || visit(name)
	})
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return a.fault(l.folder, err)
}

// scanAll is like scan, for a folder that may hold millions of objects. It lists its subfolders side by side.
func (a *Archive) scanAll(ctx context.Context, folder string, visit func(name string)) error {
	children, err := a.sorted(ctx, listing{folder: folder, shallow: true})
	if err != nil {
		return err
	}
	var visiting sync.Mutex
	var visited int
	pace := rate.NewLimiter(namesPerSecond/namesPerTurn, 1)
	all, ctx := errgroup.WithContext(ctx)
	take := func(name string) bool {
		visiting.Lock()
		visit(name)
		visited++
		turnEnds := visited%namesPerTurn == 0
		visiting.Unlock()
		return !turnEnds || clock.Sleep(ctx, pace.Reserve().Delay())
	}
	all.SetLimit(listingsAtOnce)
	for _, child := range children {
		all.Go(func() error {
			if !strings.HasSuffix(child, "/") {
				take(child)
				return ctx.Err()
			}
			clock.Sleep(ctx, pace.Reserve().Delay())
			return cmp.Or(a.scan(ctx, child, "", take), ctx.Err())
		})
	}
	return all.Wait()
}

// sorted returns all the names of a listing, in order.
func (a *Archive) sorted(ctx context.Context, l listing) (names []string, err error) {
	err = a.retry(ctx, func() error {
		names = nil
		return a.ask(ctx, l, func(name string) bool { names = append(names, name); return true })
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// subfolders returns those of a listing's folder, in order.
func (a *Archive) subfolders(ctx context.Context, l listing) ([]string, error) {
	l.shallow = true
	children, err := a.sorted(ctx, l)
	for i, child := range children {
		children[i] = subfolderOf(child) // Some servers list what a subfolder holds all the same.
	}
	return slices.DeleteFunc(slices.Compact(children), func(child string) bool { return child == l.folder }), err
}

// beforeFolder returns a name just beneath a folder's. Servers differ on whether a folder comes after its own name.
func beforeFolder(folder string) string { return folder[:len(folder)-2] }

// walk visits the bundles or the manifests that sort above after, loose or not, in order, until
// visit returns false. It lists one subfolder at a time, so that to stop early saves calls.
func (a *Archive) walk(ctx context.Context, folder, after string, visit func(name string) bool) error {
	top, packTop := listing{folder: folder}, listing{folder: a.packsOf(folder)}
	if after != "" {
		top.after, packTop.after = beforeFolder(subfolderOf(after)), beforeFolder(subfolderOf(a.packStem(subfolderOf(after))))
	}
	w := walker{Archive: a}
	var err error
	w.loose, err = a.subfolders(ctx, top)
	if err == nil {
		w.groups, err = a.subfolders(ctx, packTop)
	}
	for err == nil && len(w.loose)+len(w.groups)+len(w.packs) > 0 {
		var names []string
		names, err = w.next(ctx, subfolderOf(after))
		if err == nil && slices.ContainsFunc(names, func(name string) bool { return name > after && !visit(name) }) {
			break
		}
	}
	return err
}

// walker has what a walk has yet to list, each in order: subfolders with loose objects, packs, and further groups of packs.
type walker struct {
	*Archive
	loose, packs, groups []string
}

// next takes one step. If that reaches a subfolder from the given one on, it returns its objects.
func (w *walker) next(ctx context.Context, from string) (names []string, err error) {
	comesFirst := func(packed []string) bool {
		return len(packed) > 0 && (len(w.loose) == 0 || w.packedFrom(packed[0]) < w.loose[0])
	}
	var subfolder string
	switch {
	case len(w.packs) == 0 && comesFirst(w.groups):
		w.packs, err = w.sorted(ctx, listing{folder: w.groups[0]})
		w.groups = w.groups[1:]
		return nil, err
	case comesFirst(w.packs):
		subfolder = w.packedFrom(w.packs[0])
	default:
		subfolder, w.loose = w.loose[0], w.loose[1:]
		if subfolder >= from {
			names, err = w.sorted(ctx, listing{folder: subfolder})
		}
	}
	var packs []string
	for ; len(w.packs) > 0 && w.packedFrom(w.packs[0]) == subfolder; w.packs = w.packs[1:] {
		packs = append(packs, w.packs[0])
	}
	if err != nil || subfolder < from {
		return nil, err
	}
	return w.withMembers(ctx, names, packs)
}

// confirmGone fails if an object that a listing lacked is there after all.
func (a *Archive) confirmGone(ctx context.Context, name string) error {
	switch err := a.find(ctx, name); {
	case err == nil:
		return a.fault(name, errNotListed)
	case errors.Is(err, ErrMissing):
		return nil
	default:
		return err
	}
}

// A pointer is an object that names the latest of a folder's, so that no short listing can hide that one.

func (a *Archive) putPointer(ctx context.Context, pointer, name string) error {
	return a.put(ctx, pointer, []byte(name))
}

// getPointer returns nothing if there is no sound one.
func (a *Archive) getPointer(ctx context.Context, pointer string) (string, error) {
	name, err := a.get(ctx, pointer)
	if Unusable(err) {
		return "", nil
	}
	return string(name), err
}

// including adds a name to some that are in order, unless it is empty or among them.
func including(names []string, name string) []string {
	if i, found := slices.BinarySearch(names, name); !found && name != "" {
		return slices.Insert(names, i, name)
	}
	return names
}

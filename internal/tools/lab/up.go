package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// upPatience is how long a lab may take to answer requests.
	upPatience = 3 * time.Minute
	// restPatience is then long enough for every cell to move back in several steps.
	restPatience = 5 * time.Minute
)

var errTimedOut = errors.New("timed out")

// Up makes the lab in dir whole, creating it if need be: it starts whatever is
// down, resumes whatever is paused and heals the network. It returns when every
// gateway is ready, every cell serves and no failback is under way, and the lab
// then runs until Down. If a process fails to start, Up kills the others that it started. If it is
// only the wait that fails, an untethered lab is left up, for an operator to look into.
func Up(ctx context.Context, dir string, options Options) (*Lab, error) {
	l, err := reserve(dir, options)
	if err != nil {
		return nil, err
	}
	starting, cancel := context.WithTimeoutCause(ctx, upPatience, errTimedOut)
	defer cancel()
	var started group
	err = l.locked(func() error {
		before := l.alive()
		err := l.start(starting, options)
		started = slices.DeleteFunc(l.alive(), func(p process) bool { return slices.Contains(before, p) })
		return err
	})
	if err != nil {
		return nil, errors.Join(err, started.kill())
	}
	options.report("waiting for every cell to serve")
	err = l.waitReady(starting, options)
	if err == nil {
		err = l.waitAtRest(ctx, options)
	}
	switch {
	case err == nil:
		return l, nil
	case l.tethered:
		return nil, errors.Join(err, started.kill())
	}
	return nil, fmt.Errorf("%w\nthe lab is left up: `status` says more, `lab up` waits again, and `lab down` ends it", err)
}

// reserve makes the folder of a lab that may not exist yet.
func reserve(dir string, options Options) (*Lab, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	abs, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	l := &Lab{dir: abs, tethered: options.Tethered, storeFlags: options.StoreFlags, cores: options.Cores, storeThreads: options.StoreThreads}
	return l, os.MkdirAll(abs, folderMode)
}

// start runs every process, and returns when each has opened its port.
func (l *Lab) start(ctx context.Context, options Options) error {
	ports := claims{}
	defer ports.release()
	if err := l.prepare(options, ports); err != nil {
		return err
	}
	if err := errors.Join(l.install(options.Binary), os.RemoveAll(l.ownPrograms())); err != nil {
		return err
	}
	if err := l.alive().signal(unix.SIGCONT); err != nil {
		return err
	}
	if err := l.applySpec(ctx, l.healthySpec()); err != nil {
		return err
	}
	options.report("starting %d controller members, and %d sites that each have %s and %s",
		cell.Members, l.Sites, plural(l.Stores, "store"), plural(l.Gateways, "gateway"))
	started, err := l.launch(ctx, l.nodes())
	if err != nil {
		return err
	}
	return each(ctx, started, l.awaitListening)
}

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// prepare settles the lab's shape and ports, and writes its files. The caller
// holds the lab's lock.
func (l *Lab) prepare(options Options, ports claims) error {
	running := len(l.alive()) > 0
	if err := l.reshape(options, running); err != nil {
		return err
	}
	if err := l.takeArchiveKey(options.ArchiveKey); err != nil {
		return err
	}
	if err := l.takeHistory(options); err != nil {
		return err
	}
	if err := l.takeStandbys(options.Standbys); err != nil {
		return err
	}
	if !running {
		if lost := ports.reclaim(l.Ports); lost > 0 {
			options.report("another program has taken %s of this lab's; some addresses change", plural(lost, "port"))
		}
	}
	if err := ports.assign(l.Ports, l.portKeys()); err != nil {
		return err
	}
	if err := writeFile(l.manifestPath(), &l.manifest); err != nil {
		return err
	}
	return l.configure(config.Changes{})
}

// reshape reads or begins the manifest, and applies the options to it.
func (l *Lab) reshape(options Options, running bool) error {
	err := l.readManifest()
	if errors.Is(err, ErrNoLab) {
		if _, err := os.Stat(l.ConfigPath()); err == nil {
			return fmt.Errorf("%s belongs to a cluster that is not a lab: use another folder", l.ConfigPath())
		}
		l.manifest = manifest{shape: defaultShape().with(options), Application: options.Application, Backup: config.NoBackup, Ports: map[string]uint16{}, RegionSpecs: options.regionSpecs()}
		return nil
	}
	if err != nil {
		return err
	}
	// A lab that has no configuration yet has no data either.
	if cluster, err := l.Config(); err == nil {
		if err := cluster.CheckApplication(options.Application); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	l.Application = options.Application
	next := l.with(options)
	next.Sites = l.Sites
	if sites := len(l.SiteNames()); options.Sites != 0 && options.Sites != sites {
		return fmt.Errorf("%w: the lab has %d sites: change them with `lab add-site` and `lab remove-site`, or make another lab", ErrInvalid, sites)
	}
	if options.Regions && (l.RegionSpecs == nil || options.RegionSites != 0 && options.RegionSites != len(l.RegionSpecs[0].Sites)) {
		return fmt.Errorf("%w: regions are fixed when a lab is made: make another, in another folder", ErrInvalid)
	}
	if next.HTTPS != l.HTTPS {
		return fmt.Errorf("%w: the lab serves plain HTTP: make another, in another folder", ErrInvalid)
	}
	if next.Stores < l.Stores {
		return fmt.Errorf("%w: the lab has %s in each site, and those may hold data", ErrInvalid, plural(l.Stores, "store"))
	}
	if running && (next.Gateways < l.Gateways || next.PushShare != l.PushShare || next.GatewaysPerHost != l.GatewaysPerHost) {
		return fmt.Errorf("%w: take the lab down before removing gateways, or changing their hosts or the push share", ErrInvalid)
	}
	l.shape = next
	return nil
}

// alive returns the processes that run, whatever the manifest says.
func (l *Lab) alive() group {
	var g group
	files, _ := os.ReadDir(l.path("run")) // A lab that never ran has no such folder.
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), ".pid"); ok && l.process(name).running() {
			g = append(g, l.process(name))
		}
	}
	return g
}

// NoStrays names a router that has been removed and has yet to exit, if there is one.
func (l *Lab) NoStrays() error {
	for _, p := range l.alive() {
		listed := slices.ContainsFunc(l.nodes(), func(n Node) bool { return n.Name == p.name })
		if !listed && strings.HasPrefix(p.name, string(cell.RoleRouter)) {
			return fmt.Errorf("%s still runs", p.name)
		}
	}
	return nil
}

// Down ends every process, paused or not, and keeps the data. It kills them: a
// store told to stop would first try to hand its cells to the others, and no
// acknowledged write depends on a clean exit.
func (l *Lab) Down() error {
	return l.locked(func() error { return l.alive().kill() })
}

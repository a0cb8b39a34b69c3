// Package demo shows the main job in about a minute: wallet traffic on five
// sites, one of which is cut off and comes back, and a check of every answer.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/admin"
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/check"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
	"github.com/ferrowise/cellgate/wallet/importer"
)

const (
	// users is small, as the checker reads each ledger back across the sites.
	users = 5000
	// calmFor is how long traffic runs before the cut, and cutFor how long it
	// runs without the site once every cell has moved.
	calmFor = 5 * time.Second
	cutFor  = 4 * time.Second
	// failbackPatience bounds the wait for the cells to move back. That is paced,
	// and no promise depends on it.
	failbackPatience = 40 * time.Second
	// stayRate is low because the generator keeps a record on disk.
	stayRate      = 200
	frameInterval = 100 * time.Millisecond
)

// ErrBroken means that the demo ran to its end, and a promise was not kept.
var ErrBroken = errors.New("the check found a broken promise")

// Options says how to run the demo.
type Options struct {
	// Site is the site to cut off.
	Site string
	Out  io.Writer
	// Live redraws a coloured board in place, which needs a terminal of at least
	// BoardWidth by BoardHeight. Otherwise the output is plain lines.
	Live bool
	// Stay keeps the cluster up after the verdict, with light traffic, until ctx
	// ends. The web page can then cut and heal sites.
	Stay bool
	// Binary is as in lab.Options.
	Binary string
}

// pace is the traffic that a machine can carry beside twenty processes.
type pace struct {
	rate float64
	// probeEvery is how often each site writes to each cell to time the outage.
	probeEvery time.Duration
	// twoSites has clients only in the site to be cut and the one furthest from it.
	twoSites bool
}

func paceFor(cores int) pace {
	switch {
	case cores >= 16:
		return pace{2000, 100 * time.Millisecond, false}
	case cores >= 6:
		return pace{500, 500 * time.Millisecond, false}
	default:
		return pace{100, time.Second, true}
	}
}

// show is one run of the demo.
type show struct {
	Options
	pace
	screen *screen
	lab    *lab.Lab
	admin  *admin.Client
	target load.Target
	record string // the folder of the clients' record
	load   *load.Run
}

// Run gives the demo. However it ends, it leaves no process and no file.
func Run(ctx context.Context, options Options) (err error) {
	if !slices.Contains(lab.SiteNames[:], options.Site) {
		return fmt.Errorf("%w: no site %q: the sites are a to e", lab.ErrInvalid, options.Site)
	}
	dir, err := os.MkdirTemp("", "cellgate-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	s := &show{
		Options: options, pace: paceFor(runtime.GOMAXPROCS(0)),
		screen: &screen{out: options.Out, live: options.Live}, record: filepath.Join(dir, "record"),
	}
	defer s.screen.clear()

	s.screen.step("Starting five sites, a to e, 30 to 90 ms apart")
	s.lab, err = lab.Up(ctx, dir, lab.Options{Stores: 1, Gateways: 1, Binary: options.Binary, Tethered: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.lab.Down()) }()
	if s.admin, err = s.lab.Admin(); err != nil {
		return err
	}
	defer s.admin.Close()
	page, err := servePage(ctx, s.lab)
	if err != nil {
		return err
	}
	defer page.close()
	if err := s.openAccounts(ctx); err != nil {
		return err
	}
	s.screen.say("Watch it live at %s", page.address)
	fault, err := s.underTraffic(ctx)
	if err != nil {
		return err
	}
	if err := s.judge(ctx, fault); err != nil || !s.Stay {
		return err
	}
	return s.stay(ctx, page)
}

// stay hands the cluster to the user. Its traffic is not checked.
func (s *show) stay(ctx context.Context, page *page) error {
	traffic, err := load.Start(ctx, load.Options{Target: s.target, Dir: s.record + "-after", Users: users, Rate: stayRate})
	if err != nil {
		return err
	}
	page.free.Store(true)
	s.screen.step("The cluster is yours until Ctrl-C")
	s.screen.say("Cut and heal sites at %s", page.address)
	s.screen.say("Or try: cellgate status --dir %s", s.lab.Dir())
	<-ctx.Done()
	traffic.Stop()
	err = s.lab.Down()
	_, _ = traffic.Wait() // Nobody reads its record.
	return err
}

func (s *show) openAccounts(ctx context.Context) error {
	info, err := s.lab.Info()
	if err != nil {
		return err
	}
	s.target = info.Target()
	if err := importer.OpenUsers(ctx, s.lab, users, nil); err != nil {
		return err
	}
	s.screen.say("Each site has a gateway, a store and a controller member. %d cells hold %d accounts.", cell.Count, users)
	return nil
}

// clients returns the gateways that get traffic, and their sites in words.
func (s *show) clients() (load.Target, string) {
	if !s.twoSites {
		return s.target, "all five sites"
	}
	furthest := slices.MaxFunc(lab.SiteNames[:], func(a, b string) int {
		return cmp.Compare(s.lab.RoundTrip(s.Site, a), s.lab.RoundTrip(s.Site, b))
	})
	clients := s.target
	clients.Gateways = slices.DeleteFunc(slices.Clone(clients.Gateways), func(g load.Gateway) bool {
		return g.Site != s.Site && g.Site != furthest
	})
	return clients, fmt.Sprintf("sites %s and %s, as this machine is small", s.Site, furthest)
}

// underTraffic cuts and heals the site while clients move money.
func (s *show) underTraffic(ctx context.Context) (fault check.Fault, err error) {
	clients, from := s.clients()
	s.screen.step("Sending %.0f requests a second from %s", s.rate, from)
	s.screen.say("Each of them also writes to each cell every %v, to time the outage.", s.probeEvery)
	s.load, err = load.Start(ctx, load.Options{
		Target: clients, Dir: s.record, Users: users, Rate: s.rate, ProbeEvery: s.probeEvery, ProbeAll: true,
	})
	if err != nil {
		return fault, err
	}
	defer func() {
		s.load.Stop()
		if ctx.Err() != nil {
			// Requests held behind the cut would keep an interrupted user waiting.
			err = errors.Join(err, s.lab.Down())
		}
		_, loadErr := s.load.Wait()
		err = errors.Join(err, loadErr)
	}()
	before, err := s.watch(ctx, calmFor, nil)
	if err != nil {
		return fault, err
	}
	s.screen.say("Homes: %s. The controller's leader is %s.", homes(before), before.Leader)
	if fault, err = s.cut(ctx, before); err != nil {
		return fault, err
	}
	fault.Until = s.load.Elapsed()
	return fault, s.heal(ctx, before)
}

func (s *show) cut(ctx context.Context, before *admin.Status) (check.Fault, error) {
	homed, backed := pairedIn(before, s.Site)
	s.screen.step("Cutting site %s off: it is home to %d cells and standby to %d", s.Site, homed, backed)
	fault := check.Fault{Name: "cutting site " + s.Site, Sites: []string{s.Site}, At: s.load.Elapsed()}
	cutAt := time.Now()
	if err := s.lab.Cut(s.Site); err != nil {
		return fault, err
	}
	fault.InForce, s.screen.cutSite = s.load.Elapsed(), s.Site
	_, err := s.watch(ctx, check.Bound, func(now *admin.Status) bool {
		homed, backed := pairedIn(now, s.Site)
		return homed+backed == 0 && now.Serving()
	})
	if err != nil {
		return fault, err
	}
	events, err := s.movesSince(ctx, before)
	if err != nil {
		return fault, err
	}
	s.screen.timeline(cutAt, events)
	s.screen.trace(before, events)
	after, err := s.watch(ctx, cutFor, nil)
	if err == nil {
		s.screen.say("Homes: %s. The controller's leader is %s.", homes(after), after.Leader)
	}
	return fault, err
}

func (s *show) heal(ctx context.Context, before *admin.Status) error {
	s.screen.step("Healing site %s: it catches up, and its cells move back a few at a time", s.Site)
	if err := s.lab.Heal(); err != nil {
		return err
	}
	s.screen.cutSite = ""
	start := time.Now()
	after, err := s.watch(ctx, failbackPatience, func(now *admin.Status) bool { return away(before, now) == 0 && now.Serving() })
	if err != nil {
		return err
	}
	if left := away(before, after); left > 0 {
		s.screen.say("After %.0f s, %d cells have yet to move back. Homes: %s.", time.Since(start).Seconds(), left, homes(after))
	} else {
		s.screen.say("After %.0f s, every cell is back in place. Homes: %s.", time.Since(start).Seconds(), homes(after))
	}
	return nil
}

// watch shows the cluster until done is satisfied or the time is up, and returns
// the last status that it saw. A nil done is never satisfied.
func (s *show) watch(ctx context.Context, limit time.Duration, done func(*admin.Status) bool) (*admin.Status, error) {
	var last *admin.Status
	for deadline := time.Now().Add(limit); ; {
		status, err := s.admin.Status(ctx)
		if err == nil && len(status.Cells) == cell.Count {
			last = status
			s.screen.draw(status, s.load.Elapsed(), s.load.Stats())
			if done != nil && done(status) {
				return last, nil
			}
		}
		if time.Now().After(deadline) {
			if last == nil {
				return nil, errors.Join(errors.New("the controller has not shown its cells"), err)
			}
			return last, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(frameInterval):
		}
	}
}

// judge checks every answer that the clients got, and gives the verdict.
func (s *show) judge(ctx context.Context, fault check.Fault) error {
	s.screen.clear()
	s.screen.step("Checking every answer against the final ledgers")
	report, err := check.Run(ctx, check.Options{
		Dir: s.record, Ledgers: check.API(s.target),
		Scenario: check.Scenario{
			Faults: []check.Fault{fault}, RoundTrips: s.lab.RoundTrips(),
			SteadyFrom: time.Second, SteadyUntil: fault.At - time.Second, // Later requests may meet the cut.
		},
	})
	if err != nil {
		return err
	}
	s.screen.verdict(report, s.probeEvery)
	if !report.Passed() {
		return ErrBroken
	}
	return nil
}

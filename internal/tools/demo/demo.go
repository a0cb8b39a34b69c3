// Package demo shows the main job in about a minute: wallet traffic on five
// sites, one of which is cut off and comes back, and a check of every answer.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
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
	// Regions gives each site a region, whose users call at home.
	Regions bool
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
	*scenario.Run
	screen   *screen
	workload load.Workload
}

// Run gives the demo. However it ends, it leaves no process and no file.
func Run(ctx context.Context, options Options) error {
	if !slices.Contains(siteNames, options.Site) {
		return fmt.Errorf("%w: no site %q: the sites are a to e", lab.ErrInvalid, options.Site)
	}
	s := &show{Options: options, pace: paceFor(runtime.GOMAXPROCS(0)), screen: &screen{out: options.Out, live: options.Live}}
	if options.Regions {
		s.workload, s.twoSites = load.Regional, false
	}
	defer s.screen.clear()
	s.screen.step("Starting five sites, a to e, 30 to 90 ms apart")
	setup := scenario.Setup{Shape: lab.Options{Stores: 1, Gateways: 1, Regions: options.Regions, Binary: options.Binary}, Users: users}
	return scenario.OnLab(ctx, setup, func(r *scenario.Run) error {
		s.Run = r
		page, err := servePage(ctx, r.Lab)
		if err != nil {
			return err
		}
		defer page.close()
		s.screen.say("Each site has a gateway, a store and a controller member. %d cells hold %d accounts.", cell.Count, users)
		if s.Regions {
			s.screen.say("Each site is home to a region, with accounts like a:user-0. A request goes to its account's home site.")
		}
		s.screen.say("Watch it live at %s", page.address)
		if err := errors.Join(s.underTraffic(ctx), s.stopTraffic(ctx)); err != nil {
			return err
		}
		if err := s.judge(ctx); err != nil || !s.Stay {
			return err
		}
		return s.stay(ctx, page)
	})
}

// stay hands the cluster to the user. Its traffic is not checked.
func (s *show) stay(ctx context.Context, page *page) error {
	if err := s.StartLoad(ctx, load.Options{Workload: s.workload, Rate: stayRate}); err != nil {
		return err
	}
	page.free.Store(true)
	s.screen.step("The cluster is yours until Ctrl-C")
	s.screen.say("Cut and heal sites at %s", page.address)
	s.screen.say("Or try: cellgate status --dir %s", s.Lab.Dir())
	<-ctx.Done()
	return s.stopTraffic(ctx)
}

func (s *show) stopTraffic(ctx context.Context) (err error) {
	if ctx.Err() != nil {
		err = s.Lab.Down() // Requests held behind a cut would keep an interrupted user waiting.
	}
	return errors.Join(err, s.StopLoad())
}

// clients returns the gateways that get traffic, and their sites in words.
func (s *show) clients() (load.Target, string) {
	if !s.twoSites {
		return s.Info.Target(), "all five sites"
	}
	furthest := slices.MaxFunc(siteNames, func(a, b string) int {
		return cmp.Compare(s.Lab.RoundTrip(s.Site, a), s.Lab.RoundTrip(s.Site, b))
	})
	clients := s.Info.Target()
	clients.Gateways = slices.DeleteFunc(slices.Clone(clients.Gateways), func(g load.Gateway) bool {
		return g.Site != s.Site && g.Site != furthest
	})
	return clients, fmt.Sprintf("sites %s and %s, as this machine is small", s.Site, furthest)
}

// underTraffic cuts and heals the site while clients move money.
func (s *show) underTraffic(ctx context.Context) error {
	clients, from := s.clients()
	s.screen.step("Sending %.0f requests a second from %s", s.rate, from)
	s.screen.say("Each of them also writes to each cell every %v, to time the outage.", s.probeEvery)
	if err := s.StartLoad(ctx, load.Options{Target: clients, Workload: s.workload, Rate: s.rate, ProbeEvery: s.probeEvery, ProbeAll: true}); err != nil {
		return err
	}
	before, err := s.watch(ctx, calmFor, nil)
	if err != nil {
		return err
	}
	// Requests from the last second may meet the cut.
	s.Known = check.Scenario{RoundTrips: s.Lab.RoundTrips(), SteadyFrom: time.Second, SteadyUntil: s.Elapsed() - time.Second}
	s.screen.say("Homes: %s. The controller's leader is %s.", homes(before), before.Leader)
	if err := s.cut(ctx, before); err != nil {
		return err
	}
	return s.heal(ctx, before)
}

func (s *show) cut(ctx context.Context, before *admin.Status) error {
	homed, backed := pairedIn(before, s.Site)
	s.screen.step("Cutting site %s off: it is home to %d cells and standby to %d", s.Site, homed, backed)
	cutAt := time.Now()
	if _, err := s.Cut("cutting site "+s.Site, s.Site); err != nil {
		return err
	}
	s.screen.cutSite = s.Site
	_, err := s.watch(ctx, check.Bound, func(now *admin.Status) bool {
		homed, backed := pairedIn(now, s.Site)
		return homed+backed == 0 && now.Serving()
	})
	if err != nil {
		return err
	}
	events, err := s.movesSince(ctx, before)
	if err != nil {
		return err
	}
	s.screen.timeline(cutAt, events)
	s.screen.trace(before, events)
	after, err := s.watch(ctx, cutFor, nil)
	if err == nil {
		s.screen.say("Homes: %s. The controller's leader is %s.", homes(after), after.Leader)
	}
	return err
}

func (s *show) heal(ctx context.Context, before *admin.Status) error {
	s.screen.step("Healing site %s: it catches up, and its cells move back a few at a time", s.Site)
	if _, err := s.Heal(); err != nil {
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
	s.Await(ctx, s.Elapsed()+limit, frameInterval, func(status *admin.Status) bool {
		last = status
		s.screen.draw(status, s.Elapsed(), s.Load.Stats())
		return done != nil && done(status)
	})
	if last == nil && ctx.Err() == nil {
		return nil, errors.New("the controller has not shown its cells")
	}
	return last, ctx.Err()
}

// judge checks every answer that the clients got, and gives the verdict.
func (s *show) judge(ctx context.Context) error {
	s.screen.clear()
	s.screen.step("Checking every answer against the final ledgers")
	report, err := s.Check(ctx)
	if err != nil {
		return err
	}
	s.screen.verdict(report, s.probeEvery)
	if !report.Passed() {
		return scenario.ErrBroken
	}
	return nil
}

// siteNames are those of the demo's lab.
var siteNames = lab.Options{}.SiteNames()

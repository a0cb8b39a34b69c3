package load_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/loadtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// start begins a load on a wallet whose writes go to onWrite, if that is set.
func start(t *testing.T, opts load.Options, onWrite http.HandlerFunc) (run *load.Run, finish func() []history.Attempt) {
	t.Helper()
	wallet := loadtest.NewWallet(10, 1)
	opts.Target = loadtest.Serve(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && onWrite != nil {
			onWrite(out, r)
		} else {
			wallet.ServeHTTP(out, r)
		}
	}))
	return begin(t, opts)
}

// begin starts a load of ten users. Its finish waits for the end, and reads the record.
func begin(t *testing.T, opts load.Options) (run *load.Run, finish func() []history.Attempt) {
	t.Helper()
	opts.Dir, opts.Users, opts.Seed = t.TempDir(), 10, 1
	run, err := load.Start(t.Context(), opts)
	if err != nil {
		t.Fatal(err)
	}
	return run, func() (attempts []history.Attempt) {
		if _, err := run.Wait(); err != nil {
			t.Fatal(err)
		}
		for id := range cell.Count {
			c, err := history.ReadCell(opts.Dir, cell.ID(id))
			if err != nil {
				t.Fatal(err)
			}
			attempts = append(attempts, c.Attempts...)
		}
		return attempts
	}
}

func TestSchedulesRunOnWhileTheServerIsStuck(t *testing.T) {
	unstick := make(chan struct{})
	run, finish := start(t, load.Options{Rate: 1000, Workload: load.Peers, Connections: 4}, func(http.ResponseWriter, *http.Request) { <-unstick })
	for run.Stats().Dropped < 100 {
		time.Sleep(time.Millisecond)
	}
	run.Stop()
	close(unstick)
	var dropped int64
	for _, a := range finish() {
		if a.Code == history.Dropped {
			dropped++
		}
	}
	if dropped != run.Stats().Dropped {
		t.Errorf("%d drops were recorded, of %s", dropped, run.Stats())
	}
}

func TestRetriesKeepTheKeyAndTheDueTime(t *testing.T) {
	long.Test(t)
	for name, storm := range map[string]float64{"polite": 0, "storm": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := load.Options{Rate: 200, Workload: load.Peers, Duration: 200 * time.Millisecond, Storm: storm}
			_, finish := start(t, options, func(out http.ResponseWriter, r *http.Request) {
				out.Header().Set("Retry-After", "1")
				loadtest.Refuse(out, http.StatusServiceUnavailable, "overloaded")
			})
			previous, retries := map[history.Key]history.Attempt{}, 0
			for _, a := range finish() {
				if before := previous[a.Key]; a.Try > 0 {
					retries++
					if a.Request != before.Request || a.Try != before.Try+1 || storm == 0 && a.Sent-before.Received < time.Second {
						t.Errorf("%+v followed %+v", a, before)
					}
				}
				previous[a.Key] = a
			}
			if retries == 0 {
				t.Error("nothing was retried")
			}
		})
	}
}

func TestAStormsCallersHangUpAndComeBackOnANewConnection(t *testing.T) {
	long.Test(t)
	const hangUp = 250 * time.Millisecond
	options := load.Options{Rate: 200, Workload: load.Peers, Duration: 500 * time.Millisecond, Storm: 5, HangUp: hangUp}
	_, finish := start(t, options, func(_ http.ResponseWriter, r *http.Request) {
		for name := range r.Header {
			if strings.HasPrefix(name, "Cellgate-") {
				t.Errorf("a caller sent %s", name)
			}
		}
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done() // Only a closed connection ends this.
	})
	retries := 0
	for _, a := range finish() {
		if a.Op.Writes() && a.Code == history.NoAnswer && a.Try > 0 {
			retries++
		}
		if a.Op.Writes() && a.Try == 0 && a.Received-a.Due < hangUp {
			t.Errorf("%+v ended before its caller would hang up", a)
		}
	}
	if retries < 30 {
		t.Errorf("%d retries were sent and given up", retries)
	}
}

func TestASurgeMultipliesTheNewRequestsWhileItLasts(t *testing.T) {
	long.Test(t)
	const third = 300 * time.Millisecond
	_, finish := start(t, load.Options{Rate: 500, Workload: load.Peers, Duration: 3 * third, Surge: 4, SurgeFrom: third, SurgeUntil: 2 * third}, nil)
	var due [3]int
	for _, a := range finish() {
		if a.Try == 0 {
			due[a.Due/third]++
		}
	}
	for i, want := range [...]int{150, 600, 150} {
		if due[i] < want*3/4 || due[i] > want*5/4 {
			t.Errorf("%d requests fell due in part %d, want about %d", due[i], i, want)
		}
	}
}

func TestEverySiteProbesEveryCell(t *testing.T) {
	long.Test(t)
	_, finish := start(t, load.Options{Duration: 400 * time.Millisecond, ProbeEvery: 200 * time.Millisecond}, nil)
	probes := map[[2]int]int{}
	for _, a := range finish() {
		probes[[2]int{int(a.Account.Cell(nil)), int(a.From)}]++
	}
	for pair, n := range probes {
		if n != 2 {
			t.Errorf("cell and site %v had %d probes, want 2", pair, n)
		}
	}
	if len(probes) != 2*cell.Count {
		t.Errorf("%d pairs of cell and site were probed", len(probes))
	}
}

func TestHotCallersStayAtTheHomeSite(t *testing.T) {
	run, finish := start(t, load.Options{Workload: load.Hot, Callers: 4}, nil)
	for run.Stats().Answered < 20 {
		time.Sleep(time.Millisecond)
	}
	run.Stop()
	for _, a := range finish() {
		if a.Code != history.OK || a.From != a.Site || a.Account.String() != "user-0" {
			t.Fatalf("got %+v", a)
		}
	}
}

func TestBadStartIsExplained(t *testing.T) {
	target := loadtest.Serve(t, loadtest.NewWallet(10, 1))
	for cause, spoil := range map[string]func(*load.Options){
		"must be imported": func(o *load.Options) { o.Users = 11 },
		"unauthorized":     func(o *load.Options) { o.Token = "wrong" },
		"has passed":       func(o *load.Options) { o.Start = time.Now().Add(-time.Second) },
		"agreed start":     func(o *load.Options) { o.Clients = 2 },
		"unknown workload": func(o *load.Options) { o.Workload = "x" },
		"not of the form":  func(o *load.Options) { o.Gateways = []load.Gateway{{URL: "no-scheme"}} },
	} {
		options := load.Options{Target: target, Dir: t.TempDir(), Users: 10}
		spoil(&options)
		if _, err := load.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error about %q", err, cause)
		}
	}
}

func TestProbersSendEveryProbeAndTheOthersAllTheTraffic(t *testing.T) {
	long.Test(t)
	options := load.Options{
		Target: loadtest.Serve(t, loadtest.NewWallet(10, 1)), Dir: t.TempDir(), Users: 10, Seed: 1, Workload: load.Peers,
		Rate: 600, Duration: time.Second, ProbeEvery: time.Second, Clients: 3, Probers: 2, Start: time.Now().Add(2 * time.Second),
	}
	var clients errgroup.Group
	for i := range options.Clients {
		own := options
		own.Client = i
		clients.Go(func() error {
			run, err := load.Start(t.Context(), own)
			if err == nil {
				_, err = run.Wait()
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		t.Fatal(err)
	}
	requests := 0
	for id := range cell.Count {
		c, err := history.ReadCell(options.Dir, cell.ID(id))
		if err != nil {
			t.Fatal(err)
		}
		probes := 0
		for _, a := range c.Attempts {
			if a.Purpose == history.Probe {
				probes++
			} else if a.Try == 0 {
				requests++
			}
			if a.Op.Writes() && (a.Purpose == history.Probe) == (a.Key.Client() == 0) {
				t.Errorf("client %d sent %+v", a.Key.Client(), a)
			}
		}
		if probes != 2 {
			t.Errorf("cell %d had %d probes from two sites", id, probes)
		}
	}
	if requests < 500 || requests > 700 {
		t.Errorf("%d requests fell due in a second at 600", requests)
	}
}

func TestProbesSpreadOverManyGatewaysAreNotDropped(t *testing.T) {
	long.Test(t)
	wallet, release := loadtest.NewWallet(10, 1), make(chan struct{})
	var held atomic.Int64
	target := loadtest.Serve(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			held.Add(1)
			<-release
		}
		wallet.ServeHTTP(out, r)
	}))
	// A round gives each gateway two probes on average, and some of them six.
	target.Gateways = slices.Repeat(target.Gateways[:1], cell.Count/2)
	run, finish := begin(t, load.Options{Target: target, Duration: 2 * time.Second, ProbeEvery: 2 * time.Second})
	for held.Load()+run.Stats().Dropped+run.Stats().Failed < cell.Count {
		time.Sleep(time.Millisecond)
	}
	close(release)
	if finish(); run.Stats().Answered != cell.Count {
		t.Error(run.Stats())
	}
}

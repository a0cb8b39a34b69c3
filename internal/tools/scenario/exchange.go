package scenario

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	resultsPort = "11999"
	// samplesFile has a host's samples and its notes on faults, timed in Unix seconds.
	samplesFile = "samples.jsonl"
	// sampleMargin is how many seconds of samples before and after a run belong to it.
	sampleMargin = 10
	// A server holds a request for a result that is not ready, which saves asking again and again.
	holdFor = 10 * time.Second
	// peersAtOnce is high because the first packets to a new peer can take seconds.
	peersAtOnce = 128
)

// published is the result of a phase, or else why it failed, so that nobody waits for what will never come.
type published[T any] struct {
	Value   T      `json:"value"`
	Failure string `json:"failure,omitempty"`
}

// errFailed marks a failure that its host has published.
var errFailed = errors.New("failed")

// publish runs a phase of the run, and leaves its result for the other hosts.
func publish[T any](h *Host, phase string, run func() (T, error)) error {
	path := h.result(h.ofRun(phase) + ".json")
	_ = os.Remove(path) // An earlier try's result.
	value, err := run()
	if err != nil {
		return errors.Join(err, writeJSON(path, published[any]{Failure: err.Error()}))
	}
	return writeJSON(path, published[T]{Value: value})
}

// readSecret derives the trial's secret from the admin token, which every host has. It travels in the
// clear, so it must not give that away.
func (h *Host) readSecret() (string, error) {
	cluster, err := h.cluster()
	if err != nil {
		return "", err
	}
	token, err := cluster.Token(config.AdminToken)
	return fmt.Sprintf("%x", sha256.Sum256([]byte("the results of a trial: "+token))), err
}

// guard refuses whoever lacks the trial's secret.
func (h *Host) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+h.secret)) != 1 {
			http.Error(w, "this takes the trial's secret", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// serve answers questions about this host's results until ctx ends. It changes nothing.
func (h *Host) serve(ctx context.Context) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /clock", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, time.Now().UnixNano()) })
	view := func(path string, read func(r *http.Request, number func(string) int) ([]byte, error)) {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			body, err := read(r, func(name string) int { n, _ := strconv.Atoi(r.PathValue(name)); return max(n, 0) })
			if err != nil {
				http.Error(w, "not finished", http.StatusNotFound)
				return
			}
			packed, _ := gzip.NewWriterLevel(w, gzip.BestSpeed)
			_, _ = packed.Write(body) // The asker may have given up.
			_ = packed.Close()
		})
	}
	view("/samples/{start}/{seconds}", func(_ *http.Request, n func(string) int) ([]byte, error) { return h.samples(n("start"), n("seconds")) })
	view("/cells/{start}/{checker}", func(_ *http.Request, n func(string) int) ([]byte, error) { return h.cells(n("start"), n("checker")) })
	for _, phase := range []string{phaseJoin, phaseGo, phaseLoad, phaseCheck} {
		view("/"+phase+"/{start}", func(r *http.Request, n func(string) int) ([]byte, error) {
			for began := time.Now(); ; {
				body, err := os.ReadFile(h.result(fmt.Sprint(phase, "-", n("start"), ".json")))
				if err == nil || time.Since(began) > holdFor || !clock.Sleep(r.Context(), time.Second/4) {
					return body, err
				}
			}
		})
	}
	server := &http.Server{Addr: ":" + resultsPort, Handler: h.guard(mux), ReadHeaderTimeout: askPatience}
	if net.ParseIP(h.Name).IsLoopback() { // Several hosts share this machine.
		server.Addr = net.JoinHostPort(h.Name, resultsPort)
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

// samples returns the lines of samplesFile that belong to a run.
func (h *Host) samples(start, length int) (lines []byte, err error) {
	text, err := os.ReadFile(h.result(samplesFile))
	for line := range bytes.Lines(text) {
		first, _, _ := bytes.Cut(bytes.TrimPrefix(line, []byte(`{"at":`)), []byte(","))
		if at, _ := strconv.ParseFloat(string(first), 64); (period{-sampleMargin, float64(length + sampleMargin)}).has(at - float64(start)) {
			lines = append(lines, line...)
		}
	}
	return lines, err
}

func recordFile(id, client int) string { return fmt.Sprintf("cell-%03d/client-%d.rec", id, client) }

// cells returns a checker's share of this host's record, as each cell's file.
func (h *Host) cells(start, checker int) (_ []byte, err error) {
	files := map[int][]byte{}
	for id := checker; id < cell.Count && h.client >= 0; id += len(h.Loaders) {
		files[id], err = os.ReadFile(h.result(fmt.Sprint("record-", start, "/", recordFile(id, h.client))))
		if err != nil {
			return nil, err
		}
	}
	return json.Marshal(files)
}

// askHost asks another host about its results.
func (h *Host) askHost(ctx context.Context, host, path string) (*http.Response, error) {
	response, err := get(ctx, "http://"+net.JoinHostPort(host, resultsPort)+path, http.Header{"Authorization": {"Bearer " + h.secret}})
	if err == nil && response.StatusCode == http.StatusUnauthorized {
		return nil, errors.Join(errors.New("it has another trial's folder"), response.Body.Close())
	}
	return response, err
}

// fetch returns a view of a host's results, trying until ctx ends.
func (h *Host) fetch(ctx context.Context, host, path string) ([]byte, error) {
	try := func() ([]byte, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		silence := time.AfterFunc(holdFor+5*time.Second, cancel)
		response, err := h.askHost(ctx, host, path)
		silence.Stop()
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return nil, errors.New("it has not finished")
		}
		body, err := gzip.NewReader(response.Body)
		if err != nil {
			return nil, err
		}
		return io.ReadAll(body)
	}
	for {
		if body, err := try(); err == nil || !clock.Sleep(ctx, time.Second) {
			return body, err
		}
	}
}

// fetchPublished returns what a host published for a phase of the run.
func fetchPublished[T any](ctx context.Context, h *Host, host, phase string) (_ T, err error) {
	var result published[T]
	body, err := h.fetch(ctx, host, fmt.Sprint("/", phase, "/", h.Start))
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	if result.Failure != "" {
		err = fmt.Errorf("its %s %w: %s", phase, errFailed, result.Failure)
	}
	return result.Value, err
}

// gather calls f for each host, within a limit for all. It returns what it got, and an error that names the other hosts.
func gather[T any](ctx context.Context, hosts []string, limit time.Duration, f func(context.Context, string) (T, error)) (map[string]T, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var (
		mu      sync.Mutex
		calls   errgroup.Group
		got     = map[string]T{}
		missing []string
		first   error
	)
	calls.SetLimit(peersAtOnce)
	for _, host := range hosts {
		calls.Go(func() error {
			value, err := f(ctx, host)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				got[host] = value
			} else {
				missing = append(missing, host)
				if first == nil {
					first = err
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
	if first != nil {
		return got, fmt.Errorf("%d (such as %s; the first: %w)", len(missing), strings.Join(missing[:min(5, len(missing))], ", "), first)
	}
	return got, nil
}

// reading is how far this clock is ahead of the first load host's, and the most by which that can be wrong.
type reading struct{ ahead, doubt time.Duration }

// readClock reads until it is sure enough, or for long enough. While hundreds are asking, an answer may wait in a queue.
func (h *Host) readClock(ctx context.Context) (reading, error) {
	const sure, enough, patience = 3 * time.Millisecond, 15 * time.Second, time.Minute
	var readings []reading
	for began := time.Now(); ; {
		r, err := h.readClockOnce(ctx)
		if err == nil {
			readings = append(readings, r)
		}
		if len(readings) > 0 && (err == nil && r.doubt <= sure || time.Since(began) > enough) {
			return slices.MinFunc(readings, func(a, b reading) int { return int(a.doubt - b.doubt) }), nil
		}
		if time.Since(began) > patience || !clock.Sleep(ctx, rand.N(min(millis(200*(len(readings)+1)), 2*time.Second))) {
			return r, fmt.Errorf("read the clock of %s: %w", h.Loaders[0], errors.Join(err, ctx.Err()))
		}
	}
}

func (h *Host) readClockOnce(ctx context.Context) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	var sent time.Time // To time the connecting too would shift the result by half a round trip.
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent = time.Now() }}
	response, err := h.askHost(httptrace.WithClientTrace(ctx, trace), h.Loaders[0], "/clock")
	if err != nil {
		return reading{}, err
	}
	defer response.Body.Close()
	half := time.Since(sent) / 2
	var theirs int64
	err = json.NewDecoder(response.Body).Decode(&theirs)
	return reading{sent.Add(half).Sub(time.Unix(0, theirs)), half}, err
}

// Align sets this host's clock by the first load host's, since the check's order of events rests on them. It needs root.
func (h *Host) Align(ctx context.Context) error {
	if h.client == 0 {
		return nil
	}
	r, err := h.readClock(ctx)
	if err != nil {
		return err
	}
	now := unix.NsecToTimeval(time.Now().Add(-r.ahead).UnixNano())
	if err := unix.Settimeofday(&now); err != nil {
		return fmt.Errorf("set the clock: %w", err)
	}
	return errors.Join(h.machine.Kill(watcher), h.startWatcher()) // It reads the wall clock only as it starts.
}

func (h *Host) requireAgreement(ctx context.Context) error {
	r, err := h.readClock(ctx)
	if err == nil && h.client != 0 && r.ahead.Abs()+r.doubt > h.Plan.skew()/2 {
		return fmt.Errorf("this clock is %+d ms from %s's, give or take %d, so the check could see stale reads that were not; run `align`, or raise skew_ms",
			r.ahead.Milliseconds(), h.Loaders[0], r.doubt.Milliseconds())
	}
	return err
}

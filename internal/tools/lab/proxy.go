package lab

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/internal/tools/lab/wan"
)

// reloadPath makes a proxy read the lab's wan.json again. The call carries
// nothing, so only those who can write that file can change the network.
const reloadPath = "/reload"

// proxyAccuracy gives up some accuracy on a small machine, where every wake-up of
// a proxy takes a core from a node.
func proxyAccuracy(cores int) wan.Accuracy {
	const coresPerThread, fewCores = 16, 8
	if cores == 1 {
		// Heartbeats alone would fill the core, and a packet would wait longer than this for it.
		return wan.Accuracy{Threads: 1, Tick: 10 * time.Millisecond, InStep: true}
	}
	if cores < fewCores {
		return wan.Accuracy{Threads: 1, Tick: time.Millisecond}
	}
	return wan.Accuracy{Threads: max(1, cores/coresPerThread), Tick: 250 * time.Microsecond}
}

// ProxyPIDs returns each site's proxy's process id, or zero for one that is down.
func (l *Lab) ProxyPIDs() (pids []int) {
	for _, p := range l.proxies() {
		pid, _ := p.pid()
		pids = append(pids, pid)
	}
	return pids
}

// RunProxy is the body of a site's proxy process. It returns when ctx ends.
func (l *Lab) RunProxy(ctx context.Context, siteName string, log *slog.Logger) error {
	site, err := l.parseSite(siteName)
	if err != nil {
		return err
	}
	threads.Prompt()
	proxy, err := wan.NewProxy(site, proxyAccuracy(runtime.NumCPU()), log)
	if err != nil {
		return err
	}
	defer proxy.Close()

	var mu sync.Mutex // keeps an older spec from being applied after a newer one
	reload := func() error {
		mu.Lock()
		defer mu.Unlock()
		// The working folder is the lab's, even if that has been moved.
		var spec wan.Spec
		if err := readFile(specFile, &spec); err != nil {
			return err
		}
		log.Info("applying the network's state", "faults", spec.Faults)
		return proxy.Apply(spec)
	}
	if err := reload(); err != nil {
		return err
	}

	routes := http.NewServeMux()
	routes.HandleFunc("POST "+reloadPath, func(w http.ResponseWriter, _ *http.Request) {
		if err := reload(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	server := &http.Server{
		Addr:              l.address(proxyName(siteName), useControl).String(),
		Handler:           routes,
		ReadHeaderTimeout: controlPatience,
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

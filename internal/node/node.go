// Package node is what the controller, store and gateway processes share: a
// live configuration, certificates, a log, metrics and a claim on a data folder.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// Options override what the configuration says about this one process.
type Options struct {
	// Application names the program's, which must be the cluster's. Empty means the wallet.
	Application string
	DataDir     string
	// CacheDir is where a gateway or a router keeps a roster that is newer than its file. The default is followed/ beside that.
	CacheDir string
	// Listen, HTTPListen and Metrics are addresses to listen on.
	Listen, HTTPListen, Metrics string
	// Log receives JSON lines. The default is standard error.
	Log      io.Writer
	LogLevel slog.Level
	// Removed, if set, is called when a gateway or a router must stop, with ErrRemoved or ErrRenumbered.
	Removed func(cause error)
	// Up, if set, is called once the node has opened its data and listens on its ports.
	Up func()
}

// Node is one running process of a cluster.
type Node struct {
	// Self is this node as it was configured at the start, with overrides.
	Self    config.Node
	Log     *slog.Logger
	Metrics *prometheus.Registry
	Clock   *Clock

	path string
	// configured is Self without the overrides.
	configured config.Node
	// plainHTTP is as it was at the start, since callers cannot follow a change at one instant.
	plainHTTP            bool
	up                   func()
	logQueue             *LogQueue
	current              atomic.Pointer[settings]
	sources              sources
	reloads              reloads
	routes               atomic.Pointer[func(cell.ID) cell.Route]
	refusals             refusals
	membership           membership
	peerKeys             peerKeys
	reloadFailed         prometheus.GaugeFunc
	live, ready, hasRoom atomic.Pointer[func() bool]
	started              time.Time
	mirror               files.Mirror
	mended               atomic.Pointer[func(error)]
	claim                io.Closer // Nil for a gateway.

	stop context.CancelFunc
	wg   sync.WaitGroup
}

// Start reads a node's files, claims its data folder and serves its metrics.
// The caller must Close it.
func Start(ctx context.Context, configPath, name string, role cell.Role, o Options) (*Node, error) {
	configStamp := stampFile(configPath) // Taken first, so that no edit is missed.
	cfg, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	if err := cfg.CheckApplication(o.Application); err != nil {
		return nil, fmt.Errorf("%s: %w", configPath, err)
	}
	self, err := findSelf(cfg, configPath, name, role)
	if err != nil {
		return nil, err
	}
	if o.DataDir != "" {
		self.DataDir, err = filepath.Abs(o.DataDir)
		if err != nil {
			return nil, err
		}
	}
	logQueue := NewLogQueue(cmp.Or[io.Writer](o.Log, os.Stderr))
	handler := slog.NewJSONHandler(logQueue, &slog.HandlerOptions{Level: o.LogLevel})
	n := &Node{Self: self, path: configPath, logQueue: logQueue, Log: slog.New(handler).With("node", name, "site", self.SiteName)}
	n.started, n.reloads.removed, n.reloads.learned = time.Now(), o.Removed, make(chan struct{}, 1)
	n.up, n.Clock = o.Up, newClock(self.ID, n.started)
	// A node reloads and serves metrics through a graceful shutdown, until Close.
	ctx, n.stop = context.WithCancel(context.WithoutCancel(ctx))
	seen := stampKeys(configStamp, cfg, self)
	if err := n.open(ctx, cfg, o); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.watch(ctx, seen)
	n.Log.Info("started", "role", role, "cluster", cfg.ID, "version", Build().Version, "pid", os.Getpid())
	return n, nil
}

// open claims the data folder, settles what the node runs on, and serves its metrics.
func (n *Node) open(ctx context.Context, file *config.Cluster, o Options) (err error) {
	var dir string
	var stamp folderStamp
	if n.Self.Role.KeepsData() {
		dir = n.Self.DataDir
		err = n.UseFile(StampFile, func() (err error) {
			self := ownerOf(file.ID, n.Self)
			n.claim, stamp, err = claim(dir, self)
			if err == nil && stamp.Format < firstVersionFormat {
				// Programs before b12e7723 would misread what this one writes at any version.
				err = writeStamp(dir, self, stamp.Incarnation)
			}
			return err
		})
		if err != nil {
			return err
		}
		n.wg.Go(func() { n.keepMending(ctx) })
	}
	n.membership.set(stamp.Incarnation)
	if err := n.begin(file, o.CacheDir); err != nil {
		return err
	}
	n.Self, n.plainHTTP = n.configured, n.sources.newest.PlainHTTP
	n.Self.DataDir = cmp.Or(dir, n.Self.DataDir)
	n.Self.Listen, n.Self.HTTPListen = cmp.Or(o.Listen, n.Self.Listen), cmp.Or(o.HTTPListen, n.Self.HTTPListen)
	n.publishLocked()     // No other goroutine has the node yet.
	_, _ = n.saveLocked() // It has nothing that is not on a disk already.
	n.registerMetrics()
	return n.serveMetrics(ctx, cmp.Or(o.Metrics, n.Self.MetricsListenAddress()))
}

// ConfigPath returns the configuration file that the node was started with.
func (n *Node) ConfigPath() string { return n.path }

func findSelf(cfg *config.Cluster, path, name string, role cell.Role) (config.Node, error) {
	self, ok := cfg.Named(name)
	if !ok {
		return self, fmt.Errorf("%s has no node named %q", path, name)
	}
	if self.Role != role {
		return self, fmt.Errorf("%s: %q is a %s, not a %s", path, name, self.Role, role)
	}
	return self, nil
}

// NoteUp says that the last step of the start that could fail is done.
func (n *Node) NoteUp() {
	if n.up != nil {
		n.up()
	}
}

// Close ends the node's goroutines and releases its data folder.
func (n *Node) Close() error {
	n.stop()
	n.wg.Wait()
	n.FlushLog()
	if n.claim == nil {
		return nil
	}
	return n.claim.Close()
}

// Config returns the present configuration. It is cheap enough for each request.
func (n *Node) Config() *config.Cluster { return n.current.Load().config }

// Credentials returns the present certificates.
func (n *Node) Credentials() *pki.Credentials { return n.current.Load().credentials }

// Trust returns Config and Credentials as they were at one moment.
func (n *Node) Trust() (*config.Cluster, *pki.Credentials) {
	s := n.current.Load()
	return s.config, s.credentials
}

// Changed returns a channel that is closed at the next change of Config or Credentials. Take it before
// reading Config, so that no change is missed.
func (n *Node) Changed() <-chan struct{} { return n.current.Load().replaced }

// ServerTLS returns the settings for this node's HTTPS server, which follow
// renewed certificates. It returns nil if the cluster serves plain HTTP.
func (n *Node) ServerTLS() *tls.Config {
	if n.plainHTTP {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.Credentials().Certificate, nil },
	}
}

// ListenHTTP listens on a gateway's or a member's HTTP address, with TLS unless
// the cluster serves plain HTTP.
func (n *Node) ListenHTTP() (net.Listener, error) {
	listener, err := n.Listen(net.ListenConfig{}, config.Node.HTTPListenAddress)
	if err != nil {
		return nil, fmt.Errorf("serve HTTP: %w", err)
	}
	if settings := n.ServerTLS(); settings != nil {
		return tls.NewListener(listener, settings), nil
	}
	return listener, nil
}

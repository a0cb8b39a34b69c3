// Package controller is the process of one controller member: it drives package
// member with a real clock, disk and network, and serves the admin API.
//
// The files raft.log and origin consist of frames, with little-endian integers:
//
//	crc32c[4] length[4] record[length]
//
// The log's first record is the text "cellgate raft log, version 2", and package consensus lays out
// the others. A member reads up to the first bad frame. The file origin has one record of 8 bytes:
// the most that any cell of a restored cluster is known to add to the epochs in its messages' ids.
package controller

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// A message that meets a full queue is dropped, as the network might drop it.
const maxQueuedMessages = 1 << 13

type envelope struct {
	from    msg.Addr
	message msg.Message
}

// controller is the running process. Only the goroutine in loop touches member,
// recent and returns; the others hand it functions through calls.
type controller struct {
	node    *node.Node
	net     *wire.Net
	pump    *wire.Pump
	disk    *logWriter
	metrics *metrics
	member  *member.Member
	recent  recentStatus
	returns returns
	relay   relay
	traffic traffic
	health  healthReports
	backup  *backup.Coordinator
	rosters rosters
	// announced is the sum of the epochs that announce last logged.
	announced uint64
	// These are when the loop last read the beats, and last let time pass.
	lookedAt, tickedAt time.Duration

	// Gateways have a queue of their own, so that a storm of them costs no beat.
	fromNodes, fromGateways chan envelope
	pushes                  chan push
	calls                   chan func(now time.Duration)
	// stopped is closed when the loop has ended.
	stopped chan struct{}
}

// Run runs a member until ctx ends or its disk fails.
func Run(ctx context.Context, n *node.Node) (err error) {
	c := &controller{
		node:         n,
		net:          wire.New(n),
		disk:         newLogWriter(newFileDisk(n.Self.DataDir, n.Log)),
		fromNodes:    make(chan envelope, maxQueuedMessages),
		fromGateways: make(chan envelope, maxQueuedMessages),
		pushes:       make(chan push, maxQueuedPushes),
		calls:        make(chan func(time.Duration)),
		rosters:      rosters{committed: make(chan []byte, 1)},
		stopped:      make(chan struct{}),
	}
	defer func() { err = errors.Join(err, c.disk.Close()) }()
	originFile := originIn(n.Self.DataDir)
	saveOrigin := func(e cell.Epoch) error { return n.UseFile(originName, func() error { return originFile.save(e) }) }
	var origin cell.Epoch
	err = n.UseFile(originName, func() (err error) {
		origin, err = originFile.load(n.Log)
		return err
	})
	if err != nil {
		return err
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	c.member, err = member.New(clock.Now(), member.Config{
		ID: n.Self.ID, Topology: n.Config().Topology(), Origin: origin, SaveOrigin: saveOrigin,
		Rand: rand.New(rand.NewChaCha8(seed)), Disk: c.disk, Folder: n, Wall: n.Clock.Now, Send: c.send, Connected: c.net.Connected,
	})
	if err != nil {
		return err
	}
	if err := n.Recall(c.member.SavedRecords); err != nil {
		return err
	}
	c.backup = backup.NewCoordinator(c.net.Send, n.Clock.Now, n.Log)
	c.backup.Keys = n.ArchiveKeys
	c.metrics = newMetrics(c)
	listener, err := n.ListenHTTP()
	if err != nil {
		return fmt.Errorf("serve the admin API: %w", err)
	}
	defer listener.Close()
	poller, err := poll.New()
	if err != nil {
		return err
	}
	defer poller.Close()
	c.pump = c.net.Pump(poller, func() time.Duration { return 0 })
	if err := c.net.Serve(c.receive); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	n.KeepStores(func(id cell.ID) cell.Route {
		route, _ := inLoop(ctx, c, func(time.Duration) cell.Route { return c.confirmedRoute(id) }) // It fails only as the member stops.
		return route
	})
	n.ReportReadiness(func() bool { return c.ready(ctx) })
	group.Go(func() error { return c.loop(ctx) })
	group.Go(func() error { return c.serveAdmin(ctx, listener) })
	group.Go(func() error { c.fanOut(ctx); return nil })
	group.Go(func() error { c.learnRosters(ctx); return nil })
	group.Go(func() error { c.narrate(ctx); return nil })
	group.Go(func() error { c.runBackup(ctx); return nil })
	group.Go(func() error { c.witnessFoundings(ctx); return nil })
	group.Go(func() error { c.shareTraffic(ctx); return nil })
	group.Go(func() error { n.ReportHealth(ctx, c.net.Connected, c.sendHealth); return nil })
	return errors.Join(group.Wait(), c.net.Close())
}

// confirmedRoute gives no route for a record that may be a backup's.
func (c *controller) confirmedRoute(id cell.ID) cell.Route {
	if c.member.Raft().Booting || c.member.State().Unconfirmed(id) {
		return cell.Route{}
	}
	return c.member.State().Record(id).Route()
}

func (c *controller) receive(from msg.Addr, batch []msg.Message) {
	queue := c.fromNodes
	if from.Node.Role() == cell.RoleGateway {
		queue = c.fromGateways
	}
	for _, m := range batch {
		switch m := m.(type) {
		case *msg.Digest:
			for store, inner := range m.Unpack(c.node.Config().Topology(), from.Node) {
				c.receive(store, []msg.Message{inner})
			}
		case *msg.Traffic:
			c.traffic.hear(c.node.Self.ID, from.Node, c.node.Config().Topology(), m)
		case *msg.Health:
			c.health.hear(from.Node, m)
			c.node.HearKeys(from.Node, m)
			c.node.Clock.Hear(from.Node, m.Clock)
		case *msg.Verified:
			c.relay.hear(from.Node, m.ID, m.Report)
		case *msg.Reply:
			c.relay.hear(from.Node, m.ID, msg.Encode(nil, m))
		case *msg.BackupOrder:
			c.backup.HearOrder(m)
		case *msg.BackupReport:
			c.backup.HearReport(from.Node, m)
		case *msg.BackupRelay:
			c.backup.HearRelay(m)
		case *msg.BackupGossip:
			c.backup.HearGossip(from.Node, m)
		case *msg.BackupConfirm:
			c.backup.HearConfirm(from.Node, m)
		default:
			select {
			case queue <- envelope{from, m}:
			default:
				c.metrics.dropped.Inc()
			}
		}
	}
}

var errStopping = errors.New("the member is shutting down")

// inLoop runs f in the loop, and returns its result. After an error f has not run.
func inLoop[T any](ctx context.Context, c *controller, f func(now time.Duration) T) (result T, err error) {
	done := make(chan T, 1)
	select {
	case c.calls <- func(now time.Duration) { done <- f(now) }:
		return <-done, nil
	case <-c.stopped:
		return result, errStopping
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

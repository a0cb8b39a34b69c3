package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// queued is a request that waits for room in a link's window.
type queued interface {
	// launch is called when its turn has come.
	launch(l *link, left admission.Backlog)
	// leaves is asked at each tick, and ends the request if it is overdue or no longer
	// wanted. It must not send anything on a link.
	leaves(l *link, wait time.Duration, overdue bool) bool
}

// windowed reports whether a link's next hop grants a window. A first hop does not: excess work is to
// wait there, and one shared queue picks the newest request better than one in each sender.
func (u *uplink) windowed(l *link) bool { return l.addr.Node != u.layout.FirstHop() }

// open reports whether a link's window has room. That belongs to the path, and begins afresh with another.
func (u *uplink) open(l *link) bool {
	if l.windowFor != l.addr {
		l.window, l.windowFor = admission.Window{}, l.addr
	}
	peers := u.layout.Callers
	if _, router := u.owner.(*Router); router && len(u.layout.SiteRouters) == 0 {
		peers = 1 // A site's routers divide the stores among them.
	}
	return l.addr.Node != 0 && (!u.windowed(l) || l.window.Open(u.now, peers))
}

// mayPass reports whether a request for the cell need not queue.
func (u *uplink) mayPass(l *link, id cell.ID) bool {
	u.drain(l)
	return u.open(l) && l.window.OpenFor(u.now, id)
}

func (u *uplink) enqueue(l *link, id cell.ID, cost uint32, timeout, patience time.Duration, q queued) {
	u.stats.Queued++
	l.queue.Push(u.now, id, cost, timeout, patience, q)
	if !slices.Contains(u.backlog, l) {
		u.backlog = append(u.backlog, l)
	}
	u.wakeAt(u.now)
}

// drain sends what the window has room for.
func (u *uplink) drain(l *link) {
	for l.queue.Len() > 0 && u.open(l) {
		q, left, ok := l.queue.Pop(u.now, func(id cell.ID) bool { return l.window.OpenFor(u.now, id) })
		if !ok {
			return
		}
		left.Full = l.window.Limited(u.now)
		q.launch(l, left)
	}
}

func (u *uplink) stalled(l *link) bool { return l.addr.Node == 0 || l.window.Stalled(u.now) }

// shed returns the refusal for an overdue request. Behind a dead store, it is to wait for the switch.
func (u *uplink) shed(l *link) msg.Status {
	if u.stalled(l) {
		return msg.Unavailable
	}
	u.stats.Shed++
	return msg.Overloaded
}

func (u *uplink) hearCredit(from msg.Addr, m *msg.Credit) {
	if l := u.links[m.Store]; l != nil && l.windowFor == from {
		l.window.Hear(u.now, m)
		u.checkNarrows(l)
		u.drain(l)
	}
}

// answered returns the credit of an attempt that has had its reply.
func (u *uplink) answered(l *link, m *msg.Reply) {
	if m.Status == msg.Unavailable {
		l.window.Cancel(m.ID)
	} else {
		l.window.Return(u.now, m.ID)
		u.checkNarrows(l)
	}
	u.drain(l)
}

// resetWindows forgets what was on its way over a connection that has closed.
func (u *uplink) resetWindows(hop cell.NodeID) {
	for _, l := range u.links {
		if l.windowFor.Node == hop {
			l.windowFor = msg.Addr{}
		}
	}
}

// tickQueues ends the requests that have waited too long, and sends those whose window has opened with time.
func (u *uplink) tickQueues() {
	u.backlog = slices.DeleteFunc(u.backlog, func(l *link) bool {
		l.queue.Sweep(u.now, func(q queued, wait time.Duration, overdue bool) bool { return q.leaves(l, wait, overdue) })
		u.drain(l)
		return l.queue.Len() == 0
	})
	if len(u.backlog) > 0 {
		u.wakeAt(u.now)
	}
}

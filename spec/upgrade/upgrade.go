// Package upgrade models how a cluster's version rises while its nodes change programs. It shares no code with the
// product. Its tests search every state, with all the rules and without each one.
//
// The leader may finalize at any moment, since its check of the nodes' programs rests on reports that may be out of date.
// Any node may crash, come back on either program, and come back on an empty folder or one from before the upgrade.
package upgrade

// rule is a set of rules. ../README.md says what each one is.
type rule uint8

const (
	greetFirst rule = 1 << iota
	stampFirst
	refuseFolder
	refusePeer
	writerKnows
	noGuestWord
)

// The nodes. The gateway has no folder, and its word may be false.
const (
	leader = iota
	home
	standby
	gateway
	nodes
)

type node struct {
	// upgraded says that it runs the new program.
	upgraded bool
	// knows says that the process has the new version, and stamped that its folder does.
	knows, stamped bool
	// holdsNew says that its folder has something that only the new program can read.
	holdsNew bool
}

// frame is what a connection carries.
type frame uint8

const (
	none frame = iota
	greeting
	// newMessage is one that only the new program can read. The gateway's is a request.
	newMessage
)

// link is one direction of a connection, which keeps its order and ends with either process.
type link struct {
	told   bool
	frames [2]frame
}

// ways lists who sends to whom.
var ways = [...]struct{ from, to int }{{leader, home}, {leader, gateway}, {home, standby}, {standby, home}, {gateway, home}}

type cluster struct {
	nodes     [nodes]node
	links     [len(ways)]link
	finalized bool
	// misread says that an old program has taken a new message.
	misread bool
}

// sound holds while no old program meets anything new, and every node can go back until the upgrade is finalized.
func (c cluster) sound() bool {
	for _, n := range c.nodes {
		if n.holdsNew && !n.upgraded || !c.finalized && (n.stamped || n.holdsNew) {
			return false
		}
	}
	return !c.misread
}

// model has the rules that are taken out.
type model struct{ without rule }

func (m model) has(r rule) bool { return m.without&r == 0 }

func (m model) steps(c cluster, next func(cluster)) {
	try := func(step func(*cluster) bool) {
		after := c
		if step(&after) {
			next(after)
		}
	}
	try(func(c *cluster) bool {
		c.finalized = true
		return m.learn(&c.nodes[leader])
	})
	for i := range c.nodes {
		for _, upgraded := range []bool{false, true} {
			try(func(c *cluster) bool { return m.restart(c, i, upgraded, c.nodes[i]) })
			try(func(c *cluster) bool { return m.restart(c, i, upgraded, node{}) })
		}
		try(func(c *cluster) bool { // A stamp that was put off.
			c.nodes[i].stamped = c.nodes[i].knows && i != gateway
			return true
		})
	}
	for way := range ways {
		try(func(c *cluster) bool { return m.greet(c, way) })
		try(func(c *cluster) bool { return m.send(c, way) })
		try(func(c *cluster) bool { return m.receive(c, way) })
	}
}

func (m model) learn(n *node) bool {
	n.knows = n.upgraded
	n.stamped = n.stamped || n.knows && m.has(stampFirst)
	return n.upgraded
}

// restart begins a process on a folder.
func (m model) restart(c *cluster, i int, upgraded bool, folder node) bool {
	if i == gateway {
		folder = node{}
	}
	c.nodes[i] = node{upgraded: upgraded, knows: folder.stamped && upgraded, stamped: folder.stamped, holdsNew: folder.holdsNew}
	for way, w := range ways {
		if w.from == i || w.to == i {
			c.links[way] = link{}
		}
	}
	return upgraded || !folder.stamped || !m.has(refuseFolder)
}

// speaks reports whether a node may send what is new. A gateway may do so whatever it knows.
func (m model) speaks(c *cluster, way int) bool {
	w := ways[way]
	from := c.nodes[w.from]
	return from.upgraded && (from.knows || w.from == gateway) && (c.nodes[w.to].upgraded || !m.has(refusePeer))
}

func (l *link) push(f frame) bool {
	for i := range l.frames {
		if l.frames[i] == none {
			l.frames[i] = f
			return true
		}
	}
	return false
}

func (m model) greet(c *cluster, way int) bool {
	l := &c.links[way]
	if l.told || !m.speaks(c, way) {
		return false
	}
	l.told = true
	return l.push(greeting)
}

func (m model) send(c *cluster, way int) bool {
	l := &c.links[way]
	return m.speaks(c, way) && (l.told || !m.has(greetFirst)) && l.push(newMessage)
}

func (m model) receive(c *cluster, way int) bool {
	l, w := &c.links[way], ways[way]
	f, to := l.frames[0], &c.nodes[w.to]
	l.frames = [2]frame{l.frames[1], none}
	switch {
	case f == none:
		return false
	case f == greeting:
		if w.from != gateway || !m.has(noGuestWord) {
			m.learn(to)
			to.stamped = to.stamped && w.to != gateway
		}
	case !to.upgraded:
		c.misread = true
	case w.to == gateway:
	case w.from != gateway || to.knows || !m.has(writerKnows):
		to.holdsNew = true
	}
	return true
}
